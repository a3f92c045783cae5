package join

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/api"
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
	// By, unless empty, asks for the Shares of as many flows as there is time for.
	By api.By
	// During, unless nil, has the times at which each hop's flows are wanted.
	During map[hop.Key][]Period
	// Uncounted asks for the witnesses and undirected flows on the hops, in place of their flows.
	Uncounted bool
	// Logged, unless empty, asks for the Shares of the requests on these ways, and for no flows.
	Logged []LoggedPath
}

// A LoggedPath has the owners of a request's ends, as its line names them. Middlebox is hop.NoMiddlebox for a sidecar's, or if it had no backend.
type LoggedPath struct {
	_               struct{} `cbor:",toarray"`
	Client, Backend hop.ServiceID
	Middlebox       hop.Party
}

// Wants reports whether a search should go on.
func (q *SampleQuery) Wants(found *Samples) bool {
	if q.By != "" {
		return !found.Shares.full()
	}
	return len(found.Flows) < q.Limit
}

// Matches reports whether a flow on a hop is wanted.
func (q *SampleQuery) Matches(k hop.Key, at hop.Time) bool {
	_, found := slices.BinarySearch(q.Hops, k)
	return found && (q.During == nil || slices.ContainsFunc(q.During[k], func(p Period) bool { return p.has(at) }))
}

// matchesRecord is Matches for the i'th record of d's last chunk, which may be of any kind.
func (q *SampleQuery) matchesRecord(d *decoder, i int, k hop.Key, at hop.Time) bool {
	return d.counts(i) != q.Uncounted && (!q.Uncounted || d.marks[i]&wire.MarkTranslated == 0) && q.Matches(k, at)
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
	Flows  []Sample
	Shares Shares
	// Searched is how many flows of the range were looked at. It is zero if the
	// range's raw flows have been deleted.
	Searched int64
	// Truncated says that the search ran out of time or could not reach a log.
	Truncated bool
}

func (s *Samples) keep(sample Sample, limit int) {
	if len(s.Flows) < limit {
		s.Flows = append(s.Flows, sample)
	}
}

// Search adds the block's flows that match q to found, until q wants no more or
// stop returns true. The hops of q must be sorted.
func (j *Joiner) Search(found *Samples, b Block, q SampleQuery, stop func() bool) error {
	j.begin()
	var raw []wire.Flow
	var failure error
	err := b.Read(func(batch *wire.Batch, p Period) bool {
		if hop.Time(batch.Latest) < q.From || hop.Time(batch.Earliest) >= q.To {
			return true
		}
		if len(q.Logged) > 0 {
			failure = j.shareRequests(found, batch, p.within(Period{q.From, q.To}), &q)
			found.Truncated = stop()
			return q.Wants(found) && !found.Truncated && failure == nil
		}
		raw = raw[:0]
		j.owners.need = periodOf(batch)
		at, p := 0, p.within(Period{q.From, q.To})
		for flows, hops := range j.joinBatch(batch, p) {
			found.Searched += int64(len(flows))
			for i, f := range flows {
				if !q.matchesRecord(&j.decoder, i, hops[i], f.time) || !q.Wants(found) {
					continue
				}
				if len(raw) == 0 {
					raw = j.decoder.rawFlows(raw, batch, p)
				}
				flow, s := raw[at+i], j.decoder.scope
				sample := Sample{
					Flow: flow, Hop: hops[i], Source: string(batch.Source),
					SrcNetwork: s.networkName(address.IP(flow.Src)), DstNetwork: s.networkName(address.IP(flow.Dst)),
				}
				found.keep(sample, q.Limit)
				if q.By != "" && failure == nil {
					failure = found.Shares.share(j.owners.leases, q.By, &sample)
				}
			}
			at += len(flows)
		}
		found.Truncated = stop()
		return q.Wants(found) && !found.Truncated && failure == nil
	})
	return cmp.Or(err, failure, j.owners.err)
}

// shareRequests adds those of a batch that ended in p, and that q asks for, to the shares that have been found.
func (j *Joiner) shareRequests(found *Samples, b *wire.Batch, p Period, q *SampleQuery) error {
	if !b.Requests {
		return nil
	}
	j.owners.need = Period{Reach(b) - 1, hop.Time(b.Latest).Window().End()}
	openWithin(&j.decoder.raw, b, p)
	lines := j.decoder.raw.AppendRequests(nil)
	for _, joined := range j.joinRequests(b, p) {
		found.Searched += int64(len(joined))
		for i := range joined {
			r, line, s := &joined[i], &lines[i], j.decoder.scope
			way := LoggedPath{Client: r.hop.Caller().Service(), Backend: r.hop.Callee().Service(), Middlebox: r.via}
			if r.flags&noBackend != 0 {
				way.Middlebox, line.Backend, line.BackendPort = hop.NoMiddlebox, line.Dst, line.DstPort
			}
			if r.hop.Caller().Middlebox() { // A relay has no middleboxes.
				way.Middlebox = hop.NoMiddlebox
			}
			if !slices.Contains(q.Logged, way) || !q.Wants(found) {
				continue
			}
			if err := found.Shares.share(j.owners.leases, q.By, &Sample{
				Flow:       wire.Flow{Time: line.Time, Src: line.Src, Dst: line.Backend, DstPort: line.BackendPort, Failed: r.flags&erred != 0},
				SrcNetwork: s.networkName(address.IP(line.Src)), DstNetwork: s.networkName(address.IP(line.Backend)),
			}); err != nil {
				return err
			}
		}
		lines = lines[len(joined):]
	}
	return nil
}
