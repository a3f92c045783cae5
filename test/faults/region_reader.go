package main

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"
)

// read asks one node about the whole fleet, until the run ends.
func (f *federation) read(r *region, node string) {
	asker := &workload{plan: f.plan, fleet: &fleet{plan: f.plan}}
	known := []string{r.region()}
	for sleep(f.ctx, rand.N(readEvery)) {
		asker.Shared = chance(0.7) // It then names a service. Answers with all rows make most of the record.
		q := asker.anyQuestion()
		if q.To.IsZero() {
			q = question{Path: "whois", Address: border(rand.IntN(f.Regions)).address(rand.IntN(berthCount)).String(), From: q.From}
		} else {
			q = narrowed(q, known)
		}
		e := r.outer.ask(node, q)
		r.outer.record.add(e)
		asker.settledBefore.raise(e.Reply.SettledBefore)
		asker.finalBefore.raise(e.Reply.FinalBefore)
		for _, label := range e.Reply.Regions {
			if label.Reached && !slices.Contains(known, label.Name) {
				known = append(known, label.Name)
			}
		}
	}
}

// readOutages asks a region for the fleet's outages, until the run ends.
func (f *federation) readOutages(r *region, node string) {
	asker := &workload{plan: f.plan, fleet: &fleet{plan: f.plan}}
	for sleep(f.ctx, rand.N(4*readEvery)) {
		r.outer.record.add(r.outer.ask(node, asker.anyOutageQuestion()))
	}
}

// narrowed turns some questions to the borders' services, or to some of the regions.
func narrowed(q question, regions []string) question {
	switch name := pick([]string{depot, guest(rand.IntN(guestCount)), "b-guest1*"}); {
	case q.Callee != "" && chance(0.3):
		q.Callee = name
	case q.Caller != "" && chance(0.3):
		q.Caller = name
	}
	for _, filter := range []*string{&q.Region, &q.CallerRegion, &q.CalleeRegion} {
		if chance(0.12) {
			*filter = pick(regions)
		}
	}
	return q
}

// readAll asks a region about each window of the fleet, once all workloads have ended.
func (f *federation) readAll(r *region) bool {
	end := now()
	for _, other := range f.regions {
		end = earlier(end, other.work.finalBefore.get())
	}
	services := (&fleet{plan: f.plan}).services()
	for at := f.Start; at.Before(end); at = at.Add(windowLength) {
		for _, q := range []question{{Path: "hops"}, {Path: "edges"}, {Path: "outages"}, narrowed(question{Path: "edges", Callee: pick(services)}, []string{r.region()})} {
			q.From, q.To, q.Closing = at, at.Add(windowLength), true
			if !r.readFinalOfFleet(q, end) {
				return false
			}
		}
	}
	return true
}

// readFinalOfFleet records an answer that lacks only the regions that were retired.
func (r *region) readFinalOfFleet(q question, end time.Time) bool {
	return r.await("a final answer for the fleet", func() (bool, string) {
		e := r.outer.ask(r.anyNode(), q)
		lacking := slices.ContainsFunc(e.Reply.Regions, func(l regionLabel) bool { return l.Partial || !l.Reached && !l.Retired })
		final := e.Status == http.StatusOK && !lacking && !e.Reply.FinalBefore.Before(end)
		if final {
			r.outer.record.add(e)
		}
		return final, fmt.Sprint(e.Status, e.Reply.Regions, e.Reply.Warnings)
	})
}
