package probe

import (
	"maps"
	"net/netip"
	"time"
)

// overtakeWithin is how long a datagram may be in NAT and the firewall, while a later one passes on another CPU.
const overtakeWithin = 100 * time.Millisecond

// maxUnchanged is the room that datagrams which NAT did not change may take, on top of the others'.
const maxUnchanged = maxRemembered / 2

// crossings has the datagrams that were lately copied after NAT.
//
// The gates before and after NAT know an exchange by different ends. Once its backend has changed they
// open at different moments, and the datagram that the first copies finds the second shut. A datagram
// of that exchange has then passed within a sweep, and was copied. So has one that its socket sent straight to the backend.
type crossings struct {
	// byEnds has them by their real ends, and bySender the latest time for ends with no destination.
	byEnds   map[ends]crossing
	bySender map[ends]int64
	// unnoted is the time of the latest that found no room, and unnotedUnchanged of the latest that NAT did not change.
	unnoted, unnotedUnchanged int64
	pruned                    time.Time
	// outOfStep has the sockets that had a datagram copied only after NAT, and led the dialled
	// ends of the exchanges whose last sample got through NAT.
	outOfStep, led memory[ends]
	// untraced has the time of each socket's latest such datagram whose exchange had crossed
	// before, and yet had no entry that the probe could find, as in another zone.
	untraced map[ends]int64
	// traced has the real ends of those whose entry was found by their dialled ends. Masquerade leaves no other way to it.
	traced memory[ends]
}

type crossing struct {
	nanos int64
	link  uint32
}

func senderOf(protocol uint8, src netip.AddrPort) ends { return ends{protocol: protocol, src: src} }

func (cs *crossings) note(p *packet) {
	if cs.byEnds == nil {
		cs.byEnds, cs.bySender, cs.untraced = map[ends]crossing{}, map[ends]int64{}, map[ends]int64{}
	}
	at := p.at.UnixNano()
	if _, known := cs.byEnds[p.ends]; !known && len(cs.byEnds) >= maxRemembered+maxUnchanged {
		cs.unnoted = at
		return
	}
	cs.byEnds[p.ends], cs.bySender[senderOf(p.protocol, p.src)] = crossing{at, p.outLink}, at
}

// noteUnchanged is note for a datagram that went where it was sent. Those are many and seldom matter, so they crowd out no other.
func (cs *crossings) noteUnchanged(p *packet) {
	if _, known := cs.byEnds[p.ends]; known || len(cs.byEnds) < maxUnchanged {
		cs.note(p)
	} else {
		cs.unnotedUnchanged = p.at.UnixNano()
	}
}

// mayHaveShut reports whether a datagram of c's socket has crossed since a time.
func (cs *crossings) mayHaveShut(c *call, since int64) bool {
	return max(cs.unnoted, cs.bySender[senderOf(c.protocol, c.opener)]) > since
}

func (cs *crossings) prune(read time.Time, sweep time.Duration) {
	keep := sweep + passWait + refusalWait
	cs.outOfStep.age(read, keep)
	cs.led.age(read, keep+sweep)
	cs.traced.age(read, keep)
	before := read.Add(-keep)
	if before.Sub(cs.pruned).Abs() > time.Second {
		cs.pruned = before
		maps.DeleteFunc(cs.byEnds, func(_ ends, c crossing) bool { return c.nanos < before.UnixNano() })
		for _, times := range []map[ends]int64{cs.bySender, cs.untraced} {
			maps.DeleteFunc(times, func(_ ends, nanos int64) bool { return nanos < before.UnixNano() })
		}
	}
}

// crossAlone takes a datagram that was copied only after NAT.
func (ds *datagrams) crossAlone(p *packet) {
	cs, sender := &ds.crossings, senderOf(p.protocol, p.src)
	if _, again := cs.byEnds[p.ends]; again && !cs.traced.has(p.ends) {
		if _, found := ds.lookup(p.reversed()); !found {
			cs.untraced[sender] = p.at.UnixNano()
		}
	}
	cs.note(p)
	cs.outOfStep.add(sender)
}

// crossed returns where conntrack now sends a datagram's exchange, if that is where one was seen to cross to.
// An entry alone proves nothing, since datagrams that the firewall drops keep it alive.
func (ds *datagrams) crossed(d *datagram) (netip.AddrPort, crossing) {
	e, found := ds.lookup(d.dialledEnds())
	callee := e.reply.src
	if e.original != d.dialledEnds() {
		callee = e.original.src
	}
	crossedAs := ends{d.protocol, d.opener, callee}
	if c := ds.crossings.byEnds[crossedAs]; found && callee != d.dialled && c.nanos > d.shutSince {
		ds.crossings.traced.add(crossedAs)
		return callee, c
	}
	return netip.AddrPort{}, crossing{}
}

// foresee notes where a datagram is going, if it may find the second gate shut. No gate stops a query's copy.
func (ds *datagrams) foresee(d *datagram, p *packet) {
	if d.query {
		return
	}
	d.shutSince = earlier(p.after, p.at).Add(-ds.sweep - overtakeWithin).UnixNano()
	if d.mayBeShut = ds.crossings.mayHaveShut(&d.call, d.shutSince); d.mayBeShut {
		var c crossing
		d.foreseen, c = ds.crossed(d)
		d.calleeLink, d.unforeseen = c.link, time.Since(p.at) > maxDoubt || ds.crossings.unnoted > d.shutSince
	}
	if d.foreseen.IsValid() {
		ds.translated[d.key(d.foreseen)] = d
	}
}

// settlePassing decides for a datagram that was not seen passing, and reports whether that is sure.
func (ds *datagrams) settlePassing(d *datagram) (sure bool) {
	switch {
	case d.passed || d.query:
		return true
	case d.foreseen.IsValid():
		d.passed, d.callee = true, d.foreseen
		return true
	case ds.mayFollowAnUnnotedOne(d):
		return false
	case !ds.crossings.mayHaveShut(&d.call, d.shutSince):
		return true
	}
	callee, c := ds.crossed(d)
	if callee.IsValid() && time.Duration(c.nanos-d.nanos).Abs() < overtakeWithin {
		d.passed, d.callee, d.calleeLink = true, callee, c.link
		return true
	}
	if d.displaced || ds.queued && (callee.IsValid() || ds.hasLostItsEntry(d)) { // One that was ahead of it in a queue may have shut the gate.
		return false
	}
	// Its entry may have been replaced before the probe asked.
	return !d.mayBeShut || !d.unforeseen && !callee.IsValid() && !ds.hasLostItsEntry(d)
}

// hasLostItsEntry reports whether d's stream was getting through with its gates out of step, or may be the
// untraced one that still is, and has no entry now. Nothing shows whether d passed.
func (ds *datagrams) hasLostItsEntry(d *datagram) bool {
	cs, sender := &ds.crossings, senderOf(d.protocol, d.opener)
	if led := cs.outOfStep.has(sender) && cs.led.has(d.dialledEnds()); !led && cs.untraced[sender] <= d.shutSince {
		return false
	}
	_, found := ds.lookup(d.dialledEnds())
	return !found
}

// mayFollowAnUnnotedOne reports whether d's socket also sends straight to its backend, while such datagrams find no room.
func (ds *datagrams) mayFollowAnUnnotedOne(d *datagram) bool {
	if ds.crossings.unnotedUnchanged <= max(d.shutSince, 0) {
		return false
	}
	e, found := ds.lookup(d.dialledEnds())
	if !found || e.original != d.dialledEnds() || e.reply.src == d.dialled {
		return false
	}
	_, found = ds.lookup(ends{d.protocol, d.opener, e.reply.src})
	return found
}
