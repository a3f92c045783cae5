package records

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/leasemap/leasemap/wire"
)

const (
	// observerSkew is how far apart two observers may date one connection. AWS's times may be a minute off.
	observerSkew = int64(time.Minute)
	// maxReports take about 1 GB.
	maxReports = 1 << 24
)

var errTooManyReports = fmt.Errorf("over %d rows name their observer, and must be compared; split the file by time, or remove that field if no call passes two", maxReports)

// A report is a flow with a source port, and a hash of the router or interface that saw it.
type report struct {
	wire.Flow
	observer uint64
}

func (r report) connection() wire.Flow {
	return wire.Flow{Src: r.Src, Dst: r.Dst, SrcPort: r.SrcPort, DstPort: r.DstPort}
}

// foldReports makes one flow of each run of a connection's reports that are by different observers, and
// within observerSkew. The flow has the first one's time, and failed if any did. Later reports stay
// as witnesses, since they may be of another call, or another tenant's.
func foldReports(reports []report) (records []wire.Flow, repeats int) {
	slices.SortFunc(reports, func(a, b report) int {
		if order := compareFlows(a.connection(), b.connection()); order != 0 {
			return order
		}
		return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.observer, b.observer), compareBools(a.Failed, b.Failed))
	})
	for len(reports) > 0 {
		flow, n := reports[0].Flow, 1
		for ; n < len(reports) && reports[n].repeats(reports[:n]); n++ {
			repeat := reports[n].Flow
			if flow.Failed, repeat.Witness = flow.Failed || repeat.Failed, true; repeat.Time != flow.Time {
				records = append(records, repeat)
			}
		}
		records, reports, repeats = append(records, flow), reports[n:], repeats+n-1
	}
	slices.SortFunc(records, compareFlows)
	return records, repeats
}

// maxObservers is far more than one call passes.
const maxObservers = 255

func (r report) repeats(run []report) bool {
	return r.connection() == run[0].connection() && r.Time-run[0].Time <= observerSkew && len(run) < maxObservers &&
		!slices.ContainsFunc(run, func(earlier report) bool { return earlier.observer == r.observer })
}
