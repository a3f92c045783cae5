package records

import (
	"cmp"
	"slices"
	"time"
	"unique"

	"github.com/leasemap/leasemap/wire"
)

const (
	// translationDelay is far more than lies between two views of one system call or packet.
	translationDelay = int64(time.Second)
	// nodeDelay is still ample if one node has both views, and so one clock.
	nodeDelay = int64(50 * time.Millisecond)
)

// Hubble shows a connection on both sides of a NAT. An event whose source was translated has
// the true address, with the other in source_xlated, but it has only the translated port.
//
// foldTranslations leaves one call for each connection, from its true caller to its true
// callee. It returns how many had nothing of their own left. Calls must be in a fixed order.
// It adds to ties the backends that calls to Services are seen to reach.
func foldTranslations(calls []directed, ties map[tie]bool) (folded int) {
	foldProxyLegs(calls)
	unmaskHairpins(calls)
	byKey, byCaller, byService := map[connectionKey]*connection{}, map[end][]directed{}, map[serviceCall][]directed{}
	for _, call := range calls {
		byKey[call.key], byCaller[call.key.src()] = call.connection, append(byCaller[call.key.src()], call)
		if service := call.maskOf(calleeEnd); service != (wire.Addr{}) {
			// A reply has the Service's port, and does not show the backend's.
			ties[tie{end{service, call.key.DstPort, call.key.protocol}, end{address: call.key.Dst}, call.firstWindow()}] = true
		}
		if call.masks == [2]wire.Addr{} {
			byService[call.serviceCall()] = append(byService[call.serviceCall()], call)
		}
	}
	for _, call := range calls {
		// The caller was masqueraded, and was seen again under the mask.
		masked := call.key
		if masked.Src = call.maskOf(callerEnd); masked.Src != (wire.Addr{}) && byKey[masked] != nil && masked != call.key {
			byKey[masked].foldInto(call.connection)
		}
	}
	for _, call := range calls {
		if call.plain || call.maskOf(callerEnd) == (wire.Addr{}) || len(call.windows) == 0 {
			continue
		}
		// So was its port, and only the time tells which connection that was.
		earlier := byService[call.serviceCall()]
		if i := slices.IndexFunc(earlier, func(other directed) bool { return other.beganJustBefore(call.windows[0].first) }); i >= 0 {
			call.foldInto(earlier[i].connection)
			byService[call.serviceCall()] = slices.Delete(earlier, i, i+1)
		}
	}
	foldNodes(calls)
	foldServices(calls, byCaller, ties)
	for _, call := range calls {
		if len(call.windows) == 0 {
			folded++
		}
	}
	return folded
}

// foldServices gives each call to a Service to the call that its backend got.
func foldServices(calls []directed, byCaller map[end][]directed, ties map[tie]bool) {
	// Translated replies go last, since they may be all that ties a Service's address to its backend.
	for _, replies := range [...]bool{false, true} {
		for _, call := range calls {
			for _, other := range byCaller[call.key.src()] {
				if call.onlyReplies() != replies || !call.leadsTo(other) {
					continue
				}
				if call.atService && call.beganWith(other) {
					ties[tie{call.key.dst(), other.key.dst(), other.firstWindow()}] = true
				}
				call.foldInto(other.connection)
			}
		}
	}
}

// directByServices gives a TCP connection with no evidence of its direction, as most drops have none, that of a call to a Service which leads to it.
func (c *capture) directByServices() {
	byEnd := map[end][]connectionKey{}
	for key, conn := range c.connections {
		if conn.evidence == noEvidence && key.protocol == tcp {
			byEnd[key.src()], byEnd[key.dst()] = append(byEnd[key.src()], key), append(byEnd[key.dst()], key)
		}
	}
	for key, conn := range c.connections {
		call, known := conn.opened(key)
		for _, other := range byEnd[call.src()] {
			if backend := c.connections[other]; known && conn.atService && conn.served && !backend.atService && conn.sharesAPacket(directed{key: other, connection: backend}) {
				forward := other.src() == call.src()
				backend.merge(&connection{evidence: byTracking, forward: forward, backward: !forward, answered: conn.answered})
			}
		}
	}
}

// sharesAPacket reports whether both begin some window at one moment.
func (c *connection) sharesAPacket(other directed) bool {
	return slices.ContainsFunc(c.windows, func(a activity) bool {
		i := other.windowNear(a.first)
		return i >= 0 && abs(a.first-other.windows[i].first) <= c.delayTo(other)
	})
}

// The ends of a directed connection.
const (
	callerEnd = iota
	calleeEnd
)

// place returns 0 if an end is the connection's lesser, and 1 if it is the greater.
func (d directed) place(end int) int {
	if d.backward {
		return 1 - end
	}
	return end
}

// maskOf returns the address that an end was translated to, or zero.
func (d directed) maskOf(end int) wire.Addr { return d.masks[d.place(end)] }

func (d directed) kindOf(end int) endKind { return d.ends[d.place(end)] }

// firstWindow is 0 for a call that has been folded away.
func (d directed) firstWindow() int64 {
	if len(d.windows) == 0 {
		return 0
	}
	return d.windows[0].first / reportEvery
}

func (d directed) serviceCall() serviceCall { return serviceCall{d.key.Src, d.key.dst()} }

// onlyReplies reports whether the call is made of replies with a backend's address and its Service's port.
func (d directed) onlyReplies() bool { return !d.plain && d.maskOf(calleeEnd) != wire.Addr{} }

// leadsTo reports whether other, from the same port, is this call as its backend got it.
func (d directed) leadsTo(other directed) bool {
	switch {
	case d.connection == other.connection || other.atService:
		return false
	case d.onlyReplies():
		return other.plain && other.key.Dst == d.key.Dst
	}
	return other.maskOf(calleeEnd) == d.key.Dst || d.atService && d.served && d.mayBe(other)
}

// mayBe reports whether the times allow two calls from one port number to be views of one connection.
// The port alone proves nothing: a system gives it to several at once, if their destinations differ.
func (d directed) mayBe(other directed) bool {
	return slices.ContainsFunc(d.windows, func(a activity) bool {
		i := other.windowNear(a.first)
		if i < 0 {
			return false
		}
		earlier, later := a, other.windows[i]
		if earlier.first > later.first {
			earlier, later = later, earlier
		}
		if d.key.protocol == udp {
			return later.first-earlier.first <= d.delayTo(other)
		}
		// An open connection's views are sampled apart, but no view of it begins later with a SYN.
		return later.first-earlier.first <= translationDelay || later.signs&sawSYN == 0
	})
}

// delayTo returns how far apart two views of one packet may be.
func (c *connection) delayTo(other directed) int64 {
	if c.sharesReporter(other) {
		return nodeDelay
	}
	return translationDelay
}

func (c *connection) sharesReporter(other directed) bool {
	return slices.ContainsFunc(c.reporters, func(node unique.Handle[string]) bool { return slices.Contains(other.reporters, node) })
}

func (d directed) beganWith(other directed) bool {
	return len(d.windows) > 0 && len(other.windows) > 0 && abs(d.windows[0].first-other.windows[0].first) <= d.delayTo(other)
}

func abs(n int64) int64 { return max(n, -n) }

func (c *connection) beganJustBefore(t int64) bool {
	return len(c.windows) > 0 && c.windows[0].first <= t && t-c.windows[0].first <= translationDelay
}

// foldInto gives to another view of the same connection what c saw in or beside that one's windows.
func (c *connection) foldInto(other *connection) {
	c.windows = slices.DeleteFunc(c.windows, func(a activity) bool {
		i := other.windowNear(a.first)
		if i >= 0 {
			other.windows[i].signs |= a.signs
			other.windows[i].lastSYN = max(other.windows[i].lastSYN, a.lastSYN)
		}
		return i >= 0
	})
}

// windowNear returns the place of the window of t, or else of one beside it, or -1.
func (c *connection) windowNear(t int64) int {
	for _, off := range [...]int64{0, -1, 1} {
		if i, found := slices.BinarySearchFunc(c.windows, t/reportEvery+off, compareWindow); found {
			return i
		}
	}
	return -1
}

func compareWindow(a activity, window int64) int { return cmp.Compare(a.first/reportEvery, window) }
