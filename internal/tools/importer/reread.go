package importer

import (
	"context"
	"maps"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/tools/records"
	"github.com/leasemap/leasemap/wire"
)

// What a line of an access log becomes depends on the release and the flags, so its digest may find no import. Its time does not.
// A log is the one that some finished imports were read from if it has their first and last instants, no more lines between, and their path or two of their requests.

// addRereadClaims adds the imports of a log that are in rest, though their lines now read otherwise.
func (p *planner) addRereadClaims(ctx context.Context, rest *piece, claims []claim) ([]claim, error) {
	claimed, byPath := namesOf(claims), map[string][]*api.Import{}
	for _, i := range p.within(rest) {
		// One that would be sent again must have the very same batches.
		counted := i.State == api.ImportDone && (i.Uncounted == 0 || i.First.Before(p.earlier.FinalBefore))
		if counted && i.Origin.Rows > 0 && !p.named[i.Name] && !claimed[i.Name] && !i.First.Before(rest.First) && !i.Last.After(rest.Last) {
			byPath[i.File] = append(byPath[i.File], i)
		}
	}
	for _, path := range slices.Sorted(maps.Keys(byPath)) {
		end, err := p.endOfReread(ctx, rest, byPath[path], claims)
		if err != nil {
			return nil, err
		}
		if end == 0 {
			continue
		}
		for _, i := range slices.Backward(byPath[path]) { // The last must get some rows, or it would cover the instant at which the log goes on.
			own := *i
			own.Origin.Start, own.Origin.End = rest.Origin.Start, end
			claims = append(claims, claim{Import: &own})
		}
		break
	}
	return claims, nil
}

// endOfReread returns the row before which some imports have all of rest's lines of their times, or 0 if rest is not their log.
// Lines that follow their latest one and are no later may have come since, so their window is marked unless the count fits.
func (p *planner) endOfReread(ctx context.Context, rest *piece, imports []*api.Import, others []claim) (end int, err error) {
	times, flows, pairs := timesOf(imports[0]), 0, map[uint64]bool{}
	for _, i := range imports {
		times, flows = span{min(times.first, i.First.UnixNano()), max(times.last, i.Last.UnixNano())}, flows+i.Flows
		for _, sum := range pairsOf(&i.Origin) {
			pairs[sum] = true
		}
	}
	same := readFrom(imports[0], rest.file)
	if !same {
		err = p.eachPair(ctx, rest.flows, rest.scope, func(sum uint64, _ bool) { same = same || pairs[sum] })
	}
	if !same || err != nil {
		return 0, err
	}
	var hasFirst, passed bool
	rows, sinceLatest := 0, 0
	err = p.set.EachRow(ctx, rest.flows, func(flow *wire.Flow, _ wire.Scope, at records.Position) {
		if passed = passed || flow.Time > times.last; passed {
			return
		}
		hasFirst, rows, end = hasFirst || flow.Time == times.first, rows+1, at.Row+1
		if sinceLatest > 0 || flow.Time == times.last {
			sinceLatest++
		}
	})
	if hasOthers := rows-(sinceLatest-1) > flows+rest.file.Log.Further; !hasFirst || sinceLatest == 0 || hasOthers {
		return 0, err
	}
	goneOn := slices.ContainsFunc(others, func(c claim) bool { return c.Origin.Start == end })
	if sinceLatest > 1 && rows != flows && !goneOn {
		w := windowOf(times.last)
		p.gaps = append(p.gaps, newGap(imports[len(imports)-1].Name, records.Gap{First: w.first, Last: w.last, Missed: records.Missed{Lost: uint64(sinceLatest - 1)}}))
	}
	return end, err
}
