package probe

import (
	"net/netip"
	"time"
)

const (
	// handshakeWait is how long a SYN or a DNS query may go unanswered before it has failed.
	handshakeWait = 3 * time.Second
	// maxWaiting bounds the handshakes that wait, and the datagrams, each at about 17 MB.
	// Further ones are lost.
	maxWaiting = 1 << 16
	// resendFor covers the 64 s that Linux may leave between two copies of a SYN.
	resendFor = 70 * time.Second
)

// A handshake names a TCP attempt, whatever NAT does to its destination.
type handshake struct {
	opener netip.AddrPort
	seq    uint32
}

type attempt struct {
	call
	// A SYN-ACK may acknowledge the SYN at seq alone, or its data too.
	seq, data uint32
	// vague says that the call's time is only the earliest that it can be.
	vague bool
}

// handshakes follows each new TCP connection to its outcome, and concludes it once.
type handshakes struct {
	*findings
	waiting map[handshake]*attempt
	// A SYN that is sent again is no new attempt. Failed ones are sent for longest, so
	// they are remembered where a flood of good ones can't push them out.
	succeeded, failed memory[handshake]
}

func newHandshakes(f *findings) *handshakes {
	return &handshakes{findings: f, waiting: map[handshake]*attempt{}}
}

func (hs *handshakes) open(p *packet) {
	key := handshake{p.src, p.seq}
	switch {
	case hs.waiting[key] != nil || hs.succeeded.has(key) || hs.failed.has(key):
	case len(hs.waiting) >= maxWaiting:
		hs.add(callOf(p), false)
	default:
		a := &attempt{call: callOf(p), seq: p.seq, data: p.data, vague: p.vague}
		hs.waiting[key], hs.waiting[handshake{p.src, p.seq + p.data}] = a, a
	}
}

// translate notes where NAT sent an attempt.
func (hs *handshakes) translate(p *packet) {
	if a := hs.waiting[handshake{p.src, p.seq}]; a != nil {
		a.callee = p.dst
	}
}

func (hs *handshakes) answer(p *packet) {
	var a *attempt
	switch {
	case p.unreachable:
		a = hs.waiting[handshake{p.src, p.seq}]
	case p.flags&flagACK != 0:
		a = hs.waiting[handshake{p.dst, p.ack - 1}]
	}
	if a == nil {
		return
	}
	accepted := !p.unreachable && p.flags&flagSYN != 0
	if accepted {
		a.callee, hs.carried = p.src, true // Even if something other than netfilter's NAT chose it.
	}
	// The kernel may have stamped only the answer. Both ends held their addresses then too.
	if !p.vague && (a.vague || p.at.Before(a.time())) {
		a.nanos, a.vague = p.at.UnixNano(), false
	}
	a.failed = !accepted || p.after.Sub(a.time()) > handshakeWait
	hs.conclude(a, !a.vague)
}

func (hs *handshakes) conclude(a *attempt, sure bool) {
	hs.add(a.call, sure)
	key := handshake{a.opener, a.seq}
	delete(hs.waiting, key)
	delete(hs.waiting, handshake{a.opener, a.seq + a.data})
	if a.failed {
		hs.failed.add(key)
	} else {
		hs.succeeded.add(key)
	}
}

// expire concludes the attempts that have waited long enough, given that every packet
// before read has been seen. It returns the time before which all are concluded.
func (hs *handshakes) expire(read time.Time) time.Time {
	complete := read
	for _, a := range hs.waiting {
		if read.Sub(a.time()) > handshakeWait {
			a.failed = true
			hs.conclude(a, !a.vague && a.time().After(hs.doubtBefore))
		} else {
			complete = earlier(complete, a.time())
		}
	}
	hs.succeeded.age(read, resendFor)
	hs.failed.age(read, resendFor)
	return complete
}
