package probe

import "net/netip"

const (
	mayCountTwice = "calls to %s had no answer after passing here, and count twice if its own probe saw them too"
	mayBeFirewall = "calls to %s were reset beyond another router, and count twice if its own probe saw them too"
	mayBeMissing  = "conntrack does not say whether this machine masqueraded calls to %s, which no probe reports if it did"
)

// hostsCallee goes by the link that the call took, since a guest may be in none of the guests' ranges, or be gone.
func (r *reporter) hostsCallee(c *call, m *machine) bool {
	callee := c.callee.Addr()
	if c.calleeLink == 0 {
		return m.hosts(callee) || r.audit.isStated(callee)
	}
	return m.hosts(callee) || !m.isBeyond(c.calleeLink, callee)
}

// exitOf returns the socket by which other machines know a call's opener, if that is known.
func (r *reporter) exitOf(c *call) (netip.AddrPort, bool) {
	if c.exit.IsValid() {
		return c.exit, true
	}
	e, found := r.lookup(c.dialledEnds())
	return e.reply.dst, found
}

// passesUnchanged reports whether a call went on with its opener's address.
func (r *reporter) passesUnchanged(c *call) bool {
	exit, known := r.exitOf(c)
	return known && exit.Addr() == c.opener.Addr() || !known && (!c.failed || c.reach != stoppedHere)
}

// isCallees reports whether the callee's probe is known to have seen an outsider's call as this one did.
// Nothing here shows how far an unanswered call got. It is reported with a notice, so that no failure is hidden.
func (r *reporter) isCallees(c *call, m *machine) bool {
	if c.failed && c.reach == stoppedHere || !r.passesUnchanged(c) {
		return false
	}
	if c.failed && c.reach == leftHere {
		r.hidden.say(mayCountTwice, c.callee)
		return false
	}
	if c.reach == resetThere && !m.isNeighbour(c.callee.Addr()) {
		r.hidden.say(mayBeFirewall, c.callee)
		return false
	}
	if _, known := r.exitOf(c); !known { // Its entry is gone, or in another zone.
		r.hidden.say(mayBeMissing, c.callee)
	}
	return true
}
