package region

import (
	"context"
	"sync"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/ingest/probed"
)

// probesTimeout is the most that a probe's query takes longer for other regions. It allows for a TLS handshake.
const probesTimeout = 1500 * time.Millisecond

// AskProbes is a node.RegionAsker.
func (f *Fleet) AskProbes(q probed.RegionQuery, answer *api.ProbedAnswer, done func()) {
	regions, peers := f.current()
	go func() {
		ctx, cancel := context.WithTimeout(f.ctx, probesTimeout)
		defer cancel()
		queries, answers := make([]probed.RegionQuery, len(regions.Peers)), make([]probed.RegionAnswer, len(regions.Peers))
		var calls sync.WaitGroup
		for i, config := range regions.Peers {
			if config.RetiredAt == 0 {
				queries[i] = q.Within(config.Ranges)
			}
			if p := peers[config.Name]; p != nil && !queries[i].IsEmpty() {
				calls.Go(func() {
					if p.call(ctx, p.turns.Add(1), ProbesPath, queries[i], &answers[i], nil, &f.Traffic.Leases) != nil {
						answers[i] = probed.RegionAnswer{}
					}
				})
			}
		}
		calls.Wait()
		for i := range answers {
			answers[i].AddTo(answer, queries[i])
		}
		done()
	}()
}
