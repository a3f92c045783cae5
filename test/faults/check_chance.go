package main

import (
	"math"
	"slices"
	"strings"
	"time"
)

// The rule of journal/chance-and-the-usual-rate.md by which failures are more than chance, worked out from the recomputation.
const (
	latelyWindows, earlierWindows = 30, 90
	leastUsual, mostUsual         = 0.001, 0.02
	pooledFlows                   = 3
)

// Trials are some flows, and those of them that failed.
type trials struct{ flows, failed float64 }

func (s trials) plus(t trials) trials { return trials{s.flows + t.flows, s.failed + t.failed} }

// sigmas returns how far above a share of failures the trials are.
func (s trials) sigmas(share float64) float64 {
	g := 0.0
	for _, side := range [][2]float64{{s.failed, share}, {s.flows - s.failed, 1 - share}} {
		if side[0] > 0 {
			g += 2 * side[0] * math.Log(side[0]/(side[1]*s.flows))
		}
	}
	return math.Copysign(math.Sqrt(math.Abs(g)), s.failed-share*s.flows)
}

func (s trials) beyond(share float64) bool {
	return fails(int(s.failed), int(s.flows)) && s.sigmas(share) >= 5
}

func (s trials) alarming() bool {
	return row{RecentFlows: int(s.flows), RecentFailed: int(s.failed)}.failsNow()
}

func (s trials) usual() float64 {
	return min(mostUsual, max(leastUsual, (s.failed+2*math.Sqrt(s.failed)+3)/max(1, s.flows)))
}

func (s course) trials(from, to int) trials {
	return trials{float64(sumOf(s.flows[from:to])), float64(sumOf(s.failed[from:to]))}
}

// failingPart returns the share of the windows with flows, from one on, that lie between their first failure and their last.
func (s course) failingPart(from int) float64 {
	var inside, all float64
	for i := from; i < len(s.flows); i++ {
		if s.flows[i] > 0 {
			if all++; sumOf(s.failed[from:i+1]) > 0 && sumOf(s.failed[i:]) > 0 {
				inside++
			}
		}
	}
	return inside / max(1, all)
}

// coursesInto returns the course of each caller of a service, and which of them met the service itself since a window.
// With meant, it also counts the flows that ended at a proxy on their way there.
func (c *checker) coursesInto(callee string, meant bool, starts []time.Time, since int) (courses map[string]course, direct map[string]bool) {
	courses, direct = map[string]course{}, map[string]bool{}
	c.eachPurpose(starts, func(i int, e edge, p purpose, flows, failed int) {
		if e.callee != callee && (!meant || !slices.Contains(strings.Fields(p.targets), callee)) {
			return
		}
		if courses[e.caller].flows == nil {
			courses[e.caller] = newCourse(len(starts))
		}
		courses[e.caller].add(i, flows, failed)
		direct[e.caller] = direct[e.caller] || i >= since && (p.way == "" || failed > 0)
	})
	return courses, direct
}

// beyondChance reports whether a pair's failures in the recent windows are more than chance, alone or with its peers'.
// If they are too few for an alarm, that takes five minutes of them, or its peers' outage and more than one.
func (c *checker) beyondChance(h rowName, meant purpose, picked course, recent []time.Time, few bool) bool {
	const lately, end = earlierWindows, earlierWindows + latelyWindows
	starts, first := make([]time.Time, end), end-len(recent)
	for i := range starts {
		starts[i] = recent[0].Add(time.Duration(i-first) * windowLength)
	}
	spellOf := func(s course, now, five trials) (during trials, goesOn bool) {
		spell, _ := course{s.flows[lately:], s.failed[lately:]}.row(h, starts[lately:], 0)
		return trials{five.failed + math.Round((five.flows-five.failed)*s.failingPart(lately)), five.failed},
			spell.Since.Before(recent[0]) && now.sigmas(mostUsual) >= min(3, -now.sigmas(five.failed/five.flows))
	}
	judge := func(s course, now, five, earlier trials) bool {
		during, goesOn := spellOf(s, now, five)
		return now.alarming() &&
			(now.beyond(earlier.usual()) || now.beyond(five.plus(trials{-now.flows, -min(now.failed, five.failed)}).usual()) ||
				five.plus(earlier).beyond(mostUsual) && five.failed+earlier.failed == five.flows+earlier.flows ||
				goesOn && (during.beyond(earlier.usual()) || during.beyond(leastUsual) && five.plus(earlier).beyond(mostUsual)))
	}
	courses, direct := c.coursesInto(append(strings.Fields(meant.targets), h.callee)[0], meant.targets != "", starts, lately)
	all, pools := course{make([]int, end), make([]int, end)}, [2]trials{}
	for caller, s := range courses {
		for i := 0; i < end && direct[caller]; i++ {
			all.flows[i], all.failed[i] = all.flows[i]+s.flows[i], all.failed[i]+s.failed[i]
		}
		for i, part := range []trials{s.trials(first, end), s.trials(lately, end)} {
			if weight := min(part.flows, pooledFlows); direct[caller] && weight > 0 {
				pools[i] = pools[i].plus(trials{weight, weight * part.failed / part.flows})
			}
		}
	}
	pools[0].failed, pools[1].failed = math.Round(pools[0].failed+1e-6), math.Round(pools[1].failed+1e-6)
	own := courses[h.caller]
	if meant.targets != "" {
		own = c.courseOf(meant, starts)
	}
	now, five, withPeers := own.trials(first, end), own.trials(lately, end), judge(all, pools[0], pools[1], trials{})
	if meant.targets == "" { // A row has only the ways that its question picks, and its past has all.
		now = picked.trials(len(picked.flows)-len(recent), len(picked.flows))
	}
	if during, goesOn := spellOf(own, now, five); few {
		return fails(int(five.failed), int(five.flows)) && (goesOn && during.beyond(mostUsual) || withPeers && five.failed > 1)
	}
	return judge(own, now, five, own.trials(0, lately)) || withPeers
}
