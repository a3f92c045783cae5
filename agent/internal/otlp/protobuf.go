package otlp

import (
	"math"
	"strconv"
)

// This file reads the few fields of an export that a call needs, in place. Decoding all of it with pdata takes 37 allocations
// a span, and up to a hundred times its size; journal/spans.md has the figures. FuzzExport holds the two to the same result.

// The wire types. A tag is a field's number times 8, plus its type.
const varint, fixed64, delimited, fixed32 = 0, 1, 2, 5

// The tags of OTLP's trace.proto and common.proto, by message.
const (
	exportResourceSpans = 1<<3 | delimited

	resourceSpansResource = 1<<3 | delimited
	resourceSpansScopes   = 2<<3 | delimited
	resourceSpansOld      = 1000<<3 | delimited // Until OTLP 0.15.
	resourceAttribute     = 1<<3 | delimited
	scopeSpan             = 2<<3 | delimited

	spanTraceID   = 1<<3 | delimited
	spanID        = 2<<3 | delimited
	spanName      = 5<<3 | delimited
	spanKind      = 6<<3 | varint
	spanStart     = 7<<3 | fixed64
	spanEnd       = 8<<3 | fixed64
	spanAttribute = 9<<3 | delimited
	spanEvent     = 11<<3 | delimited
	spanStatus    = 15<<3 | delimited

	eventName     = 2<<3 | delimited
	statusMessage = 2<<3 | delimited
	statusCode    = 3<<3 | varint

	attributeKey   = 1<<3 | delimited
	attributeValue = 2<<3 | delimited
	valueString    = 1<<3 | delimited
	valueInt       = 3<<3 | varint
	valueDouble    = 4<<3 | fixed64
	valueArray     = 5<<3 | delimited
	arrayValue     = 1<<3 | delimited
)

const clientKind, errorCode = 3, 2

// A message is a cursor in an encoded one.
type message struct {
	rest string
	// The current field has a number or a text, by its tag.
	tag, number uint64
	text        string
	// malformed is shared with the messages around it.
	malformed *bool
}

// inner returns the message in the current field.
func (m *message) inner() message { return message{rest: m.text, malformed: m.malformed} }

// next moves to the next field, and reports whether there is one.
func (m *message) next() bool {
	if m.rest == "" {
		return false
	}
	switch m.tag = m.varint(); m.tag % 8 {
	case varint:
		m.number = m.varint()
	case delimited:
		m.text = m.take(m.varint())
	case fixed64:
		m.number = 0
		for i, b := range []byte(m.take(8)) {
			m.number |= uint64(b) << (8 * i)
		}
	case fixed32:
		m.take(4)
	default:
		*m.malformed = true
	}
	if m.tag < 8 {
		*m.malformed = true
	}
	return !*m.malformed
}

func (m *message) varint() (n uint64) {
	for i := range min(len(m.rest), 10) {
		b := m.rest[i]
		if n |= uint64(b&0x7f) << (7 * i); b < 0x80 {
			m.rest = m.rest[i+1:]
			return n
		}
	}
	*m.malformed = true
	return 0
}

func (m *message) take(n uint64) (text string) {
	if n > uint64(len(m.rest)) {
		*m.malformed = true
		return ""
	}
	text, m.rest = m.rest[:n], m.rest[n:]
	return text
}

// A span has what is read of one. Only a client span has more than its kind.
type span struct {
	client, failed         bool
	traceID, id, name, why string
	start, end             uint64
	// messages counts its events of a message sent or received.
	messages int
	attributes
}

// readExport passes on each span with its resource's attributes, until use returns false. It reports whether the export is well formed that far.
func readExport(export string, use func(resource *attributes, s *span) bool) (ok bool) {
	var (
		malformed bool
		resource  attributes
		s         span
	)
	for all := (message{rest: export, malformed: &malformed}); all.next(); {
		if all.tag != exportResourceSpans {
			continue
		}
		resource.readResource(all.inner())
		for scopes := all.inner(); scopes.next(); {
			for spans := scopes.inner(); (scopes.tag == resourceSpansScopes || scopes.tag == resourceSpansOld) && spans.next(); {
				if spans.tag == scopeSpan && s.read(spans.inner()) && !use(&resource, &s) {
					return true
				}
			}
		}
	}
	return !malformed
}

// readResource takes a resource's spans, since its attributes may come after those.
func (a *attributes) readResource(m message) {
	for *a = (attributes{}); m.next(); {
		for resource := m.inner(); m.tag == resourceSpansResource && resource.next(); {
			if resource.tag == resourceAttribute {
				a.read(resource.inner())
			}
		}
	}
}

func (s *span) read(m message) (ok bool) {
	*s = span{}
	for kinds := m; kinds.next(); {
		if kinds.tag == spanKind {
			s.client = kinds.number == clientKind
		}
	}
	for s.client && m.next() {
		switch m.tag {
		case spanTraceID:
			s.traceID = m.text
		case spanID:
			s.id = m.text
		case spanName:
			s.name = m.text
		case spanStart:
			s.start = m.number
		case spanEnd:
			s.end = m.number
		case spanAttribute:
			s.attributes.read(m.inner())
		case spanEvent:
			s.readEvent(m.inner())
		case spanStatus:
			s.readStatus(m.inner())
		}
	}
	return !*m.malformed
}

func (s *span) readEvent(m message) {
	for m.next() {
		if m.tag == eventName && (m.text == "message" || m.text == "rpc.message") {
			s.messages++
		}
	}
}

func (s *span) readStatus(m message) {
	for m.next() {
		switch m.tag {
		case statusMessage:
			s.why = m.text
		case statusCode:
			s.failed = m.number == errorCode
		}
	}
}

// read takes one attribute.
func (a *attributes) read(m message) {
	key, value := "", message{}
	for m.next() {
		switch m.tag {
		case attributeKey:
			key = m.text
		case attributeValue:
			value = m.inner()
		}
	}
	if f := fieldOf(key); f != fields && (a[f] == "" || key != "client.address") { // That may be the client of a proxy.
		a[f] = textOf(value, true)
	}
}

// textOf returns a string or a number, or if it may, the first of a list. Any other value is empty.
func textOf(value message, mayList bool) (text string) {
	for value.next() {
		switch text = ""; value.tag {
		case valueString:
			text = value.text
		case valueInt:
			text = strconv.FormatInt(int64(value.number), 10)
		case valueDouble:
			text = strconv.FormatFloat(math.Float64frombits(value.number), 'g', -1, 64)
		case valueArray:
			if list := value.inner(); mayList && list.next() && list.tag == arrayValue {
				text = textOf(list.inner(), false)
			}
		}
	}
	return text
}
