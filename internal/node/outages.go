package node

import (
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/node/backup"
	"github.com/leasemap/leasemap/internal/outage/judge"
)

// Outages passes a view that meets the need, if one comes within a short wait. Otherwise it passes the latest, or nil.
func (n *Node) Outages(need judge.Need, done func(*judge.View)) { n.outages.Outages(need, done) }

func (n *Node) newOutages(*backup.Donor) replica.Machine { return n.outages.NewMachine() }

// holdRollUp implements control.Config.HoldRollUp. A disk that is short waits for no judge.
func (n *Node) holdRollUp() hop.Cap {
	if hold := n.outages.Hold(); !n.Host().Roster().ShortOfDisk() {
		return hold
	}
	return 0
}

// judging is the rest of the cluster, as this node's outage stage sees it.
type judging struct{ *Node }

func (j judging) Clock() hop.Time {
	now, _ := cluster{j.Node}.Clock()
	return now
}

func (j judging) Role() (role judge.Role) {
	host := j.Host()
	if m, ok := local[*judge.Machine](j.Node, outagesGroup); ok && host.Current(outagesGroup) {
		role.Machine = m
	}
	_, role.Led = host.Leader(outagesGroup)
	role.Missing = host.Roster() != nil && j.count(outagesKind) == 0
	return role
}

func (j judging) Submit(entry []byte, done func([]byte, error)) {
	j.Host().Submit(outagesGroup, entry, writeTimeout, done)
}

func (j judging) Call(to replica.Target, request []byte, done func([]byte, error)) {
	j.Host().Call(outagesGroup, to, 0, request, readTimeout, done)
}

func (j judging) Pressure() error { return j.Host().Pressure() }
