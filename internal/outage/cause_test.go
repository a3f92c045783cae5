package outage_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/outage"
	"github.com/leasemap/leasemap/internal/outage/outagetest"
)

var (
	fleets         = flag.Int("fleets", 3, "how many fleets of each kind TestGeneratedCauses plays")
	firstFleetSeed = flag.Uint64("first-fleet-seed", 0, "the seed of the first")
)

// A window is settled after settledAfter more, when all leases have come, and final after finalAfter.
const settledAfter, finalAfter = 3, 4

// traced is what a stage keeps of one deployment.
type traced struct {
	State outage.State
	Trace outage.Trace
	ended []outage.Outage
}

func (s traced) step(v outagetest.View, i int, finality outage.Finality) traced {
	w, hits := v.Window(i, finality)
	next, ended := outage.Step(s.State, &w)
	return traced{next, s.Trace.Step(&s.State, &next, &w, hits, v, ended), slices.Concat(s.ended, ended)}
}

// playFleet returns the windows after which each alert was asked for, and the last outages.
func playFleet(t *testing.T, f *outagetest.Fleet) (alerts map[string][]int, all []outage.Ranked) {
	alerts = map[string][]int{}
	final := make([]traced, len(f.Deployments))
	for now := range f.Windows {
		all = nil
		for i, d := range f.Deployments {
			v := outagetest.View{Deployment: d, Now: float64(10*now + 10)}
			if now >= finalAfter {
				final[i] = final[i].step(v, now-finalAfter, outage.Final)
				stored := codec.Append(nil, final[i].Trace)
				if final[i].Trace = (outage.Trace{}); codec.Decode(stored, &final[i].Trace) != nil {
					t.Fatal("a trace can't be stored")
				}
			}
			s := final[i]
			for w := max(0, now-finalAfter+1); w <= now; w++ {
				s = s.step(v, w, map[bool]outage.Finality{true: outage.Settled}[w <= now-settledAfter])
			}
			ongoing := s.State.Ongoing()
			s.Trace.Explain(ongoing)
			for _, o := range slices.Concat(s.ended, ongoing) {
				all = append(all, outage.Ranked{Record: outage.Record{Service: d.Service, Region: d.Region, Outage: o}})
			}
		}
		outage.Rank(all, func(_ string, v outage.Victim) bool { return v.Caller == outagetest.Bot })
		outage.Share(all)
		for _, o := range all {
			name := o.Service
			for l, level := range []string{"node ", "zone ", "region "} {
				if o.Shared.Together && o.Shared.Site[l] != "" {
					name = level + o.Shared.Site[l]
				}
			}
			if o.Pages() && !slices.Contains(alerts[name], now) {
				alerts[name] = append(alerts[name], now)
			}
		}
	}
	return alerts, all
}

func checkAlerts(f *outagetest.Fleet, alerts map[string][]int, wrong func(string, ...any)) {
	for _, name := range f.Pages {
		if len(alerts[name]) == 0 {
			wrong("missed page: %s", name)
		}
	}
	if last := alerts[f.Pages[len(f.Pages)-1]]; f.LastPageBy > 0 && len(last) > 0 && (last[0] > f.LastPageBy || last[0] < f.LastPageBy-2) {
		wrong("untimely page: %d windows late", last[0]-f.LastPageBy)
	}
	for name, windows := range alerts {
		if !slices.Contains(f.Pages, name) {
			wrong("needless page: %s in %v", name, windows)
		}
		for i := 1; i < len(windows); i++ {
			// An alert outlasts its series by 30 s. That of an outage near the critical share may come and go, whatever its cause.
			if windows[i]-windows[i-1] > 4 && windows[i] > f.SteadyFrom && windows[i-1] < f.SteadyUntil {
				wrong("page that flaps: %s in %v", name, windows)
			}
		}
	}
}

func checkCauses(f *outagetest.Fleet, all []outage.Ranked, wrong func(string, ...any)) {
	for _, o := range all {
		if len(o.Victims) == 1 && o.Victims[0].Caller == outagetest.Bot {
			continue
		}
		d := f.Deployments[slices.IndexFunc(f.Deployments, func(d *outagetest.Deployment) bool { return d.Service == o.Service && d.Region == o.Region })]
		for l, label := range d.Broken[:outage.Region+1] {
			if label != "" && o.Shared.Site[l] != label {
				wrong("missed place: %s has %+v, and not %s", o.Service, o.Shared, label)
			}
		}
		if at := o.Shared.Site; d.Broken == (outage.Site{}) && at[outage.Node]+at[outage.Zone] != "" {
			wrong("wrong place: %s fails everywhere, and has %+v", o.Service, o.Shared)
		}
	}
}

func TestGeneratedCauses(t *testing.T) {
	for _, kind := range outagetest.FleetKinds {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			causes, wrong := 0, 0
			for seed := *firstFleetSeed; seed < *firstFleetSeed+uint64(*fleets); seed++ {
				f := outagetest.NewFleet(kind, seed)
				alerts, all := playFleet(t, f)
				var faults []string
				note := func(format string, args ...any) { faults = append(faults, fmt.Sprintf(format, args...)) }
				checkAlerts(f, alerts, note)
				checkCauses(f, all, note)
				if causes += len(all); len(faults) > 0 {
					wrong++
					t.Errorf("seed %d, with %d outages: %q", seed, len(all), faults)
				}
			}
			t.Logf("%d of %d fleets are wrong, with %d outages", wrong, *fleets, causes)
		})
	}
}

// Its share of five minutes falls to under 4% once.
func TestASteadyOutagePagesThroughAChanceDip(t *testing.T) {
	f := outagetest.NewFleet("steady mild outage", 59)
	alerts, _ := playFleet(t, f)
	checkAlerts(f, alerts, t.Errorf)
}
