package records

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/api"
)

// maxTitleLines is how far down a header is looked for.
const maxTitleLines = 50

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
		line, after, _ := bytes.Cut(rest.text, newline)
		rest = block{after, rest.line + 1}
		for _, separator := range ",;\t|" {
			f := &csvFormat{opts: opts, separator: separator}
			names, _ := f.reader(bytes.TrimLeft(line, "#")).Read()
			twice := f.setColumns(names)
			switch {
			case !f.isHeader():
			case twice != nil:
				return nil, rest, &LineError{rest.line - 1, twice}
			default:
				return f, rest, nil
			}
		}
	}
	return nil, b, nil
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
		case c.rank == rival.rank:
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

// cut ends at the last line break that is outside quotes.
func (f *csvFormat) cut(text []byte) int {
	quote := []byte(`"`)
	quotes := bytes.Count(text, quote)
	for end := len(text); ; {
		at := bytes.LastIndexByte(text[:end], '\n')
		if quotes -= bytes.Count(text[at+1:end], quote); at < 0 || quotes%2 == 0 {
			return at + 1
		}
		end = at
	}
}

func (f *csvFormat) parse(b block) (parsed, error) {
	p := parser{Options: f.opts}
	for i := range f.columns {
		if c := &f.columns[i]; f.from[c.field] != c {
			p.ignored.add(c.name)
		}
	}
	r := row{from: f.from}
	for reader := f.reader(b.text); ; {
		values, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return p.parsed, nil
		}
		if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			return p.parsed, &LineError{b.line + bad.StartLine - 1, bad.Err}
		}
		if err := f.addRow(&p, &r, values); err != nil && !f.isAside(values) {
			line, _ := reader.FieldPos(0)
			return p.parsed, &LineError{b.line + line - 1, err}
		}
	}
}

// addRow adds the values, using r as scratch space.
func (f *csvFormat) addRow(p *parser, r *row, values []string) error {
	r.cells, r.read = [fieldCount]cell{}, 0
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
	switch {
	case blank:
		return nil
	case f.from[fieldBackend] == nil && r.kind() == api.Route:
		return errors.New("a route needs the column backend; leave its value empty to remove the route")
	}
	return p.addRow(r)
}

// isAside reports whether a row that is no record is a comment, or the header
// again, as in files that were joined. A spreadsheet's #REF! is no comment.
func (f *csvFormat) isAside(values []string) bool {
	return strings.HasPrefix(values[0], "# ") || strings.HasPrefix(values[0], fence) ||
		slices.EqualFunc(values, f.columns, func(value string, c column) bool { return plainName(value) == c.plain })
}
