package records

import "slices"

// dropStrays removes the windows in which a TCP connection has only packets that one end knows nothing of,
// as when a dead pod's peer sends a keepalive to the address's next tenant.
//
// Invariant: a window without a handshake makes a flow only if nothing shows that an end has lost the connection.
func (c *capture) dropStrays() {
	for key, conn := range c.connections {
		if key.protocol != tcp {
			continue
		}
		var pods [2]uint32 // Of the last window that was kept.
		conn.windows = slices.DeleteFunc(conn.windows, func(a activity) bool {
			stray := a.isStray(pods)
			if !stray {
				pods = a.pods
			}
			return stray
		})
		if len(conn.windows) == 0 {
			delete(c.connections, key)
		}
	}
}

func (a activity) isStray(pods [2]uint32) bool {
	if a.signs&(sawSYN|sawAnswer|sawLostAnswer|sawProxy) != 0 || a.sent[0]&a.sent[1]&sawTraffic != 0 {
		return false
	}
	for end, sent := range a.sent {
		disowned := sent&(sawRefusal|sawTraffic) == sawRefusal && a.signs&sawTraffic != 0
		if disowned || pods[end] != 0 && a.pods[end] != 0 && pods[end] != a.pods[end] {
			return true
		}
	}
	return false
}
