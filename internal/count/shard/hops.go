package shard

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/history"
)

// sliceShare sizes a slice of the hops against Config.ResidentRows. By default it has about
// 260,000 rows in all windows and files, or 6 MB, however many hops the range has.
const sliceShare = 64

// busiestHops answers a Hops question that has a limit. Hops need no collapsing, so it adds
// up sorted lists, one slice of the keys after another, and keeps only the first of each.
func (r *reading) busiestHops(q Question, part *Part) error {
	from := max(q.From, r.start)
	final := min(max(from, part.Final), q.To)
	samples, totals, err := r.machine.store.SampleHops(nil, r.catalog, q.keys(), from, min(q.To, r.catalog.Sealed))
	if err != nil {
		return err
	}
	live, late := r.live.in(from, q.To), r.late.in(from, q.To)
	aside, err := r.asideSegments(from, q.To)
	for _, list := range append(aside[:], live) {
		err = cmp.Or(err, list.each(from, q.To, func(p *segment) error { totals.Add(p.totals); return nil }))
	}
	if err != nil {
		return err
	}
	for _, p := range slices.Concat(live, late, aside[0], aside[1]) {
		if q.Caller == Any { // One caller's rows are never sliced.
			samples = p.appendSamples(samples, q.keys())
		}
	}
	var parties partySet
	hops, lateHops := r.newRanking(q, &parties), r.newRanking(q, &parties)
	for _, keys := range q.slices(samples, max(1, r.machine.config.ResidentRows/sliceShare/history.SampleRows)) {
		if err := r.unfinished(); err != nil {
			return err
		}
		var sums [3]amends // The final windows, the others, and the late rows.
		err := cmp.Or(
			r.sumSealed(&sums[0], q.Caller, keys, from, final), sumSegments(&sums[0], q.Caller, keys, live, from, final),
			r.sumSealed(&sums[1], q.Caller, keys, final, q.To), sumSegments(&sums[1], q.Caller, keys, live, final, q.To),
			sumSegments(&sums[1], q.Caller, keys, aside[0], from, q.To), sumSegments(&sums[1], q.Caller, keys, aside[1], from, q.To),
			sumSegments(&sums[2], q.Caller, keys, late, from, q.To))
		if err != nil {
			return err
		}
		hops.addAll(sums[0].in(keys), sums[1].in(keys))
		lateHops.addAll(sums[2].in(keys), collapse.Hops{})
	}
	part.Hops, part.LateHops = hops.list(), lateHops.list()
	part.Totals, part.Unlisted, part.Parties = totals, hops.unlisted, parties.list()
	return nil
}

func (q Question) keys() collapse.KeyRange {
	if q.Callee == Any {
		return collapse.AllKeys
	}
	return collapse.ServiceKeys(q.Callee)
}

// slices cuts the keys that q asks about into ranges that each have so many of the samples.
func (q Question) slices(samples []hop.Key, each int) (ranges []collapse.KeyRange) {
	rest := q.keys()
	slices.Sort(samples)
	for i := each; i < len(samples) && q.Caller == Any; i += each {
		if cut := samples[i]; rest.First < cut && cut <= rest.Last {
			ranges, rest.First = append(ranges, collapse.KeyRange{First: rest.First, Last: cut - 1}), cut
		}
	}
	return append(ranges, rest)
}

// appendSamples appends keys that are spread like the segment's rows, as history's are. It may leave out those beyond a range.
func (p *segment) appendSamples(dst []hop.Key, keys collapse.KeyRange) []hop.Key {
	if p.spillFile != nil {
		return append(dst, p.spillFile.samples...)
	}
	for _, list := range append(amends{p.rows}, p.amends...) {
		for list, i := list.In(keys), 0; i < list.Len(); i += history.SampleRows {
			dst = append(dst, list.Keys[i])
		}
	}
	for i := 0; p.spilled != nil && i < len(p.spilled.blocks); i += history.SampleRows / spillBlockRows {
		dst = append(dst, p.spilled.blocks[i].first)
	}
	return dst
}

func (r *reading) sumSealed(sum *amends, caller hop.ServiceID, keys collapse.KeyRange, from, to hop.Window) error {
	return r.machine.store.VisitHops(r.catalog, caller, keys, from, min(to, r.catalog.Sealed), func(rows collapse.Hops) { *sum = sum.with(rows) })
}

func sumSegments(sum *amends, caller hop.ServiceID, keys collapse.KeyRange, ps segments, from, to hop.Window) error {
	return ps.each(from, to, func(p *segment) error {
		var own collapse.Hops
		err := p.visit([]collapse.KeyRange{keys}, func(rows collapse.Hops) {
			if caller == Any {
				own.Keys, own.Counts = append(own.Keys, rows.Keys...), append(own.Counts, rows.Counts...)
				return
			}
			for i, k := range rows.Keys {
				if k.Caller().Service() == caller {
					own.Keys, own.Counts = append(own.Keys, k), append(own.Counts, rows.Counts[i])
				}
			}
		})
		*sum = sum.with(own)
		return err
	})
}
