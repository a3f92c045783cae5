package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/tools/records"
	"github.com/leasemap/leasemap/wire"
)

// addFormerClaims adds the further imports that are in rest's file as an earlier release read it: whole, or as long as it was then.
func (p *planner) addFormerClaims(ctx context.Context, release records.Release, rest *piece, claims []claim) ([]claim, error) {
	former, err := p.set.AsReadBy(ctx, release, rest.file, rest.flows.Batches[0].Scope, math.MaxInt)
	if former == nil || err != nil {
		return claims, err
	}
	if claims, err = p.addClaimsOf(ctx, former, rest, claims); err != nil || release != records.Release050 || !p.mayHaveMore(rest, claims) {
		return claims, err
	}
	lengths, err := p.formerLengths(ctx, former, rest)
	for n := 0; n < len(lengths) && err == nil && p.mayHaveMore(rest, claims); n++ {
		var keys []bool
		var parts []*records.File
		if keys, parts, err = records.Split(ctx, p.set, former, func(flow *wire.Flow, _ wire.Scope, at records.Position) bool {
			at.Rewind(flow, lengths[n])
			return at.Row < lengths[n]
		}); err == nil {
			claims, err = p.addClaimsOf(ctx, parts[slices.Index(keys, true)], rest, claims)
		}
	}
	return claims, err
}

// formerLengths returns the fewest and the most rows that give as many flows as release 0.5.0 imported within a file's time.
func (p *planner) formerLengths(ctx context.Context, former *records.File, rest *piece) ([]int, error) {
	flows, file := 0, spanOf(former)
	for _, i := range p.byDigest {
		if its := timesOf(i); i.Origin.Rows == 0 && rest.SameObserver(i) && file.first <= its.first && its.last <= file.last {
			flows += i.Flows
		}
	}
	if flows == 0 || flows > former.Flows {
		return nil, nil
	}
	var rows []int
	if err := p.set.EachRow(ctx, former, func(_ *wire.Flow, _ wire.Scope, at records.Position) { rows = append(rows, at.Row) }); err != nil {
		return nil, err
	}
	slices.Sort(rows)
	return slices.Compact(append([]int{rows[flows-1] + 1}, rows[flows:min(flows+1, len(rows))]...)), nil
}

// addClaimsOf adds the further imports that a plan finds in another reading of rest's file.
func (p *planner) addClaimsOf(ctx context.Context, former *records.File, rest *piece, claims []claim) ([]claim, error) {
	trial := (&importer{Options: Options{Feed: p.Feed, SkipCovered: p.SkipCovered}, set: p.set, earlier: p.earlier}).newPlanner()
	unknown, err := trial.recognizeStream(ctx, former, former)
	for _, c := range unknown {
		if placeErr := trial.place(ctx, c); !errors.Is(placeErr, errMayRepeat) {
			err = cmp.Or(err, placeErr)
		}
	}
	claimed := namesOf(claims)
	for _, c := range trial.pieces {
		switch earlier := p.byDigest[c.Digest]; {
		case earlier == nil || p.named[c.Name] || claimed[c.Name]:
		case isLegacy(earlier) && earlier.State != api.ImportDone:
			if !p.SkipCovered {
				err = fmt.Errorf("%s has an unfinished import of release 0.4.1 or an earlier one, which read it otherwise, and %w; "+
					"give it up, and give --skip-covered", rest.file.Name, errMayRepeat)
			}
		default:
			c.file, c.Distinct, c.Origin.Observers = rest.file, c.Distinct || p.Distinct, rest.file.Observers
			claims = append(claims, claim{&c.Import, c})
		}
	}
	return claims, err
}
