package probe

import (
	"net/netip"
	"time"

	"github.com/leasemap/leasemap/api"
)

// A call is a flow as this machine saw it, which may be another probe's to count.
type call struct {
	// opens says that it is a TCP handshake, whose mark is its sequence number. See markFrom for others.
	opens bool
	mark  uint32
	// The opener sent its packets to dialled, which NAT here changed to callee.
	opener, dialled, callee netip.AddrPort
	// exit is the opener as its packets left this machine, after any masquerade, if that was seen.
	exit netip.AddrPort
	// nanos is the flow's Unix time. It is no time.Time, as calls wait in their thousands.
	nanos int64
	// link is the index of the link that the opener's packet came in on, or 0 if this machine sent it.
	link uint32
	// calleeLink is the one that leads to the callee, or 0 if none was seen.
	calleeLink uint32
	protocol   uint8
	failed     bool
	reach      reach
	direction  direction
	// confirmed says that only the opener's ACK showed that there was an answer.
	confirmed bool
	// unanswered says that a query has passed, and has failed only since nothing came back.
	unanswered bool
	// follows says that a datagram came after one the other way, which has yet to be concluded.
	follows bool
	// first says that a datagram's sender was the first to be heard in its exchange, and second that it may only be answering that one.
	first, second bool
	// mayBeHeld says that a datagram has not passed the firewall, which has either dropped it or still has it in a queue.
	mayBeHeld bool
	// readLate says that a datagram's conntrack entry was sought over entryLasts after it.
	readLate bool
	// uncounted says that another probe counts it. The follower holds it only for its translated witnesses.
	uncounted bool
	// firstHop says that no router has passed it on before this machine. It is sought only if another probe counts for the opener.
	firstHop bool
	// ports counts the other machines' published ports that it has been followed through.
	ports uint8
	// sentTo and sentFrom are as in the opener's packet.
	sentTo, sentFrom [6]byte
}

// A direction says whether a call's opener is known to be its client.
type direction uint8

const (
	directed direction = iota
	// These are datagrams whose sender may be either. Conntrack, or else the ports and who was heard first, say that a maybeReply answers.
	// A TCP connection whose handshake conntrack missed is a maybeReply too, and is only witnessed.
	maybeCall
	maybeReply
)

// A reach says how far a call that failed is known to have got.
type reach uint8

const (
	leftHere reach = iota // And nothing came back from the callee.
	stoppedHere
	answeredThere
	// resetThere says that a reset came in the callee's name, which a firewall on the way may have sent.
	resetThere
)

// refuse notes who sent a reset or an ICMP error.
func (c *call) refuse(p *packet) {
	switch {
	case p.link == 0:
		c.reach = stoppedHere
	case !p.unreachable:
		c.reach = resetThere
	case p.fromCallee:
		c.reach = answeredThere
	}
}

func (c *call) wasStoppedHere() bool { return c.failed && c.reach == stoppedHere }

// wasAnswered reports whether anything came back in the callee's name.
func (c *call) wasAnswered() bool { return c.reach == answeredThere || c.reach == resetThere }

func callOf(p *packet) call {
	return call{
		opener: p.src, dialled: p.dst, callee: p.dst, nanos: p.at.UnixNano(), link: p.link, protocol: p.protocol,
		opens: p.kind == opening, mark: p.seq, sentTo: p.sentTo, sentFrom: p.sentFrom,
	}
}

func (c *call) dialledEnds() ends { return ends{c.protocol, c.opener, c.dialled} }

func (c *call) isMasqueraded() bool {
	return c.exit.Addr() != c.opener.Addr() && c.exit.Addr().IsGlobalUnicast()
}

func (c *call) time() time.Time { return time.Unix(0, c.nanos) }

func (c *call) flow() api.Flow {
	return api.Flow{Time: c.time(), Src: c.opener, Dst: c.callee, Failed: c.failed, Undirected: c.direction != directed}
}

// betweenWorkloads leaves out link-local, multicast and broadcast addresses, and what ends on loopback
// unless it came in by a link.
func (c *call) betweenWorkloads() bool {
	callee := c.callee.Addr()
	if callee.IsLoopback() && c.link != 0 {
		callee = c.dialled.Addr()
	}
	return (c.opener.Addr().IsGlobalUnicast() || c.opener.Addr().IsLoopback()) && callee.IsGlobalUnicast()
}

// mayBeBetweenWorkloads is betweenWorkloads before NAT, which may lead a link-local address to a workload.
func (c *call) mayBeBetweenWorkloads() bool {
	return c.betweenWorkloads() || c.opener.Addr().IsGlobalUnicast() && c.dialled.Addr().IsLinkLocalUnicast()
}

// findings collects what has been concluded from packets.
type findings struct {
	calls []call
	// lost counts the calls whose time, direction or outcome can't be told.
	lost uint64
	// doubtBefore is when the kernel last dropped packets. An earlier call's answer may have
	// been among them.
	doubtBefore time.Time
	// carried says that a call has got through this machine, so conntrack has an entry if it is on. Latest has some, in IPv4 and in IPv6.
	carried bool
	latest  [2]latestCalls
	// doubt says why some calls may be missing or count twice.
	doubt  hidden
	stalls stalls
}

// sawAllSince reports whether the kernel has dropped no packet since one whose after was this. Its own time
// can't show that, since a packet with no stamp has the time of its reading.
func (f *findings) sawAllSince(after time.Time) bool { return !after.Before(f.doubtBefore) }

type latestCalls struct{ handshake, datagram ends }

// carry takes an accepted handshake, or a datagram that has passed and is no query.
func (f *findings) carry(e ends) {
	latest := &f.latest[0]
	if e.src.Addr().Is6() {
		latest = &f.latest[1]
	}
	switch f.carried = true; {
	case !e.src.Addr().IsGlobalUnicast() || !e.dst.Addr().IsGlobalUnicast(): // Any machine has some of those in IPv6.
	case e.protocol == protoTCP:
		latest.handshake = e
	default:
		latest.datagram = e
	}
}

func (f *findings) add(c call, sure bool) {
	switch {
	case !c.betweenWorkloads():
	case sure:
		f.calls = append(f.calls, c)
	default:
		f.lost++
	}
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}
