package probe

import (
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
}

type stall struct {
	call
	silence time.Duration
}

// open takes a handshake that was answered.
func (ss *stalls) open(c *call) {
	ss.lasting.remove(c.dialledEnds())
	ss.opened.put(c.dialledEnds(), standing{spoke: c.nanos})
}

// repeat takes a connection both of whose ends have been heard.
func (ss *stalls) repeat(c *call) { ss.lasting.put(c.dialledEnds(), standing{spoke: c.nanos}) }

// sample takes an opener's segment, and its call.
func (ss *stalls) sample(c *call, p *packet) {
	key := c.dialledEnds()
	s, known := ss.lasting.get(key)
	if !known {
		if s, known = ss.opened.get(key); !known {
			return
		}
	}
	resent := s.sampled && p.data > 0 && int32(p.seq-s.sent) < 0
	if silence := time.Duration(c.nanos - s.spoke); resent && silence < api.MaxRequestSpan && len(ss.found) < maxWaiting {
		ss.found = append(ss.found, stall{*c, silence})
	}
	s.sent, s.sampled = p.seq+p.data, true
	ss.lasting.put(key, s)
}

func (s *stall) record() api.Request {
	return api.Request{Time: s.time(), Src: s.opener, Dst: s.dialled, Backend: s.callee, Stalled: true, Seconds: s.silence.Seconds()}
}
