package node

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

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

// checkOrderOnCopy refuses to retire or declare the source that copies a peer's leases. The copy would go on, and lack the time in between.
func (n *Node) checkOrderOnCopy(c api.SourceChange) *api.Error {
	view := n.currentView()
	switch {
	case c.Kind != api.LeaseSource || !strings.HasPrefix(c.Name, api.RegionPrefix):
	case view == nil:
		return errStarting
	case view.Regions.Copies(c.Name):
		return api.Errorf(api.CodeConflict, `the source %q is the copy of a region's leases; if that region is gone for good, run "leasemap regions retire %s"`,
			c.Name, c.Name[len(api.RegionPrefix):])
	}
	return nil
}

// checkReservedNames refuses a sender's request if a region would take one of its names for another region's.
func (n *Node) checkReservedNames(r *api.LeaseRequest) *api.Error {
	isReserved := func(name string) bool { return strings.HasPrefix(name, api.RegionPrefix) }
	view := n.currentView()
	refuse := func(field string) *api.Error {
		switch {
		case view == nil:
			return errStarting
		case view.Regions.Name == "":
			return nil
		}
		return api.Errorf(api.CodeInvalid, "%s has a name that starts with %q, which is reserved in a region", field, api.RegionPrefix)
	}
	if isReserved(r.Source) {
		return refuse("source")
	}
	// An earlier lease of such a name can still be ended.
	if i := slices.IndexFunc(r.Events, func(e api.Event) bool {
		return e.Kind != api.Release && (isReserved(e.Service) || isReserved(e.Backend))
	}); i >= 0 {
		return refuse(fmt.Sprintf("events[%d]", i))
	}
	if i := slices.IndexFunc(r.Claims, func(c api.Claim) bool { return isReserved(c.Service) || isReserved(c.Backend) }); i >= 0 {
		return refuse(fmt.Sprintf("claims[%d]", i))
	}
	return nil
}
