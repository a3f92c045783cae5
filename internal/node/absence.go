package node

import (
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/ingest/flowlog"
)

const (
	// strandedAfter outlasts an election of control's leader.
	strandedAfter = 5 * time.Second
	// trailingAfter is how old its news of control is when a node tells the others, which outlasts a busy spell.
	trailingAfter = 10 * time.Second
	// strainedAfter is how old it may be on the others, if such a node is to be blamed.
	strainedAfter = 3 * time.Second
	// lastCounted is longer than a log takes to count the last batch that a node has passed on.
	lastCounted = 15 * time.Second
)

func (c cluster) Absence() (a flowlog.Absence) {
	host := c.n.Host()
	if view := host.Roster(); view != nil {
		a = absenceAmong(view.Members, host.Unreachable)
		a.Stranded = c.n.Behind() > strandedAfter
	}
	return a
}

func absenceAmong(members []roster.Member, isUnreachable func(addr string) bool) (a flowlog.Absence) {
	for _, m := range members {
		if m.State == roster.Draining || m.Off {
			a.WrittenOff = append(a.WrittenOff, m.Name)
		}
		switch {
		case m.State == roster.Removed:
		case m.Silent:
			since := hop.Time(time.Duration(m.SilentSince) * time.Millisecond)
			if since == 0 && m.State == roster.Down {
				since = 1 // It went under a release that did not record when.
			}
			unreachable := isUnreachable(m.PeerAddr)
			a.Nodes = append(a.Nodes, flowlog.AbsentNode{Name: m.Name, Since: since, CutOff: unreachable && m.State != roster.Down})
			if m.State == roster.Draining && !unreachable {
				a.Drained = append(a.Drained, m.Name)
			}
			if unreachable && m.State == roster.Down {
				a.GivenUp = append(a.GivenUp, m.Name)
			}
		case m.Trouble.Lag.Far() || isUnreachable(m.PeerAddr): // Beyond a cut that goes one way it is heard, and can report nothing.
			a.Nodes = append(a.Nodes, flowlog.AbsentNode{Name: m.Name, CutOff: isUnreachable(m.PeerAddr)})
			a.Parting = a.Parting || m.Trouble.Lag == roster.Trailing
		}
	}
	return a
}

// lag is for a node that answers its peers and yet stores nothing, as with a hung disk. It passes batches
// on while its news of control will do, and then refuses them all.
func (n *Node) lag() roster.Lag {
	view := n.View()
	if view == nil || n.Host() == nil {
		return 0
	}
	switch behind := n.Behind(); {
	case behind < strainedAfter:
		return 0
	case behind < trailingAfter:
		return roster.Strained
	case view.Clock.Add(behind) < view.LayoutBefore.Add(lastCounted):
		return roster.Trailing
	}
	return roster.OutOfDate
}

// Behind returns how old this node's newest tick of the control log is.
func (n *Node) Behind() time.Duration {
	view := n.View()
	clock, known := cluster{n}.Clock()
	if view == nil || !known || view.Clock == 0 {
		return 0
	}
	return time.Duration(clock - view.Clock)
}
