package importer

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/tools/records"
	"github.com/leasemap/leasemap/wire"
)

// A digest finds an import only after all those before it in its file, and only while its flows read the same. But a cluster
// forgets imports, a later row may fail a flow, and releases differ. An origin finds each import by itself, whatever was appended.

func originOf(file, flows *records.File) api.ImportOrigin {
	scope := flows.Batches[0].Scope
	all, own := file.Rows(scope), flows.Rows(scope)
	return api.ImportOrigin{
		Rows: all.End, Sum: sumText(all.Sum, scope), Start: own.Start, End: own.End,
		Observers: file.Observers, Handshakes: file.Handshakes, Fractions: file.Fractions,
	}
}

func sumText(sum uint64, scope wire.Scope) string {
	return strconv.FormatUint(sum+xxhash.Sum64String(string(scope)), 16)
}

// A claim is an import that has some of a file's rows.
type claim struct {
	*api.Import
	// former has its flows, if an earlier release made others of those rows.
	former *piece
}

// recognizeStream adds the earlier imports that are among a file's flows of one scope, and returns the rest.
func (p *planner) recognizeStream(ctx context.Context, file, stream *records.File) ([]*piece, error) {
	rest, err := p.recognize(ctx, file, stream, nil)
	if rest == nil {
		return nil, err
	}
	claims, err := p.claimsByOrigin(ctx, rest, stream)
	if err == nil {
		claims, err = p.withoutRepeated(ctx, stream, claims)
	}
	if err == nil {
		rest, err = p.widen(ctx, rest, stream, claims)
	}
	if err == nil {
		claims, err = p.completeClaims(ctx, rest, claims)
	}
	for _, release := range records.Releases {
		if err == nil && p.mayHaveMore(rest, claims) {
			claims, err = p.addFormerClaims(ctx, release, rest, claims)
		}
	}
	if err == nil && stream.Batches[0].Logged {
		claims, err = p.addRereadClaims(ctx, rest, claims)
	}
	if err != nil || len(claims) == 0 {
		return []*piece{rest}, err
	}
	return p.deal(ctx, rest, claims)
}

// within returns the imports whose times allow them to be among a piece's flows, apart from those that its file has elsewhere.
func (p *planner) within(c *piece) (imports []*api.Import) {
	for n := range p.imports {
		if i := &p.imports[n]; c.Overlaps(i) && !slices.Contains(c.before, i.Digest) {
			imports = append(imports, i)
		}
	}
	return imports
}

// mayHaveMore reports whether an import that is neither at hand nor claimed may be among a piece's flows.
func (p *planner) mayHaveMore(c *piece, claims []claim) bool {
	claimed := namesOf(claims)
	return slices.ContainsFunc(p.within(c), func(i *api.Import) bool { return !p.named[i.Name] && !claimed[i.Name] })
}

func namesOf(claims []claim) map[string]bool {
	names := map[string]bool{}
	for _, c := range claims {
		names[c.Name] = true
	}
	return names
}

// claimsByOrigin returns the imports that may be among rest, and were read from a file with which its stream begins.
func (p *planner) claimsByOrigin(ctx context.Context, rest *piece, stream *records.File) (claims []claim, err error) {
	possible := slices.DeleteFunc(p.within(rest), func(i *api.Import) bool { return i.Origin.Rows <= 0 })
	if len(possible) == 0 {
		return nil, nil
	}
	begun, telling, err := p.beginnings(ctx, stream, stream.Batches[0].Scope, possible)
	if p.SkipCovered || slices.ContainsFunc(begun, func(i *api.Import) bool { return i.Origin.Rows > telling }) {
		for _, i := range begun {
			claims = append(claims, claim{Import: i})
		}
	}
	return claims, err
}

// beginnings returns those of some imports that were read from a file with which another's rows of a scope begin.
// The rows before telling are of one whole second and have no source ports, so the next log may well begin alike, even in the same file.
func (im *importer) beginnings(ctx context.Context, file *records.File, scope wire.Scope, imports []*api.Import) (begun []*api.Import, telling int, err error) {
	var lengths []int
	for _, i := range imports {
		lengths = append(lengths, i.Origin.Rows)
	}
	slices.Sort(lengths)
	sums, telling, began := make([]uint64, len(lengths)+1), file.Rows(scope).End, int64(0)
	err = im.set.EachRow(ctx, file, func(flow *wire.Flow, of wire.Scope, at records.Position) {
		if of != scope {
			return
		}
		sums[sort.SearchInts(lengths, at.Row+1)] += at.Sum(flow)
		if began = cmp.Or(began, flow.Time); flow.Time != began || began%1e9 != 0 || flow.SrcPort != 0 {
			telling = min(telling, at.Row)
		}
	})
	for n := range lengths {
		sums[n+1] += sums[n]
	}
	for _, i := range imports {
		if i.Origin.Sum == sumText(sums[sort.SearchInts(lengths, i.Origin.Rows)], scope) {
			begun = append(begun, i)
		}
	}
	return begun, telling, err
}

// unclaimed is the index of no claim.
const unclaimed = -1

// claimant returns a function that gives the index of the first claim on a flow.
func claimant(claims []claim) func(*wire.Flow, records.Position) int {
	var bounds []int
	for _, c := range claims {
		bounds = append(bounds, c.Origin.Start, c.Origin.End)
	}
	slices.Sort(bounds)
	bounds = slices.Compact(bounds)
	before := make([][]int, len(bounds)+1) // The claims on the rows just before each bound.
	for i, c := range claims {
		for n := sort.SearchInts(bounds, c.Origin.Start) + 1; n < len(bounds) && bounds[n] <= c.Origin.End; n++ {
			before[n] = append(before[n], i)
		}
	}
	return func(flow *wire.Flow, at records.Position) int {
		for _, i := range before[sort.SearchInts(bounds, at.Row+1)] {
			if timesOf(claims[i].Import).meets(span{flow.Time, flow.Time}) {
				return i
			}
		}
		return unclaimed
	}
}

func (p *planner) countClaimed(ctx context.Context, flows *records.File, claims []claim) (map[int]int, error) {
	counts, claimOn := map[int]int{}, claimant(claims)
	return counts, p.set.EachRow(ctx, flows, func(flow *wire.Flow, _ wire.Scope, at records.Position) { counts[claimOn(flow, at)]++ })
}

// withoutRepeated leaves out the claims whose rows all lie in a longer one that has each row of its range. Release 0.5.0 could import a log twice.
func (p *planner) withoutRepeated(ctx context.Context, stream *records.File, claims []claim) ([]claim, error) {
	if len(claims) < 2 {
		return claims, nil
	}
	long := slices.MaxFunc(claims, func(a, b claim) int { return cmp.Compare(a.Flows, b.Flows) })
	inLong := func(c claim) bool {
		return c.Flows < long.Flows && long.Origin.Start <= c.Origin.Start && c.Origin.End <= long.Origin.End && !c.First.Before(long.First) && !c.Last.After(long.Last)
	}
	if !slices.ContainsFunc(claims, inLong) {
		return claims, nil
	}
	counts, err := p.countClaimed(ctx, stream, []claim{long})
	if err != nil || counts[0] != long.Flows {
		return claims, err
	}
	return slices.DeleteFunc(claims, inLong), nil
}

// widen returns the whole stream in place of rest if one claim has all the flows before rest too, since the longer import counts.
func (p *planner) widen(ctx context.Context, rest *piece, stream *records.File, claims []claim) (*piece, error) {
	i := slices.IndexFunc(claims, func(c claim) bool { return c.Origin.Start < rest.Origin.Start })
	if i < 0 || rest.flows == stream {
		return rest, nil
	}
	inAll, allErr := p.countClaimed(ctx, stream, claims)
	inRest, err := p.countClaimed(ctx, rest.flows, claims)
	if err = cmp.Or(allErr, err); err != nil || inAll[i] != claims[i].Flows || inAll[i]-inRest[i] != stream.Flows-rest.Flows {
		return rest, err
	}
	whole := p.newPiece(rest.file, stream, stream.ID)
	whole.before = rest.before
	return whole, nil
}

// completeClaims returns those that get all their flows from rest. Some rows of the others are another import's.
func (p *planner) completeClaims(ctx context.Context, rest *piece, claims []claim) (complete []claim, err error) {
	if len(claims) == 0 {
		return nil, nil
	}
	counts, err := p.countClaimed(ctx, rest.flows, claims)
	for i, c := range claims {
		if counts[i] == c.Flows {
			complete = append(complete, c)
		}
	}
	if err != nil || len(complete) == len(claims) {
		return complete, err
	}
	return p.completeClaims(ctx, rest, complete)
}

// deal gives the claims their flows, and returns the others: the rows that were appended, and the earlier ones that no import has now.
func (p *planner) deal(ctx context.Context, rest *piece, claims []claim) (unknown []*piece, err error) {
	const handled, appended = unclaimed - 1, unclaimed - 2
	read, finished, before, claimOn := 0, 0, slices.Clone(rest.before), claimant(claims)
	for _, c := range slices.SortedStableFunc(slices.Values(claims), func(a, b claim) int { return cmp.Compare(a.Origin.End, b.Origin.End) }) {
		read, before = max(read, c.Origin.End), append(before, c.Digest)
		if p.byDigest[c.Digest].State == api.ImportDone {
			finished = max(finished, c.Origin.End)
		}
		if c.former != nil {
			p.add(c.former)
		}
	}
	keys, parts, err := records.Split(ctx, p.set, rest.flows, func(flow *wire.Flow, _ wire.Scope, at records.Position) int {
		switch i := claimOn(flow, at); {
		case i != unclaimed:
			at.Rewind(flow, claims[i].Origin.Rows) // An import's batches never change.
			return i
		case at.Row >= read:
			return appended
		case at.Row < finished:
			return handled
		}
		return unclaimed
	})
	for n := 0; n < len(keys) && err == nil; n++ {
		if keys[n] > unclaimed {
			p.add(p.newPiece(rest.file, parts[n], claims[keys[n]].Digest))
		}
	}
	for _, key := range []int{appended, unclaimed, handled} {
		var c *piece
		if key == handled { // They follow no import, so their digest stays whatever is appended.
			before = append(slices.Clip(before), unchained)
		}
		if n := slices.Index(keys, key); n >= 0 && err == nil {
			c, err = p.recognize(ctx, rest.file, parts[n], before)
		}
		if c != nil {
			c.handled, unknown, before = key == handled, append(unknown, c), append(slices.Clip(c.before), c.Digest)
		}
	}
	return unknown, err
}
