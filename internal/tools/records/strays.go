package records

import (
	"cmp"
	"maps"
	"slices"

	"github.com/leasemap/leasemap/internal/base/packed"
	"github.com/leasemap/leasemap/wire"
)

// dropStrays removes the windows in which a TCP connection has only packets that one end knows nothing of,
// as when a dead pod's peer sends a keepalive to the address's next tenant.
//
// Invariant: a window without a handshake makes a good flow only if nothing shows that an end has lost the
// connection or is cut off from it, and a failed one only if that is the callee, neither end had closed it, and no pod is known to have changed.
// After a FIN that was dropped, only dropped data fails it, since a close whose peer has gone is no call.
func (c *capture) dropStrays() {
	byCaller := map[end][]directed{}
	for key, conn := range c.connections {
		if key.protocol != tcp {
			continue
		}
		var strays []activity
		kept, was := conn.windows[:0], conn.former
		for _, a := range conn.windows {
			if was.follow(conn, &a) {
				kept = append(kept, a)
			} else {
				strays = append(strays, a)
			}
		}
		conn.windows = kept
		if call, known := conn.opened(key); known && len(strays) > 0 {
			lost := *conn
			lost.windows, byCaller[call.src()] = strays, append(byCaller[call.src()], directed{key: call, connection: &lost})
		}
	}
	c.dropServiceSides(byCaller)
	maps.DeleteFunc(c.connections, func(_ connectionKey, conn *connection) bool { return len(conn.windows) == 0 })
}

// dropServiceSides removes the windows that show the same strays before a Service's translation, where no pod is named.
func (c *capture) dropServiceSides(strays map[end][]directed) {
	for key, conn := range c.connections {
		call, known := conn.opened(key)
		for _, lost := range strays[call.src()] {
			if known && conn.atService && (directed{key: call, connection: conn}).leadsTo(lost) {
				conn.windows = slices.DeleteFunc(conn.windows, func(a activity) bool {
					_, same := slices.BinarySearchFunc(lost.windows, a.first/reportEvery, compareWindow)
					return same && !a.showsOpen()
				})
			}
		}
	}
}

// A standing is what a connection's earlier windows say of its later ones.
type standing struct {
	// pods are the last that the kept windows named.
	pods [2]uint32
	// closing says that an end has sent a FIN, and closed that this was not dropped.
	closing, closed bool
}

// follow takes a connection's next window, and reports whether that is kept. It fails one that the callee has turned down.
func (s *standing) follow(conn *connection, a *activity) bool {
	if a.showsOpen() {
		s.closing, s.closed = false, false
	}
	for _, sent := range a.sent {
		s.closing = s.closing || sent&(sawClose|sawLostClose) != 0
		s.closed = s.closed || sent&(sawClose|sawLostClose) == sawClose
	}
	ends, lost := a.lostBy(s.pods)
	turnsDown := func(callee int) bool {
		return ends[callee] && (conn.forward == conn.backward || callee == int(packed.Bit(conn.forward))) && (!s.closing || a.sent[1-callee]&sawLostData != 0)
	}
	switch {
	case !lost:
	case !s.closed && !a.changes(s.pods) && a.signs&sawTwoPods == 0 && (turnsDown(0) || turnsDown(1)):
		a.signs |= sawDenied // It is the same pod, as far as is known.
	default:
		if a.signs&sawTwoPods != 0 {
			s.pods = cmp.Or(s.pods, [2]uint32{a.pods[0].hash(), a.pods[1].hash()})
		}
		return false
	}
	s.pods = [2]uint32{cmp.Or(a.pods[0].hash(), s.pods[0]), cmp.Or(a.pods[1].hash(), s.pods[1])}
	return true
}

// lostBy reports whether a window shows that an end has lost the connection, and which.
func (a activity) lostBy(pods [2]uint32) (ends [2]bool, lost bool) {
	if !a.mayBeStray() {
		return ends, false
	}
	for end, sent := range a.sent {
		ends[end] = sent&(sawRefusal|sawTraffic) == sawRefusal && a.signs&sawTraffic != 0 || a.sent[1-end]&sawLostSegment != 0
	}
	return ends, ends[0] || ends[1] || a.changes(pods)
}

// keptStandings take about 250 MB, and up to twice as many are kept. A connection is forgotten once so many others have come since.
const keptStandings = 1 << 20

// standings say how the captures so far have left their connections.
type standings struct {
	recent, older map[connectionKey]datedStanding
	// The captures have every window from first to last.
	first, last int64
}

type datedStanding struct {
	standing
	window int64
	// A Reducer keeps the connection's direction too.
	evidence          evidence
	forward, backward bool
}

// of forgets a FIN from before a window that no capture has, in which the port may have been opened again.
func (all *standings) of(key connectionKey) datedStanding {
	was := cmp.Or(all.recent[key], all.older[key])
	if was.window < all.first {
		was.standing = standing{pods: was.pods}
	}
	return was
}

// passTo tells them to the next group, and learns from it. Joining the groups would pass the time between them for watched.
func (all *standings) passTo(group []shelved) {
	views := map[connectionKey][]*connection{}
	if from := group[0].first / reportEvery; from > all.last+1 {
		all.first = from
	}
	for _, s := range group {
		all.last = max(all.last, s.last/reportEvery)
		for key, conn := range s.capture.connections {
			if key.protocol != tcp {
				continue
			}
			conn.former, views[key] = all.of(key).standing, append(views[key], conn)
		}
	}
	all.makeRoom(keptStandings)
	for key, conns := range views {
		var whole connection // One node may forward a FIN that another drops.
		for _, conn := range conns {
			whole.merge(conn)
		}
		all.recent[key] = datedStanding{standing: whole.former.after(&whole, whole.windows), window: all.last}
	}
}

// makeRoom forgets the older ones, once there are so many recent.
func (all *standings) makeRoom(limit int) {
	if all.recent == nil || len(all.recent) >= limit {
		all.recent, all.older = map[connectionKey]datedStanding{}, all.recent
	}
}

// after returns the standing that some of a connection's windows lead to.
func (s standing) after(conn *connection, windows []activity) standing {
	for _, a := range windows {
		s.follow(conn, &a)
	}
	return s
}

// dependsOnFormer reports whether earlier captures change what becomes of any window.
func (c *capture) dependsOnFormer() bool {
	for _, conn := range c.connections {
		told, untold := conn.former, standing{}
		for i := 0; i < len(conn.windows) && told != untold; i++ {
			a, b := conn.windows[i], conn.windows[i]
			if told.follow(conn, &a) != untold.follow(conn, &b) {
				return true
			}
		}
	}
	return false
}

// A captureRow is a flow that a capture gives by itself. It is a stray if earlier captures show that it was no call.
type captureRow struct {
	wire.Flow
	stray bool
}

// rows returns the capture's flows among its strays, so that its ID does not depend on its company.
// If earlier captures also add or change a flow, the strays are left out.
func (c *capture) rows(ties map[tie]bool, answeredBy int64) (rows []captureRow, flows []wire.Flow) {
	c.directByServices()
	var own []wire.Flow
	if c.dependsOnFormer() {
		alone := capture{connections: map[connectionKey]*connection{}}
		alone.merge(c)
		for _, conn := range alone.connections {
			conn.former = standing{}
		}
		own = alone.flows(map[tie]bool{}, answeredBy)
	}
	flows = c.flows(ties, answeredBy)
	rest := flows
	for _, flow := range own {
		stray := len(rest) == 0 || rest[0] != flow
		if rows = append(rows, captureRow{flow, stray}); !stray {
			rest = rest[1:]
		}
	}
	if len(rest) > 0 {
		rows = mapped(flows, func(flow wire.Flow) captureRow { return captureRow{Flow: flow} })
	}
	return rows, flows
}

// showsOpen reports whether a window has a handshake, or traffic from both ends.
func (a activity) showsOpen() bool {
	return a.signs&(sawSYN|sawAnswer|sawLostAnswer) != 0 || a.sent[0]&a.sent[1]&sawTraffic != 0
}

// mayBeStray reports whether some event could show that an end has lost the connection.
func (a activity) mayBeStray() bool { return !a.showsOpen() && a.signs&sawProxy == 0 }

func (a activity) changes(pods [2]uint32) bool {
	return a.pods[0].differsFrom(pods[0]) || a.pods[1].differsFrom(pods[1])
}

// shown returns the windows from the first that has more than resets. Until then nothing shows that their peer is still at its address.
// A call's refusal may be seen on the other side of a NAT, so this comes after folding.
func (c *connection) shown() []activity {
	rest := c.windows
	for len(rest) > 0 && rest[0].signs&^(sawDelivery|sawProxy|sawLostSegment|sawDenied|sawTwoPods) == sawRefusal {
		rest = rest[1:]
	}
	return rest
}
