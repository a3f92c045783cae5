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
	columns   []string
}

// findHeader returns the format that a header gives, and the text after it.
func findHeader(b block, opts *Options) (format, block, error) {
	for rest := b; len(rest.text) > 0 && rest.line <= maxTitleLines; {
		line, after, _ := bytes.Cut(rest.text, newline)
		rest = block{after, rest.line + 1}
		for _, separator := range ",;\t|" {
			f := csvFormat{opts: opts, separator: separator}
			names, _ := f.reader(bytes.TrimLeft(line, "#")).Read()
			f.columns = columnNames(names)
			if isHeader, err := f.checkHeader(); err != nil {
				return nil, rest, &LineError{rest.line - 1, err}
			} else if isHeader {
				return f, rest, nil
			}
		}
	}
	first, _, _ := bytes.Cut(bytes.TrimSpace(b.text), newline)
	return nil, b, fmt.Errorf("this is not JSON, and has no CSV header such as time,src,dst or time,src_ip,src_port,dst_ip,dst_port "+
		"or kind,time,address,workload,service,role; it starts with %.80q", bytes.TrimSpace(first))
}

var nameSpelling = strings.NewReplacer(" ", "_", "-", "_", "\ufeff", "")

func columnNames(header []string) []string {
	names := make([]string, len(header))
	for i, name := range header {
		names[i] = nameSpelling.Replace(strings.ToLower(strings.TrimSpace(name)))
	}
	return names
}

// checkHeader reports whether the columns are those of flows or events.
func (f csvFormat) checkHeader() (bool, error) {
	var r row
	var twice error
	for _, name := range f.columns {
		if c := r.field(name); c != nil {
			if *c != "" {
				twice = fmt.Errorf("the header has the columns %s and %s, which mean the same", *c, name)
			}
			*c = cell(name)
		}
	}
	if r.Time == "" || !r.isFlow() && !r.isEvent() {
		return false, nil
	}
	return true, twice
}

func (f csvFormat) reader(text []byte) *csv.Reader {
	r := csv.NewReader(bytes.NewReader(text))
	r.Comma, r.FieldsPerRecord, r.ReuseRecord, r.TrimLeadingSpace = f.separator, -1, true, f.separator != '\t'
	return r
}

// cut ends at the last line break that is outside quotes.
func (f csvFormat) cut(text []byte) int {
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

func (f csvFormat) parse(b block) (parsed, error) {
	var p parsed
	var r row
	cells := make([]*cell, len(f.columns))
	for i, name := range f.columns {
		if cells[i] = r.field(name); cells[i] == nil && name != "" {
			p.ignored = append(p.ignored, name)
		}
	}
	hasBackend := slices.Contains(cells, &r.Backend)
	for reader := f.reader(b.text); ; {
		values, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return p, nil
		}
		if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			return p, &LineError{b.line + bad.StartLine - 1, bad.Err}
		}
		r = row{}
		if err = fill(cells, values); err == nil && slices.ContainsFunc(values, notBlank) {
			err = r.addTo(&p, f.opts)
		}
		if err == nil && !hasBackend && strings.EqualFold(string(r.Kind), string(api.Route)) {
			err = errors.New("a route needs the column backend; leave its value empty to remove the route")
		}
		if err != nil && !f.isAside(values) {
			line, _ := reader.FieldPos(0)
			return p, &LineError{b.line + line - 1, err}
		}
	}
}

func notBlank(value string) bool { return strings.TrimSpace(value) != "" }

func fill(cells []*cell, values []string) error {
	for i, value := range values {
		switch {
		case i >= len(cells) && notBlank(value):
			return fmt.Errorf("the row has %d values, and the header only %d columns", len(values), len(cells))
		case i < len(cells) && cells[i] != nil:
			*cells[i] = cell(strings.TrimSpace(value))
		}
	}
	return nil
}

// isAside reports whether a row that is no record is a comment, or the header
// again, as in files that were joined. A spreadsheet's #REF! is no comment.
func (f csvFormat) isAside(values []string) bool {
	return strings.HasPrefix(values[0], "# ") || slices.Equal(columnNames(values), f.columns)
}
