package main

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"strings"
	"time"
)

// The truth about outages is what the workload did: which calls failed, and which of those it had planted a fault on.

const (
	// enoughHarmed failed calls in one window must make a victim, and enoughInARow if it had no other calls.
	enoughHarmed, enoughInARow = 20, 6
	// highestUsual is the share of failures beyond which none is usual.
	highestUsual = 0.02
)

// A callerPath is a caller's path into a service. One with no caller stands for all of the service's own flows.
type callerPath struct{ caller, via, service string }

// A toll is the calls of a way. Those that fail on a way through middleboxes do so at the first.
type toll struct{ calls, failed, harmed int }

func (t toll) plus(u toll) toll {
	return toll{t.calls + u.calls, t.failed + u.failed, t.harmed + u.harmed}
}

func (t toll) good() int { return t.calls - t.failed }

// isBeyondChance reports whether the highest usual share would give so many failures less often than some odds.
func (t toll) isBeyondChance(odds float64) bool {
	n, k := float64(t.calls), float64(t.failed)
	ratio := (n - k) / (k + 1) * highestUsual / (1 - highestUsual) // No later term of the binomial tail falls more slowly.
	logChoices := logFactorial(n) - logFactorial(k) - logFactorial(n-k)
	return ratio < 1 && math.Exp(logChoices+k*math.Log(highestUsual)+(n-k)*math.Log(1-highestUsual))/(1-ratio) < odds
}

func logFactorial(n float64) float64 {
	log, _ := math.Lgamma(n + 1)
	return log
}

// isPlanted reports whether the workload makes a hop's flows fail in a window, beyond its background. See flows, virtualIPCall and content.
func (p plan) isPlanted(h hop, start time.Time) bool {
	switch caller, callee := strings.TrimPrefix(h.caller, p.Prefix), strings.TrimPrefix(h.callee, p.Prefix); {
	case callee == "db" || caller == "proxy" || callee == "tally":
		return true
	case caller == "gateway" || callee == "proxy":
		return start.Unix()/10%4 == 0
	case callee == "front":
		return h.port != firstVirtualIPPort
	}
	return false
}

// isAimedAt reports whether faults are meant for a service. Others only get some of those calls as they take over an address.
func (p plan) isAimedAt(service string) bool {
	return slices.Contains([]string{"db", "s1", "s2", "s3", "s7", "proxy", "tally", "front", virtualIPBackends[1]}, strings.TrimPrefix(service, p.Prefix))
}

// wayOf gives a hop's. A call that the virtual IP rejects was meant for its port's backend.
func (p plan) wayOf(h hop) callerPath {
	if h.callee == p.virtualIP() {
		return callerPath{caller: h.caller, service: p.virtualIPTarget(h.port)}
	}
	return callerPath{caller: h.caller, service: h.callee}
}

// relay gives the last step of a way through middleboxes.
func (w callerPath) relay() callerPath {
	return callerPath{caller: w.via[strings.LastIndex(w.via, ">")+1:], service: w.service}
}

// entry gives the first.
func (w callerPath) entry() callerPath {
	return callerPath{caller: w.caller, service: strings.Split(w.via, ">")[0]}
}

// tolls gives those of every way in a window.
func (c *checker) tolls(start time.Time) map[callerPath]toll {
	w := c.window(start)
	if w.tolls != nil {
		return w.tolls
	}
	w.tolls = map[callerPath]toll{}
	add := func(to callerPath, t toll) { w.tolls[to] = w.tolls[to].plus(t) }
	for h, n := range w.hops {
		t := toll{calls: n, failed: w.failed.hops[h]}
		if c.isPlanted(h, start) {
			t.harmed = t.failed
		}
		add(c.wayOf(h), t)
		add(callerPath{service: c.wayOf(h).service}, t)
	}
	for e, n := range w.edges {
		stops := append(strings.Split(e.via, ">"), e.callee)
		for i := 1; e.via != "" && i < len(stops); i++ {
			add(callerPath{e.caller, strings.Join(stops[:i], ">"), stops[i]}, toll{calls: n, failed: w.failed.edges[e]})
		}
	}
	return w.tolls
}

// tollOf sums a way's over [from, to).
func (c *checker) tollOf(w callerPath, from, to time.Time) (sum toll) {
	for start := later(from, c.Start); start.Before(earlier(to, c.newestFlow.Add(1))); start = start.Add(windowLength) {
		sum = sum.plus(c.tolls(start)[w])
	}
	return sum
}

// harmedSpan gives the start of the first window of [from, to) in which a fault harmed a way, and the end of the last.
func (c *checker) harmedSpan(w callerPath, from, to time.Time) (first, last time.Time) {
	for start := from; start.Before(to); start = start.Add(windowLength) {
		if c.tolls(start)[w].harmed > 0 {
			if last = start.Add(windowLength); first.IsZero() {
				first = start
			}
		}
	}
	return first, last
}

// closedOf counts a way's failures in [from, to) at ports at which the service had yet to answer. Nobody's address is any port's.
func (c *checker) closedOf(w callerPath, from, to time.Time) (failed int) {
	if w.service == unattributed || w.service == c.tallyName {
		return c.tollOf(w, from, to).failed
	}
	if c.closed == nil {
		c.findClosedPorts()
	}
	for _, start := range c.closed[w] {
		if covers(from, to, start) {
			failed++
		}
	}
	return failed
}

// findClosedPorts notes the window of each flow that failed before any at its port had succeeded.
func (c *checker) findClosedPorts() {
	answered, failed := map[target]time.Time{}, map[hop][]time.Time{}
	for _, s := range c.batches {
		for i := 0; !s.streamed && i < len(s.attempts[0].Batch.Flows); i++ {
			b := s.attempts[0].Batch
			f, start := b.Flows[i], windowOf(b.Flows[i].Time)
			h, valid := c.model.hop(b.site, f)
			if !valid || f.sort() != "" || s.fateIn(start) != counted {
				continue
			}
			if h.port = int(netip.MustParseAddrPort(f.Dst).Port()); f.Failed {
				failed[h] = append(failed[h], start)
			} else {
				answered[target{h.callee, h.port}] = earlier(cmp.Or(answered[target{h.callee, h.port}], start), start)
			}
		}
	}
	c.closed = map[callerPath][]time.Time{}
	for h, starts := range failed {
		for _, start := range starts {
			if w := c.wayOf(h); w.service == h.callee && !covers(cmp.Or(answered[target{h.callee, h.port}], start.Add(1)), time.Time{}, start) {
				c.closed[w], c.closed[callerPath{service: w.service}] = append(c.closed[w], start), append(c.closed[callerPath{service: w.service}], start)
			}
		}
	}
}
