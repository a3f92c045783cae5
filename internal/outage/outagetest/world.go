// Package outagetest generates incidents whose truth is known. It plays each call, and knows which of them a fault
// harmed. It has none of the judge's rules, and leaves out no story because that is hard to decide.
package outagetest

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/outage"
)

// First is a story's first window. Other times are seconds since its start.
const First hop.Window = 1_000_000

const (
	windowSeconds = 10
	ownPort       = 8080
	// Never is the end of a fault that outlasts its story.
	Never = 1e9
)

// Seconds returns the time of a window's start.
func Seconds(w hop.Window) float64 { return float64(w-First) * windowSeconds }

// A Paging says what on-call would want of a fault.
type Paging int

// A fault near the share that pages, or with few calls, may page or not. One that open windows can't show must page once they are final.
const (
	MayPage Paging = iota
	MustPage
	MustPageOnceFinal
	MustNotPage
)

// A Harm has the calls of one path that a fault made go wrong.
type Harm struct {
	First, Last float64
	Calls       int
}

// A Fault is something that really went wrong with a service.
type Fault struct {
	Since, Until float64
	Paging       Paging
	// Gradual means that it grew from nothing, so that its first harm looks like any other day's failures.
	Gradual bool
	// Unseen means that it comes with every redeploy, and is to be no outage.
	Unseen bool
	// Late is how long the calls that show it may take to come, if its callers are quiet.
	Late    float64
	Victims map[outage.Path]*Harm

	// share is the chance that it harms a call. hits, if set, says whose.
	share func(t float64) float64
	hits  func(*caller) bool
	// signal is the one that shows it. Released calls go to addresses that have lost their owner.
	signal   outage.Kind
	released bool
	// Astray calls go to an address that the service has given up, or to the port movedTo, at which nothing listens.
	Astray  bool
	movedTo uint16
	// declined errors are a middlebox's own.
	declined bool
	// attempts is how long a middlebox goes on trying to relay.
	attempts float64
}

// A Service has what the judge is told of one, and what happened to it.
type Service struct {
	Name string
	// Final has its windows once all leases are in, and Open as they were first seen.
	Final, Open []outage.Window
	Faults      []*Fault
	// Ghosts never called it.
	Ghosts []string
	// LastCall has the time of each path's last call.
	LastCall map[outage.Path]float64

	callers []*caller
	// background is the share of calls that fail on a good day.
	background float64
	logged     bool
	// blind is when the callers' probes and logs are missing, and unready when it has no ready workload.
	blind, unready span
	// relayBlind is when only the middleboxes' probes are.
	relayBlind span
	// churn is when late leases charge failing calls of others to it.
	churn span
	// reused is when its addresses have gone to a tenant that answers, whose leases are late.
	reused span
	// pooled is the share of calls for which a middlebox opens a connection, if not all.
	pooled float64
}

type span struct{ from, to float64 }

func (s span) has(t float64) bool { return t >= s.from && t < s.to }

type caller struct {
	outage.Path
	rate float64
	// port is 0 if each call has one of its own.
	port uint16
	// active is when it calls. It may do so only for burst seconds in each period.
	active        span
	period, burst float64
	// It repeats a harmed call up to retries times, and stops for good once it has been harmed for patience seconds.
	retries  int
	patience float64
	// answered calls, as health checks are, end at the middlebox.
	answered bool
}

// relay returns the path by which a caller's last middlebox reaches the service.
func (c *caller) relay() outage.Path {
	return outage.Path{Caller: c.Via[strings.LastIndexByte(c.Via, '\n')+1:]}
}

// A Story is some services' windows, from First on.
type Story struct {
	Name     string
	Windows  int
	Services []*Service

	random *rand.Rand
}

func (s *Story) chance(p float64) bool { return s.random.Float64() < p }

func (s *Story) between(low, high float64) float64 { return low + s.random.Float64()*(high-low) }

func (s *Story) spread(low, high float64) float64 {
	return math.Exp(s.between(math.Log(low), math.Log(high)))
}

type rowKey struct {
	outage.Path
	port               uint16
	released, declined bool
}

// A tally has one window's calls.
type tally struct {
	signals  [outage.Slow + 1]map[rowKey]outage.Count
	behind   map[outage.Path]map[outage.Path]int64
	answered []uint16
}

func (y *tally) add(signal outage.Kind, k rowKey, bad bool) {
	if y.signals[signal] == nil {
		y.signals[signal] = map[rowKey]outage.Count{}
	}
	if !bad {
		if signal == outage.FailedFlows && !slices.Contains(y.answered, k.port) {
			y.answered = append(y.answered, k.port)
		}
		k.port = 0
	}
	c := y.signals[signal][k]
	if c.Calls++; bad {
		c.Bad++
	}
	y.signals[signal][k] = c
}

func (y *tally) enter(c *caller) {
	if y.behind == nil {
		y.behind = map[outage.Path]map[outage.Path]int64{}
	}
	if y.behind[c.relay()] == nil {
		y.behind[c.relay()] = map[outage.Path]int64{}
	}
	y.behind[c.relay()][c.Path]++
}

// play makes every call of a service.
func (s *Story) play(v *Service) {
	tallies := make([]tally, s.Windows)
	v.LastCall = map[outage.Path]float64{}
	end := float64(s.Windows) * windowSeconds
	for _, c := range v.callers {
		firstHarm := math.Inf(1)
		for t := c.active.from + s.random.ExpFloat64()/c.rate; t < min(end, c.active.to, firstHarm+c.patience); t += s.random.ExpFloat64() / c.rate {
			if c.period > 0 && math.Mod(t, c.period) > c.burst {
				continue
			}
			for try := 0; try <= c.retries && t+float64(try) < end; try++ {
				at := t + float64(try)
				if !s.call(v, c, at, &tallies[int(at/windowSeconds)]) {
					break
				}
				firstHarm = min(firstHarm, at)
			}
		}
	}
	for i := range tallies {
		w := v.window(i, &tallies[i])
		v.Final, v.Open = append(v.Final, w), append(v.Open, s.withGhosts(v, w))
	}
}

// call makes one, and reports whether it was harmed.
func (s *Story) call(v *Service, c *caller, t float64, y *tally) bool {
	var fault *Fault
	for _, f := range v.Faults {
		if t >= f.Since && t < f.Until && !c.answered && (f.hits == nil || f.hits(c)) && s.chance(f.share(t)) {
			fault = f
		}
	}
	if v.blind.has(t) {
		return fault != nil
	}
	shows := func(signal outage.Kind) bool { return fault != nil && fault.signal == signal }
	flow, seen := rowKey{Path: c.Path, port: c.port, released: fault != nil && fault.released}, true
	if fault != nil && fault.movedTo != 0 {
		flow.port = fault.movedTo
	} else if c.port == 0 {
		flow.port = uint16(30_000 + s.random.IntN(100))
	}
	if c.Via != "" {
		y.enter(c)
		flow.Path = c.relay()
		gaveUp := shows(outage.FailedFlows) && t-fault.Since >= fault.attempts
		seen = !c.answered && !gaveUp && !v.relayBlind.has(t) && (v.pooled == 0 || fault != nil || s.chance(v.pooled))
		if seen && shows(outage.FailedFlows) {
			fault.harm(flow.Path, t)
		}
	}
	if seen {
		y.add(outage.FailedFlows, flow, shows(outage.FailedFlows) || s.chance(v.background))
	}
	v.LastCall[c.Path], v.LastCall[flow.Path] = max(v.LastCall[c.Path], t), max(v.LastCall[flow.Path], t)
	if v.logged {
		y.add(outage.Errors, rowKey{Path: c.Path, declined: fault != nil && fault.declined}, shows(outage.Errors) || s.chance(v.background))
		y.add(outage.Slow, rowKey{Path: c.Path}, shows(outage.Slow) || s.chance(v.background/2))
	}
	if fault != nil {
		fault.harm(c.Path, t)
	}
	return fault != nil
}

func (f *Fault) harm(p outage.Path, t float64) {
	h := f.Victims[p]
	if h == nil {
		h = &Harm{First: t}
		f.Victims[p] = h
	}
	h.First, h.Last, h.Calls = min(h.First, t), max(h.Last, t), h.Calls+1
}

func sortRows(rows []outage.Row) []outage.Row {
	slices.SortFunc(rows, func(a, b outage.Row) int {
		if a.Path != b.Path {
			return a.Compare(b.Path)
		}
		return int(a.Port) - int(b.Port)
	})
	return rows
}

func (v *Service) window(i int, y *tally) outage.Window {
	w := outage.Window{At: First + hop.Window(i), Finality: outage.Final, OpenPorts: y.answered}
	start := float64(i) * windowSeconds
	during := func(s span) bool { return s.from < start+windowSeconds && start < s.to }
	if w.Blind = during(v.blind); during(v.relayBlind) {
		w.Stopped = w.At
	}
	for kind, signal := range map[outage.Kind]*outage.Signal{outage.FailedFlows: &w.Flows, outage.Errors: &w.Errors, outage.Slow: &w.Slow} {
		for k, c := range y.signals[kind] {
			signal.Rows = append(signal.Rows, outage.Row{Path: k.Path, Count: c, Port: k.port, Released: k.released, Declined: k.declined})
			w.NoAddress = w.NoAddress || k.released && during(v.unready)
		}
	}
	for relay, callers := range y.behind {
		row := outage.Row{Path: relay, Unwatched: during(v.relayBlind)}
		for _, p := range slices.SortedFunc(maps.Keys(callers), outage.Path.Compare) {
			row.Behind = append(row.Behind, outage.Entry{Path: p, Calls: callers[p]})
		}
		w.Flows.Rows = append(w.Flows.Rows, row)
	}
	w.Unready = during(v.unready)
	sortRows(w.Flows.Rows)
	sortRows(w.Errors.Rows)
	sortRows(w.Slow.Rows)
	return w
}

// withGhosts returns a window as it is while late leases are missing. Ghosts seem to call the service,
// and fail. If its own addresses change hands, so do its callers' failing calls to their new tenants.
func (s *Story) withGhosts(v *Service, w outage.Window) outage.Window {
	w.Finality, w.Churning = outage.Open, v.churn.has(Seconds(w.At))
	rows := slices.Clone(w.Flows.Rows)
	for i := 0; i < len(rows) && v.reused.has(Seconds(w.At)); i++ {
		rows[i].Bad, rows[i].Port, w.OpenPorts = 0, 0, []uint16{ownPort}
	}
	for _, ghost := range v.Ghosts {
		if n := s.random.Int64N(200); s.chance(0.3) {
			rows = append(rows, outage.Row{Path: outage.Path{Caller: ghost}, Count: outage.Count{Calls: n, Bad: n}, Port: ownPort})
		}
	}
	if w.Churning && v.callers[0].Via == "" {
		rows = append(rows, outage.Row{Path: v.callers[0].Path, Count: outage.Count{Calls: 100, Bad: 100}, Port: ownPort})
	}
	w.Flows.Rows = sortRows(rows)
	return w
}
