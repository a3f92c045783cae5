package observe

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/outage"
)

// These are places in a fleet's ids. The services from firstHostile on are hostile.
const gatewayAt, checkoutAt, cartAt, firstHostile = 0, 1, 2, 3

// A scene is a Source with several shards, which keep to a question's Callees and MaxRows.
type scene struct {
	*fleet
	// calls gives those of a window to one callee. Services are places in the ids.
	calls func(at hop.Window, callee int, call func(caller int, c hop.Count))
	// mostRows is the most that one part has had.
	mostRows int
}

func newScene(t testing.TB, services, shards int, v compat.Version) *scene {
	t.Helper()
	s := &scene{fleet: newFleet(t, services, 0)}
	s.view.Layout, s.view.Rules = hop.NewLayout(shards), v
	return s
}

func (s *scene) rowsOf(at hop.Window, i, shards int, q shard.Question) (w shard.WindowRows, givenUp bool) {
	w.At = at
	for callee, id := range s.ids {
		if !q.Callees.Admits(id) {
			continue
		}
		plain, direct := hop.NewParty(id, hop.Plain), collapse.PathID(len(w.Paths))
		w.Paths = append(w.Paths, collapse.Path{Callee: id, Entry: plain},
			collapse.Path{Callee: id, Entry: plain, Port: 80, Kind: hop.Failure}, collapse.Path{Callee: id, Entry: plain, Port: 80, Kind: hop.Answered})
		answers := i == 0
		s.calls(at, callee, func(caller int, c hop.Count) {
			if answers {
				w.Rows, answers = append(w.Rows, shard.WindowRow{Path: direct + 2, Count: hop.Count{Flows: 1}}), false
			}
			if (caller+callee)%shards != i {
				return
			}
			row := shard.WindowRow{Path: direct, Caller: hop.NewParty(s.ids[caller], hop.Plain), Count: c}
			if w.Rows = append(w.Rows, row); c.Failed > 0 {
				w.Rows = append(w.Rows, shard.WindowRow{Path: direct + 1, Caller: row.Caller, Count: hop.Count{Flows: c.Failed, Failed: c.Failed}})
			}
		})
		if q.MaxRows > 0 && len(w.Rows) > q.MaxRows {
			return w, true
		}
	}
	return w, false
}

func (s *scene) ReadShard(i int, q shard.Question, done func(shard.Part, error)) {
	w, givenUp := s.rowsOf(q.From, i, s.view.Layout.At(q.From), q)
	if givenUp {
		done(shard.Part{GivenUp: true}, nil)
		return
	}
	s.mostRows = max(s.mostRows, len(w.Rows))
	done(shard.Part{Reached: q.From + 1, Settled: q.Settled, Final: q.Final, Windows: []shard.WindowRows{w}}, nil)
}

func (s *scene) step(t *testing.T, b *State, at hop.Window, finality outage.Finality) *State {
	t.Helper()
	if finality == outage.Final {
		s.view.SettledBefore, s.view.FinalBefore = at.End(), at.End()
	}
	s.view.Clock = at.End()
	Read(s, func(run func()) { run() }, at, at+1, func(r Reading, err error) {
		if err != nil || len(r.Inputs) != 1 || r.Inputs[0].Finality != finality {
			t.Fatalf("the reading is %+v, %v", r, err)
		}
		b = b.Step(r.Inputs[0])
	})
	return b
}

func callsThat(fail bool, n int64) hop.Count {
	if fail {
		return hop.Count{Flows: n, Failed: n}
	}
	return hop.Count{Flows: n}
}

// paging returns each service that pages, with its victims.
func paging(b *State) map[string][]string {
	var ranked []outage.Ranked
	for _, r := range b.Ongoing() {
		ranked = append(ranked, outage.Ranked{Record: r})
	}
	outage.Rank(ranked, func(string, outage.Victim) bool { return false })
	pages := map[string][]string{}
	for _, r := range ranked {
		for i := 0; r.Pages() && i < len(r.Victims); i++ {
			pages[r.Service] = append(pages[r.Service], r.Victims[i].Caller)
		}
	}
	return pages
}

func bookOf(t testing.TB, b *State) []byte {
	t.Helper()
	var book bytes.Buffer
	if err := b.Encode(&book, compat.Newest); err != nil {
		t.Fatal(err)
	}
	return book.Bytes()
}

func countPaths(b *State) (all, mostOfOne int) {
	for _, s := range b.services {
		all, mostOfOne = all+s.State.Paths, max(mostOfOne, s.State.Paths)
	}
	return all, mostOfOne
}

func lowerBound(t *testing.T, to bound) {
	t.Helper()
	was := pathBound
	pathBound = to
	t.Cleanup(func() { pathBound = was })
}

func TestAnOutageBesideAFullMeshPagesAndTheBookStaysSmall(t *testing.T) {
	const services, mostBytes, mostRows = 1800, 1 << 20, 750_000
	s := newScene(t, services, 4, compat.Newest)
	s.playBesideOutage(func(w, _, _ int) (bool, bool) { return w == 1, false }, first+1)
	var b *State
	for at := first; at < first+3; at++ {
		b = s.step(t, b, at, outage.Final)
	}
	if got := fmt.Sprint(paging(b)); got != "map[service-1:[service-2]]" {
		t.Errorf("the pages are %.200s", got)
	}
	if size := len(bookOf(t, b)); size > mostBytes || s.mostRows > mostRows {
		t.Errorf("the book has %d bytes, and a shard gave %d rows at once", size, s.mostRows)
	}
}

// A hostileShape says whether a hostile caller calls a hostile callee in some window, and whether that fails.
type hostileShape func(window, caller, callee int) (calls, fails bool)

func (s *scene) playBesideOutage(shape hostileShape, failsAt hop.Window) {
	s.calls = func(at hop.Window, callee int, call func(int, hop.Count)) {
		if callee == checkoutAt {
			call(cartAt, callsThat(at >= failsAt, 100))
		}
		for caller := firstHostile; callee >= firstHostile && caller < len(s.ids); caller++ {
			if calls, fails := shape(int(at-first), caller, callee); calls {
				call(caller, callsThat(fails, 1))
			}
		}
	}
}

var hostileShapes = map[string]hostileShape{
	"a full mesh":                 func(_, _, _ int) (bool, bool) { return true, false },
	"a mesh that fails":           func(w, _, _ int) (bool, bool) { return true, w > 3 },
	"a mesh that takes turns":     func(w, caller, _ int) (bool, bool) { return caller/10 == w, false },
	"turns at a standing failure": func(w, caller, _ int) (bool, bool) { return caller/10 == w, w > 0 },
	"one service that all call":   func(_, _, callee int) (bool, bool) { return callee == firstHostile, false },
	"turns at one that has died":  func(w, caller, callee int) (bool, bool) { return callee == firstHostile && caller/20 == w, w > 0 },
}

func TestNoHostileShapeOutgrowsTheBoundOrChangesWithTheShards(t *testing.T) {
	const services, windows, failsAt = 300, 30, first + 27
	lowerBound(t, bound{all: 8000, each: 100})
	for name, shape := range hostileShapes {
		t.Run(name, func(t *testing.T) {
			scenes := []*scene{newScene(t, services, 1, compat.First), newScene(t, services, 3, compat.Second), newScene(t, services, 8, compat.Second)}
			for _, s := range scenes {
				s.playBesideOutage(shape, failsAt)
			}
			states, recomputed := make([]*State, len(scenes)), (*State)(nil)
			for at := first; at < first+windows; at++ {
				for i, s := range scenes {
					states[i] = s.step(t, states[i], at, outage.Final)
				}
				states[0] = stored(t, states[0])
				rows, _ := scenes[0].rowsOf(at, 0, 1, shard.Question{})
				recomputed = recomputed.Step(NewInput(rows, at+1, scenes[0].table, scenes[0].table.Names(), control.Regions{}))
				if all, most := countPaths(recomputed); all > 2*pathBound.all || most > 2*pathBound.each {
					t.Fatalf("after %d windows the book has %d paths, and one service %d", at-first, all, most)
				}
			}
			for i, b := range states {
				if !bytes.Equal(bookOf(t, b), bookOf(t, recomputed)) {
					t.Errorf("the book of cluster %d is not the recomputed one", i)
				}
			}
			if got := paging(recomputed)["service-1"]; !slices.Equal(got, []string{"service-2"}) {
				t.Errorf("the plain outage pages with the victims %v", got)
			}
			if scenes[2].mostRows > pathBound.all/4 {
				t.Errorf("one of 8 shards gave %d rows at once", scenes[2].mostRows)
			}
		})
	}
}

func TestASummedServicePagesAtOnceAndALargerOneKeepsItsCallers(t *testing.T) {
	const services, meshEnd, deadAt = 300, 103, firstHostile
	lowerBound(t, bound{all: 8000, each: 1000})
	s := newScene(t, services, 2, compat.Newest)
	s.calls = func(at hop.Window, callee int, call func(int, hop.Count)) {
		for caller := firstHostile; caller < services; caller++ {
			if callee == checkoutAt {
				call(caller, callsThat(at >= first+3 && caller == services-1, 1+1000*int64(caller/(services-1))))
			} else if at >= first+3 && callee >= firstHostile && max(caller, callee) < meshEnd && (callee != deadAt || caller%3 == 0) { // Failures weigh more.
				call(caller, callsThat(callee == deadAt, 1))
			}
		}
	}
	var b *State
	for at := first; at < first+3; at++ {
		b = s.step(t, b, at, outage.Final)
	}
	for at := first + 3; at < first+6; at++ {
		b = s.step(t, b, at, outage.Open)
	}
	if got := fmt.Sprint(paging(b)); got != "map[service-1:[service-299] service-3:[(others)]]" {
		t.Errorf("the pages are %.200s", got)
	}
}

func TestRelaysInASumHaveNotStopped(t *testing.T) {
	const services = 60
	lowerBound(t, bound{all: 8000, each: 30})
	f := newFleet(t, services, 0)
	backend, gateway := f.ids[checkoutAt], hop.NewParty(f.ids[gatewayAt], hop.Gateway)
	var b *State
	for at := first; at < first+40; at++ {
		w := shard.WindowRows{At: at, Paths: []collapse.Path{
			{Callee: backend, Entry: hop.NewParty(backend, hop.Plain)},
			{Callee: backend, Entry: gateway, Port: checkoutAt, Via: collapse.NewVia(f.ids[gatewayAt])},
		}, Rows: []shard.WindowRow{{Caller: gateway, Count: hop.Count{Flows: 100}}, {Path: 1, Caller: hop.NewParty(f.ids[cartAt], hop.Plain), Count: hop.Count{Flows: 100}}}}
		for caller := firstHostile; at >= first+20 && caller < services; caller++ {
			w.Rows = append(w.Rows, shard.WindowRow{Caller: hop.NewParty(f.ids[caller], hop.Gateway), Count: hop.Count{Flows: 1}})
		}
		if b = b.Step(NewInput(w, at+1, f.table, f.table.Names(), control.Regions{})); len(b.Ongoing()) > 0 {
			t.Fatalf("after %d windows it has %+v", at-first, b.Ongoing())
		}
	}
}

func TestAFleetOfAMillionPathsIsWithinTheBound(t *testing.T) {
	f := newFleet(t, 30_000, 1)
	if _, summed := bounded([]shard.WindowRows{f.rows(first)}); len(summed) > 0 {
		t.Errorf("%d crowds are summed", len(summed))
	}
}
