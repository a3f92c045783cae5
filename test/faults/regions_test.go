package main

import (
	"flag"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/testkit/programtest"
)

var (
	acrossRegions = flag.Bool("across", false, "also run three real regions, for three minutes")
	plantIn       = flag.String("plant-in", "", "with -across: use this record of the same faults, and run nothing")
)

func TestPromisesHoldAcrossRegions(t *testing.T) {
	if !*acrossRegions {
		t.Skip("needs -across")
	}
	record := *plantIn
	if record == "" {
		record = playThreeRegions(t)
	}
	entries, err := readRecord(record)
	if err != nil {
		t.Fatal(err)
	}
	entries = thinEras(entries)
	c := newFleetChecker(entries)
	c.checkFleet(c.outer)
	c.print(os.Stdout)
	if len(c.breaches) > 0 {
		t.Fatal(c.summary())
	}
	outer := append(sample(c.outer), endsOfSilences(c.outer)...)
	for _, p := range fleetPlants {
		t.Run("the checker notices "+p.name, func(t *testing.T) {
			t.Parallel()
			// By chance, the sample may lack the answers that a plant can spoil.
			if !c.notices(p, outer) && !c.notices(p, c.outer) {
				t.Errorf("%q seems kept", p.promise)
			}
		})
	}
	for _, p := range eraPlants {
		t.Run("the checker notices "+p.name, func(t *testing.T) {
			t.Parallel()
			first := slices.DeleteFunc(slices.Clone(entries), func(e entry) bool { return e.Era > 0 && e.Region != border(0).region() })
			if len(newFleetChecker(p.into(first)).breaches[p.promise]) == 0 {
				t.Errorf("%q seems kept", p.promise)
			}
		})
	}
}

// notices reports whether a plant in some sound entries of no era breaks its promise.
func (c *fleetChecker) notices(p plant, outer []entry) bool {
	spoilt := *c
	spoilt.checker, spoilt.tidings, spoilt.sought = blankChecker(c.plan), nil, p.promise
	for _, e := range c.tidings {
		spoilt.tidings = append(spoilt.tidings, &p.into([]entry{*e})[0])
	}
	spoilt.checkFleet(p.into(outer))
	return len(spoilt.breaches[p.promise]) > 0
}

// playThreeRegions returns the record's file. Nodes fail during each fault, so no rule depends on the machine's speed.
func playThreeRegions(t *testing.T) string {
	dir := runDir(t)
	binary, err := programtest.Build(dir)
	o := options{
		plan: plan{
			Regions: 2, Slack: 3 * time.Second, CloseDelay: 2 * time.Second, Silence: time.Hour, PassOver: 8 * time.Second,
			ClockError: 50 * time.Millisecond, Streamed: 20_000,
		},
		binary: binary, dir: filepath.Join(dir, "regions"), recordFile: filepath.Join(dir, "record.jsonl.gz"), serveFlags: "--outage-pause 2s",
		faultNames: "add+kill,one-way+restart,flapping+pause,silent+old-disk,restore+kill,retire+empty-disk",
		shortest:   time.Second, longest: 3 * time.Second, patience: 3 * time.Minute,
	}
	if err == nil {
		err = playRegions(o)
	}
	if err != nil {
		t.Fatal(err)
	}
	return o.recordFile
}

// thinEras leaves out most answers about one region's edges, which take long to check. Those about hops tell the batches' fates.
func thinEras(entries []entry) []entry {
	n := 0
	return slices.DeleteFunc(entries, func(e entry) bool {
		if e.Era == 0 || e.Question == nil || e.Question.Path != "edges" {
			return false
		}
		n++
		return n%7 != 0
	})
}

// endsOfSilences gives the last answer of each, which may be the only one that has to name the source.
func endsOfSilences(entries []entry) (ends []entry) {
	for _, silence := range entries {
		for i := 0; i < len(entries) && silence.Silenced != ""; i++ {
			if entries[i].Question != nil && entries[i].Done.Equal(silence.Done) {
				ends = append(ends, entries[i])
			}
		}
	}
	return ends
}

// into gives a spoilt copy of some entries.
func (p plant) into(good []entry) []entry {
	entries := make([]entry, len(good))
	for i := range entries {
		e := good[i].clone()
		if e.Reply.Regions = slices.Clone(e.Reply.Regions); e.Tiding != nil {
			e.Tiding = new(*e.Tiding)
		}
		p.spoil(&e)
		entries[i] = e
	}
	return entries
}

func forFleet(e *entry) bool { return len(e.Reply.Regions) > 1 }

func lacksRegion(e *entry) bool {
	return slices.ContainsFunc(e.Reply.Regions, func(l regionLabel) bool { return !l.Reached })
}

func eachLabel(change func(*regionLabel)) func(*entry) bool {
	return when(forFleet, func(e *entry) {
		for i := range e.Reply.Regions {
			change(&e.Reply.Regions[i])
		}
	})
}

func withoutLabels(drop func(regionLabel) bool) func(*entry) bool {
	return when(forFleet, func(e *entry) { e.Reply.Regions = slices.DeleteFunc(e.Reply.Regions, drop) })
}

func eachPlacedEdge(change func(*row)) func(*entry) bool {
	return when(func(e *entry) bool { return e.Question != nil }, func(e *entry) {
		for i := range e.Reply.Edges {
			e.Reply.Edges[i].Regions = slices.Clone(e.Reply.Edges[i].Regions)
			change(&e.Reply.Edges[i])
		}
	})
}

func eachTiding(kind tidingKind, change func(*entry)) func(*entry) bool {
	return when(func(e *entry) bool { return e.Tiding != nil && e.Tiding.Kind == kind }, change)
}

func takeBack(e *entry) {
	e.Reply.SettledBefore, e.Reply.FinalBefore = e.Reply.SettledBefore.Add(-2*windowLength), e.Reply.FinalBefore.Add(-2*windowLength)
}

var fleetPlants = []plant{
	{"a lost region that makes nothing partial", "regions-named", when(lacksRegion, func(e *entry) { e.Reply.Partial = false })},
	{"a lost region that no warning names", "regions-named", withoutWarning("partial")},
	{"a lost region that is not awaited", "regions-named", when(lacksRegion, func(e *entry) { e.Reply.Awaited = nil })},
	{"a lost region that is called reached", "regions-named", eachLabel(func(l *regionLabel) { l.Reached = !l.Retired })},
	{"a lost region that is not listed", "regions-named", withoutLabels(func(l regionLabel) bool { return !l.Reached && !l.Retired })},
	{"a retired region that is not missed", "regions-named", withoutLabels(func(l regionLabel) bool { return l.Retired })},
	{"watermarks that pass a region's", "least-watermarks", eachLabel(func(l *regionLabel) { l.FinalBefore = l.FinalBefore.Add(-windowLength) })},
	{"watermarks that go back in a cut", "never-back", when(lacksRegion, takeBack)},
	{"a restore that takes watermarks back with no warning", "never-back", withoutWarning("restored")},
	{"a restore that keeps less than its backup", "region-pairs", eachTiding(eraRestored, func(e *entry) { e.Tiding.At = e.Sent })},
	{"a region that counts twice", "final-exact", eachPlacedEdge(func(r *row) { r.Flows += r.Regions[0].Flows })},
	{"rows that are final before the fleet is", "final-exact", eachPlacedEdge(func(r *row) { r.Provisional, r.ProvisionalFlows = false, 0 })},
	{"a partial answer that lacks a reached region's flows", "coverage", when(lacksRegion, func(e *entry) { e.Reply.Hops = nil })},
	{"a confirmed ghost from another region", "confirmed", eachPlacedEdge(func(r *row) { r.Confirmed = r.Confirmed || r.Regions[0].Caller != r.Regions[0].Callee })},
	{"pairs of regions that don't add up", "region-pairs", eachPlacedEdge(func(r *row) { r.Regions = r.Regions[:1] })},
	{"a callee in its caller's region", "region-pairs", eachPlacedEdge(func(r *row) { r.Regions[0].Callee = r.Regions[0].Caller })},
	{"a filter by region that is ignored", "region-pairs", when(forFleet, func(e *entry) {
		e.Question = new(*e.Question)
		e.Question.CalleeRegion = e.Region
	})},
	{"another region's silent source that is not awaited", "awaited", when(forFleet, func(e *entry) { e.Reply.Awaited = nil })},
	{"a wrong holder in another region", "whois", when(func(e *entry) bool { return !strings.HasPrefix(e.Reply.Workload, e.Region) }, func(e *entry) { e.Reply.Service = depot })},
	{"a region's outages that the fleet lacks", "outage-listed", when(forFleet, func(e *entry) {
		e.Reply.Outages = slices.DeleteFunc(e.Reply.Outages, func(o outage) bool { return slices.Contains(o.Regions, border(1).region()) })
	})},
	{"a victim in the wrong region", "victims-true", eachVictim(forFleet, func(v *victim) { v.Region = border(0).region() })},
	{"a final outage that one region tells differently", "outage-final", eachOutage(func(e *entry) bool { return e.Region == border(1).region() }, func(o *outage) { o.Calls++ })},
	{"a sound fleet that lacks a region", "undisturbed", eachTiding(peerCut, func(e *entry) { e.Tiding.Kind = fleetSound })},
	{"a question that waits for a lost region", "fleet-waits", func(e *entry) bool {
		if lacksRegion(e) {
			e.Sent = e.Sent.Add(-answerWithin)
		}
		return eachTiding(peerCut, func(e *entry) { e.Tiding.Kind = nodesSound })(e)
	}},
}

var eraPlants = []plant{
	{"a retired region's leases that end at another time", "final-exact", eachTiding(peerRetired, func(e *entry) { e.Tiding.At = e.Tiding.At.Add(windowLength) })},
	{"an added region's leases that count too late", "final-exact", eachTiding(peerAdded, func(e *entry) { e.Done = e.Done.Add(-time.Hour) })},
	{"an export with a wrong owner", "export-recomputes", eachTiding(eraExported, func(e *entry) { e.Tiding.Text = strings.ReplaceAll(e.Tiding.Text, "/b-guest1", "/b-guest2") })},
	{"an acknowledgement that waits for a lost region", "undisturbed", func(e *entry) bool {
		if e.Batch != nil {
			e.Status, e.Done = noAnswer, e.Sent.Add(writeTimeout)
		}
		return eachTiding(peerCut, func(e *entry) { e.Tiding.Kind = nodesSound })(e)
	}},
}
