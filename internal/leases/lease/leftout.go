package lease

import (
	"cmp"
	"slices"
	"sort"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// SecondHand returns what counts in a resync of a batch that is sent on another's behalf, and has yet to be
// applied. A file may be older than the end of a lease, so it answers for nothing that a stale source has sent.
// It keeps only what it adds under that source's name, which the resync would otherwise end unheard.
func (t *Table) SecondHand(b Batch, stale bool) *Batch {
	var walk pass
	b.Events = slices.DeleteFunc(slices.Clone(b.Events), func(e Event) bool {
		switch e.Kind {
		case acquire:
			r := t.record(&b, &e)
			return !stale || sentBy(walk.appendCopies(nil, &t.store, &r), func(s sourceID) bool { return s == r.source })
		case route:
			_, repeat := t.routes.verdicts[t.routeCopy(&b, &e)]
			return stale && repeat
		case release, unready, ready:
		}
		return false
	})
	return &b
}

// EndLeftOut follows the end of the wait for a source. At its addresses it ends the leases that other
// sources had left out, as far as they held only because it might have listed their workloads.
func (t *Table) EndLeftOut(at Position, listed, leftOut Resync, source string, awaited []string, end hop.Time) {
	if len(leftOut) > 0 {
		t.releaseUnsound(at, listed, t.sources.lookup(source), t.wordOf(awaited), end, func(copies []record) bool {
			return leftOut[copies[0].fingerprint()]
		})
	}
}

// maxLeftOut bounds the claims that one resync leaves, and the flow logs' changes for them, at about 4 MB.
const maxLeftOut = 10_000

// DoubtLeftOut follows the releases that a resync has made since an extent. Each of those leases may have lasted
// until now, so its address goes to no range or hidden claim before then, unless a later tenant is known to have come.
// It does nothing, and returns false, if they are more than maxLeftOut. Entries of releases up to 0.5.1 have no such bound.
func (t *Table) DoubtLeftOut(at Position, since Extent, now, fixedBefore hop.Time) bool {
	isLeftOut, count := func(r *record) bool { return r.is(isRelease) && !r.isRival() }, 0
	for r := range t.recordsSince(since) {
		if count += int(bit(isLeftOut(&r))); count > maxLeftOut && !t.BeforeScopes {
			return false
		}
	}
	var stores []*store
	releases, oldest := map[*store][]ref{}, map[*store]int{}
	for _, run := range t.store.addedSince(since) {
		s := run.store
		if _, known := oldest[s]; !known {
			stores, oldest[s] = append(stores, s), run.first
		}
		for i := ref(run.first + 1); count > 0 && int(i) <= run.end; i++ {
			if s.event(i).is(isRelease) && isLeftOut(new(s.record(i))) {
				releases[s] = append(releases[s], i)
			}
		}
	}
	t.reviseEach(func(yield func(record) bool) {
		for _, s := range stores {
			t.mayPause()
			releases, byAddress := releases[s], func(a, b ref) int { return s.event(a).addr.Compare(s.event(b).addr) }
			slices.SortFunc(releases, func(a, b ref) int { return cmp.Or(byAddress(a, b), cmp.Compare(a, b)) })
			for start, end := 0, 0; start < len(releases); start = end {
				for end < len(releases) && byAddress(releases[start], releases[end]) == 0 {
					end++
				}
				if slices.ContainsFunc(s.doubtsOfLeftOut(releases[start:end], oldest[s], now), func(r record) bool { return !yield(r) }) {
					return
				}
			}
		}
	}, unjudged(at, fixedBefore), new(Outcome))
	return true
}

// doubtsOfLeftOut returns DoubtLeftOut's claims for the releases of one address, given how many events the store had before the resync ended.
func (s *store) doubtsOfLeftOut(releases []ref, had int, now hop.Time) (claims []record) {
	records := s.appendRecords(nil, s.event(releases[0]).addr, newest, 0, hop.Forever)
	slices.SortFunc(records, record.compare)
	ownerships, acquired := append(appendOwnerships(nil, records), ownership{at: hop.Forever}), map[hop.Time]bool{}
	for _, r := range records {
		acquired[r.time] = acquired[r.time] || !r.is(isRelease|isClaim)
	}
	former := slices.DeleteFunc(slices.Clone(records), func(r record) bool { return int(r.ref) > had })
	lasts := map[string]hop.Time{}
	for _, c := range appendTenures(nil, former) {
		workload := string(former[c.first].workload)
		lasts[workload] = max(lasts[workload], c.until)
	}
	for _, i := range releases {
		r := s.record(i)
		next := sort.Search(len(ownerships), func(i int) bool { return ownerships[i].at > r.time })
		if unknown := newPeriod(r.time, min(now, ownerships[next].at, lasts[string(r.workload)])); next > 0 && ownerships[next-1].givesWay(records) && !unknown.isEmpty() {
			rank := max(r.time-hop.Time(bit(!acquired[r.time])), 1) // It must not yield to the lease that it stands for.
			claims = append(claims, doubtOf(r.addr, "(left out)", terms{Possible: unknown, Since: rank, Yields: yieldForGood}))
		}
	}
	return claims
}

// givesWay reports whether a tenant would have had the address to itself.
func (t ownership) givesWay(records []record) bool {
	return t.owner == nobody || t.owner >= 0 && records[t.owner].is(isClaim) && records[t.owner].terms().Yields == yieldMeanwhile
}
