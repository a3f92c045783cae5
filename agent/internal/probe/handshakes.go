package probe

import (
	"cmp"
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
	// resendAfter is less than any system waits to send a handshake's packet again, and more than lies between two copies of one.
	resendAfter = 200 * time.Millisecond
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
	// began is when the first SYN was sent, and resent when the latest was. The call has the time of
	// the SYN that names its callee, since an address may change hands between two of them.
	began, resent int64
	// vague says that the call's time is only the earliest that it can be, and resentVague the same of resent.
	vague, resentVague bool
	// after is as in the first SYN's packet.
	after time.Time
	// accepted is when the SYN-ACK passed, or 0. The attempt then waits for its opener's ACK, and
	// repeated says that an end has meanwhile sent its part of the handshake again.
	accepted int64
	repeated bool
}

func (a *attempt) dateByLatestSYN() { a.nanos, a.vague = a.resent, a.resentVague }

func (a *attempt) isOverdue(at time.Time) bool { return at.Sub(time.Unix(0, a.began)) > handshakeWait }

// repeat takes a SYN or a SYN-ACK that comes after the attempt was accepted.
func (a *attempt) repeat(p *packet) {
	a.repeated = a.repeated || time.Duration(p.after.UnixNano()-a.accepted) > resendAfter
}

// handshakes follows each new TCP connection to its outcome, and concludes it once.
//
// A SYN-ACK that leaves this machine may yet be lost. Its call is good once the opener acknowledges it, and has failed
// if an end tries again and no ACK comes. With neither, the opener has reset the connection, as some health checks do.
type handshakes struct {
	*findings
	waiting map[handshake]*attempt
	// routed has them with the callee in place of the opener, which masquerade changes.
	routed map[handshake]*attempt
	// A SYN that is sent again is no new attempt. Unanswered ones are sent for longest, so
	// they are remembered where a flood of good or refused ones can't push them out.
	answered, unanswered memory[handshake]
	// crowded is when unanswered last forgot some too soon.
	crowded time.Time
}

func newHandshakes(f *findings) *handshakes {
	return &handshakes{findings: f, waiting: map[handshake]*attempt{}, routed: map[handshake]*attempt{}}
}

func (hs *handshakes) open(p *packet) {
	key := handshake{p.src, p.seq}
	switch a := hs.waiting[key]; {
	case a != nil && a.accepted != 0:
		a.repeat(p)
	case a != nil:
		if at := p.at.UnixNano(); at >= a.resent {
			a.resent, a.resentVague = at, p.vague
		}
	case hs.answered.has(key) || hs.unanswered.has(key):
	case len(hs.waiting) >= maxWaiting:
		hs.add(callOf(p), false)
	default:
		a := &attempt{call: callOf(p), seq: p.seq, data: p.data, after: p.after, vague: p.vague, resentVague: p.vague}
		a.began, a.resent = a.nanos, a.nanos
		hs.waiting[key], hs.waiting[handshake{p.src, p.seq + p.data}] = a, a
	}
}

// translate notes where NAT sent an attempt.
func (hs *handshakes) translate(p *packet) {
	a := hs.waiting[handshake{p.src, p.seq}]
	if a == nil || a.accepted != 0 {
		return
	}
	if a.callee != p.dst {
		delete(hs.routed, handshake{a.callee, a.seq})
		a.dateByLatestSYN()
	}
	a.callee, hs.routed[handshake{p.dst, a.seq}] = p.dst, a
}

// exit notes how an attempt left this machine.
func (hs *handshakes) exit(p *packet) {
	if a := hs.routed[handshake{p.dst, p.seq}]; a != nil && a.accepted == 0 {
		// A SYN that is sent again may find the address on another link, but the call has the earlier one's time.
		if a.exit = p.src; a.calleeLink == 0 || time.Duration(a.resent-a.nanos) < overtakeWithin {
			a.calleeLink = p.outLink
		}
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
	if a.accepted != 0 {
		if accepted {
			a.repeat(p)
		}
		return
	}
	delete(hs.routed, handshake{a.callee, a.seq})
	if accepted {
		a.callee, a.reach = p.src, answeredThere // Even if something other than netfilter's NAT chose it.
		hs.carry(a.dialledEnds())
	} else {
		a.refuse(p)
	}
	if a.wasAnswered() {
		a.dateByLatestSYN()
		a.calleeLink = cmp.Or(p.link, a.calleeLink)
	}
	// The kernel may have stamped only the answer. Both ends held their addresses then too.
	if !p.vague && (a.vague || p.at.Before(a.time())) {
		if a.began == a.nanos {
			a.began = p.at.UnixNano()
		}
		a.nanos, a.vague = p.at.UnixNano(), false
	}
	a.failed = !accepted || a.isOverdue(p.after)
	// This machine's own call has its answer now. No ACK is copied on a bridge that keeps its packets from the IP hooks.
	if !a.failed && !a.confirmed && a.link != 0 && a.exit.IsValid() {
		a.accepted = p.at.UnixNano()
		return
	}
	hs.conclude(a)
}

// confirm takes an opener's first ACK. The SYN-ACK that it acknowledges may have gone back another way.
func (hs *handshakes) confirm(p *packet) {
	switch a := hs.waiting[handshake{p.src, p.seq - 1}]; {
	case a == nil:
	case a.accepted != 0:
		a.failed = a.repeated && a.isOverdue(p.after)
		hs.conclude(a)
	default:
		a.confirmed = true
		hs.answer(&packet{at: p.at, vague: p.vague, after: p.after, link: p.outLink, ends: p.reversed(), ack: p.seq, flags: flagSYN | flagACK})
	}
}

// conclude ends an attempt that has had an answer.
func (hs *handshakes) conclude(a *attempt) {
	if hs.remove(a, &hs.answered); a.reach == answeredThere && !a.confirmed { // Otherwise its answers take another way.
		hs.stalls.open(&a.call)
	}
	hs.add(a.call, !a.vague && (!a.failed || !a.repeated || hs.sawAllSince(a.after)))
}

// remove ends an attempt's wait, and remembers it.
func (hs *handshakes) remove(a *attempt, in *memory[handshake]) {
	key := handshake{a.opener, a.seq}
	delete(hs.waiting, key)
	delete(hs.waiting, handshake{a.opener, a.seq + a.data})
	delete(hs.routed, handshake{a.callee, a.seq})
	in.add(key)
}

// expire concludes the attempts that have waited long enough, given that every packet
// before read has been seen. It returns the time before which all are concluded.
func (hs *handshakes) expire(read time.Time) time.Time {
	if hs.unanswered.forgot {
		hs.unanswered.forgot, hs.crowded = false, read
	}
	complete := read
	for _, a := range hs.waiting {
		if !a.isOverdue(read) {
			complete = earlier(complete, a.time())
			continue
		}
		if a.accepted != 0 && !a.repeated {
			hs.conclude(a)
			continue
		}
		if a.failed = true; !a.exit.IsValid() {
			a.reach = stoppedHere
		}
		hs.remove(a, &hs.unanswered)
		hs.add(a.call, !a.vague && hs.sawAllSince(a.after))
		if a.time().Sub(hs.crowded) < resendFor {
			hs.doubt.say("more calls have no answer than it can remember, so one whose SYN is sent again may count twice")
		}
	}
	hs.answered.age(read, resendFor)
	hs.unanswered.age(read, resendFor)
	return complete
}
