package probe

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
)

// A Fleet says which addresses belong to a machine with a probe, or to its guests. The
// narrowest range that holds an address decides, and Unprobed wins a tie.
type Fleet struct {
	Probed, Unprobed []netip.Prefix
	// CountsFor has the ranges of openers with no probe whose router this machine is.
	CountsFor []netip.Prefix
}

// maxCountsFor keeps a probe's ranges well within its description.
const maxCountsFor = 64

// Check refuses a CountsFor that can count no call.
func (f Fleet) Check() error {
	if len(f.CountsFor) > maxCountsFor {
		return fmt.Errorf("--counts-for has %d ranges, and may have %d", len(f.CountsFor), maxCountsFor)
	}
	for _, r := range f.CountsFor {
		within := func(p netip.Prefix) bool { return p.Bits() <= r.Bits() && p.Overlaps(r) }
		if slices.ContainsFunc(f.Probed, within) && !slices.ContainsFunc(f.Unprobed, r.Overlaps) {
			return fmt.Errorf("--counts-for has %s, which is all in --probed; list its machines with no probe in every probe's --unprobed", r)
		}
	}
	return nil
}

func (f Fleet) hasProbe(a netip.Addr) bool {
	return narrowest(f.Probed, a).Bits() > narrowest(f.Unprobed, a).Bits()
}

// narrowest returns the zero Prefix, whose Bits are -1, if no range holds a.
func narrowest(ranges []netip.Prefix, a netip.Addr) (found netip.Prefix) {
	for _, p := range ranges {
		if p.Contains(a) && p.Bits() > found.Bits() {
			found = p
		}
	}
	return found
}

// A reporter turns calls into records. Every call gets one: a flow if this probe is the one to count
// it, and otherwise a witness. Of the probes that see a call, it is counted by the first of:
//
//  1. the one on the opener's machine, which alone sees it before any masquerade;
//  2. the one on the machine that the opener dialled, or an earlier one that stops or masquerades it;
//  3. the one router that the cluster lets count for the opener's range, unless the call can't pass that;
//  4. the last that sees it as its opener's: one that stops or masquerades it, or that on the machine where NAT has led it.
//
// The fleet's ranges say which machines have one, so no choice waits for the cluster or for
// another probe. The audit hears of each choice that rests on those ranges.
type reporter struct {
	fleet     Fleet
	lookup    lookup
	audit     *audit
	witnesses witnesses
	hidden    hidden
	returns   returns
	// stalls, unless nil, is told where published ports led.
	stalls *stalls
}

// appendRecords appends the records of a call. Its flow comes later if the follower holds it.
func (r *reporter) appendRecords(dst []api.Flow, c *call, m *machine) []api.Flow {
	opener := c.opener.Addr()
	if !c.exit.IsValid() {
		e, _ := r.lookup(c.dialledEnds())
		c.exit = cmp.Or(e.reply.dst, c.opener)
	}
	senderHasProbe := r.senderHasProbe(c, m)
	// The probe of the end that was heard first says what an exchange is: it counts it, reports it as undirected, or witnesses this end.
	if c.first && senderHasProbe {
		c.direction = directed
	} else if c.second && !c.failed && !c.mayBeHeld && r.receiverHasProbe(c, m) {
		return dst
	}
	if senderHasProbe && c.direction != maybeReply {
		r.noteForward(c, m)
	}
	if c.direction == maybeCall && !senderHasProbe && !m.isBeyond(c.link, opener) { // A later NAT may give it a direction.
		r.noteOwn(c, m)
	}
	if (!c.failed || c.wasAnswered()) && c.direction != maybeReply && m.hosts(c.callee.Addr()) && r.audit.nested.had(c.callee.Addr(), c.calleeLink) {
		r.hidden.say(guestStopped, c.callee.Addr())
	}
	r.leaveIfNested(c, opener, c.link, m)
	r.leaveIfNested(c, c.callee.Addr(), c.calleeLink, m)
	if c.isMasqueraded() && !r.staysHere(c, m) { // The next probe leaves the call to that address's.
		r.audit.ranges.state(api.Range(c.exit.Addr()))
	}
	held := false
	c.uncounted = c.direction != directed || !r.counts(c, m) || r.isAnsweredElsewhere(c, m)
	// Only the machine that masquerades a call can say that its witness at a published port's backend is no further caller.
	if !c.uncounted || c.direction == directed && c.isMasqueraded() {
		held = r.holds(c, m)
	}
	switch {
	case c.direction != directed && !senderHasProbe, !c.uncounted && !held:
		dst = append(dst, c.flow())
	case c.protocol == protoUDP && c.reach == leftHere: // A query's answer may have gone back another way.
		unsure := *c
		unsure.failed = false
		dst = r.witnesses.appendSeen(dst, &unsure)
	default:
		dst = r.witnesses.appendSeen(dst, c)
	}
	if c.direction == maybeCall && c.failed || c.mayBeHeld && c.direction != maybeReply { // Neither record has that outcome.
		failure := *c
		failure.direction, failure.failed = directed, true
		dst = r.witnesses.appendSeen(dst, &failure)
	}
	if !senderHasProbe && c.direction == directed && c.dialled.Addr() != c.callee.Addr() && m.isBeyond(c.link, opener) { // A router before this machine has seen it as dialled.
		dst = r.witnesses.appendTranslated(dst, c, opener, c.dialled, 0)
	}
	return r.appendExit(dst, c)
}

// isAnsweredElsewhere reports whether a call is a query that this router has passed on, and whose answer it would not have seen. If that may be so, it says so.
func (r *reporter) isAnsweredElsewhere(c *call, m *machine) bool {
	if c.dialled != c.callee || c.isMasqueraded() || !m.isBeyond(c.link, c.opener.Addr()) || !m.isBeyond(c.calleeLink, c.callee.Addr()) {
		return false
	}
	unsure, bypassed := r.returns.doubt(c)
	if unsure {
		r.hidden.say("this router has seen no answer come back from %s, so its queries may have had theirs another way", c.callee.Addr())
	}
	return bypassed
}

// senderHasProbe reports whether another probe counts the calls of c's opener.
func (r *reporter) senderHasProbe(c *call, m *machine) bool {
	opener := c.opener.Addr()
	return m.isBeyond(c.link, opener) && r.fleet.hasProbe(opener) || r.isNested(opener, c.link, m)
}

// receiverHasProbe is senderHasProbe for c's callee.
func (r *reporter) receiverHasProbe(c *call, m *machine) bool {
	callee := c.callee.Addr()
	return m.isBeyond(c.calleeLink, callee) && r.fleet.hasProbe(callee) || r.isNested(callee, c.calleeLink, m)
}

// isNested reports whether an end of a call is a probed guest's. Other machines may have addresses in the ranges behind such a guest.
func (r *reporter) isNested(end netip.Addr, link uint32, m *machine) bool {
	if m.foreignLinks[link] {
		return r.audit.nested.runs(end)
	}
	return r.audit.nested.has(end)
}

func (r *reporter) leaveIfNested(c *call, end netip.Addr, link uint32, m *machine) {
	if r.isNested(end, link, m) && r.audit.nested.leave(end, c.nanos) {
		r.audit.awaitGuests(c.nanos)
	}
}

// holds offers the follower a call that may be to another machine's published port, and reports whether it has taken it.
func (r *reporter) holds(c *call, m *machine) bool {
	callee := c.callee.Addr()
	nested := r.audit.nested.runs(callee)
	if !nested && m.hosts(callee) || !r.fleet.hasProbe(callee) {
		return false
	}
	// Pods keep their addresses on the way to other pods, and a Service's address leads to a pod.
	held := r.audit.follower.hold(c, nested || c.dialled == c.callee && (m.owns(c.opener.Addr()) || c.isMasqueraded()))
	if !held && (!c.failed || c.wasAnswered()) {
		r.audit.assume(isNoStoppedMachine, callee, c.nanos)
	}
	return held
}

// appendExit appends a translated witness if this machine changed the address of a call's opener.
func (r *reporter) appendExit(dst []api.Flow, c *call) []api.Flow {
	if !c.isMasqueraded() {
		return dst
	}
	return r.witnesses.appendTranslated(dst, c, c.exit.Addr(), c.callee, 0)
}

// appendReleased appends the records of the calls that the follower has released, and returns how far progress may then go towards limit.
func (r *reporter) appendReleased(dst []api.Flow, limit time.Time) ([]api.Flow, time.Time) {
	released, followed := r.audit.follower.take(limit)
	for i := range released {
		var held bool
		if dst, held = r.appendFollowed(dst, &released[i]); held {
			followed = earlier(followed, released[i].time())
		}
	}
	return dst, followed
}

// appendFollowed appends the records of one such call. Its backend may be a third machine's
// published port, so the follower is offered it again.
func (r *reporter) appendFollowed(dst []api.Flow, c *followedCall) (_ []api.Flow, held bool) {
	if c.backend != c.callee {
		if r.stalls != nil {
			r.stalls.lead(c)
		}
		if !c.uncounted { // Otherwise its witness must stand unless a flow shows the call.
			dst = r.witnesses.appendTranslated(dst, &c.call, c.opener.Addr(), c.callee, usualHold)
		}
		if c.isMasqueraded() { // Otherwise the flow accounts for the backend's witness, unless that alone shows a failure.
			dst = r.witnesses.appendTranslated(dst, &c.call, c.exit.Addr(), c.backend, usualHold)
		}
		onward := c.backend.Addr() != c.callee.Addr() && c.ports < maxPorts // A machine's NAT changes a call once.
		c.callee, c.ports = c.backend, c.ports+1
		held = onward && r.holds(&c.call, r.audit.ranges.currentMachine())
	}
	if c.uncounted || held {
		return dst, held
	}
	return append(dst, c.flow()), false
}

// maxPorts is how many published ports in a row a call is followed through, so that ports which lead to each other end.
const maxPorts = 8

// counts reports whether this is the probe that counts a call.
func (r *reporter) counts(c *call, m *machine) bool {
	opener, callee := c.opener.Addr(), c.callee.Addr()
	// A guest may be in no range, or be gone.
	hosted := m.hosts(callee) || c.calleeLink != 0 && !m.isBeyond(c.calleeLink, callee)
	switch {
	case r.isNested(opener, c.link, m):
		return false
	case !m.isBeyond(c.link, opener):
		r.noteOwn(c, m)
		return true
	case r.fleet.hasProbe(opener):
		r.audit.assume(hasProbe, opener, c.nanos)
		return false
	}
	// To a router before this machine, such a call was between two with no probe.
	routed := !r.fleet.hasProbe(c.dialled.Addr())
	isLast := m.owns(callee) || c.wasStoppedHere() || c.isMasqueraded()
	if c.firstHop && (isLast || hosted) && !r.audit.declared.find(opener).Bridged { // No router sees it as its opener's, before or after.
		routed = false
	}
	switch {
	case routed && r.audit.declared.isAnothers(opener):
		r.audit.assume(isDeclared, opener, c.nanos)
		if !isLast && !hosted && r.fleet.hasProbe(callee) { // The callee's probe can't tell.
			r.hidden.say(secondRouter, opener)
		} else if narrowest(r.fleet.CountsFor, opener).IsValid() {
			r.hidden.say(notGranted, opener)
		}
		return false
	case isLast:
	case r.isNested(callee, c.calleeLink, m):
		return false
	case hosted:
		r.audit.countForGuest(callee, c.nanos)
		r.audit.ranges.noteGuest(callee, c.calleeLink, m)
	case r.fleet.hasProbe(callee):
		r.audit.assume(hasProbe, callee, c.nanos)
		return false
	case r.audit.declared.find(opener).Own, len(r.fleet.Probed) == 0: // With no ranges it is alone.
		routed = true
	case narrowest(r.fleet.CountsFor, opener).IsValid():
		r.hidden.say(notGranted, opener)
		return false
	default:
		return false
	}
	// A router that passed it on checks that the callee has a probe.
	if hosted && !m.owns(callee) && c.dialled == c.callee && r.fleet.hasProbe(callee) {
		r.audit.ranges.stateGuest(callee, c.calleeLink, m)
	}
	if r.audit.assume(hasNoProbe, opener, c.nanos); routed {
		r.audit.assume(isUndeclared, opener, c.nanos)
	}
	return true
}

const notOwn = "it is forwarded here, but is not this machine's own address in --probed"

// noteForward passes on where this machine sent a call that another probe counts.
func (r *reporter) noteForward(c *call, m *machine) {
	switch dialled := c.dialled.Addr(); {
	case m.owns(dialled) && r.fleet.hasProbe(dialled):
		r.audit.publisher.note(c)
	case dialled != c.callee.Addr():
		if r.fleet.hasProbe(dialled) { // Its caller may have waited, as for an address that is changing machines.
			r.audit.publisher.note(c)
		}
		r.hidden.note(c.dialled, notOwn)
	}
}

// noteOwn states a guest's address if other machines know its call by that.
// So a range that is always masqueraded, as Docker's default bridge is, is never stated,
// and another machine can have it too.
func (r *reporter) noteOwn(c *call, m *machine) {
	opener := c.opener.Addr()
	if m.owns(opener) {
		return
	}
	r.audit.countForGuest(opener, c.nanos)
	r.audit.ranges.noteGuest(opener, c.link, m)
	if !c.isMasqueraded() && !r.staysHere(c, m) {
		r.audit.ranges.stateGuest(opener, c.link, m)
	}
}

// staysHere reports whether no other probe sees a call from this machine.
func (r *reporter) staysHere(c *call, m *machine) bool {
	return m.hosts(c.callee.Addr()) && !r.audit.nested.has(c.callee.Addr())
}
