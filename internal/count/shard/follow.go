package shard

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/history"
)

// How a segment's hops are followed depends on whether its window is open. If it is, a proxy
// keeps to its recent backends: the hops that it also made in a settled window of the hour before.
//
// Every shard must follow a proxy alike, or only some of its callers would get through. So
// recent backends are made of what all shards have: the hops from proxies, which each gets a copy of,
// before the asker's settled mark, and since the last shard was added. For the hour after that,
// the asker lends every shard the recent backends of the first, which go back further.

// forwarding returns how the flows of a settled window are followed.
func (c routing) forwarding(w hop.Window, evidence collapse.Evidence) collapse.Forwarding {
	return collapse.Forwarding{
		Routes: c.at(w), Evidence: evidence, Leases: c.table, Window: w,
		Untargeted: w.Start() < c.targetsFrom, LooseMatching: w.Start() < c.matchingFrom, LooseProxies: w.Start() < c.proxiesFrom,
	}
}

func (c routing) settled(p *segment) collapse.Forwarding { return c.forwarding(p.window, p.evidence) }

// forwarding returns how the flows of one of the reading's live segments are followed.
func (r *reading) forwarding(p *segment) collapse.Forwarding {
	f := r.routes.forwarding(p.window, p.evidence)
	if f.Doubt = r.doubt(p.window); p.window >= r.own.settled && r.recentBackends != nil {
		if f.RecentBackends, f.Since = r.recentBackends, max(p.window-LookBack, r.start); !r.lent {
			f.Since = max(f.Since, r.view.Layout.Since(p.window))
		}
	}
	return f
}

// learnRecentBackends sets the recent backends of the windows before settled, if any open window from
// first on could need them. The reading must have the segments of the hour before first.
func (r *reading) learnRecentBackends(first, settled hop.Window) error {
	from := history.Floor(max(first, settled)-LookBack, history.TenMinutes)
	open := r.live[r.live.search(max(first, r.own.settled)):]
	if r.inDoubt(allWindows) {
		return r.readRecentBackends(history.Floor(settled-LookBack, history.TenMinutes), settled)
	}
	if from >= settled || !slices.ContainsFunc(open, func(p *segment) bool { return !p.evidence.Unused() || p.spillFile != nil && p.spillFile.proxied }) {
		return nil
	}
	return r.readRecentBackends(from, settled)
}

// readRecentBackends sets the recent backends to those of the windows [from, settled).
func (r *reading) readRecentBackends(from, settled hop.Window) error {
	sealed, unsealed := min(settled, r.catalog.Sealed), r.live.in(from, settled)
	key := digestKey{of: ofRecentBackends, windowInterval: windowInterval{from: from, to: settled}, sealed: sealed, exact: min(r.own.published.settled, settled)}
	for _, p := range unsealed {
		key.stamp = max(key.stamp, p.evidenceStamp)
	}
	if last := r.cache.recentBackends.Load(); last != nil && last.key == key {
		r.recentBackends = last.recentBackends
		return nil
	}
	d, err := r.cache.get(key, func() (*digest, error) {
		last, lasting := map[hop.Key]hop.Window{}, []hop.Key(nil)
		// A proxy whose hops have been parked since keeps the recent backends that it had then.
		for start := history.Floor(key.exact-LookBack, history.TenMinutes); key.exact < settled && start < min(key.exact, sealed); start += history.TenMinutes {
			piece, err := r.sealedRecentBackends(start, min(sealed, start+history.TenMinutes))
			if err != nil {
				return nil, err
			}
			for _, h := range piece.recentBackends.List() {
				lasting = append(lasting, h.Hop)
			}
		}
		for start := from; start < sealed; start += history.TenMinutes {
			piece, err := r.sealedRecentBackends(start, min(sealed, start+history.TenMinutes))
			if err != nil {
				return nil, err
			}
			piece.recentBackends.CopyTo(last)
		}
		err := unsealed.each(from, settled, func(p *segment) error {
			for k := range p.evidence.Hops() {
				last[k] = p.window
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
		for _, k := range lasting {
			last[k] = settled - 1
		}
		return &digest{recentBackends: collapse.NewRecentBackends(last)}, nil
	})
	if err == nil {
		r.recentBackends = d.recentBackends
		r.cache.recentBackends.Store(&keyedRecentBackends{key, d.recentBackends})
	}
	return err
}

// sealedRecentBackends reads the files of up to ten minutes, which stay the same as the hour moves on.
func (r *reading) sealedRecentBackends(from, to hop.Window) (*digest, error) {
	return r.cache.get(r.filesKey(ofRecentBackends, from, to), func() (*digest, error) {
		last := map[hop.Key]hop.Window{}
		err := r.machine.store.NoteEvidence(last, r.catalog, from, to)
		return &digest{recentBackends: collapse.NewRecentBackends(last)}, err
	})
}

// setAside fills in the part's SetAside and Passed, for the question's callee or for all proxies.
func (r *reading) setAside(q Question, part *Part) error {
	if r.recentBackends == nil {
		return nil
	}
	r.piece.Reset()
	err := r.live.each(max(q.From, r.start, r.own.settled), q.To, func(p *segment) error {
		f, done := r.forwarding(p), hop.Party(0)
		for _, k := range f.SetAside(q.Callee) {
			proxy := k.Caller()
			part.SetAside = append(part.SetAside, NewPair(proxy.Service(), k.Callee().Service()))
			if proxy == done {
				continue
			}
			done = proxy
			if err := addSegment(&r.piece, p, f.StoppingAt(proxy), collapse.Filter{Caller: q.Caller, Callers: q.Callers, Callee: proxy.Service(), AnyPort: true}); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	for i := range r.piece.Rows {
		row := &r.piece.Rows[i]
		if path := &r.piece.Paths[row.Path]; path.Unresolved && !row.Caller.Middlebox() {
			part.Passed = append(part.Passed, Pair(pairKey(path, row.Caller)))
		}
	}
	slices.Sort(part.SetAside)
	slices.Sort(part.Passed)
	part.SetAside, part.Passed = slices.Compact(part.SetAside), slices.Compact(part.Passed)
	return nil
}
