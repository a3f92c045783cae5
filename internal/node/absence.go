package node

import (
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/ingest/flowlog"
	"github.com/leasemap/leasemap/internal/leases/control"
)

// strandedAfter outlasts an election of control's leader.
const strandedAfter = 5 * time.Second

func (c cluster) Absence() (a flowlog.Absence) {
	host := c.n.Host()
	view := host.Roster()
	if view == nil {
		return a
	}
	for _, m := range view.Members {
		if m.Silent && m.State != roster.Removed {
			since := hop.Time(time.Duration(m.SilentSince) * time.Millisecond)
			a.Nodes = append(a.Nodes, flowlog.AbsentNode{Name: m.Name, Since: since, CutOff: m.State != roster.Down && host.Unreachable(m.PeerAddr)})
		}
	}
	a.Stranded = c.n.Behind() > strandedAfter
	return a
}

// Behind returns how old this node's newest tick of the control log is, while ticks are due.
func (n *Node) Behind() time.Duration {
	view := n.View()
	clock, known := cluster{n}.Clock()
	if view == nil || !known || view.Clock == 0 || n.ration() == control.Dormant {
		return 0
	}
	return time.Duration(clock - view.Clock)
}
