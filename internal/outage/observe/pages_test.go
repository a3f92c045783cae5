package observe

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/outage"
)

var (
	worlds     = flag.Uint64("worlds", 120, "how many stories with several faults to play")
	firstWorld = flag.Uint64("first-world", 0, "the first one's seed")
)

// A dead service pages once deadFor whole windows of it have been seen, and its page goes within a minute of a repair that has settled.
const deadFor, minute = 4, 6

// A moment is what a scrape would give, by service: whether it pages, and the start of its earliest outage that goes on.
type moment struct {
	pages map[int]bool
	// pagesNow leaves out the pages that are only held after an outage's end.
	pagesNow map[int]bool
	since    map[int]hop.Window
}

// play returns a moment for each window, just after that has begun. As in a cluster, the windows that are not final are judged again each time.
func (w *world) play(tb testing.TB) (moments []moment) {
	tb.Helper()
	var trunk *State
	var final []outage.Record
	for now := range storyWindows {
		w.advance(now)
		state, records := trunk, slices.Clone(final)
		Read(w, func(run func()) { run() }, max(first, trunk.End()), first+hop.Window(now+1), func(r Reading, err error) {
			if err != nil {
				tb.Fatal(err)
			}
			for _, in := range r.Inputs {
				state = state.Step(in)
				if records = append(records, state.Ended()...); in.Finality == outage.Final {
					trunk, final = state, append(final, state.Ended()...)
				}
			}
		})
		moments = append(moments, w.scrape(append(records, state.Ongoing()...)))
	}
	return moments
}

func (w *world) scrape(records []outage.Record) moment {
	m, all := moment{map[int]bool{}, map[int]bool{}, map[int]hop.Window{}}, make([]outage.Ranked, len(records))
	for i := range records {
		all[i].Record = records[i]
	}
	outage.Rank(all, func(string, outage.Victim) bool { return false })
	for i := range all {
		o := &all[i]
		id, _ := w.table.Service(o.Service)
		service := slices.Index(w.ids, id)
		if since, has := m.since[service]; o.Until == 0 && (!has || o.Since < since) {
			m.since[service] = o.Since
		}
		m.pages[service], m.pagesNow[service] = m.pages[service] || o.Pages(), m.pagesNow[service] || o.Pages() && o.Until == 0
	}
	return m
}

// all reports whether something holds of every dependency on a service, in each of the windows [from, to).
func (w *world) all(service, from, to int, holds func(d *dependency, at int) bool) bool {
	for _, d := range w.dependencies {
		for at := from; at < to && d.callee == service; at++ {
			if at < 0 || !holds(d, at) {
				return false
			}
		}
	}
	return true
}

const pagingShare = 0.05

// harmed returns the share that would go wrong of all the calls that a service's callers want to make in a window.
func (w *world) harmed(service, at int) float64 {
	bad, all := 0.0, float64(w.scrapes[service])
	for _, d := range w.dependencies {
		if d.callee == service {
			bad, all = bad+d.rate*d.harm[at], all+d.rate+float64(d.elsewhere)
		}
	}
	return bad / all
}

// wakesSomebody reports whether a service pages, or one that it needs.
func (w *world) wakesSomebody(m moment, service int) bool {
	return m.pages[service] || slices.ContainsFunc(w.dependencies, func(d *dependency) bool { return d.caller == service && w.wakesSomebody(m, d.callee) })
}

const (
	deadPages  = "a dead service pages, or a cause of it"
	pageStays  = "a page stays until some victim is better off"
	startStays = "its outage keeps its start"
	pageGoes   = "a page goes once its victims are served"
	// One that only passes on another's failures may page while that other can't, so this is only counted.
	needless = "a service with no fault of its own pages"
)

// wrongs returns, for each check that applies to a story, the first time that it failed or "".
func (w *world) wrongs(moments []moment) map[string]string {
	found := map[string]string{}
	for service := firstCallee; service < len(w.ids); service++ {
		pagedAt := 0
		for now, m := range moments {
			check := func(name string, ok bool) {
				if found[name] += ""; !ok && found[name] == "" {
					found[name] = fmt.Sprintf("service %d at %d", service, now)
				}
			}
			w.advance(now)
			seen := w.seenBefore(service)
			isDead := func(d *dependency, at int) bool { return d.harm[at] > 0.99 && d.elsewhere == 0 }
			if w.all(service, w.shownBefore(service, seen)-deadFor, now, isDead) {
				check(deadPages, w.wakesSomebody(m, service))
			}
			// The page was for the calls that had been seen by then. One that chance gave may go, and so may one that good calls had yet to reach.
			isNoBetter := func(d *dependency, at int) bool { return d.harm[at] >= d.harm[at-1]-1e-9 }
			isWell := func(d *dependency, at int) bool { return d.harm[at] == 0 }
			hidesNoGoodCalls := func(d *dependency, at int) bool { return d.caller != w.lagging || d.harm[at] > 0.99 }
			if pagedAt != 0 && w.all(service, pagedAt-lag-minute, now, isNoBetter) {
				check(pageStays, w.wakesSomebody(m, service))
				check(startStays, m.since[service] != 0 && m.since[service] <= moments[pagedAt].since[service]+2)
			} else if pagedAt = 0; m.pagesNow[service] && w.harmed(service, now-1) >= pagingShare && w.all(service, now-1, now, hidesNoGoodCalls) {
				pagedAt = now
			}
			if w.all(service, min(seen, int(w.view.SettledBefore.Window()-first))-minute, now, isWell) {
				check(pageGoes, !m.pages[service])
			}
			check(needless, !m.pages[service] || slices.ContainsFunc(w.faults, func(f fault) bool { return f.service == service && f.since < float64(now) }))
		}
	}
	return found
}

// shownBefore is seen, or the first open window if that is earlier and the service failed in part before its callers backed off.
// Their few calls then show no more than a redeploy would, until the leases come.
func (w *world) shownBefore(service, seen int) int {
	for _, d := range w.dependencies {
		if dead := slices.IndexFunc(d.harm[:], func(h float64) bool { return h > 0.99 }); d.callee == service && d.breaks && dead > 1 && d.harm[dead-2] > 0 {
			return min(seen, int(w.view.PublishedSettled().Window()-first))
		}
	}
	return seen
}

// seenBefore returns the first window in which some calls to a service have not reached the cluster.
func (w *world) seenBefore(service int) int {
	before := w.now
	for _, d := range w.dependencies {
		if d.callee == service {
			before = min(before, w.reported(d.caller))
		}
	}
	return before
}

func TestAPageComesStaysAndGoesThroughSeveralFaults(t *testing.T) {
	checked, wrong := map[string]int{}, map[string]int{}
	for seed := *firstWorld; seed < *firstWorld+*worlds; seed++ {
		w := newWorld(t, seed)
		for name, where := range w.wrongs(w.play(t)) {
			if checked[name]++; where == "" {
				continue
			}
			if wrong[name]++; name != needless && wrong[name] <= 3 {
				t.Errorf("seed %d, %s: not so that %s\n%v", seed, where, name, w)
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(checked)) {
		t.Logf("%-46s %d of %d stories", name+":", wrong[name], checked[name])
	}
}
