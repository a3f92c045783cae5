package query

import (
	"cmp"
	"iter"
	"slices"
	"sync"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/outage"
)

// Failures that are in no outage are too few, too new or on paths that may be ghosts. They are no all-clear, so they get rows
// with the range's counts. Invariant: such a row is never an alarm for a confirmed path, unless its flows are parked.

const (
	// An answer's calls have a background if at least backgroundFailures failed, though under 5%. A pair must then
	// stand out from that by so many standard deviations. The usual share is never over maxUsualShare.
	backgroundFailures, standsOut = 20, 3
	maxUsualShare                 = 0.02
)

func isFailing(c hop.Count) bool { return c.Failed > 0 && c.Failed*100 >= c.Flows*api.FailingPercent }

func mayBeListed(all, recent hop.Count) bool { return isFailing(all) || isFailing(recent) }

// victimEnds has when each pair was last a victim, or 0 if it still is. A pair ends at the service, or where its calls were rejected.
type victimEnds map[victimPair]hop.Window

type victimPair struct {
	shard.Pair
	// rejected means that the outage is of a service beyond the callee. It accounts for no call that passes there to another.
	rejected bool
}

// victimEnds has only the victims of the range. An outage may have others before or after it, which account for none of its failures.
func (r *reading) victimEnds() victimEnds {
	ends := victimEnds{}
	for i := range r.outages {
		for n := range r.outages[i].Victims {
			if v := &r.outages[i].Victims[n]; overlaps(v.Since, v.Until, r.question.From, r.question.To) {
				ends.add(&r.plan, r.outages[i].Service, v)
			}
		}
	}
	return ends
}

func (ends victimEnds) add(p *plan, service string, v *outage.Victim) {
	note := func(callee string, rejected bool) {
		pair := victimPair{p.pairOf(v.Caller, callee), rejected}
		if end, has := ends[pair]; has {
			ends[pair] = laterEnd(end, v.Until)
		} else {
			ends[pair] = v.Until
		}
	}
	note(service, false)
	if v.RejectedAt != "" {
		note(v.RejectedAt, true)
	}
	if v.Relay && v.Via != "" {
		note(viaOf(v)[0], false)
	}
}

func (ends victimEnds) has(pair shard.Pair) bool {
	_, has := ends[victimPair{pair, false}]
	_, rejected := ends[victimPair{pair, true}]
	return has || rejected
}

// A suspect is some ways of one pair, all confirmed or none, of which some calls failed.
type suspect struct {
	shard.Edge
	ways       []shard.Edge
	byRequests bool
	// target is where the calls were meant to go from the callee, or 0.
	target hop.ServiceID
}

// ended returns when the last outage ended that has the suspect's caller as a victim, on any part of its ways.
func (s *suspect) ended(ends victimEnds) (until hop.Window, was bool) {
	if len(ends) == 0 {
		return 1, false
	}
	pairs := append(make([]victimPair, 0, 8), victimPair{s.Pair, false}, victimPair{s.Pair, true})
	if s.target != 0 {
		target := shard.NewPair(s.Pair.Caller(), s.target)
		pairs = append(pairs, victimPair{target, false}, victimPair{target, true})
	}
	for n := range s.ways {
		for i := range s.ways[n].Via.Len() {
			pairs = append(pairs, victimPair{shard.NewPair(s.Pair.Caller(), s.ways[n].Via.At(i)), false})
		}
	}
	until = 1
	for _, pair := range pairs {
		if end, has := ends[pair]; has {
			until, was = laterEnd(until, end), true
		}
	}
	return until, was
}

// isSum reports whether a suspect has the relays of all regions or of all ports, and so may have failures that hit only other callers.
func (d *drawing) isSum(s *suspect, told bool) bool {
	return s.Relay && (!told && d.merged != nil || s.target == 0 && d.isMiddlebox(s.Pair.Callee()))
}

// unjudged yields the suspects that stand out and that no outage accounts for.
func (d *drawing) unjudged(byRequests bool) iter.Seq[*suspect] {
	recorded := sync.OnceValue(d.victimEnds)
	ended := func(s *suspect) (until hop.Window, was bool) {
		if until, was = s.ended(d.told); d.isSum(s, was) {
			return s.ended(recorded())
		}
		return until, was
	}
	suspects, all := d.suspects(byRequests)
	if len(d.outages) > 0 {
		for s := range suspects {
			if _, was := ended(s); was {
				all = all.Minus(s.Count)
			}
		}
	}
	stands := func(c hop.Count) bool {
		background := all.Failed >= backgroundFailures && !isFailing(all)
		return isFailing(c) && (!background || deviations(c.Failed, c.Flows, min(float64(all.Failed)/float64(all.Flows), maxUsualShare)) >= standsOut)
	}
	return func(yield func(*suspect) bool) {
		for s := range suspects {
			if !stands(s.Count) && !stands(s.Recent) || !byRequests && s.Failed <= d.released[s.Pair] {
				continue
			}
			if until, was := ended(s); (!was || until != 0 && until <= d.question.Recent && isFailing(s.Recent)) && !yield(s) {
				return
			}
		}
	}
}

// addUnjudged adds the rows of the failures that are in no outage.
func (d *drawing) addUnjudged() {
	ends, rows := d.told, map[shard.Edge]int{}
	for _, byRequests := range [...]bool{false, true} {
		for s := range d.unjudged(byRequests) {
			f, key := d.describeSuspect(s, ends), shard.Edge{Pair: s.Pair, Relay: s.Relay, Confirmed: s.Confirmed}
			if at, has := rows[key]; has && byRequests {
				row := &d.verdicts.failing[at]
				row.Logged, row.RecentRequests, row.RecentErrors, row.ByRequests = f.Logged, f.RecentRequests, f.RecentErrors, f.Errors > row.Failed
			} else if has && s.Unresolved && d.verdicts.failing[at].Uncertain && d.verdicts.failing[at].Failed == f.Failed {
				row := &d.verdicts.failing[at]
				row.Targets, row.hit = union([][]string{row.Targets, f.Targets}), append(row.hit, f.hit...)
			} else if !s.Relay || d.question.AsksCaller(s.Pair.Caller()) && (s.target != 0 || d.question.AsksCallee(s.Pair.Callee())) || len(f.Behind) > 0 {
				rows[key], d.verdicts.failing = len(d.verdicts.failing), append(d.verdicts.failing, f)
			}
		}
	}
}

// suspects yields those among the reading's flows or its requests, each good until the next. It also returns the sum of all those calls.
func (d *drawing) suspects(byRequests bool) (_ iter.Seq[*suspect], all hop.Count) {
	var rejected []suspect
	edges, lists := d.edges, [][]shard.Edge{d.edges, d.relays, slices.DeleteFunc(slices.Clone(d.carrying), func(e shard.Edge) bool { return len(waysOf(d.relays, e.Pair)) > 0 })}
	if byRequests {
		edges, lists = d.logs.rows(false), [][]shard.Edge{d.logs.rows(false), d.logs.rows(true)}
	} else {
		all, rejected = d.untold, d.rejectedSuspects()
	}
	var stopped hop.PerService[bool] // The callers with an edge that ends at a middlebox.
	for _, rows := range lists {
		for i := range rows {
			if all = all.Plus(rows[i].Count); rows[i].Unresolved {
				*stopped.At(rows[i].Pair.Caller()) = true
			}
		}
	}
	passed := sync.OnceValue(func() map[shard.Pair]shard.Edge { return sumPassedOf(edges, stopped.Get) })
	return func(yield func(*suspect) bool) {
		var s suspect
		for _, s = range rejected {
			if !yield(&s) {
				return
			}
		}
		for ways := range failingPairs(lists) {
			if _, atVirtualIP := d.rejectedAt[ways[0].Pair]; !byRequests && atVirtualIP {
				continue
			}
			sure, others := sumWays(ways)
			for confirmed, c := range [...]hop.Count{others, sure} {
				if c.Failed > 0 && !yield(s.set(ways, confirmed == 1, byRequests, passed)) {
					return
				}
			}
		}
	}, all
}

// failingPairs yields the ways of each pair in some sorted lists that may have failures.
func failingPairs(lists [][]shard.Edge) iter.Seq[[]shard.Edge] {
	return func(yield func([]shard.Edge) bool) {
		for _, rows := range lists {
			for len(rows) > 0 {
				ways := leadingPair(rows)
				if rows = rows[len(ways):]; (len(ways) > 1 || ways[0].Failed > 0) && !yield(ways) {
					return
				}
			}
		}
	}
}

// set makes s those of a pair's ways that are confirmed, or the others.
func (s *suspect) set(ways []shard.Edge, confirmed, byRequests bool, passed func() map[shard.Pair]shard.Edge) *suspect {
	*s = suspect{Edge: shard.Edge{Pair: ways[0].Pair, Relay: ways[0].Relay, Confirmed: confirmed}, ways: ways, byRequests: byRequests}
	if len(ways) > 1 {
		s.ways = slices.DeleteFunc(slices.Clone(ways), func(e shard.Edge) bool { return e.Confirmed != confirmed })
	}
	if s.Counts = sumRows(s.ways); s.ways[0].Unresolved && !s.Relay { // Its calls that got through the middlebox are on other edges.
		through := passed()[s.Pair]
		s.Add(served(through.Counts))
		s.Confirmed = s.Confirmed || through.Confirmed
	}
	return s
}

// rejectedSuspects sums a caller's rejected rows by target.
func (d *drawing) rejectedSuspects() (found []suspect) {
	places := map[shard.PairPath]int{}
	for _, e := range d.rejected {
		way := shard.PairPath{Pair: e.Pair, Via: e.Via, Relay: e.Relay}
		if !e.Unresolved { // Its failures at all of the target's virtual IPs count together.
			way.Via = e.Via[:len(e.Via)-len(collapse.NewVia(0))]
		}
		if _, has := places[way]; !has {
			places[way], found = len(found), append(found, suspect{Edge: shard.Edge{Pair: virtualIPOf(&e), Relay: e.Relay}, target: e.Pair.Callee()})
		}
		s := &found[places[way]]
		s.Add(e.Counts)
		s.ways, s.Confirmed, s.Unresolved = append(s.ways, e), s.Confirmed || e.Confirmed, s.Unresolved || e.Unresolved
	}
	return found
}

func (d *drawing) describeSuspect(s *suspect, ends victimEnds) (f failure) {
	since := s.FirstFailed
	if _, was := s.ended(ends); was {
		since = max(since, d.question.Recent)
	}
	f.Failing = api.Failing{
		Caller: d.names.Name(s.Pair.Caller()), Callee: d.names.Name(s.Pair.Callee()), Relay: s.Relay, ByRequests: s.byRequests,
		Since: timeOf(since), LastFailed: timeAfter(s.LastFailed), OrEarlier: s.First == since, Uncertain: s.Unresolved,
		Confirmed: s.Confirmed, Parked: s.Parked > 0, LastKnown: !s.Confirmed && doubtOfUnconfirmed(s.ways) == lastKnown, Regions: d.merged.regionsOfPair(s.Pair),
	}
	f.Ongoing = (!s.Confirmed || f.Parked) && isFailing(s.Recent) && deviations(s.Recent.Failed, s.Recent.Flows, maxUsualShare) >= conclusive
	if f.Inconclusive = !f.Ongoing; s.byRequests {
		f.Logged, f.RecentRequests, f.RecentErrors = loggedOf(s.Count), s.Recent.Flows, s.Recent.Failed
	} else {
		f.Flows, f.Failed, f.RecentFlows, f.RecentFailed = s.Flows, s.Failed, s.Recent.Flows, s.Recent.Failed
	}
	for i := range s.ways {
		f.passed = append(f.passed, d.via(s.ways[i].Via)...)
	}
	service := f.Callee
	switch {
	case s.target != 0:
		service, f.short = d.names.Name(s.target), s.Failed
		f.Front, f.Targets, f.Via = true, []string{service}, d.via(s.ways[0].Via)[:s.ways[0].Via.Len()-1]
	case !s.byRequests && !s.Confirmed:
		f.Likely = d.likelyWays(s.ways)
	}
	f.Expected, _ = d.view.ExpectedFailures.Why(f.Caller, service, nil, s.LastFailed.Start())
	if s.Relay {
		f.Behind = d.carriedBy(s, since)
	}
	for _, caller := range f.Behind {
		f.hit = append(f.hit, shard.Edge{Pair: d.pairOf(caller, service)})
	}
	return f
}

// carriedBy returns the callers whose edges went on by a relay while it had failures.
func (d *drawing) carriedBy(relay *suspect, since hop.Window) []string {
	calls := map[string]int64{}
	for _, e := range d.carried()[shard.NewPair(relay.Pair.Caller(), cmp.Or(relay.target, relay.Pair.Callee()))] {
		if (e.Confirmed || e.LastKnown || !relay.Confirmed) && overlaps(since, relay.LastFailed+1, e.First, e.Last+1) {
			calls[d.names.Name(e.Pair.Caller())] += e.Flows
		}
	}
	return busiestNames(calls)
}
