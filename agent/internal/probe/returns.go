package probe

// returns knows by which ways answers come back through a router. One may see only the queries, which then all look unanswered.
//
// It forgets a way only to make room, since a dead server's is not used again.
type returns struct {
	// seen has the ways of answers, and bypassed those of handshakes whose opener had an answer that did not pass here.
	seen, bypassed memory[way]
}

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

// doubt takes a call that this machine has passed on unchanged. Unsure says that it is a query whose answer may have
// gone back another way, and bypassed that others have. With no such sign it looks the same as one to a dead server.
func (rs *returns) doubt(c *call) (unsure, bypassed bool) {
	narrow, wide := waysOf(c)
	switch {
	case c.opens && c.confirmed:
		rs.bypassed.add(wide)
	case c.protocol == protoUDP && c.reach == answeredThere:
		rs.seen.add(narrow)
		fallthrough
	case c.opens && c.reach == answeredThere:
		rs.seen.add(wide)
	case c.unanswered && !rs.seen.has(narrow) && !rs.seen.has(wide):
		return true, rs.bypassed.has(wide)
	}
	return false, false
}
