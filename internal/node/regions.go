package node

import (
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/leases/control"
)

// LeadsControl reports whether this node leads the control group.
func (n *Node) LeadsControl() bool {
	leader, led := n.Host().Leader(controlGroup)
	return led && leader == n.Host().Status().Node
}

// CatchUp gives done a view that has all that was acknowledged before the call.
func (n *Node) CatchUp(done func(*control.View, *api.Error)) { n.catchUp(done) }

// ChangeRegion logs a valid change of the fleet's regions.
func (n *Node) ChangeRegion(c control.RegionChange, done func(*api.Error)) {
	n.submitOrder(controlGroup, control.EncodeRegionChange(c), control.DecodeSourceResult, done)
}
