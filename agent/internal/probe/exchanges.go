package probe

import (
	"net/netip"
	"time"
)

const (
	// exchangeLasts is how long an exchange goes on with no call. Conntrack forgets one after 30 s.
	exchangeLasts = 10 * time.Minute
	// entryLasts is how long conntrack keeps an idle entry by default. One that is read later may be a later datagram's.
	entryLasts = 30 * time.Second
	// olderHeardWithin is how soon after its start the probe has read the entries of the streams that are busy.
	olderHeardWithin = 10 * time.Second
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
	// joined has those whose sender was heard first, and yet may have been answering.
	joined memory[exchange]
	// served has the sockets that an address has called from a higher class of port, with port 0 for that.
	served memory[exchange]
	// presumed has those that have a direction only because their entry is taken to have expired unread.
	presumed memory[exchange]
	// watched is the time since which the probe has missed no sample.
	watched time.Time
}

func (es *exchanges) age(now time.Time) {
	for _, m := range [...]*memory[exchange]{&es.memory, &es.begun, &es.joined, &es.served} {
		m.age(now, exchangeLasts)
	}
}

// mayBeOlder reports whether a datagram's exchange may have begun out of the probe's sight. One from an ephemeral
// port whose entry has expired unread was no busy stream's, and is taken for new as conntrack would take it.
func (es *exchanges) mayBeOlder(c *call) bool {
	silence := c.time().Sub(es.watched)
	if c.readLate && c.opener.Port() >= ephemeralPorts {
		return silence < olderHeardWithin
	}
	return silence < exchangeLasts
}

func (es *exchanges) note(c *call, fromHigherPort bool) {
	es.add(exchange{c.opener, c.callee})
	es.add(exchange{c.opener, withAnyPort(c.callee)})
	if fromHigherPort {
		es.served.add(exchange{withAnyPort(c.opener), c.callee})
	}
}

func (es *exchanges) presumeIfEarly(c *call) {
	if this := (exchange{c.opener, c.callee}); !es.has(this) && c.time().Sub(es.watched) < exchangeLasts {
		es.presumed.add(this)
	}
}

// retract takes a datagram with no entry. If that is read in time, its exchange may never have had one, and loses a direction that was presumed.
func (es *exchanges) retract(c *call) {
	this := exchange{c.opener, c.callee}
	if c.readLate || !es.presumed.has(this) {
		return
	}
	es.remove(this)
	es.remove(exchange{this.client, withAnyPort(this.server)})
	es.served.remove(exchange{withAnyPort(this.client), this.server})
	es.presumed.remove(this)
	es.joined.add(this)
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
//
// Invariant: a sender that may have been answering does not become the client by going on. That takes an entry of its own, read in time.
func (es *exchanges) direct(c *call, e entry, tracked bool) (isReply bool) {
	if !tracked {
		e = entry{original: c.dialledEnds(), reply: ends{c.protocol, c.callee, c.opener}}
		es.retract(c)
	}
	first, ports := e.original == c.dialledEnds(), portRank(e.original.src)-min(portRank(e.original.dst), portRank(e.reply.src))
	var asCall, asReply int
	forOriginal, forOther := &asCall, &asReply
	if c.exit = e.reply.dst; !first {
		c.exit, forOriginal, forOther = c.opener, &asReply, &asCall
	}
	*forOriginal, *forOther = min(max(ports, 0), 1), min(max(-ports, 0), 1)
	this, wasCalled := exchange{c.opener, c.callee}, es.has(exchange{c.callee, withAnyPort(c.opener)})
	back, service := exchange{c.callee, c.opener}, exchange{withAnyPort(c.opener), c.callee}
	followed, isServed := es.begun.has(back) && !es.begun.has(this), es.served.has(service)
	follows := followed || c.follows && !es.begun.has(this)
	switch {
	case tracked:
		*forOriginal++
		if !first && !wasCalled && !es.has(this) && es.doubtsEntry(this, c.readLate && !follows) {
			asCall = 1
		}
	case ports > 0 && isServed:
	case ports > 0 && follows:
		asReply, first = asReply+1, false
	case ports > 0 && c.uncounted: // Its sender's probe may know more, and says so if it does not.
	case ports >= 0 && es.mayBeOlder(c):
		es.joined.add(this)
	case ports > 0:
		es.presumeIfEarly(c)
	case ports == 0 && !follows && !wasCalled:
		es.begun.add(this)
	case ports < 0 && !follows && !wasCalled:
		asCall++
	}
	if wasCalled {
		asReply++
	}
	if es.has(this) {
		asCall++
	} else if (!tracked || c.readLate) && !isServed && (es.joined.has(this) || followed) {
		asReply = max(asReply, asCall)
	}
	switch {
	case asCall > asReply:
	case asCall == 0 && asReply > 0 && (wasCalled || !es.joined.has(back)):
		return true
	case first && asCall == asReply:
		c.direction = maybeCall
	default:
		c.direction = maybeReply
	}
	switch {
	case c.direction == directed && !c.failed:
		es.note(c, first && ports > 0)
	case c.direction != maybeReply && ports != 0 && !followed && !es.joined.has(this):
		es.begun.add(this)
	}
	return false
}

// doubtsEntry takes a sender that only conntrack shows answering, and reports whether that entry may not be their exchange's first.
func (es *exchanges) doubtsEntry(this exchange, mayBeLater bool) bool {
	switch {
	case es.begun.has(this):
	case mayBeLater:
		es.begun.add(this)
		es.joined.add(this)
	default:
		es.begun.add(exchange{this.server, this.client})
		return false
	}
	return true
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
