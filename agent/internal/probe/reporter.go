package probe

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
)

// hiddenFor is how far progress goes past a hidden call before the probe stops saying so.
const hiddenFor = 10 * time.Second

// A Fleet says which addresses belong to a machine with a probe, or to its guests. The
// narrowest range that holds an address decides, and Unprobed wins a tie.
type Fleet struct {
	Probed, Unprobed []netip.Prefix
	// Published has the ports that machines forward to their containers.
	Published []PortRange
}

// A PortRange includes both its ends.
type PortRange struct{ First, Last uint16 }

// calleeReports says whether a call, where it travels to this socket, is for the probe there
// to report. The probes on both sides must agree, so it holds only for a TCP connection that
// opened. Any other call may never have arrived.
func (f Fleet) calleeReports(c *call, to netip.AddrPort) bool {
	return slices.ContainsFunc(f.Published, func(r PortRange) bool { return r.First <= to.Port() && to.Port() <= r.Last }) &&
		c.protocol == protoTCP && !c.failed && f.hasProbe(to.Addr())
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

// A reporter decides which calls are this probe's to report. Of the probes that see a
// call, that is the first of:
//
//  1. for a published port, the one on the machine that has it, which alone knows where it leads;
//  2. the one on the opener's machine, which alone sees it before any masquerade;
//  3. one that masquerades it, as later ones take it for that machine's own;
//  4. the one on the callee's machine;
//  5. any.
//
// It goes by the fleet's lists alone, so no fault of the cluster or of another probe can
// change a decision. The audit hears of each one that rests on the ranges.
type reporter struct {
	fleet  Fleet
	lookup lookup
	audit  *audit

	// hidden says how this machine's NAT has kept one end of a call from the probe that reported
	// it. hiddenAt is the time of the latest such call.
	hidden   string
	hiddenAt int64
}

// appendFlow appends the flow that this probe reports for a call, if there is one.
func (r *reporter) appendFlow(dst []api.Flow, c *call, m *machine) []api.Flow {
	opener, dialled, callee := c.opener.Addr(), c.dialled.Addr(), c.callee.Addr()
	switch {
	case !m.foreignLinks[c.link]:
		r.noteOwn(c, m)
	case r.fleet.calleeReports(c, c.dialled) && (c.dialled != c.callee || m.hosts(dialled)):
		if !r.audit.renew(m.guestRange(dialled)) { // The opener's probe will ask about it.
			r.audit.state(api.Range(dialled))
		}
	case r.fleet.hasProbe(opener):
		r.audit.leave(opener, c.nanos)
		if dialled != callee && !m.guestRange(dialled).IsValid() && r.hide(c) {
			r.hidden = r.whyForwardIsHidden(c)
		}
		return dst
	case !m.hosts(callee) && !r.audit.isStated(callee) && r.fleet.hasProbe(callee) && r.passesUnchanged(c):
		r.audit.leave(callee, c.nanos)
		return dst
	default:
		r.audit.report(opener, c.nanos)
	}
	if !r.fleet.calleeReports(c, c.callee) || m.hosts(callee) {
		return append(dst, c.flow())
	}
	r.audit.leave(callee, c.nanos)
	if !r.passesUnchanged(c) && r.hide(c) {
		r.hidden = fmt.Sprintf("calls from %s to %s show as this machine's, since it masquerades them; exempt them from that, or call a Service's address", opener, c.callee)
	}
	return dst
}

// hide notes a call of which one end will not show, and reports whether that needs a reason.
func (r *reporter) hide(c *call) bool {
	r.hiddenAt = max(r.hiddenAt, c.nanos)
	return r.hidden == ""
}

func (r *reporter) whyForwardIsHidden(c *call) string {
	what, remedy := "calls", fmt.Sprintf("; list port %d in --published", c.dialled.Port())
	switch {
	case c.protocol != protoTCP:
		what, remedy = "datagrams", ""
	case c.failed:
		what, remedy = "failed calls", ""
	case !r.fleet.hasProbe(c.dialled.Addr()):
		remedy = "; list it in --probed, and its port in --published"
	}
	return fmt.Sprintf("other machines' %s to %s show as ending there, and not at %s%s", what, c.dialled, c.callee.Addr(), remedy)
}

// blindness returns how calls are hidden, until progress is well past the last of them.
func (r *reporter) blindness(progress time.Time) string {
	if progress.Add(-hiddenFor).After(time.Unix(0, r.hiddenAt)) {
		r.hidden = ""
	}
	return r.hidden
}

// passesUnchanged is false for a call with no entry. It may have been stopped here, and then
// no other probe saw it.
func (r *reporter) passesUnchanged(c *call) bool {
	e, found := r.lookup(c.dialledEnds())
	return found && e.reply.dst.Addr() == c.opener.Addr() || !found && !c.failed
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
	switch e, found := r.lookup(c.dialledEnds()); {
	case found && e.reply.dst.Addr() != opener:
		r.audit.state(api.Range(e.reply.dst.Addr()))
	case found && guests.IsValid():
		r.audit.state(guests)
	default:
		r.audit.state(api.Range(opener))
	}
}
