package simulation

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/outage"
	"github.com/leasemap/leasemap/internal/outage/judge"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

const frail = "frail"

var frailAddress = netip.MustParseAddr("192.0.2.3")

// A service fails again and again while nodes do. Besides the agreement that any schedule must keep, each of its outages is recorded as it happened.
func TestOutagesOutliveFaults(t *testing.T) {
	slowtest.SkipIfShort(t)
	exact, early := 0, 0
	for seed := *firstSeed; seed < *firstSeed+*seeds/4; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := play(t, plan{fleetSeed: seed, seed: seed, incidents: true})
			exact, early = exact+s.checkIncidents(), early+s.finalInStorm
		})
	}
	if t.Logf("%d outages were as planted, and %d became final among faults", exact, early); !t.Failed() && *seeds >= 16 && (exact == 0 || early == 0) {
		t.Error("the schedules don't reach what they are meant to test")
	}
}

// outageRecord is what a schedule has planted, and what its nodes have called final.
type outageRecord struct {
	planted []span
	// finals has each final outage as it was first seen, and the end of that view's checkpoint.
	finals       []sighted
	checked      map[*member]*judge.View
	based        hop.Window // The newest checkpoint that has been seen.
	finalInStorm int
}

type span struct{ since, until hop.Window }

type sighted struct {
	text  string
	based hop.Window
}

// planIncidents calls frail steadily. All calls fail in three windows out of each fifteen, but not near the ends.
func (s *schedule) planIncidents(r *rand.Rand) {
	const period, length, most, calls = 15, 3, 150, 20
	s.speed = pick[time.Duration](r, 20, 20, 200)
	s.fleet = newFleet(r, s.fleet.end.Add(-s.speed*s.playFor), s.speed*s.playFor)
	f := s.fleet
	f.fixtures = append(f.fixtures, event{Event: api.Event{Kind: api.Acquire, Time: f.fixtures[0].Time, Address: frailAddress, Workload: frail, Service: frail}})
	first := hop.At(f.start).Window() + 1
	end := min(hop.At(f.end).Window(), first+most)
	for w := first + period - length; w+period <= end; w += period {
		s.planted = append(s.planted, span{w, w + length})
	}
	for w := first; w < end; w++ {
		for range calls {
			f.flows = append(f.flows, flow{site: pick(r, f.sources...), Flow: api.Flow{
				Time: w.Start().UTC().Add(upTo(r, hop.WindowLength-1)), Src: netip.AddrPortFrom(anchorFrom, 30000), Dst: netip.AddrPortFrom(frailAddress, 80),
				Failed: slices.ContainsFunc(s.planted, func(p span) bool { return p.since <= w && w < p.until }),
			}})
		}
	}
}

// watchOutages keeps asking every node for a view of now.
func (s *schedule) watchOutages() {
	s.After(time.Second, s.watchOutages)
	for _, m := range s.running() {
		m.clients.Do(func() {
			m.node.Outages(judge.Need{AsOf: hop.At(s.Now()).Add(-time.Second)}, func(v *judge.View) { s.sawOutages(m, v) })
		})
	}
}

// sawOutages checks that a view has each final outage of its checkpoints once, as every other view has it, and no other.
func (s *schedule) sawOutages(m *member, v *judge.View) {
	if last := s.checked[m]; v == nil || last != nil && last.Based == v.Based {
		return
	}
	if s.checked == nil {
		s.checked = map[*member]*judge.View{}
	}
	has := map[string]bool{}
	finals := slices.DeleteFunc(v.During(0, hop.Forever.Window()), func(r outage.Record) bool { return !r.Final })
	for _, r := range finals {
		text := fmt.Sprintf("%+v", r)
		i := slices.IndexFunc(s.finals, func(f sighted) bool { return f.text == text })
		switch {
		case has[text] || r.Until == 0 || r.Until > s.view().PublishedFinal().Window():
			s.failf("%s has this as final twice, or too soon: %s", m.Addr, text)
		case i < 0 && v.Based <= s.based:
			s.failf("%s has a final outage that other views lacked: %s", m.Addr, text)
		case i < 0:
			if s.finals = append(s.finals, sighted{text, v.Based}); s.Elapsed() < s.begins()+s.playFor {
				s.finalInStorm++
			}
		}
		has[text] = true
	}
	for _, f := range s.finals {
		if f.based <= v.Based && !has[f.text] {
			s.failf("%s has lost or changed a final outage: %s", m.Addr, f.text)
		}
	}
	s.checked[m], s.based = v, max(s.based, v.Based)
}

// auditOutages waits for every node to have stored all that the final windows show.
func (s *schedule) auditOutages() {
	need := judge.Need{Final: s.view().PublishedFinal().Window()}
	for _, m := range s.present() {
		var v *judge.View
		s.await(0, func() string {
			m.clients.Do(func() { m.node.Outages(need, func(got *judge.View) { v = got }) })
			stored := v.Meets(need) && v.Unsaved == 0 && !v.Lacks(0, need.Final) && v.Trouble == ""
			return unless(stored && !slices.ContainsFunc(s.finals, func(f sighted) bool { return f.based > v.Based }), fmt.Sprintf("%s has the outages %+v", m.Addr, v))
		})
		s.sawOutages(m, v)
	}
}

// checkIncidents compares frail's final outages with those planted, and counts them. Where flows were late or given up it compares only counts.
func (s *schedule) checkIncidents() (exact int) {
	saved := func(from, to hop.Window) (n outage.Count) {
		for _, b := range s.batches {
			for _, f := range b.flows {
				if w := hop.At(f.Time).Window(); f.Dst.Addr() == frailAddress && from <= w && w < to && b.fate(f) == api.Saved {
					if n.Calls++; f.Failed {
						n.Bad++
					}
				}
			}
		}
		return n
	}
	records := s.checked[s.present()[0]].Of(frail, 0, hop.Forever.Window())
	if slices.ContainsFunc(records, func(r outage.Record) bool { return r.Coarse }) { // A disk was short.
		return 0
	}
	for _, r := range records {
		if want := saved(r.Since, r.Until); r.Ending == outage.Recovered && r.Count != want {
			s.failf("%+v should have %+v", r, want)
		}
	}
	for _, p := range s.planted {
		busy := true
		for w := p.since - 8; w < p.until+8; w++ {
			busy = busy && saved(w, w+1).Calls >= 10
		}
		if busy {
			if exact++; !slices.ContainsFunc(records, func(r outage.Record) bool { return r.Final && r.Since == p.since && r.Until == p.until }) {
				s.failf("the outage %v is not among %+v", p, records)
			}
		}
	}
	return exact
}
