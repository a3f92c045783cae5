package httpapi

import (
	"bytes"
	"net/netip"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

// A flowTranscoder turns a JSON request into a binary batch, and reuses its memory.
//
// Nearly all of a body is its list of flows, and nearly every sender writes that plainly: known
// members, once each, with no escapes or nulls. Such a list is scanned here, and the rest of
// the body is left to decodeFlows. So is the whole of any other body, and of any that
// is refused, so the scanner decides no refusal and words none.
type flowTranscoder struct {
	scanner plainScanner
	flows   []wire.Flow
	rest    []byte
	encoder wire.Encoder
}

// maxRestBytes bounds the copy of a body without its flows, which takes no room.
const maxRestBytes = 64 << 10

// appendBatch appends the batch that body asks for. Dst may share body's memory.
func (t *flowTranscoder) appendBatch(dst, body []byte) ([]byte, *api.Error) {
	if h, ok := t.scan(body); ok {
		return t.encoder.Append(dst, h, t.flows), nil
	}
	request, refusal := decodeFlows(body)
	if refusal != nil {
		return nil, refusal
	}
	return t.encoder.AppendRequest(dst, request), nil
}

// scan reads a body whose list is plain, and returns false for any other.
func (t *flowTranscoder) scan(body []byte) (h wire.Header, ok bool) {
	const name = `"flows"`
	unmarked := len(bytes.TrimPrefix(body, byteOrderMark))
	s := &t.scanner
	s.data, s.at = body, bytes.Index(body, []byte(name))+len(name)
	defer func() { s.data = nil }()
	if s.at < len(name) || !s.take(':') || !s.take('[') {
		return h, false
	}
	start := s.at
	if t.flows, ok = s.flows(t.flows[:0]); !ok || start+len(body)-s.at > maxRestBytes {
		return h, false
	}
	t.rest = append(append(t.rest[:0], body[:start]...), body[s.at-1:]...)
	request, listAt, refusal := decodeFlowsAt(t.rest)
	// The name might have been in a string, or in an unknown member.
	if refusal != nil || request.Requests != nil || listAt+len(body)-unmarked != start || api.CheckBatchName(request.Source, request.Run, request.Seq, len(t.flows)) != nil {
		return h, false
	}
	return wire.HeaderFrom(request), true
}

// A plainScanner reads data from at on. After a method fails, at means nothing.
type plainScanner struct {
	data []byte
	at   int
	// The last time that was parsed in full, without its fraction, is second, zone and nanos.
	second [len("2027-01-05T03:00:01")]byte
	zone   []byte
	nanos  int64
}

// take passes any white space, and then c if that is next.
func (s *plainScanner) take(c byte) bool {
	for ; s.at < len(s.data); s.at++ {
		switch s.data[s.at] {
		case c:
			s.at++
			return true
		case ' ', '\n', '\t', '\r':
		default:
			return false
		}
	}
	return false
}

// word passes w if that is next.
func (s *plainScanner) word(w string) bool {
	if rest := s.data[s.at:]; len(rest) < len(w) || string(rest[:len(w)]) != w {
		return false
	}
	s.at += len(w)
	return true
}

// flows reads a list of one flow or more, from after its opening bracket.
func (s *plainScanner) flows(dst []wire.Flow) ([]wire.Flow, bool) {
	for len(dst) < api.MaxFlows {
		dst = append(dst, wire.Flow{})
		if !s.flow(&dst[len(dst)-1]) {
			break
		}
		if !s.take(',') {
			return dst, s.take(']')
		}
	}
	return dst, false
}

func (s *plainScanner) flow(f *wire.Flow) bool {
	const hasTime, hasSrc, hasDst, hasFailed = 1, 2, 4, 8
	seen := 0
	for more := s.take('{'); more; more = s.take(',') {
		member, ok := 0, s.take('"')
		switch {
		case !ok:
		case s.word(`time"`):
			member, ok = hasTime, s.take(':') && s.take('"') && s.time(&f.Time)
		case s.word(`src"`):
			member, ok = hasSrc, s.take(':') && s.take('"') && s.end(&f.Src, &f.SrcPort)
		case s.word(`dst"`):
			member, ok = hasDst, s.take(':') && s.take('"') && s.end(&f.Dst, &f.DstPort)
		case s.word(`failed"`) && s.take(':'):
			f.Failed = s.take('t')
			member, ok = hasFailed, f.Failed && s.word("rue") || !f.Failed && s.word("false")
		}
		if !ok || member == 0 || seen&member != 0 {
			return false
		}
		seen |= member
	}
	return seen|hasFailed == hasTime|hasSrc|hasDst|hasFailed && s.take('}')
}

// text returns the rest of a string. Any escape in it is left for its parser to trip on.
func (s *plainScanner) text() ([]byte, bool) {
	text, _, ok := bytes.Cut(s.data[s.at:], []byte{'"'})
	s.at += len(text) + 1
	return text, ok
}

// digits reads a number from at on, and returns where it ends. A long one overflows.
func digits(data []byte, at int) (n uint32, end int) {
	for ; at < len(data) && data[at]-'0' <= 9; at++ {
		n = 10*n + uint32(data[at]-'0')
	}
	return n, at
}

// fractionScale makes nanoseconds of a fraction, by its number of digits.
var fractionScale = [...]uint32{1: 1e8, 1e7, 1e6, 1e5, 1e4, 1e3, 100, 10, 1}

// time reads the rest of a time's string. It parses one time in each run with the same
// second and zone, and only the fractions of the others.
func (s *plainScanner) time(nanos *int64) bool {
	const secondBytes = len(s.second)
	text, ok := s.text()
	if !ok || len(text) <= secondBytes {
		return false
	}
	fraction, zoneAt := uint32(0), secondBytes
	if text[secondBytes] == '.' {
		fraction, zoneAt = digits(text, secondBytes+1)
		places := zoneAt - secondBytes - 1
		if places == 0 || places >= len(fractionScale) || zoneAt == len(text) {
			return false
		}
		fraction *= fractionScale[places]
	}
	if second, zone := [secondBytes]byte(text), text[zoneAt:]; second != s.second || string(zone) != string(s.zone) {
		t, err := parseTime(text)
		if err != nil || checkFlowTime(t) != nil || zone[0] != 'Z' && zone[0] != '+' && zone[0] != '-' {
			return false
		}
		s.second, s.zone, s.nanos = second, append(s.zone[:0], zone...), t.UnixNano()-int64(fraction)
	}
	*nanos = s.nanos + int64(fraction)
	return true
}

func checkFlowTime(t time.Time) error {
	anywhere := netip.AddrPortFrom(netip.IPv4Unspecified(), 0)
	return api.Flow{Time: t, Src: anywhere, Dst: anywhere}.Check()
}

// end reads the rest of an ip:port's string.
func (s *plainScanner) end(addr *wire.Addr, port *uint16) bool {
	data, at, ip := s.data, s.at, uint32(0)
	if at < len(data) && data[at] == '[' {
		return s.end6(addr, port)
	}
	for _, after := range [...]byte{'.', '.', '.', ':'} {
		n, end := digits(data, at)
		if end == at || end > at+3 || n > 255 || data[at] == '0' && end > at+1 || end == len(data) || data[end] != after {
			return false
		}
		ip, at = ip<<8|n, end+1
	}
	n, end := digits(data, at)
	*addr, *port, s.at = wire.Addr4(ip), uint16(n), end+1
	return end > at && end <= at+5 && n>>16 == 0 && end < len(data) && data[end] == '"'
}

func (s *plainScanner) end6(addr *wire.Addr, port *uint16) bool {
	var end netip.AddrPort
	if text, ok := s.text(); !ok || end.UnmarshalText(text) != nil || end.Addr().Zone() != "" {
		return false
	}
	*addr, *port = wire.AddrFrom(end.Addr()), end.Port()
	return true
}
