package probe

import (
	"cmp"
	"net/netip"

	"github.com/leasemap/leasemap/api"
)

// A Fleet says which addresses belong to a machine with a probe, or to its guests. The
// narrowest range that holds an address decides, and Unprobed wins a tie.
type Fleet struct{ Probed, Unprobed []netip.Prefix }

func (f Fleet) hasProbe(a netip.Addr) bool {
	return narrowest(f.Probed, a).Bits() > narrowest(f.Unprobed, a).Bits()
}

// isUnprobed reports whether an address is listed as having no probe.
func (f Fleet) isUnprobed(a netip.Addr) bool {
	return narrowest(f.Unprobed, a).IsValid() && !f.hasProbe(a)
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

// A reporter decides which calls are this probe's to report. Of the probes that see a
// call, that is the first of:
//
//  1. the one on the opener's machine, which alone sees it before any masquerade;
//  2. one that masquerades it, as later ones take it for that machine's own;
//  3. the one on the callee's machine;
//  4. any.
//
// It goes by the fleet's ranges alone, so no fault of the cluster or of another probe can
// change a decision. The audit hears of each one that rests on those ranges.
type reporter struct {
	fleet  Fleet
	lookup lookup
	audit  *audit
	hidden hidden
}

// appendFlow appends the flow that this probe reports for a call, unless there is none or the follower holds it.
func (r *reporter) appendFlow(dst []api.Flow, c *call, m *machine) []api.Flow {
	opener, callee := c.opener.Addr(), c.callee.Addr()
	switch {
	case !m.isBeyond(c.link, opener):
		if r.noteOwn(c, m); c.link != 0 && !m.owns(opener) {
			r.audit.takeAsUnshared(opener, c.nanos)
		}
	case r.fleet.hasProbe(opener):
		r.audit.leave(opener, c.nanos)
		// The audit would find this probe's own statement, from before the route came.
		if former := narrowest(m.gated, opener); former.IsValid() && r.audit.states(former) {
			r.hidden.say(behindGateway, former)
		}
		r.noteForward(c, m)
		if len(r.fleet.Unprobed) > 0 && r.fleet.hasProbe(c.dialled.Addr()) && r.audit.balancers.take(c) {
			r.hidden.say(throughBalancer, c.dialled)
		}
		return dst
	case !r.hostsCallee(c, m) && r.fleet.hasProbe(callee) && r.isCallees(c, m):
		r.audit.leave(callee, c.nanos)
		return dst
	default:
		r.noteOutsider(c, m)
	}
	// Pods keep their addresses on the way to other pods, and a Service's address leads to a pod.
	toMachine := func() bool { return c.dialled == c.callee && (m.owns(opener) || !r.passesUnchanged(c)) }
	leavesAs := func() netip.AddrPort {
		if exit, known := r.exitOf(c); known {
			return exit
		}
		return c.opener
	}
	if c.opens && r.fleet.isUnprobed(callee) && !m.hosts(callee) {
		r.audit.balancers.send(c, leavesAs().Addr())
	}
	if !m.hosts(callee) && r.fleet.hasProbe(callee) && r.audit.follower.hold(c, toMachine, leavesAs) {
		return dst
	}
	return append(dst, c.flow())
}

// noteOutsider tells the audit of a call that this probe reports since its opener has none.
func (r *reporter) noteOutsider(c *call, m *machine) {
	opener, callee := c.opener.Addr(), c.callee.Addr()
	r.audit.report(opener, c.nanos)
	switch hosted := r.hostsCallee(c, m); {
	case m.owns(callee):
	case hosted:
		r.audit.takeAsUnshared(callee, c.nanos)
		// A router that passed it on checks that the callee has a probe.
		if c.dialled == c.callee && r.fleet.hasProbe(callee) {
			r.audit.state(cmp.Or(m.guestRange(callee), api.Range(callee)))
		}
	case !r.fleet.hasProbe(callee):
		// No later router sees a masqueraded call as its opener's.
		if r.audit.takeAsUnshared(opener, c.nanos); (!c.failed || c.reach != stoppedHere) && r.passesUnchanged(c) {
			r.audit.statePassing(opener, c.nanos)
		}
	}
}

const behindGateway = "the calls of %s are missed if those are guests, since a route now leads through their link to a gateway"

const notOwn = "it is forwarded here, but is not this machine's own address in --probed"

// noteForward passes on where this machine sent a call that another probe reports.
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

// noteOwn tells the audit the address by which other machines know a call from this one.
// So a range that is always masqueraded, as Docker's default bridge is, is never stated,
// and another machine can have it too.
func (r *reporter) noteOwn(c *call, m *machine) {
	opener := c.opener.Addr()
	guests := m.guestRange(opener)
	if m.hosts(c.callee.Addr()) || m.owns(opener) || r.audit.renew(guests) || r.audit.renew(api.Range(opener)) {
		return
	}
	switch exit, found := r.exitOf(c); {
	case found && exit.Addr() != opener:
		r.audit.state(api.Range(exit.Addr()))
	case found && guests.IsValid():
		r.audit.state(guests)
	default:
		r.audit.state(api.Range(opener))
	}
}
