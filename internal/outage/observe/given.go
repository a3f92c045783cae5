package observe

import (
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/internal/outage"
)

// Leases has what an input takes from them. Its methods are those of a [lease.Table].
type Leases interface {
	MiddleboxRoutes(w hop.Window) *lease.Routes
	RoutesIn(s hop.ServiceID, port uint16, w hop.Window) (routes []lease.WindowRoute, until hop.Window)
	Backends(s hop.ServiceID, from, to hop.Time) []hop.ServiceID
	UnreadyIn(s hop.ServiceID, w hop.Window) (unready bool, until hop.Window)
	HasBeenProxy(s hop.ServiceID) bool
	HasLeased(s hop.ServiceID) bool
	Holding() func(hop.ServiceID, hop.Time) bool
	KnowsHoldersAt(at hop.Time) bool
	Service(name string) (hop.ServiceID, bool)
	Workloads(s hop.ServiceID, from hop.Time) []lease.Workload
	Spread() (nodes, zones bool)
}

// Names has those of the ids below Len.
type Names interface {
	Name(hop.ServiceID) string
	Len() int
}

// NewInput returns the final input of a window whose rows no shard has counted, and in which no source was missing.
// If it has no rows, it lasts until end.
func NewInput(rows shard.WindowRows, end hop.Window, leases Leases, names Names, regions control.Regions) *Input {
	in := &Input{At: rows.At, End: end, Finality: outage.Final, judged: outage.Final}
	if in.directory = (directory{leases, regions}); len(rows.Rows) > 0 {
		noRanges := func() map[hop.ServiceID]bool { return nil }
		f := &facts{view: &control.View{Regions: regions}, table: leases, names: names, ranges: noRanges}
		windows, summed := bounded([]shard.WindowRows{rows})
		build(in, f.withOthers(summed), windows)
	}
	return in
}
