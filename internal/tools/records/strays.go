package records

import "cmp"

// dropStrays removes the windows in which a TCP connection has only packets that one end knows nothing of,
// as when a dead pod's peer sends a keepalive to the address's next tenant.
//
// Invariant: a window without a handshake makes a good flow only if nothing shows that an end has lost the
// connection, and a failed one only if that is the callee, neither end had closed it, and no pod is known to have changed.
func (c *capture) dropStrays() {
	for key, conn := range c.connections {
		if key.protocol != tcp {
			continue
		}
		var pods [2]uint32 // The last that the kept windows named.
		kept, closed := conn.windows[:0], false
		for _, a := range conn.windows {
			closed = a.signs&sawClose != 0 || closed && !a.showsOpen()
			switch end, lost := a.lostBy(pods); {
			case !lost:
			case !closed && !a.changes(pods) && (conn.forward == conn.backward || conn.forward == (end == 1)):
				a.signs |= sawDenied // The same pod, as far as is known, has turned its caller down.
			default:
				continue
			}
			kept, pods = append(kept, a), [2]uint32{cmp.Or(a.pods[0], pods[0]), cmp.Or(a.pods[1], pods[1])}
		}
		conn.windows = kept
		if len(conn.windows) == 0 {
			delete(c.connections, key)
		}
	}
}

// lostBy reports whether a window shows that an end has lost the connection, and which.
func (a activity) lostBy(pods [2]uint32) (end int, lost bool) {
	if a.showsOpen() || a.signs&sawProxy != 0 {
		return 0, false
	}
	for end, sent := range a.sent {
		if sent&(sawRefusal|sawTraffic) == sawRefusal && a.signs&sawTraffic != 0 {
			return end, true
		}
	}
	return 0, a.changes(pods)
}

// showsOpen reports whether a window has a handshake, or traffic from both ends.
func (a activity) showsOpen() bool {
	return a.signs&(sawSYN|sawAnswer|sawLostAnswer) != 0 || a.sent[0]&a.sent[1]&sawTraffic != 0
}

func (a activity) changes(pods [2]uint32) bool {
	differs := func(end int) bool { return pods[end] != 0 && a.pods[end] != 0 && pods[end] != a.pods[end] }
	return differs(0) || differs(1)
}
