package records

import (
	"cmp"

	"github.com/leasemap/leasemap/internal/base/packed"
)

// dropStrays removes the windows in which a TCP connection has only packets that one end knows nothing of,
// as when a dead pod's peer sends a keepalive to the address's next tenant.
//
// Invariant: a window without a handshake makes a good flow only if nothing shows that an end has lost the
// connection or is cut off from it, and a failed one only if that is the callee, neither end had closed it, and no pod is known to have changed.
func (c *capture) dropStrays() {
	for key, conn := range c.connections {
		if key.protocol != tcp {
			continue
		}
		pods := conn.formerPods // The last that the kept windows named.
		kept, closed := conn.windows[:0], false
		for _, a := range conn.windows {
			closed = a.signs&sawClose != 0 || closed && !a.showsOpen()
			switch ends, lost := a.lostBy(pods); {
			case !lost:
			case !closed && !a.changes(pods) && (conn.forward == conn.backward || ends[packed.Bit(conn.forward)]):
				a.signs |= sawDenied // The same pod, as far as is known, has turned its caller down.
			default:
				continue
			}
			kept, pods = append(kept, a), a.podsAfter(pods)
		}
		conn.windows = kept
		if len(conn.windows) == 0 {
			delete(c.connections, key)
		}
	}
}

// lostBy reports whether a window shows that an end has lost the connection, and which.
func (a activity) lostBy(pods [2]uint32) (ends [2]bool, lost bool) {
	if a.showsOpen() || a.signs&sawProxy != 0 {
		return ends, false
	}
	for end, sent := range a.sent {
		ends[end] = sent&(sawRefusal|sawTraffic) == sawRefusal && a.signs&sawTraffic != 0 || a.sent[1-end]&sawLostSegment != 0
	}
	return ends, ends[0] || ends[1] || a.changes(pods)
}

func (a activity) podsAfter(pods [2]uint32) [2]uint32 {
	return [2]uint32{cmp.Or(a.pods[0], pods[0]), cmp.Or(a.pods[1], pods[1])}
}

// lastPods has the pods that a group of captures left at the ends of its connections.
type lastPods map[connectionKey][2]uint32

// passTo tells them to the next group, and returns those that it leaves. Joining the groups would pass the time between them for watched.
func (last lastPods) passTo(group []shelved) lastPods {
	next := lastPods{}
	for _, s := range group {
		for key, conn := range s.capture.connections {
			conn.formerPods = last[key]
			pods := cmp.Or(next[key], last[key])
			for _, a := range conn.windows {
				if _, lost := a.lostBy(pods); !lost || !a.changes(pods) {
					pods = a.podsAfter(pods)
				}
			}
			next[key] = pods
		}
	}
	return next
}

// showsOpen reports whether a window has a handshake, or traffic from both ends.
func (a activity) showsOpen() bool {
	return a.signs&(sawSYN|sawAnswer|sawLostAnswer) != 0 || a.sent[0]&a.sent[1]&sawTraffic != 0
}

func (a activity) changes(pods [2]uint32) bool {
	differs := func(end int) bool { return pods[end] != 0 && a.pods[end] != 0 && pods[end] != a.pods[end] }
	return differs(0) || differs(1)
}

// shown returns the windows from the first that has more than resets. Until then nothing shows that their peer is still at its address.
// A call's refusal may be seen on the other side of a NAT, so this comes after folding.
func (c *connection) shown() []activity {
	rest := c.windows
	for len(rest) > 0 && rest[0].signs&^(sawDelivery|sawProxy|sawLostSegment|sawDenied) == sawRefusal {
		rest = rest[1:]
	}
	return rest
}
