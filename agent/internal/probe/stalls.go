package probe

import (
	"cmp"
	"net/netip"
	"time"

	"github.com/leasemap/leasemap/api"
)

// stalls finds the open TCP connections whose opener's data goes unanswered.
//
// One sample with no answer shows nothing, since the answer may have found its gate shut. Data that is sent again
// a sweep later has had no acknowledgement in all that time. But the callee's address may have a new tenant by then, so
// a stall has the time at which both ends last spoke. The cluster keeps it only if neither address has changed hands since.
type stalls struct {
	// The connections that have outlasted a sweep are apart, so that a flood of short ones can't push them out.
	opened, lasting generations[ends, standing]
	found           []stall
}

// A standing is what is known of a connection, by its ends as they were dialled.
type standing struct {
	// spoke is a time at which both ends held their addresses.
	spoke int64
	// sent is the sequence number after the opener's last sample, if the callee has not been heard since.
	sent    uint32
	sampled bool
	// backend is where another machine's published port led, if it did, and opened is the time of the handshake, or 0.
	backend netip.AddrPort
	opened  int64
}

type stall struct {
	call
	silence time.Duration
	backend netip.AddrPort
}

// open takes a handshake that was answered.
func (ss *stalls) open(c *call) {
	ss.lasting.remove(c.dialledEnds())
	ss.opened.put(c.dialledEnds(), standing{spoke: c.nanos, opened: c.nanos})
}

// repeat takes a connection both of whose ends have been heard.
func (ss *stalls) repeat(c *call) {
	s, _ := ss.find(c.dialledEnds())
	ss.lasting.put(c.dialledEnds(), standing{spoke: c.nanos, backend: s.backend, opened: s.opened})
}

// find returns what is known of a connection, and where that is kept, or nil.
func (ss *stalls) find(key ends) (standing, *generations[ends, standing]) {
	for _, kept := range [...]*generations[ends, standing]{&ss.lasting, &ss.opened} {
		if s, known := kept.get(key); known {
			return s, kept
		}
	}
	return standing{}, nil
}

// lead takes a call that has been followed through a published port, unless its ends have been used again since.
func (ss *stalls) lead(c *followedCall) {
	if s, kept := ss.find(c.dialledEnds()); kept != nil && c.nanos >= s.opened {
		s.backend = c.backend
		kept.put(c.dialledEnds(), s)
	}
}

// sample takes an opener's segment, and its call.
func (ss *stalls) sample(c *call, p *packet) {
	key := c.dialledEnds()
	s, kept := ss.find(key)
	if kept == nil {
		return
	}
	resent := s.sampled && p.data > 0 && int32(p.seq-s.sent) < 0
	if silence := time.Duration(c.nanos - s.spoke); resent && silence < api.MaxRequestSpan && len(ss.found) < maxWaiting {
		ss.found = append(ss.found, stall{*c, silence, cmp.Or(s.backend, c.callee)})
	}
	s.sent, s.sampled = p.seq+p.data, true
	ss.lasting.put(key, s)
}

func (s *stall) record() api.Request {
	return api.Request{Time: s.time(), Src: s.opener, Dst: s.dialled, Backend: s.backend, Stalled: true, Seconds: s.silence.Seconds()}
}
