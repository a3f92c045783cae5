package node

import (
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/ingest/flowlog"
)

func (c cluster) Absence() (a flowlog.Absence) {
	host := c.n.Host()
	view := host.Roster()
	if view == nil {
		return a
	}
	for _, m := range view.Members {
		if m.Silent && m.State != roster.Removed {
			a.Silent++
			a.CutOff = a.CutOff || m.State != roster.Down && host.Unreachable(m.PeerAddr)
		}
	}
	return a
}
