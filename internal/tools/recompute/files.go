package recompute

import (
	"context"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/leasemap/leasemap/internal/tools/records"
)

// ResultWith adds the records of some files, and returns the result.
func (m *Map) ResultWith(ctx context.Context, set *records.Set) (Result, error) {
	for events, err := range set.Events() {
		if err != nil {
			return nil, err
		}
		for _, e := range events {
			scope, err := e.Scope.API()
			if err != nil {
				return nil, err
			}
			m.AddEventFrom(e.Source, scope, e.Event, e.EffectiveFrom)
		}
	}
	for _, file := range set.Files {
		sources := map[string]claimant{}
		for _, body := range file.Scoped {
			s := sources[body.Source]
			s.progress = body.Progress
			m.reservePools(&takenRequest{LeaseRequest: body.LeaseRequest}, &s)
			sources[body.Source] = s
		}
	}
	if err := m.checkSwitches(); err != nil {
		return nil, err
	}
	m.LeasesComplete()

	files := slices.Clone(set.Files)
	for i, file := range files {
		if file.RepeatedRows > 0 {
			var err error
			if files[i], err = set.Redated(ctx, file, file, records.Rows{}); err != nil {
				return nil, err
			}
		}
	}
	var mu sync.Mutex // Guards m.hops.
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, file := range files {
		for _, batch := range file.Batches {
			group.Go(func() error {
				hops, err := m.countBatch(ctx, set, batch)
				mu.Lock()
				defer mu.Unlock()
				m.hops.merge(hops)
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return m.Result(), nil
}

func (m *Map) countBatch(ctx context.Context, set *records.Set, batch *records.Batch) (tally, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	scope, err := batch.Scope.API()
	if err != nil {
		return nil, err
	}
	hops := tally{}
	if batch.Logged {
		requests, err := set.Requests(nil, batch)
		for _, r := range requests {
			m.countRequest(hops, scope, r.API())
		}
		return hops, err
	}
	flows, err := set.Flows(nil, batch)
	for _, f := range flows {
		m.count(hops, scope, f.API())
	}
	return hops, err
}
