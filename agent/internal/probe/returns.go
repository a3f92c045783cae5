package probe

// returns knows by which ways answers come back through a router. One may see only the queries, which then all look unanswered.
//
// It forgets a way only to make room, since a dead server's is not used again.
type returns struct{ seen memory[way] }

// A way leads from a link to a callee, or to any behind another link.
type way struct {
	from, to uint32
	callee   key
}

// waysOf returns the narrow one and the wide one. A link that a call leaves as it came may lead to any router, so they are then the same.
func waysOf(c *call) (narrow, wide way) {
	if narrow = (way{c.link, c.calleeLink, keyOf(c.callee.Addr())}); c.link == c.calleeLink {
		return narrow, narrow
	}
	return narrow, way{from: c.link, to: c.calleeLink}
}

// mayHaveMissed takes a call that this machine has passed on unchanged, and reports whether it is a query whose answer may have gone back another way.
func (rs *returns) mayHaveMissed(c *call) bool {
	narrow, wide := waysOf(c)
	switch {
	case c.protocol == protoUDP && c.reach == answeredThere:
		rs.seen.add(narrow)
		fallthrough
	case c.opens && c.reach == answeredThere && !c.confirmed:
		rs.seen.add(wide)
	case c.unanswered:
		return !rs.seen.has(narrow) && !rs.seen.has(wide)
	}
	return false
}
