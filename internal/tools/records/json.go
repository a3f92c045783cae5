package records

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/leasemap/leasemap/api"
)

// A jsonFormat is objects one after another, or in an array. They are usually one
// to a line, but may be indented.
type jsonFormat struct{ opts *Options }

// cut ends before the last line that starts an object right after one has ended.
// With no comma between them, both are at the top level.
func (jsonFormat) cut(text []byte) int {
	for end := len(text); ; {
		if end = bytes.LastIndexByte(text[:end], '\n'); end < 0 {
			return 0
		}
		if bytes.HasPrefix(bytes.TrimSpace(text[end:]), []byte("{")) && bytes.HasSuffix(bytes.TrimSpace(text[:end]), []byte("}")) {
			return end + 1
		}
		end = len(bytes.TrimRight(text[:end], jsonSpace))
	}
}

const jsonSpace = " \t\r\n"

// lenientJSON leaves bad UTF-8 and repeated names to the code that knows whether they matter.
var lenientJSON = []jsontext.Options{jsontext.AllowInvalidUTF8(true), jsontext.AllowDuplicateNames(true)}

// An object is a row, a request's body or one of Hubble's events.
type object struct {
	row
	// others are the members that are no field of a row.
	others []member
}

type member struct {
	*column
	text string // The value, in JSON.
}

// other returns the value of a member that is no field, in JSON, or "".
func (o *object) other(plainName string) string {
	for _, m := range o.others {
		if m.plain == plainName {
			return m.text
		}
	}
	return ""
}

// An objectReader reads objects from some JSON. Their cells are parts of its text.
type objectReader struct {
	jsontext.Decoder
	data    []byte
	text    string             // A copy of data.
	base    int                // Where in them the decoder began.
	columns map[string]*column // By the name in JSON, with its quotes.
}

func newObjectReader(data []byte, columns map[string]*column) *objectReader {
	r := &objectReader{data: data, text: string(data), columns: columns}
	r.seek(0)
	return r
}

func (r *objectReader) seek(offset int) {
	r.base = offset
	r.Reset(bytes.NewBuffer(r.data[offset:]), lenientJSON...)
}

func (r *objectReader) offset() int { return r.base + int(r.InputOffset()) }

// skipAsides passes what may stand between two records, and returns where the next starts.
func (r *objectReader) skipAsides() int {
	start := len(r.text) - len(afterAsides(r.text[r.offset():]))
	if strings.TrimLeft(r.text[r.offset():start], jsonSpace) != "" {
		r.seek(start)
	}
	return start
}

// afterAsides cuts spaces, commas, comments and Markdown's fences off the front of text.
func afterAsides(text string) string {
	for {
		text = strings.TrimLeft(text, jsonSpace+",")
		if !strings.HasPrefix(text, "#") && !strings.HasPrefix(text, "//") && !strings.HasPrefix(text, fence) {
			return text
		}
		_, text, _ = strings.Cut(text, "\n")
	}
}

const fence = "```"

func (r *objectReader) value() (string, error) {
	value, err := r.ReadValue()
	end := r.offset()
	return r.text[end-len(value) : end], err
}

// read replaces o with the next object.
func (r *objectReader) read(o *object) error {
	*o = object{row: row{rivals: o.rivals[:0]}, others: o.others[:0]}
	if r.PeekKind() != '{' {
		value, err := r.value()
		return cmp.Or(err, fmt.Errorf("a record must be an object, and this is %.40s", value))
	}
	_, err := r.ReadToken()
	for err == nil && r.PeekKind() != '}' {
		var name, value string
		if name, err = r.value(); err != nil {
			return err
		}
		if value, err = r.value(); err != nil {
			return err
		}
		c := r.columns[name]
		if c == nil {
			named := columnNamed(unquote(name))
			c, r.columns[name] = &named, &named
		}
		err = o.set(c, value)
	}
	if err == nil {
		_, err = r.ReadToken()
	}
	return err
}

func (o *object) set(c *column, value string) error {
	rival := o.from[c.field]
	if c.rank == doubtfulRank && value != "null" { // It is checked, but never read.
		o.others = append(o.others, member{c, value})
	}
	switch structured := value[0] == '{' || value[0] == '[' && c.field != fieldLocal; {
	case value == "null":
		return nil
	case c.rank == 0 || structured:
		o.others = append(o.others, member{c, value})
	case rival != nil && rival.rank == c.rank && c.rank != doubtfulRank:
		return fmt.Errorf("the object has both %s and %s, which mean the same", rival.name, c.name)
	case rival != nil && rival.rank < c.rank:
		o.outrank(c, value)
	default:
		was := o.cells[c.field]
		if o.cells[c.field], o.from[c.field] = c.field.cell(unquote(value)), c; rival != nil {
			o.outrank(rival, strconv.Quote(string(was)))
		}
	}
	return nil
}

// outrank keeps a member whose field has a better name in the object.
func (o *object) outrank(c *column, value string) {
	if c.field.readsAll() {
		o.addRival(c, c.field.cell(unquote(value)))
	} else {
		o.others = append(o.others, member{c, value})
	}
}

// unquote returns the text of a valid JSON string, and any other value as it is.
func unquote(value string) string {
	switch {
	case !strings.HasPrefix(value, `"`):
		return value
	case !strings.Contains(value, `\`):
		return value[1 : len(value)-1]
	}
	// The only error left is bad UTF-8, which is replaced, and then refused in a name.
	text, _ := jsontext.AppendUnquote(nil, []byte(value))
	return string(text)
}

func (f jsonFormat) parse(b block) (parsed, error) {
	p := parser{Options: f.opts}
	r := newObjectReader(b.text, map[string]*column{})
	var o object
	for line, counted, inArray := b.line, 0, false; ; {
		start := r.skipAsides()
		line, counted = line+strings.Count(r.text[counted:start], "\n"), start
		var err error
		switch rest := r.text[start:]; {
		case rest == "" && !inArray:
			return p.parsed, nil
		case strings.HasPrefix(rest, "[") && !inArray || strings.HasPrefix(rest, "]") && inArray:
			r.seek(start + 1)
			inArray = !inArray
		default:
			if err = r.read(&o); err == nil {
				err = p.addObject(&o, b.text[start:r.offset()], line, r.columns)
			}
		}
		if err != nil {
			return p.parsed, &LineError{line, explainJSON(err)}
		}
	}
}

func explainJSON(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return errors.New("the JSON is cut short")
	}
	if bad, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return fmt.Errorf("this is not valid JSON: %w", bad.Err)
	}
	return err
}

// addObject adds o, whose whole text is given. What a row says decides first, so
// no other member can make a flow or an event pass for something else.
func (p *parser) addObject(o *object, text []byte, line int, columns map[string]*column) error {
	switch {
	case o.isFlow():
		if err := o.liftStart(columns); err != nil {
			return err
		}
	case o.has(fieldAddress) || slices.Contains(eventKinds, o.kind()):
	case o.isRequest():
		return p.addRequest(o, line, columns)
	case o.isHubble():
		return p.addHubble(text)
	case o.other("apiversion") != "":
		return errKubernetes
	}
	return p.noteOthers(o, p.addRow(&o.row))
}

// liftStart takes a start from inside a member, such as Suricata's flow.start, as if it were flattened.
func (o *object) liftStart(columns map[string]*column) error {
	for _, m := range o.others {
		if m.text[0] != '{' || m.plain == "" || knownColumns[m.plain+"start"].field != fieldStart {
			continue
		}
		var inner object
		if err := newObjectReader([]byte(m.text), columns).read(&inner); err != nil {
			return err
		}
		if inner.has(fieldStart) {
			c := knownColumns[m.plain+"start"]
			c.name = m.name + "." + inner.from[fieldStart].name
			return o.set(&c, strconv.Quote(string(inner.cells[fieldStart])))
		}
	}
	return nil
}

// hingesOn reports whether a column decides a row's outcome, direction or end.
func (o *object) hingesOn(c *column) bool {
	f := c.field
	if o.isFlow() {
		return f == fieldFailed || f == fieldVerdict || f == fieldUndirected || c.plain == "isreply" || c.plain == "action"
	}
	return f == fieldEnd || f == fieldUntilReleased || f == fieldRole
}

// noteOthers notes the members that a row did not use. If the row had an error,
// they may be its cause.
func (p *parser) noteOthers(o *object, err error) error {
	for _, m := range o.others {
		if err == nil && m.rank != 0 && m.rank != doubtfulRank && o.hingesOn(m.column) && strings.ContainsRune("{[", rune(m.text[0])) {
			err = fmt.Errorf("%s has an object or a list, and would change what the row means; give it a plain value", m.name)
		}
	}
	if err == nil && o.kind() == api.Route && o.from[fieldBackend] == nil && len(o.others) > 0 {
		err = errors.New(`a route needs a backend; give it as "" to remove the route`)
	}
	unread := &p.ignored
	if err != nil {
		unread = new(ignored)
	}
	for _, m := range o.others {
		unread.add(m.name)
	}
	if err != nil && len(*unread) > 0 {
		return fmt.Errorf("%w (fields not read: %q)", err, *unread)
	}
	return err
}
