package fleet

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"
)

// Shapes lists the names that [Shaped] takes.
var Shapes = []string{"kestrel", "clusters", "jobs", "strangers", "churn", "drawn", "uniform", "ipv6", "addresses10x", "fleet"}

// Shaped returns the plan of a named fleet, without a rate or a duration.
func Shaped(name string, seed uint64) (*Plan, error) {
	p := &Plan{Shape: Kestrel(seed), Batch: DefaultBatch, MaxLate: MaxLateness}
	s := &p.Shape
	switch name {
	case "kestrel":
	case "clusters":
		s.Networks, s.Ranges, s.FailedShare = 8, 10_000, 0.02
	case "jobs":
		s.Jobs = []Jobs{{Containers: 1000, Life: 300 * time.Millisecond, Share: 0.2}}
	case "strangers":
		s.Strangers = Strangers{Share: 1.0 / 3, IPv6: 0.5}
	case "churn":
		s.SetLife(5 * time.Minute)
		s.Skew, s.Drift, p.MinLate = 0, 2*time.Minute, MaxLateness-5*time.Second
	case "drawn":
		p.draw(dice{rand.New(rand.NewPCG(seed, mix(seed+5)))})
	case "uniform":
		s.Skew = 0
	case "ipv6":
		s.IPv6 = 1
	case "addresses10x":
		s.Containers *= 10
	case "fleet":
		*s = FourRegions(seed)
	default:
		return nil, fmt.Errorf("shape %q is not one of %s", name, strings.Join(Shapes, ", "))
	}
	return p, nil
}

// SetLife sets how long the containers outside the redeploy live.
func (s *Shape) SetLife(life time.Duration) {
	s.ChurnEvery = life / time.Duration(s.Containers-s.Redeploy.Containers)
}

// dice draw a fleet's traits. The values are rounded, so that a description gives them
// whole, and machines whose floating point differs in the last digit agree.
type dice struct{ *rand.Rand }

func (d dice) oneIn(n int) bool { return d.IntN(n) == 0 }

// percent returns a whole number of hundredths.
func (d dice) percent(least, most int) float64 { return float64(least+d.IntN(most-least+1)) / 100 }

// magnitude is as likely to be from 1 to 10 as from 10 to 100.
func (d dice) magnitude(least, most int) int {
	return int(math.Round(float64(least) * math.Pow(float64(most)/float64(least), d.Float64())))
}

func (d dice) span(least, most, unit time.Duration) time.Duration {
	return time.Duration(d.magnitude(int(least/unit), int(most/unit))) * unit
}

// draw sets every trait by chance. The named fleets are at the ends of the ranges.
func (p *Plan) draw(d dice) {
	p.Shape.drawContainers(d)
	p.Shape.drawTraffic(d)
	p.Shape.drawAddresses(d)
	if d.oneIn(2) {
		p.DeliverEvery = d.span(2*time.Second, 30*time.Second, time.Second)
	}
	// Half of the fleets are as late as may be, and of those half are late with every event.
	if p.MaxLate = MaxLateness - p.DeliverEvery; d.oneIn(2) {
		p.MaxLate = d.span(time.Second, p.MaxLate, time.Second)
	} else if d.oneIn(2) {
		p.MinLate = p.MaxLate - 5*time.Second
	}
	p.Batch, p.HotProbe = d.magnitude(200, 10_000), d.oneIn(5)
	if d.oneIn(2) {
		p.ProbeLife, p.Vanish = d.span(5*time.Minute, 24*time.Hour, time.Minute), d.oneIn(2)
	}
}

func (s *Shape) drawContainers(d dice) {
	s.SetLife(d.span(5*time.Minute, 72*time.Hour, time.Minute))
	add := func(perSecond int, j Jobs) {
		j.Containers = min(20_000, max(32, int(time.Duration(perSecond)*j.Life/time.Second)))
		s.Jobs = append(s.Jobs, j)
	}
	if !d.oneIn(3) {
		add(d.magnitude(30, 3300), Jobs{Life: d.span(300*time.Millisecond, time.Minute, 100*time.Millisecond), Share: d.percent(1, 20)})
	}
	if d.oneIn(2) {
		add(d.magnitude(1, 20), Jobs{Life: d.span(2*time.Second, 5*time.Minute, time.Second), Share: d.percent(1, 3), NewNames: true})
	}
}

func (s *Shape) drawTraffic(d dice) {
	if s.Skew = d.percent(30, 130); d.oneIn(4) {
		s.Skew = 0
	}
	if d.oneIn(2) {
		s.Drift = d.span(2*time.Minute, time.Hour, time.Minute)
	}
	s.HotKey, s.FailedShare = d.oneIn(5), d.percent(0, 5)
	s.ServicesPerProxy, s.ProxyShare = d.magnitude(minServicesPerProxy, 200), d.percent(1, 15)
}

func (s *Shape) drawAddresses(d dice) {
	if d.oneIn(2) {
		s.Strangers = Strangers{Share: d.percent(1, 33), IPv6: d.percent(0, 100)}
	}
	switch d.IntN(4) {
	case 0:
		s.IPv6 = min(1, d.percent(10, 150))
	case 1:
		s.Networks, s.Ranges = 2+d.IntN(7), d.magnitude(5, 500)*rangesPerService
	}
}

// Describe returns the fleet's traits in one line.
func (p *Plan) Describe() string {
	var traits []string
	add := func(has bool, format string, args ...any) {
		if has {
			traits = append(traits, fmt.Sprintf(format, args...))
		}
	}
	s := p.Shape
	life := s.ChurnEvery * time.Duration(s.Containers-s.Redeploy.Containers)
	add(s.Regional, "%d regions, %d services", len(Regions), s.Services)
	add(true, "%d containers live %v", s.Containers, life.Round(time.Second))
	for _, j := range s.Jobs {
		add(!j.NewNames, "%d jobs live %v, on %.0f%% of flows", j.Containers, j.Life, 100*j.Share)
		add(j.NewNames, "%d jobs with new names live %v, on %.0f%%", j.Containers, j.Life, 100*j.Share)
	}
	add(true, "leases %v to %v late", p.MinLate, p.MaxLate)
	add(p.DeliverEvery > 0, "in a burst every %v", p.DeliverEvery)
	add(true, "skew %g", s.Skew)
	add(s.HotKey, "a hot key")
	add(s.Drift > 0, "edges last %v", s.Drift)
	add(true, "%d proxies", 1+s.Services/s.ServicesPerProxy)
	add(s.Skew > 0, "%.3g%% into proxies", 100*s.ProxyShare)
	add(s.Strangers.Share > 0, "strangers on %.0f%%, %.0f%% of them IPv6", 100*s.Strangers.Share, 100*s.Strangers.IPv6)
	add(s.IPv6 > 0, "%.0f%% IPv6", 100*s.IPv6)
	add(s.Networks+s.Ranges > 0, "%d networks, %d ranges", s.networks(), s.Ranges)
	add(s.Schedulers > 1, "%d schedulers", s.allSchedulers())
	add(s.FailedShare > 0, "%.0f%% fail", 100*s.FailedShare)
	add(true, "batches of %d", p.Batch)
	add(p.HotProbe, "a hot probe")
	add(p.ProbeLife > 0 && !p.Vanish, "probes live %v", p.ProbeLife)
	add(p.ProbeLife > 0 && p.Vanish, "probes vanish after %v", p.ProbeLife)
	return strings.Join(traits, "; ")
}
