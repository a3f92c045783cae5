package join

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/wire"
)

// A SampleQuery asks for raw flows of some hops.
type SampleQuery struct {
	Hops     []hop.Key
	From, To hop.Time
	// Limit is the most flows wanted from each log.
	Limit int
}

// A Sample is a raw flow and the hop that it belongs to now.
type Sample struct {
	Flow   wire.Flow
	Hop    hop.Key
	Source string
}

// Samples is what a search found. The newest flows are searched first.
type Samples struct {
	Flows []Sample
	// Searched is how many flows of the range were looked at. It is zero if the
	// range's raw flows have been deleted.
	Searched int64
	// Truncated says that the search ran out of time or could not reach a log.
	Truncated bool
}

// Search adds the block's flows that match q to found, until there are q.Limit or
// stop returns true. The hops of q must be sorted.
func (j *Joiner) Search(found *Samples, b Block, q SampleQuery, stop func() bool) error {
	return j.read(b.Read, func(batch *wire.Batch, p Period) bool {
		if hop.Time(batch.Latest) < q.From || hop.Time(batch.Earliest) >= q.To {
			return true
		}
		for at, flows := range j.attribute(batch, p) {
			found.Searched += int64(len(flows))
			for i := range flows {
				f := &flows[i]
				if _, wanted := slices.BinarySearch(q.Hops, f.hop()); wanted && f.time >= q.From && f.time < q.To && len(found.Flows) < q.Limit {
					found.Flows = append(found.Flows, Sample{wire.Flow{
						Time: int64(f.time), Src: j.owners.addrs[f.ends[source].id()], Dst: j.owners.addrs[f.ends[destination].id()],
						SrcPort: uint16(j.columns.SrcPorts()[at+i]), DstPort: f.port(),
					}, f.hop(), string(batch.Source)})
				}
			}
		}
		found.Truncated = stop()
		return len(found.Flows) < q.Limit && !found.Truncated
	})
}
