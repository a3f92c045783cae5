package lease

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
)

// A tenant that nobody has reported may have ended a claim that yields for good, and that claim's source can't know.
//
// Invariant: such a claim is only possible after the gap too, until its source revises it not to yield so, or to begin after the gap.

// oustedDoubt returns the doubt on a claim from a time on. It ranks and yields as the claim does, and is named after it.
func oustedDoubt(r *record, c terms, from hop.Time) record {
	doubt := terms{ID: fmt.Sprintf("%x-%x-%s%s", r.source, xxhash.Sum64(r.workload), c.ID, leftOutSuffix)}
	if possible := c.Sure.within(from, hop.Forever); c.Yields == yieldForGood && c.rank() < from && !possible.isEmpty() {
		doubt.Possible, doubt.Since, doubt.Yields = possible, c.rank(), yieldForGood
	}
	return record{fact: fact{addr: r.addr, flags: isClaim}, workload: []byte("(ousted)"), details: doubt.pack()}
}

// oustedFrom returns when the doubt on a claim begins, or hop.Forever.
func (t *Table) oustedFrom(r *record, c terms) hop.Time {
	if _, doubt := t.store.newestRevision(new(oustedDoubt(r, c, 0))); !doubt.Possible.isEmpty() {
		return doubt.Possible.From
	}
	return hop.Forever
}

// mayBeOusted is false for a claim with an end under the rules of release 0.6.0, which spared those.
func (t *Table) mayBeOusted(held period) bool { return !t.BeforeTurns || held.Until == hop.Forever }

// appendOustedDoubt appends the doubt on a record after a gap, if it is the newest revision of a claim that goes on past it.
func (t *Table) appendOustedDoubt(claims []record, r *record, gap period) []record {
	if !r.is(isClaim) || r.is(superseded) {
		return claims
	}
	last, c := t.store.newestRevision(r)
	if last.ref != r.ref || c.Yields != yieldForGood {
		return claims
	}
	doubt := oustedDoubt(r, c.terms, gap.Until)
	if possible := doubt.terms().Possible; !possible.isEmpty() && t.mayBeOusted(possible) && gap.Until < t.oustedFrom(r, c.terms) {
		return append(claims, doubt)
	}
	return claims
}

// FollowOusted brings those doubts up to date with the revisions since an extent.
func (t *Table) FollowOusted(at Position, since Extent, fixedBefore hop.Time) {
	var doubts []record
	for r := range t.recordsSince(since) {
		if s := t.store.of(r.addr); !slices.Contains(s.writers, writer{unknownSource, true}) || !r.is(isClaim) || r.party == 0 || s.event(r.ref).previous == 0 {
			continue
		}
		_, c := t.store.newestRevision(&r)
		if from := t.oustedFrom(&r, c.terms); from != hop.Forever {
			doubts = append(doubts, oustedDoubt(&r, c.terms, from))
		}
	}
	if len(doubts) > 0 {
		t.addDoubts(at, doubts, fixedBefore)
	}
}

// Ousted returns, for each source whose claims have such a doubt, the time from the first of those to the last. It reads all records in memory.
func (t *Table) Ousted() map[string]progress.Span {
	spans := map[string]progress.Span{}
	for r := range t.recordsSince(Extent{}) {
		if !r.is(isClaim) || r.is(superseded) || r.party == 0 || r.yields() != yieldForGood {
			continue
		}
		if last, c := t.store.newestRevision(&r); last.ref == r.ref && t.mayBeOusted(c.Sure) {
			if source, from := t.sources.name(r.source), t.oustedFrom(&r, c.terms); from != hop.Forever {
				spans[source] = progress.Span{From: min(from, cmp.Or(spans[source].From, from)), To: max(c.Sure.Until, spans[source].To)}
			}
		}
	}
	return spans
}
