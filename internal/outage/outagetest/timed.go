package outagetest

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/outage"
)

// In these stories each call has a duration, and the judge is not told which are slow.

// TimedPlots is the number of such stories.
var TimedPlots = len(timedPlots)

// NewTimed returns a seed's story.
func NewTimed(seed uint64) *Story { return timedPlots[seed%uint64(len(timedPlots))].story(seed) }

func (y *tally) time(c *caller, fault *Fault, t float64) {
	seconds := c.took(t)
	if fault != nil {
		seconds += fault.delay(t)
	}
	if y.timed == nil {
		y.timed = map[outage.Path]*api.Durations{}
	}
	if y.timed[c.Path] == nil {
		y.timed[c.Path] = new(api.Durations)
	}
	y.timed[c.Path][api.DurationBucket(time.Duration(seconds*float64(time.Second)))]++
}

func (y *tally) timedRows() (rows []outage.Timed) {
	for _, p := range slices.SortedFunc(maps.Keys(y.timed), outage.Path.Compare) {
		rows = append(rows, outage.Timed{Path: p, Durations: *y.timed[p]})
	}
	return rows
}

// around gives durations with a median, whose 99th percentile is three times that.
func (s *Story) around(median float64) func(float64) float64 {
	return func(float64) float64 { return median * math.Exp(s.random.NormFloat64()*0.47) }
}

// mixed gives a share of the calls other durations.
func (s *Story) mixed(most func(float64) float64, share float64, others func(float64) float64) func(float64) float64 {
	return func(t float64) float64 {
		if s.chance(share) {
			return others(t)
		}
		return most(t)
	}
}

// timed adds a service whose calls take about so long. One in a thousand takes far longer.
func (s *Story) timed(name string, median float64) *Service {
	v := s.service(name, s.spread(5, 30))
	v.background = 0
	for _, c := range v.callers {
		c.took, c.retries, c.patience = s.mixed(s.around(median), 0.001, s.around(median*50)), 0, Never
	}
	return v
}

// slowed adds a fault that delays a share of the calls.
func (s *Story) slowed(v *Service, share, seconds float64) *Fault {
	f := s.fault(v, share)
	f.signal, f.delay = outage.Slow, func(float64) float64 { return seconds }
	return f
}

// later changes all durations after 15 minutes, in a way that is no fault.
func (s *Story) later(v *Service, change func(took float64) float64) {
	for _, c := range v.callers {
		usual := c.took
		c.took = func(t float64) float64 {
			if t < 900 {
				return usual(t)
			}
			return change(usual(t))
		}
	}
}

var timedPlots = []plot{
	{"replies take 1.5 s", func(s *Story) { s.slowed(s.timed("checkout", 0.02), 1, 1.5) }},
	{"some replies are slow", func(s *Story) { s.slowed(s.timed("checkout", 0.02), s.between(0.2, 0.9), s.spread(1.2, 30)) }},
	{"a slow service gets far slower", func(s *Story) { s.slowed(s.timed("reports", 1), 1, 40) }},
	{"one caller is slowed", func(s *Story) {
		v := s.timed("checkout", 0.02)
		s.slowed(v, 1, 3).only(func(c *caller) bool { return c == v.callers[0] })
	}},
	{"slowed twice", func(s *Story) {
		v := s.timed("checkout", 0.02)
		first, second := s.slowed(v, 1, 2), s.slowed(v, 1, 2)
		second.Since = first.Until + s.between(60, 600)
		second.lasting(s.spread(30, 300))
	}},
	{"slowed for long", func(s *Story) { s.slowed(s.timed("checkout", 0.02), 1, 2).lasting(1500) }},
	{"delays grow for 20 minutes", func(s *Story) {
		// Calls are harmed once they take a second. They have been getting slower for 400 s by then.
		v := s.timed("checkout", 0.01)
		f := s.slowed(v, 1, 0).lasting(800)
		f.Paging, f.Gradual = MustPageOnceFinal, true
		for _, c := range v.callers {
			usual := c.took
			c.rate = max(c.rate, 5)
			c.took = func(t float64) float64 {
				if t >= f.Until {
					return usual(t)
				}
				return usual(t) + max(0, 0.95+(t-f.Since)/400)
			}
		}
	}},
	{"a setting is stricter", func(s *Story) {
		v := s.timed("cache", 0.005)
		v.slowAfter = 1
		s.slowed(v, 1, 0.3)
	}},
	{"slow beside a caller that always is", func(s *Story) {
		v := s.timed("checkout", 0.02)
		late := s.caller(v, "exporter", s.spread(0.02, 5))
		f := s.slowed(v, 1, 1.5).lasting(s.between(200, 600))
		late.took, late.active.from = s.around(8), s.between(0, f.Until)
		f.hits = func(c *caller) bool { return c != late }
	}},

	{"healthy, and always slow", func(s *Story) { s.timed("reports", s.spread(0.5, 60)) }},
	{"healthy with some long polls", func(s *Story) {
		for _, c := range s.timed("chat", 0.02).callers {
			c.took = s.mixed(c.took, s.spread(0.003, 0.5), s.around(20))
		}
	}},
	{"healthy as a slow caller arrives", func(s *Story) {
		c := s.caller(s.timed("checkout", 0.02), "exporter", s.spread(0.1, 30))
		c.took, c.active.from = s.mixed(s.around(0.02), s.between(0.1, 1), s.around(5)), s.between(600, 900)
	}},
	{"healthy, and three times slower", func(s *Story) {
		s.later(s.timed("reports", 1), func(took float64) float64 { return took * 3 })
	}},
	{"slower, but under a second", func(s *Story) {
		s.later(s.timed("checkout", 0.005), func(took float64) float64 { return took + 0.8 })
	}},
	{"slow, and set never to be", func(s *Story) {
		v := s.timed("batch", 0.02)
		v.slowAfter = hop.NeverSlow
		s.later(v, func(took float64) float64 { return took + 100 })
	}},
}
