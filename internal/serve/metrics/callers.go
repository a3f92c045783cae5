package metrics

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/leasemap/leasemap/api"
)

const (
	// MaxWatched bounds the services of one scrape, and maxCallers the callers of each.
	// With three series a caller, a scrape has at most about 150,000, and twice that if all fail.
	MaxWatched = 100
	maxCallers = 500
)

// An Ask returns all confirmed edges into callee in [from, to). Zero times mean the last 5 minutes.
type Ask func(callee string, from, to time.Time) (*api.EdgesAnswer, error)

// A Watch finds who calls a service. All that it says comes from the cluster's windows, and none
// from this node's memory of earlier scrapes. So every node says the same, also after a restart.
type Watch struct {
	ask Ask
	// pasts saves asking for all history at each scrape. Those windows are final, so they can't change.
	pasts *lru.Cache[string, *past]
}

// NewWatch returns a Watch.
func NewWatch(ask Ask) *Watch {
	pasts, _ := lru.New[string, *past](2 * MaxWatched) // It fails only for a size below 1.
	return &Watch{ask, pasts}
}

// A past is what the settled windows before a time say of a service.
type past struct {
	before time.Time
	// since is the start of the first window that had a probe, or zero.
	since     time.Time
	firstSeen map[string]time.Time
}

func (p *past) add(a *api.EdgesAnswer) {
	if i := slices.IndexFunc(a.Windows, func(w api.Window) bool { return !w.Unwatched }); i >= 0 && p.since.IsZero() {
		p.since = a.Windows[i].Start
	}
	for _, e := range a.Edges {
		if first, seen := p.firstSeen[e.Caller]; !seen || e.FirstSeen.Before(first) {
			p.firstSeen[e.Caller] = e.FirstSeen
		}
	}
}

type caller struct {
	name string
	// firstSeen is zero for a middlebox, whose relays have no times.
	firstSeen     time.Time
	flows, failed int64
	api.Logged
}

// A service is what one scrape says of a watched name.
type service struct {
	known                 bool
	since, finalBefore    time.Time
	unconfirmed, possible int
	callers               []*caller
	omitted               int
	victims
	// unsettled is failing for the unconfirmed rows, while settling is stalled.
	unsettled map[string]api.Failing
	// elsewhere means that its calls are counted under other names. Backends has them, if it is a front.
	elsewhere bool
	backends  []string
	// lacksRegions means that only the victims are known, and only for the regions in reach.
	lacksRegions bool
	regions      map[[2]string]int64
	// parkedFailed counts the recent failures of the ongoing rows with parked flows. If there are any, parkedFor has the sources.
	parkedFailed int64
	parkedFor    []string
}

// A part of the windows could hide a caller's first flows, and so make an old caller look new.
var errNotWhole = errors.New("the answer is stale or partial")

// beginning is before all history. The epoch itself would mean no time.
var beginning = time.Unix(1, 0)

func (w *Watch) read(callee string) (*service, error) {
	live, err := w.ask(callee, time.Time{}, time.Time{})
	if err != nil {
		return nil, err
	}
	// The alerts on failures are needed most while a region is lost.
	lost := slices.ContainsFunc(live.Regions, func(r api.RegionCoverage) bool { return !r.Reached })
	if (live.Stale || live.Partial) && !lost || slices.ContainsFunc(live.Warnings, func(w api.Warning) bool { return w.Code == api.WarnStale }) {
		return nil, errNotWhole
	}
	s := &service{
		finalBefore: live.FinalBefore, unconfirmed: live.Unconfirmed, possible: live.TotalPossible - live.TotalLogged - live.TotalUnlikely,
		lacksRegions: lost, regions: regionFlows(live),
		known: !warns(live, api.WarnUnknownService), elsewhere: warns(live, api.WarnCountedElsewhere), backends: live.Backends,
	}
	s.victims = victimsOf(callee, live, ongoing(live, true))
	// Nothing new is confirmed during a stall, so to wait for that would silence a new caller's outage for as long.
	if warns(live, api.WarnLeaseSourceBehind, api.WarnLeasesStale, api.WarnRivalLeaseSource, api.WarnLeaseMemoryFull, api.WarnNoLeaseSource) {
		s.unsettled = victimsOf(callee, live, ongoing(live, false)).failing
	}
	fixed := live.SettledBefore
	if live.Parking != nil {
		fixed = live.Parking.FixedBefore
		s.addParkedFailures(live)
	}
	if lost || !fixed.After(beginning) {
		return s, nil
	}
	// Older history is kept by whole hours. The extra hour confirms relays, as it does edges.
	old, err := w.pastOf(callee, live.FinalBefore.Truncate(time.Hour).Add(-time.Hour))
	if err != nil {
		return nil, err
	}
	recent, err := w.ask(callee, old.before, fixed)
	if err != nil {
		return nil, err
	}
	if lacksData(recent) || recent.SettledBefore.Before(live.SettledBefore) {
		return nil, errNotWhole
	}
	all := past{since: old.since, firstSeen: maps.Clone(old.firstSeen)}
	all.add(recent)
	callers := tally(all.firstSeen, recent.Relays, live)
	s.since, s.callers = all.since, choose(callers)
	s.omitted = len(callers) - len(s.callers)
	return s, nil
}

func warns(a *api.EdgesAnswer, codes ...api.WarningCode) bool {
	return slices.ContainsFunc(a.Warnings, func(w api.Warning) bool { return slices.Contains(codes, w.Code) })
}

// lacksData reports whether an answer is partial for any reason but a region's retirement, which lasts as long as history does.
func lacksData(a *api.EdgesAnswer) bool {
	retired := slices.ContainsFunc(a.Regions, func(r api.RegionCoverage) bool { return r.Retired })
	return a.Partial && (!retired || slices.ContainsFunc(a.Regions, func(r api.RegionCoverage) bool { return r.Partial || !r.Reached && !r.Retired }))
}

// regionFlows sums the confirmed edges by their callers' and callees' regions.
func regionFlows(live *api.EdgesAnswer) map[[2]string]int64 {
	flows := map[[2]string]int64{}
	for i := range live.Edges {
		for _, r := range live.Edges[i].Regions {
			if !r.Unconfirmed {
				flows[[2]string{r.Caller, r.Callee}] += r.Flows
			}
		}
	}
	return flows
}

// addParkedFailures takes those of ghosts too. Their callers are unknown, but something does fail.
func (s *service) addParkedFailures(live *api.EdgesAnswer) {
	for _, f := range live.Failing {
		if f.Parked && f.Ongoing {
			s.parkedFailed, s.parkedFor = s.parkedFailed+f.RecentFailed, live.Parking.Sources
		}
	}
}

func (w *Watch) pastOf(callee string, before time.Time) (*past, error) {
	if !before.After(beginning) {
		return &past{before: beginning, firstSeen: map[string]time.Time{}}, nil
	}
	if p, ok := w.pasts.Get(callee); ok && p.before.Equal(before) {
		return p, nil
	}
	a, err := w.ask(callee, beginning, before)
	if err != nil {
		return nil, err
	}
	if lacksData(a) || a.FinalBefore.Before(before) {
		return nil, errNotWhole
	}
	p := &past{before: before, firstSeen: map[string]time.Time{}}
	p.add(a)
	w.pasts.Add(callee, p)
	return p, nil
}

// tally gives the live flows to the callers that settled windows vouch for. So no ghost has a series.
func tally(firstSeen map[string]time.Time, settledRelays []api.Relay, live *api.EdgesAnswer) []*caller {
	callers := map[string]*caller{}
	for _, r := range settledRelays {
		callers[r.Caller] = &caller{name: r.Caller}
	}
	for name, first := range firstSeen {
		callers[name] = &caller{name: name, firstSeen: first}
	}
	count := func(name string, flows, failed int64, logged api.Logged) {
		if c := callers[name]; c != nil {
			c.flows, c.failed = c.flows+flows, c.failed+failed
			c.Logged = c.Plus(logged)
		}
	}
	for _, e := range live.Edges {
		count(e.Caller, e.Flows, e.Failed, e.Logged)
	}
	for _, r := range live.Relays {
		count(r.Caller, r.Flows, r.Failed, r.Logged)
	}
	return slices.Collect(maps.Values(callers))
}

// choose keeps up to maxCallers. The newest and the most failing each have a quarter of the
// places, so that the busiest can't hide what the alerts look for.
func choose(callers []*caller) []*caller {
	if len(callers) <= maxCallers {
		return callers
	}
	for i, order := range []func(a, b *caller) int{
		func(a, b *caller) int { return b.firstSeen.Compare(a.firstSeen) },
		func(a, b *caller) int { return cmp.Compare(b.failed+b.Errors, a.failed+a.Errors) },
		func(*caller, *caller) int { return 0 },
	} {
		slices.SortFunc(callers[i*maxCallers/4:], func(a, b *caller) int {
			return cmp.Or(order(a, b), cmp.Compare(max(b.flows, b.Requests), max(a.flows, a.Requests)), cmp.Compare(a.name, b.name))
		})
	}
	return callers[:maxCallers]
}
