package records

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/netip"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/api"
)

const (
	// maxTitleLines is how far down a header is looked for.
	maxTitleLines = 50
	// minRecordValues tells a record from a title such as "Host,10.0.0.1".
	minRecordValues = 3
	separators      = ",;\t|"
	commentMark     = "# "
)

// A csvFormat is a CSV file's separator and header.
type csvFormat struct {
	opts      *Options
	separator rune
	columns   []column
	// from gives the column that each field is read from, if it has one.
	from [fieldCount]*column
}

// findHeader returns the format that a header gives, and the text after it. The
// format is nil if there is no header.
func findHeader(b block, opts *Options) (*csvFormat, block, error) {
	for rest := b; len(rest.text) > 0 && rest.line <= maxTitleLines; {
		above := block{b.text[:len(b.text)-len(rest.text)], b.line}
		line, after, _ := bytes.Cut(rest.text, newline)
		rest = block{after, rest.line + 1}
		switch f, twice := asHeader(line, opts); {
		case twice != nil:
			return nil, rest, &LineError{rest.line - 1, twice}
		case f != nil:
			return f, rest, f.checkTitles(above)
		}
	}
	return nil, b, nil
}

// asHeader returns the format that a line gives, or nil if it is no header.
func asHeader(line []byte, opts *Options) (*csvFormat, error) {
	for _, separator := range separators {
		f := &csvFormat{opts: opts, separator: separator}
		names, _ := f.reader(bytes.TrimLeft(line, "#")).Read()
		if twice := f.setColumns(names); f.isHeader() {
			return f, twice
		}
	}
	return nil, nil
}

// checkTitles refuses records above the header. They may be from a file with other columns, so they are not read.
func (f *csvFormat) checkTitles(above block) error {
	for i, line := range bytes.Split(above.text, newline) {
		if !f.isComment(line) && f.isRecord(line) {
			return &LineError{above.line + i, errors.New("this record is above the first header; put the header on top")}
		}
	}
	return nil
}

// isRecord reports whether a line is one under this header, or has the look of one under another.
func (f *csvFormat) isRecord(line []byte) bool {
	values, _ := f.reader(line).Read()
	if p := (parser{Options: f.opts}); f.addRow(&p, new(row), values) == nil && len(p.flows)+len(p.events) > 0 {
		return true
	}
	return slices.ContainsFunc([]rune(separators), func(separator rune) bool {
		values, _ := (&csvFormat{separator: separator}).reader(line).Read()
		values = slices.DeleteFunc(values, func(v string) bool { return strings.TrimSpace(v) == "" })
		return len(values) >= minRecordValues && slices.ContainsFunc(values, func(v string) bool {
			c := cell(strings.TrimSpace(v))
			_, err := netip.ParseAddrPort(string(c))
			return err == nil || setAddress(new(api.Event), c) == nil
		})
	})
}

// setColumns returns an error if two of the names are the same field's same name.
func (f *csvFormat) setColumns(names []string) (twice error) {
	f.columns = make([]column, len(names))
	for i, name := range names {
		f.columns[i] = columnNamed(name)
		c := &f.columns[i]
		switch rival := f.from[c.field]; {
		case c.rank == 0:
		case rival == nil || c.rank < rival.rank:
			f.from[c.field] = c
		case c.rank == rival.rank && c.rank != doubtfulRank:
			twice = fmt.Errorf("the header has the columns %s and %s, which mean the same", rival.name, c.name)
		}
	}
	return twice
}

// isHeader reports whether the columns are those of flows or events.
func (f *csvFormat) isHeader() bool {
	hasAny := func(fields ...field) bool {
		return slices.ContainsFunc(fields, func(which field) bool { return f.from[which] != nil })
	}
	return hasAny(fieldTime, fieldStart, fieldDate) &&
		(hasAny(fieldSrc, fieldSrcIP, fieldDst, fieldDstIP) || hasAny(fieldKind, fieldAddress) && hasAny(fieldWorkload, fieldService))
}

func (f *csvFormat) reader(text []byte) *csv.Reader {
	r := csv.NewReader(bytes.NewReader(text))
	r.Comma, r.FieldsPerRecord, r.ReuseRecord, r.TrimLeadingSpace = f.separator, -1, true, f.separator != '\t'
	return r
}

func (f *csvFormat) isComment(line []byte) bool {
	return bytes.HasPrefix(bytes.TrimLeft(line, " "), []byte(commentMark))
}

// starts yields the offset of each line that starts outside quotes, and whether it is a comment, whose own
// quotes mean nothing. After a final line break it yields the end of the text.
func (f *csvFormat) starts(text []byte) iter.Seq2[int, bool] {
	return func(yield func(int, bool) bool) {
		for at, quoted, more := 0, false, true; more; {
			var line []byte
			line, _, more = bytes.Cut(text[at:], newline)
			comment := !quoted && f.isComment(line)
			if !quoted && !yield(at, comment) {
				return
			}
			quoted = !comment && quoted != (bytes.Count(line, []byte(`"`))%2 == 1)
			at += len(line) + 1
		}
	}
}

// cut ends at the last line break that is outside quotes.
func (f *csvFormat) cut(text []byte) (end int) {
	for at := range f.starts(text) {
		end = at
	}
	return end
}

// withoutComments returns a block's text with those lines left empty.
func (f *csvFormat) withoutComments(b block) ([]byte, error) {
	if !bytes.Contains(b.text, []byte(commentMark)) {
		return b.text, nil
	}
	var kept []byte
	from := 0
	for at, comment := range f.starts(b.text) {
		if !comment {
			continue
		}
		line, _, _ := bytes.Cut(b.text[at:], newline)
		if other, _ := asHeader(bytes.TrimSpace(line), f.opts); other != nil && !slices.EqualFunc(other.columns, f.columns, sameColumn) {
			return nil, &LineError{b.line + bytes.Count(b.text[:at], newline), errors.New("this is a header with other columns; give each table a file of its own")}
		}
		kept, from = append(kept, b.text[from:at]...), at+len(line)
	}
	return append(kept, b.text[from:]...), nil
}

func sameColumn(a, b column) bool { return a.plain == b.plain }

func (f *csvFormat) parse(b block) (parsed, error) {
	p := parser{Options: f.opts}
	for i := range f.columns {
		if c := &f.columns[i]; f.from[c.field] != c && !c.field.readsAll() {
			p.ignored.add(c.name)
		}
	}
	text, err := f.withoutComments(b)
	if err != nil {
		return p.parsed, err
	}
	var r row
	for reader := f.reader(text); ; {
		began := reader.InputOffset()
		values, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return p.parsed, nil
		}
		if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			return p.parsed, &LineError{b.line + bad.StartLine - 1, bad.Err}
		}
		unended := reader.InputOffset() == int64(len(text)) && !bytes.ContainsAny(text[len(text)-1:], "\r\n") && strings.TrimSpace(strings.Join(values, "")) != ""
		switch err = f.addRow(&p, &r, values); {
		case err == nil && unended && !p.Whole && f.mayBeCut(text, values):
			err = errors.New("the file seems cut short, since its last row has no line end; if it is whole, end it with a line break or give --whole")
		case err == nil && f.mayBeCommentedOut(values):
			err = errors.New(`this may be a record or a comment; start the line itself with "# ", or take the # out`)
		case err == nil && f.hidesRecord(text[began:reader.InputOffset()]):
			err = errors.New("a quoted value goes on over a line that looks like a record; if its quote is a lone one, take it out")
		case err != nil && f.isAside(values):
			continue
		}
		if err != nil {
			line, _ := reader.FieldPos(0)
			return p.parsed, &LineError{b.line + line - 1, err}
		}
	}
}

// hidesRecord reports whether a record has two lines that, but for their quotes, are rows of this table.
func (f *csvFormat) hidesRecord(record []byte) bool {
	if record = bytes.Trim(record, "\r\n"); !bytes.Contains(record, newline) {
		return false
	}
	rows := 0
	for line := range bytes.Lines(record) {
		values, _ := f.reader(bytes.ReplaceAll(line, []byte(`"`), nil)).Read()
		if p := (parser{Options: f.opts}); f.addRow(&p, new(row), values) == nil && len(p.flows)+len(p.events)+len(p.apart) > 0 {
			rows++
		}
	}
	return rows > 1
}

// mayBeCut reports whether a text's last row could be the start of one that means something else.
func (f *csvFormat) mayBeCut(text []byte, row []string) bool {
	last := &f.columns[len(f.columns)-1]
	switch {
	case len(row) != len(f.columns):
		return len(row) < len(f.columns)
	case bytes.HasSuffix(text, []byte(`"`)), f.from[last.field] != last && !last.field.readsAll():
		return false
	}
	value := strings.TrimSpace(row[len(row)-1])
	switch last.field {
	case fieldFailed, fieldUntilReleased, fieldKind, fieldRole: // None of their words begins one with another meaning.
		return value == ""
	case fieldTime, fieldStart, fieldEnd:
		return !strings.HasSuffix(value, "Z")
	}
	return true
}

// addRow adds the values, using r as scratch space.
func (f *csvFormat) addRow(p *parser, r *row, values []string) error {
	*r = row{from: f.from, rivals: r.rivals[:0]}
	blank := true
	for i, value := range values {
		value = strings.TrimSpace(value)
		switch blank = blank && value == ""; {
		case value == "":
		case i >= len(f.columns):
			return fmt.Errorf("the row has %d values, and the header only %d columns", len(values), len(f.columns))
		case f.from[f.columns[i].field] == &f.columns[i]:
			r.cells[f.columns[i].field] = f.columns[i].field.cell(value)
		}
	}
	for i := range min(len(values), len(f.columns)) {
		if c := &f.columns[i]; c.field.readsAll() && f.from[c.field] != c {
			r.addRival(c, c.field.cell(values[i]))
		}
	}
	switch {
	case blank:
		return nil
	case f.from[fieldBackend] == nil && r.kind() == api.Route:
		return errors.New("a route needs the column backend; leave its value empty to remove the route")
	}
	return p.addRow(r)
}

// mayBeCommentedOut is for a mark that a spreadsheet has put in quotes, or that is part of a name.
func (f *csvFormat) mayBeCommentedOut(values []string) bool {
	first := &f.columns[0]
	isName := first.field == fieldWorkload || first.field == fieldService || first.field == fieldName || first.field == fieldNode || first.field == fieldSource
	return strings.HasPrefix(values[0], commentMark) || isName && strings.HasPrefix(values[0], "#")
}

// isAside reports whether a row that is no record is a quoted comment, or the header
// again, as in files that were joined. A spreadsheet's #REF! is no comment.
func (f *csvFormat) isAside(values []string) bool {
	return strings.HasPrefix(values[0], commentMark) || strings.HasPrefix(values[0], fence) ||
		slices.EqualFunc(values, f.columns, func(value string, c column) bool { return plainName(value) == c.plain })
}
