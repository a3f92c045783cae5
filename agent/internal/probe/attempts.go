package probe

import (
	"net/netip"
	"time"
)

const (
	// handshakeWait is how long a SYN may go unanswered before its attempt has failed.
	handshakeWait = 3 * time.Second
	// refusalWait is how long a datagram waits for an ICMP error. With no reply it is not
	// failed, so in a crowd it waits only crowdedWait, for its translation.
	refusalWait = time.Second
	crowdedWait = 10 * time.Millisecond
	// maxWaiting bounds the attempts that wait, at about 17 MB. Further ones are lost.
	maxWaiting = 1 << 16
	// resendFor covers the 64 s that Linux may leave between two copies of a SYN.
	resendFor = 70 * time.Second
	// recentDatagrams is how many datagrams may open, on other CPUs, while one is in NAT.
	recentDatagrams = 1024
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

// attempts follows each new connection to its outcome, and concludes it once.
type attempts struct {
	*findings
	handshakes map[handshake]*attempt
	datagrams  map[ends]*attempt // By their real ends.
	// recent is a ring of the latest datagrams, and opened counts all that it has had.
	recent [recentDatagrams]*attempt
	opened int
	// A SYN that is sent again is no new attempt. Failed ones are sent for longest, so
	// they are remembered where a flood of good ones can't push them out.
	succeeded, failed memory
	// doubtBefore is when the kernel last dropped packets. An earlier SYN's answer
	// may have been among them.
	doubtBefore time.Time
}

func newAttempts(f *findings) *attempts {
	return &attempts{findings: f, handshakes: map[handshake]*attempt{}, datagrams: map[ends]*attempt{}}
}

func (as *attempts) waiting() int { return len(as.handshakes) + len(as.datagrams) }

func (as *attempts) open(p *packet) {
	key := handshake{p.src, p.seq}
	if p.protocol == protoTCP && (as.handshakes[key] != nil || as.succeeded.has(key) || as.failed.has(key)) || as.datagrams[p.ends] != nil {
		return
	}
	a := &attempt{call: callOf(p), seq: p.seq, data: p.data, vague: p.vague}
	switch {
	case as.waiting() >= maxWaiting:
		as.add(a.call, false)
	case p.protocol == protoTCP:
		as.handshakes[key], as.handshakes[handshake{p.src, p.seq + p.data}] = a, a
	default:
		as.datagrams[p.ends], as.recent[as.opened%recentDatagrams] = a, a
		as.opened++
	}
}

// translate notes where NAT sent an attempt.
func (as *attempts) translate(p *packet) {
	if p.protocol == protoTCP {
		if a := as.handshakes[handshake{p.src, p.seq}]; a != nil {
			a.callee = p.dst
		}
		return
	}
	for i := as.opened - 1; i >= max(0, as.opened-recentDatagrams); i-- {
		a := as.recent[i%recentDatagrams]
		if a.opener != p.src || a.protocol != p.protocol {
			continue
		}
		if a.callee == a.dialled && as.datagrams[a.realEnds()] == a {
			delete(as.datagrams, a.realEnds())
			a.callee = p.dst
			if as.datagrams[p.ends] == nil {
				as.datagrams[p.ends] = a
			}
		}
		return
	}
}

func (a *attempt) realEnds() ends { return ends{a.protocol, a.opener, a.callee} }

func (as *attempts) answer(p *packet) {
	var a *attempt
	switch {
	case p.protocol != protoTCP:
		a = as.datagrams[p.ends]
	case p.unreachable:
		a = as.handshakes[handshake{p.src, p.seq}]
	case p.flags&flagACK != 0:
		a = as.handshakes[handshake{p.dst, p.ack - 1}]
	}
	if a == nil {
		return
	}
	accepted := !p.unreachable && p.flags&flagSYN != 0
	if accepted {
		a.callee = p.src // Even if something other than netfilter's NAT chose it.
	}
	// The kernel may have stamped only the answer. Both ends held their addresses then too.
	if !p.vague && (a.vague || p.at.Before(a.time())) {
		a.nanos, a.vague = p.at.UnixNano(), false
	}
	a.failed = !accepted || p.after.Sub(a.time()) > handshakeWait
	as.conclude(a, !a.vague)
}

func (as *attempts) conclude(a *attempt, sure bool) {
	as.add(a.call, sure)
	if a.protocol != protoTCP {
		delete(as.datagrams, a.realEnds())
		return
	}
	key := handshake{a.opener, a.seq}
	delete(as.handshakes, key)
	delete(as.handshakes, handshake{a.opener, a.seq + a.data})
	if a.failed {
		as.failed.add(key)
	} else {
		as.succeeded.add(key)
	}
}

// expire concludes the attempts that have waited long enough, given that every packet
// before read has been seen. It returns the time before which all are concluded.
func (as *attempts) expire(read time.Time) time.Time {
	complete, wait := read, refusalWait
	if as.waiting() > maxWaiting/2 {
		wait = crowdedWait
	}
	for _, a := range as.datagrams {
		if read.Sub(a.time()) > wait {
			as.conclude(a, !a.vague)
		} else {
			complete = earlier(complete, a.time())
		}
	}
	for _, a := range as.handshakes {
		if read.Sub(a.time()) > handshakeWait {
			a.failed = true
			as.conclude(a, !a.vague && a.time().After(as.doubtBefore))
		} else {
			complete = earlier(complete, a.time())
		}
	}
	as.succeeded.age(read)
	as.failed.age(read)
	return complete
}

// A memory holds each handshake for resendFor since it was last seen, or until
// maxRemembered others have come. Full, it takes about 5 MB.
type memory struct {
	young, old map[handshake]struct{}
	aged       time.Time
}

const maxRemembered = 25_000

func (m *memory) add(h handshake) {
	if m.young == nil || len(m.young) >= maxRemembered {
		m.young, m.old = map[handshake]struct{}{}, m.young
	}
	m.young[h] = struct{}{}
}

func (m *memory) has(h handshake) bool {
	_, young := m.young[h]
	_, old := m.old[h]
	if old {
		m.add(h)
	}
	return young || old
}

func (m *memory) age(now time.Time) {
	if now.Sub(m.aged) >= resendFor {
		m.young, m.old, m.aged = map[handshake]struct{}{}, m.young, now
	}
}
