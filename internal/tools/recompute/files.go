package recompute

import (
	"context"

	"github.com/leasemap/leasemap/internal/tools/records"
	"github.com/leasemap/leasemap/wire"
)

// FromSet returns the result for the records of some files.
func FromSet(ctx context.Context, set *records.Set) (Result, error) {
	m := New()
	for events, err := range set.Events() {
		if err != nil {
			return nil, err
		}
		for _, e := range events {
			m.AddEvent(e.Event, e.EffectiveFrom)
		}
	}
	m.LeasesComplete()
	var flows []wire.Flow
	for _, file := range set.Files {
		for _, batch := range file.Batches {
			err := ctx.Err()
			if err == nil {
				flows, err = set.Flows(flows[:0], batch)
			}
			if err != nil {
				return nil, err
			}
			for _, f := range flows {
				m.AddFlow(f.API())
			}
		}
	}
	return m.Result(), nil
}
