package node

import (
	"sync/atomic"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/leases/control"
)

// crowdings has the uptime before which each kind is not reported again.
type crowdings [control.CrowdedLeases + 1]atomic.Int64

// Crowded tells control that this node has refused a request before reading it.
func (n *Node) Crowded(kind control.Crowding) {
	now, next := n.env.Uptime(), &n.crowdings[kind]
	if was := next.Load(); now >= time.Duration(was) && next.CompareAndSwap(was, int64(now+control.CrowdingEvery)) {
		n.submit(controlGroup, control.EncodeCrowding(kind), func([]byte, *api.Error) {}) // If control takes no entries, nothing closes.
	}
}
