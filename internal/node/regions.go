package node

import (
	"cmp"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/leases/control"
)

// LeadsControl reports whether this node leads the control group.
func (n *Node) LeadsControl() bool {
	leader, led := n.Host().Leader(controlGroup)
	return led && leader == n.Host().Status().Node
}

// CatchUp gives done a view that has all that was acknowledged before the call.
func (n *Node) CatchUp(done func(*control.View, *api.Error)) { n.catchUp(done) }

// OrderRegion logs the change that an operator's order comes to, if its ticket allows. A refusal is logged in its place.
func (n *Node) OrderRegion(order api.RegionChange, c control.RegionChange, refusal *api.Error, done func(*api.Error)) {
	n.withIdempotencyKey(api.TicketRequest{Region: &order}, order.Ticket, done, func(t idempotencyKey) {
		if n.Version() < compat.Second { // Release 0.6.0 would pass the ticket by, and carry out a refused order.
			if refusal = cmp.Or(t.Refusal, refusal); refusal != nil {
				done(refusal)
			} else {
				n.ChangeRegion(c, done)
			}
			return
		}
		if t.Refusal == nil && refusal != nil {
			t.Refusal, c.Peer = refusal, control.Peer{Name: c.Peer.Name}
		}
		n.submitAdminCommand(controlGroup, control.EncodeRegionOrder(c, &t.IdempotencyKey), control.DecodeSourceResult, done)
	})
}

// ChangeRegion logs what a peer has said of itself.
func (n *Node) ChangeRegion(c control.RegionChange, done func(*api.Error)) {
	n.submitAdminCommand(controlGroup, control.EncodeRegionChange(c), control.DecodeSourceResult, done)
}
