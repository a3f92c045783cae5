package outagetest

import (
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/leasemap/leasemap/internal/outage"
)

// A plot gives a story its services and what happens to them.
type plot struct {
	name string
	tell func(*Story)
}

// Each story lasts 50 minutes. Its first fault begins after 10 to 15, and is over by 40.
const storyWindows = 300

// Plots is the number of different stories. Consecutive seeds take them in turn.
var Plots = len(plots)

// New returns a seed's story.
func New(seed uint64) *Story {
	p := plots[seed%uint64(len(plots))]
	s := &Story{Name: p.name, Windows: storyWindows, random: rand.New(rand.NewPCG(seed, 65))}
	p.tell(s)
	for _, v := range s.Services {
		s.play(v)
	}
	return s
}

// Jumble returns a story with no plot: up to eight faults of any shape overlap, each for some callers. Only its counts are known to be decidable.
func Jumble(seed uint64) *Story {
	s := &Story{Name: "jumble", Windows: storyWindows, random: rand.New(rand.NewPCG(seed, 66))}
	v := s.anyService()
	for range 1 + s.random.IntN(8) {
		f, top, length, reach, hit := s.fault(v, 0), s.spread(0.03, 1.5), s.spread(1, 1000), s.spread(0.2, 2), map[*caller]bool{}
		f.Since = s.between(0, 2500)
		f.lasting(s.spread(20, 2000)).share = func(t float64) float64 { return top * min(1, (t-f.Since)/length) }
		for _, c := range v.callers {
			hit[c] = s.chance(reach)
		}
		if f.only(func(c *caller) bool { return hit[c] }); s.chance(0.2) {
			f.attempts = s.between(0, 60)
		}
	}
	s.play(v)
	return s
}

var vias = []string{"gateway", "proxy", "edge\ngateway", "edge\nproxy"}

func (s *Story) caller(v *Service, name string, rate float64) *caller {
	c := &caller{Path: outage.Path{Caller: name}, rate: rate, port: ownPort, active: span{0, Never}, patience: Never}
	v.callers = append(v.callers, c)
	return c
}

// service adds one with 1 to 30 callers. They call from once in 100 s to so many times a second.
func (s *Story) service(name string, busiest float64) *Service {
	v := &Service{Name: name, background: []float64{0, 0.002, 0.02}[s.random.IntN(3)], Ghosts: []string{"ghost-a", "ghost-b"}}
	s.Services = append(s.Services, v)
	s.caller(v, "caller-00", busiest)
	for i := range int(s.spread(1, 31)) - 1 {
		c := s.caller(v, fmt.Sprintf("caller-%02d", i+1), s.spread(0.01, busiest))
		if s.chance(0.25) {
			c.Via = vias[s.random.IntN(len(vias))]
		}
		if s.chance(0.2) {
			c.retries = 1 + s.random.IntN(3)
		}
		if s.chance(0.15) {
			c.patience = s.between(5, 60)
		}
	}
	return v
}

func (s *Story) anyService() *Service  { return s.service("checkout", s.spread(0.3, 30)) }
func (s *Story) busyService() *Service { return s.service("checkout", s.spread(5, 30)) }

// fault adds one that harms a share of all calls for 30 s to 10 minutes.
func (s *Story) fault(v *Service, share float64) *Fault {
	since := s.between(600, 900)
	f := &Fault{
		Since: since, Until: since + s.spread(30, 600), Victims: map[outage.Path]*Harm{},
		share: func(float64) float64 { return share }, attempts: Never,
	}
	if share == 1 && v.callers[0].rate >= 5 {
		f.Paging = MustPage
	}
	v.Faults = append(v.Faults, f)
	return f
}

// only makes a fault harm just some callers.
func (f *Fault) only(hits func(*caller) bool) *Fault {
	f.hits, f.Paging = hits, MayPage
	return f
}

func (f *Fault) lasting(seconds float64) *Fault {
	f.Until = f.Since + seconds
	return f
}

// standing adds a caller whose calls always fail, and that nobody wants to be woken for.
func (s *Story) standing(v *Service, name string, rate float64, port uint16) {
	c := s.caller(v, name, rate)
	c.port = port
	f := s.fault(v, 1).only(func(other *caller) bool { return other == c })
	f.Since, f.Until, f.Paging = 0, Never, MustNotPage
}

func (s *Story) scraper(v *Service) { s.standing(v, "scraper", s.spread(0.03, 5), 9090) }
func (s *Story) bot(v *Service) {
	s.standing(v, "bot", v.callers[0].rate*s.between(0.005, 0.03), ownPort)
}

// behind puts all of a service's callers behind middleboxes.
func (s *Story) behind(v *Service) *Service {
	via := vias[s.random.IntN(len(vias))]
	for _, c := range v.callers {
		c.Via = via
	}
	return v
}

var plots = []plot{
	{"total", func(s *Story) { s.fault(s.anyService(), 1) }},
	{"partial", func(s *Story) { s.fault(s.anyService(), s.spread(0.1, 0.9)) }},
	{"one caller", func(s *Story) {
		v := s.anyService()
		victim := v.callers[s.random.IntN(len(v.callers))]
		s.fault(v, 1).only(func(c *caller) bool { return c == victim })
	}},
	{"one zone's callers", func(s *Story) {
		v, zone := s.anyService(), map[*caller]bool{}
		for _, c := range v.callers {
			zone[c] = s.chance(0.4)
		}
		s.fault(v, 1).only(func(c *caller) bool { return zone[c] })
	}},
	{"only rare callers", func(s *Story) { s.fault(s.service("checkout", s.spread(0.02, 0.2)), 1).lasting(s.between(300, 1200)) }},
	{"all give up", func(s *Story) {
		v := s.anyService()
		for _, c := range v.callers {
			c.patience = s.between(10, 60)
		}
		s.fault(v, 1)
	}},
	{"two outages", func(s *Story) {
		v := s.anyService()
		first, second := s.fault(v, 1), s.fault(v, 1)
		second.Since = first.Until + s.between(60, 600)
		second.lasting(s.spread(30, 300))
	}},
	{"slow decay", func(s *Story) {
		f := s.fault(s.busyService(), 0).lasting(1200)
		f.Gradual, f.share = true, func(t float64) float64 { return 0.3 * (t - f.Since) / 1200 }
	}},
	{"long", func(s *Story) { s.fault(s.anyService(), 1).lasting(s.between(1300, 1500)) }},
	{"errors", func(s *Story) {
		v := s.anyService()
		v.logged, s.fault(v, 1).signal = true, outage.Errors
	}},
	{"slow replies", func(s *Story) {
		v := s.anyService()
		v.logged, s.fault(v, s.between(0.3, 1)).signal = true, outage.Slow
	}},
	{"addresses released", func(s *Story) {
		v := s.busyService()
		f := s.fault(v, 1).lasting(s.between(240, 600))
		f.released, f.Paging, v.unready = true, MustPageOnceFinal, span{f.Since, f.Until}
	}},
	{"middlebox gives up", func(s *Story) {
		s.fault(s.behind(s.busyService()), 1).lasting(s.between(120, 600)).attempts = s.between(5, 40)
	}},
	{"middlebox never tries", func(s *Story) {
		v := s.behind(s.busyService())
		f := s.fault(v, 1).lasting(s.between(240, 600))
		if f.attempts, f.Paging = 0, MustPageOnceFinal; s.chance(0.5) {
			v.unready = span{f.Since, f.Until}
		}
	}},
	{"probes stop in an outage", func(s *Story) {
		v := s.busyService()
		f := s.fault(v, 1).lasting(600)
		v.blind.from = f.Since + s.between(60, 200)
		v.blind.to = v.blind.from + s.between(60, 300)
	}},
	{"redeploy in an outage", func(s *Story) {
		v := s.busyService()
		f := s.fault(v, 1).lasting(s.between(240, 600))
		f.Paging, v.churn = MustPageOnceFinal, span{f.Since - 60, f.Since + 60}
	}},
	{"outage beside a scraper and a bot", func(s *Story) {
		v := s.busyService()
		s.fault(v, 1).hits = func(c *caller) bool { return c.Caller != "scraper" && c.Caller != "bot" }
		s.scraper(v)
		s.bot(v)
	}},
	{"cascade", func(s *Story) {
		var cause *Fault
		names := []string{"db", "checkout", "web", "browser"}
		for i, name := range names[:3] {
			v := s.service(name, s.spread(5, 30))
			v.callers[0].Caller = names[i+1]
			f := s.fault(v, 1).lasting(s.between(200, 600))
			if cause != nil {
				f.Since, f.Until, f.Paging = cause.Since+s.between(0, 30), cause.Until, MustNotPage
			}
			cause = f
		}
	}},
	{"an old failure beyond the root", func(s *Story) {
		tracing := s.service("tracing", 5)
		tracing.callers[0].Caller = "checkout"
		old := s.fault(tracing, 1)
		old.Since, old.Until = 100, Never
		f := s.fault(s.busyService(), 1)
		f.Since = s.between(1100, 1500)
		f.lasting(s.spread(30, 600))
	}},

	{"curved decay", func(s *Story) {
		f, top, length := s.fault(s.busyService(), 0).lasting(1200), s.between(0.2, 0.8), s.between(200, 1200)
		bend := s.between(0.8, 1.25)
		f.Gradual, f.share = true, func(t float64) float64 { return top * math.Pow(min(1, (t-f.Since)/length), bend) }
	}},
	{"mild and long", func(s *Story) { s.fault(s.anyService(), s.between(0.07, 0.12)).lasting(s.between(900, 1400)) }},
	{"total within a mild one", func(s *Story) {
		v := s.service("checkout", s.spread(20, 50))
		before, total, after := s.fault(v, s.between(0.07, 0.1)), s.fault(v, 1), s.fault(v, 0)
		total.Since = before.lasting(s.between(650, 1000)).Until
		after.Since, after.share = total.lasting(s.between(100, 300)).Until, before.share
		after.lasting(s.between(200, 400))
		for _, c := range v.callers {
			c.patience, c.retries = Never, 0
		}
	}},
	{"one of many ports, whose callers give up", func(s *Story) {
		v := s.busyService()
		for _, c := range v.callers {
			c.patience, c.Via = s.between(30, 60), ""
		}
		for i := range uint16(20) {
			s.caller(v, "scraper", 0.005).port = 9000 + i
		}
		s.fault(v, 1).lasting(s.between(300, 900)).hits = func(c *caller) bool { return c.port == ownPort }
		v.callers[0].patience, v.callers[0].Caller = Never, "scraper" // It calls both, and then the dead port only now and then.
		v.callers[0].active.to = v.Faults[0].Since + 60
		s.caller(v, "scraper", 0.02)
	}},
	{"a port for each call", func(s *Story) {
		v := s.busyService()
		for _, c := range v.callers {
			c.port = 0
		}
		s.fault(v, 1)
	}},
	{"a quiet service moves to a dead port", func(s *Story) {
		v := s.service("checkout", s.between(0.1, 0.5))
		v.callers = v.callers[:1]
		f := s.fault(v, 1).lasting(1200)
		f.Astray, f.movedTo, f.Paging, f.Late = true, 9000, MustPageOnceFinal, 25/v.callers[0].rate
	}},
	{"a caller keeps an old address", func(s *Story) {
		v := s.busyService()
		f := s.fault(v, 1).lasting(s.between(240, 600))
		f.Astray, f.released, f.Paging, f.hits = true, true, MustPageOnceFinal, func(c *caller) bool { return c == v.callers[0] }
		v.callers = v.callers[:min(len(v.callers), 8)]
	}},
	{"a dead service's address is reused", func(s *Story) {
		v := s.busyService()
		f := s.fault(v, 1).lasting(s.between(400, 600))
		v.reused.from = f.Since + s.between(60, 200)
		v.reused.to = v.reused.from + s.between(30, 110)
	}},
	{"a middlebox sheds all callers", func(s *Story) {
		v := s.busyService()
		f := s.fault(v, 1)
		v.logged, f.signal, f.declined = true, outage.Errors, true
	}},

	{"healthy with a bot that is turned away", func(s *Story) {
		v := s.busyService()
		bot, f := s.caller(v, "bot", v.callers[0].rate*s.spread(0.1, 1.5)), s.fault(v, s.between(0.5, 0.95)).lasting(900)
		if bot.active.from = f.Since; s.chance(0.5) { // It was polite before, and gets as much as it did.
			s.caller(v, "bot", bot.rate*(1-f.share(0)))
			f.share = func(float64) float64 { return 1 }
		}
		f.only(func(c *caller) bool { return c == bot })
		v.logged, f.signal, f.declined, f.Paging = true, outage.Errors, true, MustNotPage
	}},
	{"healthy as some calls go to old addresses", func(s *Story) {
		f := s.fault(s.busyService(), s.between(0.05, 0.3)).lasting(s.between(60, 300))
		f.Astray, f.released, f.Paging, f.Unseen = true, true, MustNotPage, true
	}},
	{"healthy", func(s *Story) { s.anyService() }},
	{"healthy with a scraper", func(s *Story) { s.scraper(s.anyService()) }},
	{"healthy with a bot", func(s *Story) { s.bot(s.anyService()) }},
	{"healthy with periodic jobs", func(s *Story) {
		for _, c := range s.anyService().callers {
			c.period, c.burst, c.rate = s.between(60, 600), s.between(1, 30), c.rate*5
		}
	}},
	{"healthy in a redeploy", func(s *Story) { s.anyService().churn = span{600, s.between(660, 900)} }},
	{"healthy with a pool", func(s *Story) { s.behind(s.anyService()).pooled = s.spread(0.002, 0.2) }},
	{"healthy as a job leaves", func(s *Story) {
		v := s.behind(s.anyService())
		end := s.between(600, 900)
		for _, c := range v.callers {
			c.active.to = end
		}
		checks := s.caller(v, "checks", s.spread(0.2, 2))
		checks.Via, checks.answered = v.callers[0].Via, true
	}},
	{"healthy as a middlebox's probe stops", func(s *Story) {
		from := s.between(600, 900)
		s.behind(s.anyService()).relayBlind = span{from, from + s.between(60, 900)}
	}},
}
