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
	// No kernel gives a client a port below wellKnownPorts unless it is asked to. By default
	// all give one from ephemeralPorts on.
	wellKnownPorts = 1024
	ephemeralPorts = 32768
)

// An exchange is a client's socket and the one that it called. With port 0 it stands for every socket at the
// server's address, since some servers answer from another port, as TFTP's do.
type exchange struct{ client, server netip.AddrPort }

func withAnyPort(socket netip.AddrPort) netip.AddrPort { return netip.AddrPortFrom(socket.Addr(), 0) }

// exchanges gives datagrams their direction. The client is the end that began the exchange.
//
// Invariant: only a conntrack entry gives a direction, and only if nothing contradicts it. The entry has the sender of the first
// packet, but that may be the server once an earlier entry has gone. It is contradicted if that sender's port is in a lower class
// than the other's, if the other was heard first, or if the other has called another port at that sender's address.
// Those signs give no direction themselves, since the probe may have joined an exchange midway.
type exchanges struct {
	// begun has those in which the client is only the end that was heard first, or that conntrack named when the other was.
	begun exchangeMemory
	// shown has those that an entry has given their direction. They keep it while there is no entry.
	shown exchangeMemory
}

// An exchangeMemory keeps apart those whose ports would not contradict an entry that their server made. So a flood of usual ones can't push them out.
type exchangeMemory struct{ usual, doubtful memory[exchange] }

func (m *exchangeMemory) of(e exchange) *memory[exchange] {
	if portRank(e.client) > portRank(e.server) {
		return &m.usual
	}
	return &m.doubtful
}

func (m *exchangeMemory) add(e exchange) { m.of(e).add(e) }

func (m *exchangeMemory) has(e exchange) bool { return m.of(e).has(e) }

func (es *exchanges) age(now time.Time) {
	for _, m := range [...]*exchangeMemory{&es.begun, &es.shown} {
		m.usual.age(now, exchangeLasts)
		m.doubtful.age(now, exchangeLasts)
	}
}

// direct gives a datagram its direction, and reports whether it is a reply. E is its conntrack entry, if it is tracked.
func (es *exchanges) direct(c *call, e entry, tracked bool) (isReply bool) {
	this, back := exchange{c.opener, c.callee}, exchange{c.callee, c.opener}
	if c.exit = c.opener; tracked && e.original == c.dialledEnds() {
		c.exit = e.reply.dst
	}
	tracked = tracked && !c.readLate // That entry may be a later datagram's, from either end.
	answers := tracked && e.original != c.dialledEnds()
	second := !es.begun.has(this) && (es.begun.has(back) || c.follows || answers)
	if second {
		es.begun.add(back)
	} else {
		es.begun.add(this)
	}
	c.first, c.second = !second && !answers, second && (answers || !tracked)
	portsAgree := portRank(e.original.src) >= min(portRank(e.original.dst), portRank(e.reply.src))
	wasCalled := es.shown.has(exchange{c.callee, withAnyPort(c.opener)})
	switch {
	case answers && second && portsAgree, !tracked && es.shown.has(back):
		return true
	case !tracked && es.shown.has(this):
	case answers, second && portRank(c.opener) < portRank(c.callee):
		c.direction = maybeReply
	case !tracked || second || !portsAgree || wasCalled && !es.shown.has(this):
		c.direction = maybeCall
	case !c.failed:
		es.shown.add(this)
		es.shown.add(exchange{c.opener, withAnyPort(c.callee)})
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
