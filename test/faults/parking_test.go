package main

import (
	"flag"
	"slices"
	"strings"
	"testing"
	"time"
)

var withParking = flag.Bool("parking", false, "also run a real cluster with silent lease sources, for two minutes")

func TestPromisesHoldWhileFlowsAreParked(t *testing.T) {
	if !*withParking {
		t.Skip("needs -parking")
	}
	playAndPlant(t, parkingPlants, options{
		plan: plan{
			Slack: 3 * time.Second, CloseDelay: 2 * time.Second, Silence: time.Hour, PassOver: 8 * time.Second,
			ClockError: 50 * time.Millisecond, Heavy: true, Streamed: 200_000,
		},
		serveFlags: "--outage-pause 2s",
		faultNames: "parked:move-giver,parked:pause,parked:empty-disk,returning:old-disk,parked:kill-all,returning:kill,parked:backup,returning:empty-disk",
		shortest:   time.Second, longest: 3 * time.Second, patience: 2 * time.Minute,
	})
}

func parkedAnswer(e *entry) bool { return e.Question != nil && e.Reply.Parking != nil }

func eachEdgeBesideParked(change func(*row)) func(*entry) bool {
	return when(parkedAnswer, func(e *entry) {
		for i := range e.Reply.Edges {
			change(&e.Reply.Edges[i])
		}
	})
}

// lateForTheFirstParkedWindow goes by the last answer before each batch.
func lateForTheFirstParkedWindow() func(*entry) bool {
	var last reply
	return func(e *entry) bool {
		if e.Plan != nil || !e.Reply.To.IsZero() {
			last = e.Reply
		}
		if e.Intent != straggling || e.Reply.Status != "saved" || !last.fixedBefore().After(last.SettledBefore) {
			return false
		}
		e.Status, e.Reply.Status, e.Reply.ClosedBefore = 202, "late", last.SettledBefore.Add(windowLength)
		return true
	}
}

var parkingPlants = []plant{
	{"a previous tenant that parked flows confirm", "confirmed", eachEdgeBesideParked(func(r *row) {
		r.Confirmed = r.Confirmed || r.ParkedFlows > 0 && strings.Contains(r.Caller, "lodger")
	})},
	{"a new caller elsewhere that stays unconfirmed", "outside-confirmed", eachEdgeBesideParked(func(r *row) {
		r.Confirmed = r.Confirmed && !strings.Contains(r.Caller, "lodger")
	})},
	{"flows in doubt that are not called parked", "only-doubt-parked", eachEdgeBesideParked(func(r *row) { r.ParkedFlows = 0 })},
	{"flows elsewhere that are parked", "only-doubt-parked", eachEdgeBesideParked(func(r *row) { r.ParkedFlows = r.Flows })},
	{"parked flows that are not provisional", "parked-labels", eachEdgeBesideParked(func(r *row) { r.Provisional = false })},
	{"parked flows with no word of parking", "parked-labels", when(parkedAnswer, func(e *entry) { e.Reply.Parking = nil })},
	{"parking with no warning", "parked-labels", withoutWarning("flows_parked")},
	{"parking for nobody", "parked-labels", when(func(e *entry) bool { return e.Question != nil }, func(e *entry) { e.Reply.Awaited = nil })},
	{"a silence in which nothing is parked", "parked-labels", when(parkedAnswer, func(e *entry) { e.Reply.Edges, e.Reply.Relays = nil, nil })},
	{"parked flows that leave the totals", "conservation", eachEdgeBesideParked(func(r *row) { r.Flows -= r.ParkedFlows })},
	{"parked markers that count twice", "coverage", when(parkedAnswer, func(e *entry) { e.Reply.Hops = append(e.Reply.Hops, e.Reply.Hops...) })},
	{"a watermark that passes parked flows", "nothing-early", when(parkedAnswer, func(e *entry) { e.Reply.SettledBefore = e.Reply.Parking.FixedBefore })},
	{"a flow that is late for a window with parked ones", "nothing-early", lateForTheFirstParkedWindow()},
	{"a silent source that is not awaited", "awaited", when(parkedAnswer, func(e *entry) {
		e.Reply.Awaited = slices.DeleteFunc(slices.Clone(e.Reply.Awaited), func(a awaited) bool { return strings.HasSuffix(a.Source, annexSource) })
	})},
}
