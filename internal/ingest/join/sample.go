package join

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/internal/base/address"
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
	// SrcNetwork and DstNetwork name the networks of its ends. The shared one's name is empty.
	SrcNetwork, DstNetwork string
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
	j.begin()
	err := b.Read(func(batch *wire.Batch, p Period) bool {
		if hop.Time(batch.Latest) < q.From || hop.Time(batch.Earliest) >= q.To {
			return true
		}
		var raw []wire.Flow
		j.owners.need = periodOf(batch)
		at := 0
		for _, flows := range j.joinBatch(batch, p.within(Period{q.From, q.To})) {
			found.Searched += int64(len(flows))
			for i, f := range flows {
				if _, wanted := slices.BinarySearch(q.Hops, f.hop); !wanted || len(found.Flows) >= q.Limit {
					continue
				}
				if raw == nil {
					raw = j.decoder.columns.AppendFlows(nil)
				}
				flow, s := raw[at+i], j.decoder.scope
				found.Flows = append(found.Flows, Sample{
					Flow: flow, Hop: f.hop, Source: string(batch.Source),
					SrcNetwork: s.networkName(address.IP(flow.Src)), DstNetwork: s.networkName(address.IP(flow.Dst)),
				})
			}
			at += len(flows)
		}
		found.Truncated = stop()
		return len(found.Flows) < q.Limit && !found.Truncated
	})
	return cmp.Or(err, j.owners.err)
}
