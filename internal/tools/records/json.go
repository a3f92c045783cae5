package records

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
)

// A jsonFormat is objects one after another, or in an array. They are usually one
// to a line, but may be indented.
type jsonFormat struct{ opts *Options }

// An object is a row, a request's body or one of Hubble's events.
type object struct {
	row
	hubbleLine

	// Source is a request's name for its sender, or one end of a bare Hubble flow.
	Source json.RawMessage `json:"source"`
	Run    string          `json:"run"`
	Seq    uint64          `json:"seq"`
	Flows  []row           `json:"flows"`
	Events []row           `json:"events"`
}

// UnmarshalJSON takes a string, a number or null.
func (c *cell) UnmarshalJSON(data []byte) error {
	var s string
	switch {
	case data[0] == '"' && bytes.IndexByte(data, '\\') < 0:
		s = string(data[1 : len(data)-1])
	case data[0] == '-' || data[0] >= '0' && data[0] <= '9':
		s = string(data)
	default:
		var escaped string
		if json.Unmarshal(data, &escaped) != nil {
			return fmt.Errorf("%.40s is not a string or a number", data)
		}
		s = escaped
	}
	*c = cell(strings.TrimSpace(s))
	return nil
}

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

func (f jsonFormat) parse(b block) (parsed, error) {
	var p parsed
	decoder := json.NewDecoder(bytes.NewReader(b.text))
	line, counted, inArray := b.line, 0, false
	for {
		rest := bytes.TrimLeft(b.text[decoder.InputOffset():], jsonSpace+",")
		start := len(b.text) - len(rest)
		line, counted = line+bytes.Count(b.text[counted:start], newline), start
		var err error
		switch {
		case len(rest) == 0 && !inArray:
			return p, nil
		case len(rest) > 0 && (rest[0] == '[' && !inArray || rest[0] == ']' && inArray):
			_, err = decoder.Token()
			inArray = !inArray
		default:
			var o object
			if err = decoder.Decode(&o); err == nil {
				err = o.addTo(&p, f.opts, line)
			}
		}
		if err != nil {
			return p, &LineError{line, explainJSON(err)}
		}
	}
}

func explainJSON(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return errors.New("the JSON is cut short")
	}
	if _, ok := errors.AsType[*json.SyntaxError](err); ok {
		return fmt.Errorf("this is not valid JSON: %w", err)
	}
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		if wrong.Field == "" {
			return fmt.Errorf("a record must be an object, and this is a JSON %s", wrong.Value)
		}
		return fmt.Errorf("%s can't be the JSON %s", wrong.Field[strings.LastIndex(wrong.Field, ".")+1:], wrong.Value)
	}
	return err
}

func (o *object) addTo(p *parsed, opts *Options, line int) error {
	switch {
	case o.isHubble():
		return o.addHubble(&p.hubble, opts)
	case o.Flows == nil && o.Events == nil && (o.Source == nil || o.Time != "" || o.isFlow() || o.isEvent()):
		return o.row.addTo(p, opts)
	}
	batch := namedBatch{name: batchName{string(o.Source), o.Run, o.Seq}, line: line}
	for i := range o.Flows {
		f, err := o.Flows[i].flow(opts)
		if err != nil {
			return fmt.Errorf("flows[%d]: %w", i, err)
		}
		batch.flows = append(batch.flows, f)
	}
	if o.Seq == 0 {
		p.flows = append(p.flows, batch.flows...)
	} else if len(batch.flows) > 0 {
		p.requests = append(p.requests, batch)
	}
	for i := range o.Events {
		e, err := o.Events[i].event(opts)
		if err != nil {
			return fmt.Errorf("events[%d]: %w", i, err)
		}
		p.events = append(p.events, e)
	}
	return nil
}
