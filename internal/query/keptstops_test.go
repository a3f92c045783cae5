package query

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/internal/outage"
	"github.com/leasemap/leasemap/internal/query/querytest"
)

var hauntedRegions = []string{"east", "north", "west"}

// A hauntedFleet is the Fleet of east. Its proxies seem to relay anywhere.
type hauntedFleet struct {
	nodes map[string]*querytest.Node
	// asked has west's requests. Refuses, unless nil, picks those that it fails.
	asked   []*Request
	refuses func(*Request) bool
}

func newHauntedFleet(seed uint64) *hauntedFleet {
	random, f, names := rand.New(rand.NewPCG(seed, 0)), &hauntedFleet{nodes: map[string]*querytest.Node{}}, []string{}
	for i := range 8 {
		names = append(names, fmt.Sprint("proxy-", i), fmt.Sprint("app-", i))
	}
	for _, region := range hauntedRegions {
		random.Shuffle(len(names), reflect.Swapper(names)) // Each has its own ids.
		n := querytest.New(2, names...)
		for i := range 8 {
			giveRole(n, fmt.Sprint("proxy-", i), api.RoleProxy)
		}
		f.nodes[region], n.Control.Regions.Name, n.Records = n, region, []outage.Record{}
		for _, other := range slices.DeleteFunc(slices.Clone(hauntedRegions), func(other string) bool { return other == region }) {
			n.Control.Regions.Peers = append(n.Control.Regions.Peers, control.Peer{Name: other, Marks: n.Control.Marks()})
			for _, name := range names {
				copied := n.Table.Profile(n.Table.Names(), n.ID(name))
				copied.Name = n.Control.Regions.StoredName(other, name)
				n.Table.Learn([]lease.Profile{copied})
			}
		}
		giveRole(n, "proxy-0", api.RoleProxy) // The table then shows the copies' roles.
		own := func(kind string) string { return fmt.Sprint(kind, "-", random.IntN(8)) }
		anywhere := func(kind string) string {
			return n.Control.Regions.StoredName([]string{region, hauntedRegions[random.IntN(3)]}[random.IntN(2)], own(kind))
		}
		when := func() int { return []int{10, 200, 1800}[random.IntN(3)] }
		n.Add(0, ago(200), keepFromFlows, own("app"), own("app"))
		for range 8 {
			relayed(n, when(), 10, own("proxy"), anywhere("app"))
			relayed(n, when(), 10, own("proxy"), anywhere("proxy"))
			for range 3 {
				stopped := n.Add(random.IntN(2), ago(when()), 10, own("app"), anywhere("proxy"))
				stopped.Unresolved, stopped.Late = true, random.IntN(8) == 0
			}
			n.Add(random.IntN(2), ago(when()), 10, own("app"), own("proxy"), anywhere("app"))
		}
		// A proxy is followed to a middlebox at home, and has relayed to a namesake too.
		from, to := own("proxy"), own("proxy")
		n.Add(0, ago(200), 10, own("app"), from, to, own("app"))
		relayed(n, 200, 10, from, n.Control.Regions.StoredName(hauntedRegions[random.IntN(3)], to))
		for i := range n.Parts {
			proxy := own("proxy")
			aside := relayed(n, 10, 1, proxy, anywhere([]string{"app", "proxy"}[i])).Pair
			n.Parts[i].SetAside, n.Parts[i].Passed = []shard.Pair{aside}, []shard.Pair{shard.NewPair(n.ID(own("app")), n.ID(proxy))}
		}
	}
	return f
}

func (*hauntedFleet) Regions() []Reach { return []Reach{{Name: "north"}, {Name: "west"}} }

func (f *hauntedFleet) Ask(region string, request *Request, _ func() bool, done func(*Share, error)) {
	if region == "west" {
		if f.asked = append(f.asked, request); f.refuses != nil && f.refuses(request) {
			done(nil, errors.New("refused"))
			return
		}
	}
	engineOf(f.nodes[region]).Share(request, nil, done)
}

func (f *hauntedFleet) engine() *Engine {
	return New(Config{Node: f.nodes["east"], Host: f.nodes["east"], Fleet: f, Now: func() time.Time { return querytest.Now }})
}

func (f *hauntedFleet) callers(t *testing.T, e *Engine, callee string) *api.EdgesAnswer {
	t.Helper()
	f.asked = nil
	return ask(t, func(done func(*api.EdgesAnswer, *api.Error)) {
		e.Edges(EdgeFilter{Filter: Filter{Callee: callee}}, done)
	})
}

func TestAWalkOfTheKeptStopsFindsWhatTheRegionsWould(t *testing.T) {
	possible, oneRound, handedOver := 0, 0, 0
	for seed := range uint64(30) {
		f := newHauntedFleet(seed)
		e := f.engine()
		walkUntil := &e.directories.get(e.cfg.Resume).walkUntil
		for _, callee := range []string{"app-0", "app-1", "app-2", "app-3", "proxy-0", "proxy-1", "app-*"} {
			walkUntil.Store(int64(hop.Forever))
			f.callers(t, e, callee) // The directory's ids break ties, so it learns all names first.
			if slices.ContainsFunc(f.asked, func(r *Request) bool { return !r.Judge && !r.AllStops }) {
				handedOver++
			}
			walkUntil.Store(0)
			plain := f.callers(t, e, callee)
			walkUntil.Store(int64(hop.Forever))
			got := f.callers(t, e, callee)
			if got.Partial || !reflect.DeepEqual(got, plain) {
				t.Fatalf("seed %d, %s: the kept stops give\n%+v\nand the regions\n%+v", seed, callee, got, plain)
			}
			if slices.ContainsFunc(f.asked, func(r *Request) bool { return r.Judge && !r.Unwalked || len(r.StopsAt) > 0 }) {
				t.Fatalf("seed %d, %s: a region was asked to walk", seed, callee)
			}
			if possible += got.TotalPossible; len(f.asked) == 1 && got.TotalPossible > 0 {
				oneRound++
			}
		}
	}
	if possible < 1000 || oneRound < 50 || handedOver < 20 {
		t.Errorf("the answers had %d possible callers; %d took one round, and %d had read more", possible, oneRound, handedOver)
	}
}

func TestAnAskerWalksByItselfOnlyAfterAWideWalkAndWithEveryRegionsStops(t *testing.T) {
	f := newHauntedFleet(1)
	e, unwalked := f.engine(), func() (all []bool) {
		for _, r := range f.asked {
			if r.Judge && len(r.StopsAt) == 0 {
				all = append(all, r.Unwalked)
			}
		}
		return all
	}
	plain := f.callers(t, e, "app-*")
	want(t, unwalked(), "[false]")
	f.refuses = func(r *Request) bool { return r.AllStops }
	want(t, []any{reflect.DeepEqual(f.callers(t, e, "app-*"), plain), unwalked()}, "[true [true false]]")

	f.refuses = func(*Request) bool { return true }
	cut := f.callers(t, e, "app-*")
	want(t, []any{cut.Partial, cut.TotalPossible > 0, unwalked()}, "[true true [true]]")
}

// A runningClock is a host whose clock the test sets.
type runningClock struct {
	*querytest.Node
	now *time.Time
}

func (h runningClock) Clock() (time.Time, bool) { return *h.now, true }

// keepingWest is a fleet in which west keeps its readings.
type keepingWest struct {
	*hauntedFleet
	west *Engine
}

func (f keepingWest) Ask(region string, request *Request, left func() bool, done func(*Share, error)) {
	if region == "west" {
		f.west.Share(request, nil, done)
	} else {
		f.hauntedFleet.Ask(region, request, left, done)
	}
}

func TestARegionReadsAllItsStopsOnceASecondAndTheirAgesDoNotAddUp(t *testing.T) {
	f, now, reads := newHauntedFleet(1), querytest.Now.Add(-5*time.Second), 0
	east, west := f.nodes["east"], f.nodes["west"]
	relayed(west, 10, 10, "proxy-0", "app-0")
	fleet := keepingWest{f, New(Config{Node: stopsCounter{west, &reads}, Host: runningClock{west, &now}})}
	newAsker := func() *Engine {
		e := New(Config{Node: east, Host: runningClock{east, &now}, Fleet: fleet})
		e.directories.get(e.cfg.Resume).walkUntil.Store(int64(hop.Forever))
		return e
	}
	lists := func(e *Engine) bool {
		return slices.ContainsFunc(f.callers(t, e, "app-0").PossibleCallers, func(c api.PossibleCaller) bool { return c.Caller == api.Unattributed })
	}
	lists(newAsker())
	west.Add(0, ago(10), 1, api.Unattributed, "proxy-0").Unresolved = true
	now = now.Add(900 * time.Millisecond)
	late := newAsker()
	want(t, []any{lists(late), reads}, "[false 1]")
	now = now.Add(400 * time.Millisecond) // It has had them for no longer, but they are 1.3 s old.
	want(t, []any{lists(late), reads}, "[true 2]")
}

// unreachedStops is a fleet in which west reads its stops from a copy that no flow log has reached.
type unreachedStops struct{ *hauntedFleet }

func (f unreachedStops) Ask(region string, request *Request, left func() bool, done func(*Share, error)) {
	f.hauntedFleet.Ask(region, request, left, func(share *Share, err error) {
		if region == "west" && (request.AllStops || len(request.StopsAt) > 0) {
			share.Marks.AsOf = 0
		}
		done(share, err)
	})
}

func TestAnAnswerIsStaleIfItsStopsCameFromACopyThatAFlowLogHasNotReached(t *testing.T) {
	for _, walkUntil := range []hop.Time{0, hop.Forever} {
		f := newHauntedFleet(1)
		want(t, f.callers(t, f.engine(), "app-*").Stale, "false")
		e := f.engine()
		e.cfg.Fleet = unreachedStops{f}
		e.directories.get(e.cfg.Resume).walkUntil.Store(int64(walkUntil))
		a := f.callers(t, e, "app-*")
		want(t, []any{a.AsOf.Unix(), a.Partial, a.Stale}, "[0 false true]")
	}
}

// slowGraphs is a fleet whose whole graph takes 5 s to read. It counts those readings, and all requests.
type slowGraphs struct {
	*hauntedFleet
	now              *time.Time
	graphs, requests int
}

func (f *slowGraphs) Ask(region string, request *Request, left func() bool, done func(*Share, error)) {
	if f.requests++; request.GraphKey() != "" && !request.AllStops && region == "west" {
		f.graphs, *f.now = f.graphs+1, f.now.Add(5*time.Second)
	}
	f.hauntedFleet.Ask(region, request, left, done)
}

func TestABusyNodeSpacesItsReadingsOfAFleetsGraphAndRefusesBlastRadiiBetweenThem(t *testing.T) {
	for _, busy := range []bool{false, true} {
		now := querytest.Now
		f := &slowGraphs{hauntedFleet: newHauntedFleet(1), now: &now}
		e := f.engine()
		e.cfg.Fleet, e.cfg.Host = f, runningClock{f.nodes["east"], &now}
		answered, refused := 0, 0
		for ; now.Before(querytest.Now.Add(2 * time.Minute)); now = now.Add(time.Second) {
			budget, before := e.Begin(10, nil), f.requests
			budget.Busy = busy
			e.Blast(BlastFilter{Filter: Filter{Callee: "app-1", Budget: budget, Limit: 10}, Depth: 2}, func(_ *api.BlastAnswer, refusal *api.Error) {
				if refusal == nil {
					answered++
				} else if refused++; refusal.Code != api.CodeOverloaded || f.requests != before {
					t.Errorf("%v, after %d requests", refusal, f.requests-before)
				}
			})
			budget.End()
		}
		if spaced := f.graphs <= 12 && refused > 0; spaced != busy || answered < 6 || !busy && refused > 0 {
			t.Errorf("busy is %v: %d were answered and %d refused, from %d readings of 5 s in 120 s", busy, answered, refused, f.graphs)
		}
	}
}
