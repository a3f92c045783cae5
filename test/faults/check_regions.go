package main

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"
)

// A fleetChecker compares the record of several regions with the promises. Each era is first checked as the run of one
// cluster, by all those rules, with the borders' leases added to its own. The fleet's answers must then be sums of eras.
type fleetChecker struct {
	*checker // It has only the plan and the report.
	eras     []*era
	outer    []entry // Those of no era.
	tidings  []*entry
	restarts []period                           // In which some node was catching up.
	wardens  map[string]map[statement]time.Time // What each region's has had acknowledged.
	sums     map[string]*checker
	sought   string // If set, the first breach of this promise is enough.
}

// An era is one workload of one region.
type era struct {
	origin
	*checker
	entries []entry
	export  *entry
	placed  *checker // See place.
}

func checkRegions(entries []entry) report {
	c := newFleetChecker(entries)
	c.checkFleet(c.outer)
	return c.report
}

// newFleetChecker checks the eras.
func newFleetChecker(entries []entry) *fleetChecker {
	c := &fleetChecker{checker: blankChecker(*entries[0].Plan), wardens: map[string]map[statement]time.Time{}}
	for i, e := range entries {
		if e.Restarted {
			c.restarts = append(c.restarts, period{e.Sent, e.Sent.Add(2 * freshness)})
		}
		if e.Plan != nil && e.Era > 0 {
			c.eras = append(c.eras, &era{origin: e.origin})
		}
		switch at := slices.IndexFunc(c.eras, func(a *era) bool { return a.origin == e.origin }); {
		case at >= 0:
			c.eras[at].take(e)
		case e.Tiding != nil:
			c.tidings = append(c.tidings, &entries[i])
		default:
			c.outer = append(c.outer, e)
		}
	}
	for b := range border(c.Regions) {
		c.wardens[b.region()] = c.checkLeases(slices.DeleteFunc(slices.Clone(c.outer), func(e entry) bool { return e.Leases == nil || e.Leases.Source != b.source() }))
	}
	var all sync.WaitGroup
	for _, a := range c.eras {
		all.Go(func() { c.checkEra(a) })
	}
	all.Wait()
	for _, a := range c.eras {
		addAll(c.counts, a.counts, nil)
		for promise, breaches := range a.breaches {
			for _, text := range breaches {
				c.breaches[promise] = append(c.breaches[promise], fmt.Sprintf("in %s alone, %s", a.Region, text))
			}
		}
	}
	return c
}

// take adds an entry, as one cluster would have given it.
func (a *era) take(e entry) {
	if e.Tiding != nil {
		a.export = &e
		return
	}
	e.Reply.lowerToWindows()
	if e.Question != nil && e.Question.Path == "whois" && e.Reply.warns("partial") {
		e.Reply.Stale = false // It has asked every region for its networks.
	}
	e.Reply.Failing = slices.Clone(e.Reply.Failing)
	for i := range e.Reply.Failing {
		e.Reply.Failing[i].Regions = nil
	}
	a.entries = append(a.entries, e)
}

func (c *fleetChecker) checkEra(a *era) {
	copied := map[statement]time.Time{}
	for b := range border(c.Regions) {
		scope := leaseRequest{Source: b.source(), Scope: []string{allBorders}}
		if b.region() == a.Region {
			maps.Copy(copied, c.wardens[a.Region])
		} else {
			scope = leaseRequest{Source: copySource(b.region()), Scope: []string{b.ranges()}}
			maps.Copy(copied, c.copyOf(b, a))
		}
		a.entries = append(a.entries, entry{Sent: c.Start, Status: neverSent, Leases: &scope})
	}
	for _, t := range c.tidings {
		if t.Tiding.Kind == nodesSound { // So no acknowledgement, and no answer about the region alone, may wait for a link.
			a.entries = append(a.entries, entry{Sent: t.Sent, Done: t.Done, Calm: true})
		}
	}
	a.checker = checkWith(a.entries, func(own map[statement]time.Time, claimed map[place][]heldClaim) *model {
		maps.Copy(copied, own)
		m := newModel(copied, claimed)
		m.rangeless = a.exportedDoubts()
		return m
	})
	a.findClosedPorts() // The fleet's checks only read an era.
	a.tollOf(callerPath{}, a.Start, a.endOf(time.Time{}))
	a.place()
	a.checkConfirmedByPlace()
	if a.export != nil { // If not, the era never ended, which has broken another promise.
		a.checkExport(a.export, a.entries)
	}
}

// told returns the first tiding of a kind from one region about another, or nil.
func (c *fleetChecker) told(kind tidingKind, region, peer string) *entry {
	if i := slices.IndexFunc(c.tidings, func(t *entry) bool { return t.Region == region && t.Tiding.Kind == kind && t.Tiding.Peer == peer }); i >= 0 {
		return c.tidings[i]
	}
	return nil
}

// copyOf gives the leases of a border as another region must go by them. They count from a time that is no later than the
// adding, which its export tells, until the start of the window that they had reached at the retirement.
func (c *fleetChecker) copyOf(b border, a *era) map[statement]time.Time {
	added := c.told(peerAdded, a.Region, b.region())
	if added == nil {
		return nil
	}
	since := a.copiedSince(b.region(), windowOf(added.Done))
	whole := statement{event{Kind: "acquire", Time: since, Workload: "nobody", Service: unattributed}, site{}.place(b.ranges()), b.source()}
	copied := map[statement]time.Time{whole: since}
	for s, effective := range c.wardens[b.region()] {
		if s.place.prefix.String() != allBorders {
			copied[s] = later(effective, since)
		}
	}
	if retired := c.told(peerRetired, a.Region, b.region()); retired != nil {
		until := windowOf(retired.Tiding.At)
		// These go first, since a tenant's own release may equal the one that is added.
		maps.DeleteFunc(copied, func(s statement, _ time.Time) bool { return !s.Time.Before(until) })
		for _, s := range slices.Collect(maps.Keys(copied)) {
			if s.Kind == "acquire" {
				copied[statement{event{Kind: "release", Time: until, Workload: s.Workload}, s.place, s.source}] = time.Time{}
			}
		}
	}
	return copied
}

// checkFleet checks the entries that belong to no era.
func (c *fleetChecker) checkFleet(outer []entry) {
	c.sums = map[string]*checker{}
	var answers []*entry
	for i := range outer {
		switch e := &outer[i]; {
		case e.Broken != nil:
			c.breach(e.Broken.Code, e, "%s", e.Broken.Message)
		case e.Fault != "" && e.Fault[0] != ' ':
			c.counts["faults of regions"]++
		case e.Silenced != "":
			c.checkSilence(e, slices.DeleteFunc(slices.Clone(outer), func(a entry) bool { return a.Question != nil && !a.Reply.label(e.Region).Reached }))
		case e.Question != nil && e.Status == http.StatusOK && e.Question.Path == "whois":
			c.checkFarWhois(e)
		case e.Question != nil && e.Status == http.StatusOK:
			answers = append(answers, e)
		case e.Question != nil || e.Leases != nil:
			c.checkStatus(e)
		}
	}
	c.checkNeverBack(answers)
	c.checkFleetWaits(answers)
	c.checkFleetsFinalOutages(answers)
	for _, e := range answers {
		if len(c.breaches[c.sought]) > 0 {
			return
		}
		c.checkNamed(e)
		c.checkSum(e)
	}
	if c.counts["fleet: answers at the end"] == 0 {
		c.breach("recovery", &outer[len(outer)-1], "the record has no closing answers for the fleet")
	}
}

// label gives a region's in an answer, or the zero one.
func (r *reply) label(region string) regionLabel {
	if i := slices.IndexFunc(r.Regions, func(l regionLabel) bool { return l.Name == region }); i >= 0 {
		return r.Regions[i]
	}
	return regionLabel{}
}

// A stint is the windows of an era that its region still has: all, or those before a time.
type stint struct {
	*era
	before time.Time
}

func (s stint) has(window time.Time) bool { return s.before.IsZero() || window.Before(s.before) }

// stints gives those that a region had while an entry was under way. It is false if that changed meanwhile.
func (c *fleetChecker) stints(region string, e *entry) (stints []stint, sure bool) {
	restores := slices.DeleteFunc(slices.Clone(c.tidings), func(t *entry) bool { return t.Region != region || t.Tiding.Kind != eraRestored })
	for _, a := range c.eras {
		switch {
		case a.Region != region:
		case a.Era > len(restores) || e.Done.Before(restores[a.Era-1].Sent):
			return append(stints, stint{era: a}), true
		case e.made().Before(restores[a.Era-1].Sent):
			return nil, false
		default:
			stints = append(stints, stint{a, restores[a.Era-1].Tiding.At})
		}
	}
	return stints, true
}

// checkFarWhois holds the holder of any border's berth to the leases that the asked region goes by.
func (c *fleetChecker) checkFarWhois(e *entry) {
	stints, _ := c.stints(e.Region, e)
	if n := len(stints); n > 0 && stints[n-1].before.IsZero() {
		(&checker{plan: stints[n-1].plan, model: stints[n-1].model, report: c.report}).checkWhois(e)
	}
}
