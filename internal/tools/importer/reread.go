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
// A log is the one that some finished imports were read from if it has their first and last instants, no more lines between, and two of their requests in a row.

// addRereadClaims adds the imports of a log that are in rest, though their lines now read otherwise.
func (p *planner) addRereadClaims(ctx context.Context, rest *piece, claims []claim) (_ []claim, err error) {
	claimed, byPath := namesOf(claims), map[string][]*api.Import{}
	for _, i := range p.within(rest) {
		switch {
		case i.Origin.Rows == 0 || p.named[i.Name] || claimed[i.Name] || i.First.Before(rest.First) || i.Last.After(rest.Last):
		case i.State == api.ImportDone && (i.Uncounted == 0 || i.First.Before(p.earlier.FinalBefore)):
			byPath[i.File] = append(byPath[i.File], i)
		default:
			if claims, err = p.addUnfinishedClaim(ctx, rest, i, claims); err != nil {
				return nil, err
			}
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
	if same, err := p.isLogOf(ctx, rest, imports); !same {
		return 0, err
	}
	times, flows := timesOf(imports[0]), 0
	for n, i := range imports {
		if n > 0 && i.Origin.Start != imports[n-1].Origin.End { // Several logs have had that path.
			return 0, nil
		}
		times, flows = span{min(times.first, i.First.UnixNano()), max(times.last, i.Last.UnixNano())}, flows+i.Flows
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
	if hasOthers := rows-(sinceLatest-1) > flows+len(rest.file.Log.Further); !hasFirst || sinceLatest == 0 || hasOthers {
		return 0, err
	}
	goneOn := slices.ContainsFunc(others, func(c claim) bool { return c.Origin.Start == end })
	if sinceLatest > 1 && rows != flows && !goneOn {
		w := windowOf(times.last)
		p.gaps = append(p.gaps, newGap(imports[len(imports)-1].Name, records.Gap{First: w.first, Last: w.last, Missed: records.Missed{Lost: uint64(sinceLatest - 1)}}))
	}
	return end, err
}

// isLogOf reports whether a piece has two requests in a row that one of some imports names. Those have their middlebox.
// A path and times prove nothing: another replica's log of whole seconds may be saved in the same place.
func (p *planner) isLogOf(ctx context.Context, c *piece, imports []*api.Import) (same bool, err error) {
	pairs := map[uint64]bool{}
	for _, i := range imports {
		for _, sum := range pairsOf(&i.Origin) {
			pairs[sum] = true
		}
	}
	err = p.eachPair(ctx, c.flows, c.scope, func(sum uint64, _ bool) { same = same || pairs[sum] })
	return same && err == nil, err
}

// addUnfinishedClaim adds an import that is to be sent again. Each of its batches must have the same lines, so it gets only
// the requests that release 0.6.0 made, and those must be as many as it has, with its first and last instants.
func (p *planner) addUnfinishedClaim(ctx context.Context, rest *piece, i *api.Import, claims []claim) ([]claim, error) {
	own, further := *i, rest.file.Log.Further
	own.Origin.Start, own.Origin.End = rowAfter(i.Origin.Start, further), rowAfter(i.Origin.End, further)
	keys, parts, err := records.Split(ctx, p.set, rest.flows, func(_ *wire.Flow, _ wire.Scope, at records.Position) bool {
		_, isFurther := slices.BinarySearch(further, at.Row)
		return !isFurther && own.Origin.Start <= at.Row && at.Row < own.Origin.End
	})
	if err != nil || !slices.Contains(keys, true) {
		return claims, err
	}
	former := p.newPiece(rest.file, parts[slices.Index(keys, true)], i.Digest)
	if former.Flows != i.Flows || timesOf(&former.Import) != timesOf(i) {
		return claims, nil
	}
	if same, err := p.isLogOf(ctx, former, []*api.Import{i}); !same {
		return claims, err
	}
	return append(claims, claim{&own, former}), nil
}

// rowAfter returns the row that follows so many which are not among some further ones.
func rowAfter(rows int, further []int) int {
	for _, row := range further {
		if row < rows {
			rows++
		}
	}
	return rows
}
