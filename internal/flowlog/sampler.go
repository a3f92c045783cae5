package flowlog

import (
	"errors"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/codec"
	"github.com/leasemap/leasemap/internal/join"
	"github.com/leasemap/leasemap/internal/platform"
	"github.com/leasemap/leasemap/internal/replica"
)

// sampleTime is how long a search for raw flows may take, waiting included.
const sampleTime = 1200 * time.Millisecond

// A sampler searches a replica's raw flows, one search at a time and on a lane of its
// own, so that explaining an edge never delays a step.
type sampler struct {
	cfg    Config
	lane   platform.Lane
	reader entryReader
}

func (s *sampler) serve(all []block, request []byte, reply func([]byte, error)) {
	var q join.SampleQuery
	view, leases := s.cfg.Cluster.View()
	if err := codec.Decode(request, &q); err != nil || view == nil {
		reply(nil, errors.Join(err, replica.ErrUnavailable))
		return
	}
	slices.Sort(q.Hops)
	var blocks []block
	searchedFrom := q.To
	for _, k := range slices.Backward(all) {
		if k.Earliest < q.To && k.Latest >= q.From {
			blocks, searchedFrom = append(blocks, k), min(searchedFrom, k.Earliest)
		}
	}
	deadline := s.cfg.Env.Uptime() + sampleTime
	s.lane.Do(func() {
		var found join.Samples
		joiner := join.New(leases, nil, "") // A search makes no index.
		joiner.Seek(view.Position, 0, searchedFrom.Floor())
		overdue := func() bool { return s.cfg.Env.Uptime() > deadline }
		for _, k := range blocks {
			err := joiner.Search(&found, s.reader.block(k), q, overdue)
			found.Truncated = found.Truncated || err != nil && !errors.Is(err, replica.ErrCompacted)
			if err != nil || found.Truncated || len(found.Flows) >= q.Limit {
				break
			}
		}
		reply(codec.Append(nil, found), nil)
	})
}
