package shard

import (
	"maps"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/history"
)

// backends answers a Backends question. As in following, an open window's hops may be ghosts, so a
// proxy's count only if none of them is also in a settled window, or has counted in an earlier open one.
func (r *reading) backends(q Question, part *Part) error {
	from, settled := max(q.From, r.start), min(q.To, part.FixedBefore())
	if r.inDoubt(q.To) { // A proxy whose hops are parked keeps the backends that it had.
		from = max(r.start, min(from, history.Floor(part.Settled-LookBack, history.Hour)))
	}
	known, err := r.settledBackends(from, settled)
	if err != nil {
		return err
	}
	open := map[hop.Key]bool{}
	err = r.live.each(max(from, settled, q.To-LookBack), q.To, func(p *pile) error {
		var keeps hop.PerService[bool]
		for k := range p.evidence.Hops() {
			if _, usual := slices.BinarySearch(known, k); usual || open[k] {
				*keeps.At(k.Caller().Service()) = true
			}
		}
		for k := range p.evidence.Hops() {
			if !keeps.Get(k.Caller().Service()) {
				open[k] = true
			}
		}
		return nil
	})
	part.Habits = make([]collapse.Habit, 0, len(known)+len(open))
	for _, k := range slices.Concat(known, slices.Sorted(maps.Keys(open))) {
		part.Habits = append(part.Habits, collapse.Habit{Hop: k})
	}
	return err
}

// settledBackends returns, in order, the hops that proxies made in the settled windows [from, to).
func (r *reading) settledBackends(from, to hop.Window) ([]hop.Key, error) {
	sealed, unsealed := max(from, min(to, r.catalog.Sealed)), r.live.in(from, to)
	key := digestKey{of: ofBackends, stretch: stretch{from: from, to: to}, sealed: sealed, exact: min(sealed, r.catalog.ExactBefore())}
	for _, p := range unsealed {
		key.stamp = max(key.stamp, p.evidenceStamp)
	}
	d, err := r.cache.get(key, func() (*digest, error) {
		var hops []hop.Key
		hour := max(from, history.Floor(sealed, history.Hour)) // What lies before it stays cached.
		for _, s := range [...]stretch{{from, hour, true, true}, {hour, sealed, true, true}} {
			piece, err := r.cache.get(r.filesKey(ofBackends, s.from, s.to), func() (*digest, error) {
				hops, err := r.machine.store.Evidence(r.catalog, s.from, s.to)
				return &digest{hops: hops}, err
			})
			if err != nil {
				return nil, err
			}
			hops = append(hops, piece.hops...)
		}
		err := unsealed.each(from, to, func(p *pile) error {
			hops = slices.AppendSeq(hops, p.evidence.Hops())
			return nil
		})
		slices.Sort(hops)
		return &digest{hops: slices.Clone(slices.Compact(hops))}, err
	})
	if err != nil {
		return nil, err
	}
	return d.hops, nil
}
