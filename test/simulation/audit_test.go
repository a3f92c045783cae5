package simulation

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/query"
	"github.com/leasemap/leasemap/internal/tools/recompute"
)

const (
	// freshness is the promised bound on an answer that is not stale.
	freshness = 5 * time.Second
	// clockError is how far off the cluster's clock, and so as_of, may be.
	clockError = time.Second
)

// audit runs once all is final. It settles the doubtful batches, asks every node
// for everything, and checks each answer that was ever given.
func (s *schedule) audit() {
	everything := query.Filter{Range: query.Range{From: s.fleet.start, To: s.newestStored().Add(1)}}
	s.checkRefusedAreNotLate(s.askFinal(s.present()[0], everything, true))
	s.resolveDoubts()
	everything.To = s.newestStored().Add(1)
	s.Run(2 * time.Second)
	counted, late := s.oracle(api.Saved), s.oracle(api.Late)
	for _, m := range s.present() {
		if diff := onlyHops(late.Total()).Diff(lateHops(s.askFinal(m, everything, true))); len(diff) > 0 {
			s.failf("the late ledger on %s is wrong:\n%s", m.Addr, strings.Join(diff, "\n"))
		}
		s.askFinal(m, everything, false)
	}
	for _, i := range s.Rand.Perm(len(counted))[:min(len(counted), 12)] {
		window := query.Filter{Range: query.Range{From: counted[i].Start, To: counted[i].Start.Add(1)}}
		s.askFinal(pick(s.Rand, s.present()...), window, s.Chance(0.5))
	}
	for _, a := range s.answers {
		if wrong := slices.Concat(s.checkFreshness(a), checkLabels(a), checkCounts(a, counted, late)); len(wrong) > 0 {
			s.failf("the answer of %s, asked at %v about %+v, is wrong:\n%s\n%+v",
				a.node, a.askedAt.Sub(s.Now())+s.Elapsed(), a.filter, strings.Join(wrong, "\n"), a.Coverage)
		}
	}
	s.checkWatermarks()
	s.checkLateness()
	s.checkClosingTimes()
}

func (s *schedule) checkRefusedAreNotLate(a answer) {
	found, most := lateHops(a).Flows(), 0
	for _, b := range s.batches {
		for _, f := range b.flows {
			if b.fate(f) == api.Late || b.verdict == "" && b.inDoubt > 0 {
				most++
			}
		}
	}
	if found > int64(most) {
		s.failf("the late ledger has %d flows, and only %d may be there", found, most)
	}
}

// resolveDoubts sends again each batch that was given up. If its first window is closed it
// can't be saved whole now: "duplicate" says that it counts, and "late" from when it does.
func (s *schedule) resolveDoubts() {
	for _, b := range s.batches {
		if b.verdict != "" {
			continue
		}
		refused := b.inDoubt == 0
		if earliest, _ := b.span(); refused && !earliest.Before(s.view().FinalBefore.UTC()) {
			continue // Sending it would save it. It stays out of the oracle.
		}
		s.await(0, func() string {
			if b.verdict == "" {
				s.attempt(b, func() {})
			}
			return unless(b.verdict != "", b.String()+" has no answer")
		})
		if refused && b.verdict == api.Saved {
			s.failf("%v was refused each time, and yet was saved", b)
		}
	}
	s.await(0, s.unfinished)
}

// newestStored returns the time of the newest flow that is known to be stored.
func (s *schedule) newestStored() time.Time {
	newest := s.fleet.start
	for _, b := range s.batches {
		if b.verdict != "" && len(b.flows) > 0 {
			if _, latest := b.span(); latest.After(newest) {
				newest = latest
			}
		}
	}
	return newest
}

func (s *schedule) oracle(verdict api.Verdict) recompute.Result {
	m := recompute.New()
	for e, from := range s.effective {
		m.AddEventFrom(e.by.name, *e.by.site, e.Event, from)
	}
	m.LeasesComplete()
	for _, b := range s.batches {
		for _, f := range b.flows {
			if b.fate(f) == verdict {
				m.AddFlowIn(*b.site, f)
			}
		}
	}
	return m.Result()
}

// askFinal asks until a node's answer is whole, fresh and final as far as the flows go.
func (s *schedule) askFinal(m *member, f query.Filter, hops bool) (got answer) {
	s.await(0, func() string {
		var answered bool
		got, answered = s.askAndWait(m, f, hops)
		return unless(answered && !got.Stale && !got.FinalBefore.Before(f.To), fmt.Sprintf("%s answers %+v", m.Addr, got.Warnings))
	})
	return got
}

// checkFreshness bounds an answer's total, and its flows between the anchors, in open
// windows too: it has all that it claims to reach, and never one that does not count.
func (s *schedule) checkFreshness(a answer) (wrong []string) {
	var reach time.Time
	if !a.Partial {
		reach = a.AsOf.Add(-clockError)
	}
	if fresh := a.askedAt.Add(-freshness); !a.Stale && fresh.After(reach) {
		reach = fresh
	}
	bound := func(what string, got int64, matches func(api.Flow) bool) {
		var due, all int64
		for _, b := range s.batches {
			for _, f := range b.flows {
				if b.fate(f) == api.Saved && matches(f) && !f.Time.Before(a.From) && f.Time.Before(a.To) {
					if all++; b.storedAt.Before(reach) {
						due++
					}
				}
			}
		}
		if got < due || got > all {
			wrong = append(wrong, fmt.Sprintf("it has %d flows %s; %d were due, and %d count", got, what, due, all))
		}
	}
	found := a.counts()
	if a.filter.Caller == "" && a.filter.Callee == "" {
		bound("in all", found.Flows()+sum(found.Edges)+sum(found.Relays), func(api.Flow) bool { return true })
		bound("that failed", sum(found.FailedHops)+sum(found.FailedEdges)+sum(found.FailedRelays), func(f api.Flow) bool { return f.Failed })
	}
	if a.filter.Caller == "" && cmp.Or(a.filter.Callee, anchorCallee) == anchorCallee {
		got := found.Hops[recompute.Hop{Caller: anchorCaller, Callee: anchorCallee}] + found.Edges[recompute.Edge{Caller: anchorCaller, Callee: anchorCallee}]
		bound("between the anchors", got, func(f api.Flow) bool { return f.Dst.Addr() == anchorTo })
	}
	return wrong
}

func sum[Row comparable](rows map[Row]int64) (total int64) {
	for _, flows := range rows {
		total += flows
	}
	return total
}

func (a answer) counts() recompute.Counts {
	return recompute.FromAnswers(*cmp.Or(a.hops, &api.HopsAnswer{}), *cmp.Or(a.edges, &api.EdgesAnswer{}))
}

func checkLabels(a answer) (wrong []string) {
	for _, w := range a.Windows {
		if (w.State == api.Final) != !w.End.After(a.FinalBefore) || w.State == api.Final && a.Partial {
			wrong = append(wrong, fmt.Sprintf("the window of %v is called %s", w.Start, w.State))
		}
	}
	if (a.Stale || a.Partial) && len(a.Warnings) == 0 {
		wrong = append(wrong, "it has no warning")
	}
	c := a.counts()
	for _, flows := range slices.Concat(slices.Collect(maps.Values(c.Hops)), slices.Collect(maps.Values(c.Edges)), slices.Collect(maps.Values(c.Relays))) {
		if flows <= 0 {
			wrong = append(wrong, fmt.Sprintf("a row has %d flows", flows))
		}
	}
	return slices.Concat(wrong, exceeding("failed hop", c.FailedHops, c.Hops), exceeding("failed edge", c.FailedEdges, c.Edges),
		exceeding("failed relay", c.FailedRelays, c.Relays))
}

// checkCounts compares what an answer calls final or settled with the oracle.
func checkCounts(a answer, counted, late recompute.Result) (wrong []string) {
	got, want := a.counts(), a.narrow(counted.Sum(a.From, a.To))
	if a.hops != nil {
		wrong = exceedingHops("late", lateHops(a), late.Sum(a.From, a.To))
	}
	switch {
	case !a.FinalBefore.Before(a.To):
		return append(wrong, want.Diff(got)...)
	case a.hops != nil && !a.SettledBefore.Before(a.To):
		return append(wrong, exceedingHops("settled", got, want)...)
	case a.edges != nil:
		// A row does not say how many of its failed flows are final, but it has at least those.
		want = a.narrow(counted.Sum(a.From, a.FinalBefore))
		wrong = exceeding("final part of failed edge", want.FailedEdges, got.FailedEdges)
		got, want = recompute.NewCounts(), recompute.Counts{Edges: want.Edges}
		for _, e := range a.edges.Edges {
			if final := e.Flows - e.ProvisionalFlows; final != 0 {
				got.Edges[recompute.Edge{Caller: e.Caller, Callee: e.Callee, Via: recompute.Via(e.Via...), Unresolved: e.Unresolved}] += final
			}
		}
		return append(wrong, want.Diff(got)...)
	}
	return wrong
}

// narrow leaves the rows that the question was about.
func (a answer) narrow(c recompute.Counts) recompute.Counts {
	other := func(caller, callee string) bool {
		return cmp.Or(a.filter.Caller, caller) != caller || cmp.Or(a.filter.Callee, callee) != callee
	}
	keep(c.Hops, c.FailedHops, func(h recompute.Hop) bool { return a.hops != nil && !other(h.Caller, h.Callee) })
	keep(c.Edges, c.FailedEdges, func(e recompute.Edge) bool { return a.edges != nil && !other(e.Caller, e.Callee) })
	keep(c.Relays, c.FailedRelays, func(r recompute.Relay) bool { return a.edges != nil && !other(r.Caller, r.Callee) })
	return c
}

func keep[Row comparable](all, failed map[Row]int64, wanted func(Row) bool) {
	for row := range all {
		if !wanted(row) {
			delete(all, row)
			delete(failed, row)
		}
	}
}

func onlyHops(c recompute.Counts) recompute.Counts {
	return recompute.Counts{Hops: c.Hops, FailedHops: c.FailedHops}
}

func lateHops(a answer) recompute.Counts {
	c := recompute.NewCounts()
	for _, h := range a.hops.Late {
		c.AddHop(recompute.Hop{Caller: h.Caller, Callee: h.Callee, Port: h.Port}, h.Flows, h.Failed)
	}
	return c
}

func exceedingHops(kind string, got, most recompute.Counts) []string {
	return append(exceeding(kind+" hop", got.Hops, most.Hops), exceeding(kind+" failed hop", got.FailedHops, most.FailedHops)...)
}

func exceeding[Row recompute.Row](kind string, got, most map[Row]int64) (wrong []string) {
	for _, row := range recompute.Sorted(got) {
		if got[row] <= 0 || got[row] > most[row] {
			wrong = append(wrong, fmt.Sprintf("%s %v: found %d of %d", kind, row, got[row], most[row]))
		}
	}
	return wrong
}

func (s *schedule) checkWatermarks() {
	before := watermarks(&control.View{})
	for _, position := range slices.Sorted(maps.Keys(s.views)) {
		now := watermarks(s.views[position])
		for i := range now {
			if now[i] < before[i] || i > 0 && now[i] > now[i-1] {
				s.failf("at position %d the watermarks went from %v to %v", position, before, now)
			}
		}
		before = now
	}
}

// checkLateness fails if a window closed without a source that it should have
// awaited, and does not say so.
func (s *schedule) checkLateness() {
	for _, b := range s.batches {
		if b.verdict != api.Late || !b.punctual {
			continue
		}
		earliest, _ := b.span()
		notices := s.view().NoticesIn(hop.At(earliest), hop.At(earliest)+1)
		admits := func(n control.Notice) bool {
			return n.Code == control.SourcesSilent || n.Code == control.FlowsLost && n.Source == b.header.Source && b.header.CompleteBefore == 0 && s.wasMissing(b)
		}
		if s.calm || !slices.ContainsFunc(notices, admits) {
			s.failf("%v, with a flow at %v, is late, and its window has the notices %v", b, earliest, notices)
		}
	}
}

// wasMissing reports whether a later batch of b's run was stored a whole silence period before it.
func (s *schedule) wasMissing(b *batch) bool {
	return slices.ContainsFunc(s.batches, func(later *batch) bool {
		sameRun := later.header.Source == b.header.Source && later.header.Run == b.header.Run
		return sameRun && later.header.Seq > b.header.Seq && later.verdict != "" && b.storedAt.Sub(later.storedAt) >= s.view().Settings.Silence
	})
}

// checkClosingTimes fails if a batch was late for a window that control had not let close.
// The view that allowed it may have been lost with its node, so it looks at the later ones.
func (s *schedule) checkClosingTimes() {
	positions := slices.Sorted(maps.Keys(s.views))
	for _, b := range s.batches {
		if b.verdict != api.Late {
			continue
		}
		for _, position := range positions {
			v := s.views[position]
			if v.Clock.UTC().After(b.storedAt.Add(clockError)) && v.CloseBefore.UTC().Before(b.closedBefore) {
				s.failf("%v was late before %v, and later windows could close only before %v", b, b.closedBefore, v.CloseBefore.UTC())
			}
		}
	}
}
