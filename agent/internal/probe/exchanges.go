package probe

import (
	"net/netip"
	"time"
)

const (
	// exchangeLasts is how long an exchange goes on with no call. Conntrack forgets one after 30 s.
	exchangeLasts = 10 * time.Minute
	// No kernel gives a client a port below wellKnownPorts unless it is asked to. By default
	// all give one from ephemeralPorts on.
	wellKnownPorts = 1024
	ephemeralPorts = 32768
)

// An exchange is a client's socket and the one that it called. With port 0 it stands for every socket at the
// server's address, since some servers answer from another port, as TFTP's do.
type exchange struct{ client, server netip.AddrPort }

func withAnyPort(socket netip.AddrPort) netip.AddrPort { return netip.AddrPortFrom(socket.Addr(), 0) }

// exchanges has those whose calls the probe has lately seen.
type exchanges struct {
	memory[exchange]
	// begun has those that some other datagram may have begun, and shows only who spoke first.
	begun memory[exchange]
}

func (es *exchanges) note(c *call) {
	es.add(exchange{c.opener, c.callee})
	es.add(exchange{c.opener, withAnyPort(c.callee)})
}

// direct gives a datagram its direction, and reports whether it is a reply. E is its conntrack entry, if it is tracked.
//
// The client is the end that began the exchange. Three things can show which that was, and each can be wrong or say nothing.
// Conntrack has the sender of the first packet, but that may be the server once an entry is deleted. A client's port is mostly
// in a higher class than its server's. The probe remembers calls for longer than conntrack does, but two fixed ports may take turns.
//
// Each has one vote, so none outweighs conntrack alone. A datagram is a call if more speaks for that than against it. It is a reply only if nothing says that it is a call, so no call is hidden.
// Any other is undirected.
//
// Invariant: the ports alone give no direction. With no entry, the order in which the probe saw the two ends speak must agree with them.
// That order decides nothing itself, since the probe may have joined an exchange midway.
func (es *exchanges) direct(c *call, e entry, tracked bool) (isReply bool) {
	if !tracked {
		e = entry{original: c.dialledEnds(), reply: ends{c.protocol, c.callee, c.opener}}
	}
	first, ports := e.original == c.dialledEnds(), portRank(e.original.src)-min(portRank(e.original.dst), portRank(e.reply.src))
	var asCall, asReply int
	forOriginal, forOther := &asCall, &asReply
	if c.exit = e.reply.dst; !first {
		c.exit, forOriginal, forOther = c.opener, &asReply, &asCall
	}
	*forOriginal, *forOther = min(max(ports, 0), 1), min(max(-ports, 0), 1)
	this, wasCalled := exchange{c.opener, c.callee}, es.has(exchange{c.callee, withAnyPort(c.opener)})
	follows := (c.follows || es.begun.has(exchange{c.callee, c.opener})) && !es.begun.has(this)
	switch {
	case tracked:
		*forOriginal++
	case ports > 0 && follows:
		asReply, first = asReply+1, false
	case ports < 0 && !follows && !wasCalled:
		asCall++
	}
	if es.has(this) {
		asCall++
	}
	if wasCalled {
		asReply++
	}
	switch {
	case asCall > asReply:
	case asCall == 0 && asReply > 0:
		return true
	case first && asCall == asReply:
		c.direction = maybeCall
	default:
		c.direction = maybeReply
	}
	if c.direction == directed && !c.failed {
		es.note(c)
	} else if c.direction != maybeReply && ports != 0 {
		es.begun.add(this)
	}
	return false
}

// portRank is higher for a socket that is more likely to be a client's.
func portRank(socket netip.AddrPort) int {
	switch {
	case socket.Port() < wellKnownPorts:
		return 0
	case socket.Port() < ephemeralPorts:
		return 1
	}
	return 2
}
