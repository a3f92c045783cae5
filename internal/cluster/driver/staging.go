package driver

import "github.com/leasemap/leasemap/internal/cluster/roster"

// Tests use these to stage orders of events that chance would seldom bring about.

// Transfer has a replica that leads pass the lead to a voter.
func (d *Driver) Transfer(g roster.GroupID, to roster.StoreID) {
	if r := d.replica(g); r != nil && r.lead != nil {
		r.transferTo(to)
	}
}

// Halt stops one replica, and keeps it closed.
func (d *Driver) Halt(g roster.GroupID) { d.closeReplica(d.replica(g), func(func()) {}) }
