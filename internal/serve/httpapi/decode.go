package httpapi

import (
	"bytes"
	"encoding"
	"errors"
	"fmt"
	"io"
	"math"
	"net/netip"
	"reflect"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/leases/control"
)

// decodeOptions read times with parseTime.
var decodeOptions = json.WithUnmarshalers(json.UnmarshalFromFunc(func(d *jsontext.Decoder, t *time.Time) error {
	return readText(d, func(text []byte) (err error) {
		*t, err = parseTime(text)
		return err
	})
}))

func decodeFlows(data []byte) (*api.FlowRequest, *api.Error) {
	request, _, refusal := decodeFlowsAt(data)
	return request, refusal
}

// decodeFlowsAt also returns where the list starts: after its bracket, not counting a byte order mark.
func decodeFlowsAt(data []byte) (*api.FlowRequest, int, *api.Error) {
	var in struct {
		api.FlowRequest
		Flows    records[api.Flow]    `json:"flows"`
		Requests records[api.Request] `json:"requests"`
	}
	in.Requests.read = readRequest
	in.Flows = records[api.Flow]{read: readFlow, room: min(len(data)/flowJSONBytes, api.MaxFlows)}
	if err := decode(data, &in, api.MaxFlows); err != nil {
		return nil, 0, err
	}
	in.Flows.seen = in.Flows.seen || in.Requests.seen
	if err := in.Flows.checkSpelling(data, &in); err != nil {
		return nil, 0, err
	}
	in.FlowRequest.Flows, in.FlowRequest.Requests = in.Flows.list, in.Requests.list
	return &in.FlowRequest, in.Flows.start, in.Check()
}

// About the least that a flow and a lease event take in JSON.
const flowJSONBytes, eventJSONBytes = 75, 90

func decodeLeases(data []byte) (*api.LeaseRequest, *api.Error) {
	var in struct {
		api.LeaseRequest
		Events   records[api.Event] `json:"events"`
		Claims   records[api.Claim] `json:"claims"`
		Prefixes scopeList          `json:"scope"`
		Ranges   scopeList          `json:"scope_ranges"`
		// A sender that relies on the answers to these would leave addresses to the wrong owners if they were ignored.
		AskVacant []string `json:"ask_vacant"`
		AskRanges []string `json:"ask_ranges"`
	}
	in.Claims.read = readClaim
	in.Events = records[api.Event]{read: readEvent, room: min(len(data)/eventJSONBytes, api.MaxEvents)}
	if err := decode(data, &in, api.MaxEvents); err != nil && err.Code == api.CodeTooLarge && strings.HasPrefix(err.Message, "scope") {
		return nil, api.Errorf(api.CodeTooLarge, "a scope has at most %d prefixes; state wider ones, since each request replaces the whole scope", api.MaxScope)
	} else if err != nil {
		return nil, err
	}
	if len(in.AskVacant)+len(in.AskRanges) > 0 {
		return &in.LeaseRequest, control.ErrOutdated
	}
	if err := in.Events.checkSpelling(data, &in); err != nil {
		return nil, err
	}
	in.LeaseRequest.Events, in.LeaseRequest.Claims = in.Events.list, in.Claims.list
	in.LeaseScope.Prefixes, in.LeaseScope.Ranges = in.Prefixes, in.Ranges
	return &in.LeaseRequest, in.Check()
}

var byteOrderMark = []byte("\uFEFF")

// decode reads every JSON body. No list in it may have over limit items.
func decode(data []byte, into any, limit int, options ...json.Options) *api.Error {
	data = bytes.TrimPrefix(data, byteOrderMark)
	if len(bytes.TrimSpace(data)) == 0 {
		return api.Errorf(api.CodeInvalid, "the body is empty; send a JSON object")
	}
	if refusal := countItems(data, limit); refusal != nil {
		return refusal
	}
	if err := json.Unmarshal(data, into, append(options, decodeOptions)...); err != nil {
		return describe(err)
	}
	return nil
}

// records is a JSON array that is checked as it is read, so that a refusal names its record.
type records[R interface{ Check() error }] struct {
	list  []R
	room  int // How many to expect.
	read  func(*jsontext.Decoder, *R) error
	seen  bool
	start int
}

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (rs *records[R]) UnmarshalJSONFrom(d *jsontext.Decoder) error {
	rs.seen = true
	switch token, err := d.ReadToken(); {
	case err != nil || token.Kind() == 'n':
		return err
	case token.Kind() != '[':
		return errors.New("is not a list")
	}
	rs.start, rs.list = int(d.InputOffset()), make([]R, 0, rs.room)
	for d.PeekKind() != ']' {
		rs.list = append(rs.list, *new(R))
		record := &rs.list[len(rs.list)-1]
		err := rs.read(d, record)
		if err == nil {
			err = (*record).Check()
		}
		if err != nil {
			return locate(d, err)
		}
	}
	_, err := d.ReadToken()
	return err
}

// locate ties err to the value just read, unless it knows its own place.
func locate(d *jsontext.Decoder, err error) error {
	_, syntactic := errors.AsType[*jsontext.SyntacticError](err)
	_, semantic := errors.AsType[*json.SemanticError](err)
	if syntactic || semantic {
		return err
	}
	return &json.SemanticError{JSONPointer: d.StackPointer(), Err: err}
}

// checkSpelling refuses a request that has unknown fields in place of its list.
// Unknown fields are otherwise ignored, and this one would be acknowledged as a
// heartbeat while its records were dropped.
func (rs *records[R]) checkSpelling(data []byte, request any) *api.Error {
	if rs.seen {
		return nil
	}
	return decode(data, request, math.MaxInt, json.RejectUnknownMembers(true))
}

// readFlow is json.UnmarshalDecode without the reflection.
func readFlow(d *jsontext.Decoder, f *api.Flow) error {
	switch token, err := d.ReadToken(); {
	case err != nil:
		return err
	case token.Kind() != '{':
		return errors.New("is not an object")
	}
	for d.PeekKind() != '}' {
		name, err := d.ReadValue()
		if err != nil {
			return err
		}
		switch string(unquote(name)) {
		case "time":
			err = readText(d, func(text []byte) (err error) {
				f.Time, err = parseTime(text)
				return err
			})
		case "src":
			err = readText(d, f.Src.UnmarshalText)
		case "dst":
			err = readText(d, f.Dst.UnmarshalText)
		case "failed":
			err = json.UnmarshalDecode(d, &f.Failed)
		case "kind":
			err = json.UnmarshalDecode(d, &f.Kind)
		case "undirected":
			err = json.UnmarshalDecode(d, &f.Undirected)
		case "translated":
			err = json.UnmarshalDecode(d, &f.Translated)
		default:
			err = d.SkipValue()
		}
		if err != nil {
			return err
		}
	}
	_, err := d.ReadToken()
	return err
}

// readRequest refuses unknown fields and needs a status, since a misspelt backend or status would make a false error.
func readRequest(d *jsontext.Decoder, r *api.Request) error {
	const unset = math.MaxUint16
	r.Status = unset
	err := json.UnmarshalDecode(d, r, json.RejectUnknownMembers(true))
	if err == nil && r.Status == unset {
		return errors.New("status is missing; it is 0 if there was no reply")
	}
	return err
}

// readEvent does what the event's UnmarshalJSON does, with this package's times and errors.
func readEvent(d *jsontext.Decoder, e *api.Event) error {
	type fields api.Event
	return json.UnmarshalDecode(d, &struct {
		*fields
		Address eventAddress `json:"address"`
	}{(*fields)(e), eventAddress{e}})
}

// readClaim is readEvent for a claim. It refuses unknown fields, since a misspelt period would retract or prolong the claim.
func readClaim(d *jsontext.Decoder, c *api.Claim) error {
	type fields api.Claim
	var place api.Event
	err := json.UnmarshalDecode(d, &struct {
		*fields
		Address eventAddress `json:"address"`
	}{(*fields)(c), eventAddress{&place}}, json.RejectUnknownMembers(true))
	if c.Address = place.Prefix; err == nil && place.Address.IsValid() {
		c.Address, err = api.ParseRange(place.Address.String())
	}
	return err
}

// A scopeList takes a plain IP for the prefix that has only it. It is nil unless the request has the list.
type scopeList []netip.Prefix

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (l *scopeList) UnmarshalJSONFrom(d *jsontext.Decoder) error {
	items := records[scopeItem]{read: func(d *jsontext.Decoder, item *scopeItem) error {
		return readText(d, func(text []byte) (err error) {
			item.Prefix, err = api.ParseRange(string(text))
			return err
		})
	}}
	err := items.UnmarshalJSONFrom(d)
	if items.list != nil {
		*l = make(scopeList, len(items.list))
	}
	for i, item := range items.list {
		(*l)[i] = item.Prefix
	}
	return err
}

type scopeItem struct{ netip.Prefix }

// Check leaves that to the request's.
func (scopeItem) Check() error { return nil }

type eventAddress struct{ event *api.Event }

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (a *eventAddress) UnmarshalJSONFrom(d *jsontext.Decoder) error {
	return readText(d, func(text []byte) error { return a.event.SetAddress(string(text)) })
}

// readText passes the next string to parse, and skips a null.
func readText(d *jsontext.Decoder, parse func([]byte) error) error {
	switch value, err := d.ReadValue(); {
	case err != nil || value.Kind() == 'n':
		return err
	case value.Kind() != '"':
		return errors.New("is not a string")
	default:
		return parse(unquote(value))
	}
}

// unquote returns the text of a valid JSON string.
func unquote(quoted []byte) []byte {
	if bytes.IndexByte(quoted, '\\') < 0 {
		return quoted[1 : len(quoted)-1]
	}
	text, _ := jsontext.AppendUnquote(nil, quoted)
	return text
}

// parseTime reads RFC 3339, which also allows a lower-case T and Z.
func parseTime(text []byte) (t time.Time, err error) {
	if t.UnmarshalText(text) != nil && t.UnmarshalText(bytes.ToUpper(text)) != nil {
		return t, fmt.Errorf("%.60q is not an RFC 3339 time such as 2027-01-05T03:00:00Z", text)
	}
	return t, nil
}

// describe turns a decoding error into a refusal that names the record and the cause.
func describe(err error) *api.Error {
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		return refusal
	}
	if bad, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		if errors.Is(bad.Err, io.ErrUnexpectedEOF) {
			return api.Errorf(api.CodeInvalid, "%s: the JSON is cut short", place(bad.JSONPointer))
		}
		return api.Errorf(api.CodeInvalid, "%s: malformed JSON at byte %d: %.200v", place(bad.JSONPointer), bad.ByteOffset, bad.Err)
	}
	bad, ok := errors.AsType[*json.SemanticError](err)
	if !ok {
		return api.Errorf(api.CodeInvalid, "%.200v", err)
	}
	if bad.Err == nil || errors.Is(bad.Err, strconv.ErrSyntax) || errors.Is(bad.Err, strconv.ErrRange) {
		return api.Errorf(api.CodeInvalid, "%s: is not %s", place(bad.JSONPointer), kindOf(bad.GoType))
	}
	return api.Errorf(api.CodeInvalid, "%s: %.200v", place(bad.JSONPointer), bad.Err)
}

// place writes /flows/3/src as flows[3].src.
func place(p jsontext.Pointer) string {
	path := ""
	for token := range p.Tokens() {
		if _, err := strconv.Atoi(token); err == nil {
			path += "[" + token + "]"
		} else {
			path += "." + token
		}
		if len(path) > 100 {
			return path[1:100] + "..."
		}
	}
	if path == "" {
		return "the body"
	}
	return strings.TrimPrefix(path, ".")
}

func kindOf(t reflect.Type) string {
	switch {
	case t == nil:
		return "of the right type"
	case t.Kind() == reflect.String || t.Implements(reflect.TypeFor[encoding.TextMarshaler]()):
		return "a string"
	case t.Kind() == reflect.Bool:
		return "true or false"
	case t.Kind() == reflect.Uint16:
		return "a whole number from 0 to 65535"
	case t.Kind() == reflect.Uint64:
		return "a whole number from 0 up"
	}
	return "an object"
}
