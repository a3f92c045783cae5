package main

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/testkit/programtest"
)

// TestPromisesHoldThroughFaults takes about a minute. It leaves out the faults that need root.
func TestPromisesHoldThroughFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("runs a real cluster for a minute")
	}
	playAndPlant(t, slices.Concat(plants, verdictPlants), options{
		plan:          plan{Slack: 3 * time.Second, CloseDelay: 2 * time.Second, Silence: time.Hour, ClockError: 50 * time.Millisecond, Heavy: true, Streamed: 20_000},
		leastRefusals: 30, untilFinalOutage: true, serveFlags: "--outage-pause 2s", faultNames: "move-giver,slow-clock,kill,pause,old-disk-alone,empty-disk,damaged-disk,kill-all",
		shortest: time.Second, longest: 3 * time.Second, patience: 2 * time.Minute,
	})
}

// playAndPlant checks a run's record, and then that the checker notices each plant in it.
func playAndPlant(t *testing.T, plants []plant, o options) {
	dir := runDir(t)
	binary, err := programtest.Build(dir)
	if err != nil {
		t.Fatal(err)
	}
	o.binary, o.dir, o.recordFile = binary, filepath.Join(dir, "nodes"), filepath.Join(dir, "record.jsonl.gz")
	if err := playLocal(o); err != nil {
		t.Fatal(err)
	}
	entries, err := readRecord(o.recordFile)
	if err != nil {
		t.Fatal(err)
	}
	r := check(entries)
	if r.print(os.Stdout); len(r.breaches) > 0 {
		t.Error(r.summary())
	}
	few := sample(entries)
	ofFew := check(few)
	for _, p := range plants {
		t.Run("the checker notices "+p.name, func(t *testing.T) {
			t.Parallel()
			// By chance, the sample may lack the answers that a plant can spoil.
			if !p.isNoticed(few, ofFew) && !p.isNoticed(entries, r) {
				t.Errorf("%q seems kept", p.promise)
			}
		})
	}
}

// sample shortens a record, which is checked again for each plant. It leaves out the export. It keeps all the writes, one
// node's closing answers, the few that admit doubt, a third of those with refusals, and a tenth of the other answers about ranges.
func sample(entries []entry) (kept []entry) {
	var last string
	for _, e := range entries {
		if e.Question != nil {
			last = e.Node
		}
	}
	for i, e := range entries {
		if q := e.Question; q == nil && e.Tiding == nil || q != nil && (q.To.IsZero() || q.Closing && e.Node == last || !q.Closing && (i%10 == 0 || e.Reply.warns("not_observed", "leases_pending")) ||
			i%3 == 0 && slices.ContainsFunc(e.Reply.Failing, func(r row) bool { return r.VirtualIP })) {
			kept = append(kept, e)
		}
	}
	return kept
}

// clone copies all that a plant may change.
func (e entry) clone() entry {
	if e.Batch != nil {
		b := *e.Batch
		b.Flows, e.Batch = slices.Clone(b.Flows), &b
	}
	if e.Leases != nil {
		l := *e.Leases
		l.Events, l.Claims, e.Leases = slices.Clone(l.Events), slices.Clone(l.Claims), &l
	}
	r := &e.Reply
	r.Late, r.Warnings, r.Failing = slices.Clone(r.Late), slices.Clone(r.Warnings), slices.Clone(r.Failing)
	r.Hops, r.Edges, r.Sources, r.Windows = slices.Clone(r.Hops), slices.Clone(r.Edges), slices.Clone(r.Sources), slices.Clone(r.Windows)
	r.Possible, r.Outages, r.summed = slices.Clone(r.Possible), slices.Clone(r.Outages), nil
	for i := range r.Outages {
		r.Outages[i].Victims = slices.Clone(r.Outages[i].Victims)
	}
	for i := range r.Windows {
		r.Windows[i].Notices = slices.Clone(r.Windows[i].Notices)
	}
	return e
}

// A plant is a lie to put into a good record. spoil reports whether it could use the entry.
type plant struct {
	name, promise string
	spoil         func(e *entry) bool
}

func (p plant) isNoticed(good []entry, before report) bool {
	return len(check(p.into(good)).breaches[p.promise]) > len(before.breaches[p.promise])
}

func finalRows(e *entry, rows []row) bool {
	return len(rows) > 0 && e.Question != nil && e.Question.Closing
}

func openHops(e *entry) bool {
	return len(e.Reply.Hops) > 0 && e.Reply.To.After(e.Reply.SettledBefore) && !e.Reply.Stale
}

func isMarker(r row) bool { return strings.HasSuffix(r.Callee, "tally") }

// when makes a spoil function from a condition and a change.
func when(can func(e *entry) bool, change func(e *entry)) func(*entry) bool {
	return func(e *entry) bool {
		if !can(e) {
			return false
		}
		change(e)
		return true
	}
}

func finalHops(e *entry) bool  { return finalRows(e, e.Reply.Hops) }
func finalEdges(e *entry) bool { return finalRows(e, e.Reply.Edges) }
func saved(e *entry) bool      { return e.Reply.Status == "saved" && e.Intent == "" && e.Batch.Seq == 7 }
func late(e *entry) bool       { return e.Reply.Status == "late" }
func repeated(e *entry) bool   { return e.Reply.Status == "duplicate" }

func added(e *entry) bool { return e.Added != nil }

func listing(e *entry) bool { return len(e.Reply.Sources) > 1 }

func withoutNotice(code string) func(*entry) bool {
	return when(finalHops, func(e *entry) {
		for i, w := range e.Reply.Windows {
			e.Reply.Windows[i].Notices = slices.DeleteFunc(w.Notices, func(n coded) bool { return n.Code == code })
		}
	})
}

func withoutWarning(code string) func(*entry) bool {
	return when(func(e *entry) bool { return e.Reply.warns(code) }, func(e *entry) {
		e.Reply.Warnings = slices.DeleteFunc(e.Reply.Warnings, func(w coded) bool { return w.Code == code })
	})
}

func openEdges(e *entry) bool {
	return len(e.Reply.Edges) > 0 && e.Question != nil && e.Reply.To.After(e.Reply.SettledBefore)
}

func eachOpenEdge(change func(*row)) func(*entry) bool {
	return when(openEdges, func(e *entry) {
		for i := range e.Reply.Edges {
			change(&e.Reply.Edges[i])
		}
	})
}

func at(s stage, change func(*reply)) func(*entry) bool {
	return when(func(e *entry) bool { return e.Sequel == s }, func(e *entry) { change(&e.Reply) })
}

func eachEvent(change func(*event)) func(*entry) bool {
	return when(func(e *entry) bool { return e.Leases != nil }, func(e *entry) {
		for i := range e.Leases.Events {
			change(&e.Leases.Events[i])
		}
	})
}

func eachClaim(change func(*sentClaim)) func(*entry) bool {
	return when(func(e *entry) bool { return e.Leases != nil }, func(e *entry) {
		for i := range e.Leases.Claims {
			change(&e.Leases.Claims[i])
		}
	})
}

func eachRecord(change func(*flow)) func(*entry) bool {
	return when(func(e *entry) bool { return e.Batch != nil }, func(e *entry) {
		for i := range e.Batch.Flows {
			change(&e.Batch.Flows[i])
		}
	})
}

var plants = []plant{
	{"a claim that is not retracted", "final-exact", when(func(e *entry) bool { return e.Leases != nil }, func(e *entry) {
		e.Leases.Claims = slices.DeleteFunc(e.Leases.Claims, func(c sentClaim) bool { return c.Sure.From.IsZero() })
	})},
	{"a possible claim that is taken for sure", "final-exact", eachClaim(func(c *sentClaim) { c.Sure = cmp.Or(c.Possible, c.Sure) })},
	{"a claim that does not yield", "final-exact", eachClaim(func(c *sentClaim) { c.Yields = "" })},
	{"a front whose port is not kept", "final-exact", eachClaim(func(c *sentClaim) { c.Role = "" })},
	{"a prompt claim called too late", "nothing-early", when(
		func(e *entry) bool { return e.Leases != nil && len(e.Leases.Claims) > 0 },
		func(e *entry) { e.Reply.TooLateClaims = []verdict{{}} })},
	{"a witness that is counted", "final-exact", eachRecord(func(f *flow) { f.Kind = "" })},
	{"hidden witnesses", "witnessed-callers", when(finalEdges, func(e *entry) { e.Reply.Possible = nil })},
	{"a translated witness that names a caller", "witnessed-callers", eachRecord(func(f *flow) { f.Translated = false })},
	{"a failed witness that a good flow matches", "witnessed-callers", eachRecord(func(f *flow) { f.Failed = f.Failed && f.Kind == "" })},
	{"an undirected flow with a direction", "witnessed-callers", when(finalEdges, func(e *entry) {
		e.Reply.Possible = slices.DeleteFunc(e.Reply.Possible, func(p possibleCaller) bool { return p.Reason == undirected && p.Caller < p.Callee })
	})},
	{"a witness that stops at the front", "witnessed-callers", when(finalEdges, func(e *entry) {
		e.Reply.Possible = slices.DeleteFunc(e.Reply.Possible, func(p possibleCaller) bool { return strings.HasSuffix(p.Callee, "backend") })
	})},
	{"a lost flow", "final-exact", when(finalHops, func(e *entry) { e.Reply.Hops[0].Flows-- })},
	{"a flow counted twice", "final-exact", when(finalEdges, func(e *entry) { e.Reply.Edges[0].Flows++ })},
	{"a wrong middlebox", "final-exact", when(finalEdges, func(e *entry) { e.Reply.Edges[0].Via = []string{"x"} })},
	{"missing relays", "final-exact", when(finalEdges, func(e *entry) { e.Reply.Relays = nil })},
	{"an ignored release", "final-exact", when(
		func(e *entry) bool { return e.Leases != nil },
		func(e *entry) {
			e.Leases.Events = slices.DeleteFunc(e.Leases.Events, func(ev event) bool { return ev.Kind == "release" })
		})},
	{"an ignored range", "final-exact", eachEvent(func(ev *event) {
		if strings.HasSuffix(ev.Address, "/24") {
			ev.Address = "240.255.0.0/24"
		}
	})},
	{"a reserved range that is named", "final-exact", eachEvent(func(ev *event) {
		if ev.Service == unattributed {
			ev.Service = "internet"
		}
	})},
	{"a lease that a rival ends", "final-exact", eachEvent(func(ev *event) { ev.UntilReleased = false })},
	{"flows charged to another network", "final-exact", when(func(e *entry) bool { return e.Batch != nil }, func(e *entry) { e.Batch.site = site{} })},
	{"an owner from another network", "whois", when(
		func(e *entry) bool { return e.Question != nil && e.Question.Network != "" },
		func(e *entry) {
			e.Question = &question{Path: "whois", Address: e.Question.Address, From: e.Question.From}
		})},
	{"a failed flow that is called good", "failed-exact", when(finalEdges, func(e *entry) { e.Reply.Edges[0].Failed-- })},
	{"a good flow that is called failed", "failed-exact", when(finalHops, func(e *entry) { e.Reply.Hops[0].Failed++ })},
	{"failures that an open window drops", "failed-exact", when(openHops, func(e *entry) {
		for i, r := range e.Reply.Hops {
			if isMarker(r) && r.Provisional {
				e.Reply.Hops[i].Failed = 0
			}
		}
	})},
	{"a late flow that is called failed", "failed-exact", func(e *entry) bool {
		if finalHops(e) {
			e.Reply.Late = append(e.Reply.Late, row{Caller: "x", Callee: "y", Flows: 1, Failed: 1})
		}
		return true
	}},
	{"hidden quiet callers", "quiet-callers", when(finalEdges, func(e *entry) { e.Reply.Quiet = nil })},
	{"a quiet caller that never called", "quiet-callers", when(finalEdges, func(e *entry) { e.Reply.Quiet = []quietCaller{{Caller: "x"}} })},
	{"an all-clear for time that nobody watched", "not-observed", withoutWarning("not_observed")},
	{"an all-clear while leases may come", "leases-pending", withoutWarning("leases_pending")},
	{"doubt of time that was watched", "no-false-warning", when(finalHops, func(e *entry) { e.Reply.Warnings = []coded{{Code: "not_observed"}} })},
	{"a conflict that never was", "no-false-warning", eachEvent(func(ev *event) { ev.UntilReleased = false })},
	{"a conflict that goes unnoticed", "notices", withoutNotice("conflicting_leases")},
	{"a gap between runs that goes unnoticed", "notices", func(e *entry) bool {
		if e.Batch != nil {
			e.Batch.Lost = 0
		}
		return withoutNotice("flows_lost")(e)
	}},
	{"a refused batch that counts", "final-exact", when(
		func(e *entry) bool { return e.Batch != nil && e.Batch.Seq%10 == 7 },
		func(e *entry) { e.Status, e.RetryAfter, e.Reply = 429, "1", reply{Error: coded{Code: "overloaded"}} })},
	{"part of an unknown batch", "final-exact", when(
		func(e *entry) bool { return e.Batch != nil && e.Batch.Seq%10 == 7 && len(e.Batch.Flows) > 0 },
		func(e *entry) {
			e.Status, e.Batch.Flows = noAnswer, append(e.Batch.Flows, e.Batch.Flows[len(e.Batch.Flows)/2])
		})},
	{"a fresh answer that lacks batches", "coverage", when(openHops, func(e *entry) { e.Reply.Hops = slices.DeleteFunc(e.Reply.Hops, isMarker) })},
	{"an open window that counts twice", "coverage", when(openHops, func(e *entry) { e.Reply.Hops = append(e.Reply.Hops, e.Reply.Hops...) })},
	{"flows from nowhere", "conservation", when(openHops, func(e *entry) { e.Reply.Hops[0].Flows += 1e6 })},
	{"a count of zero", "positive-counts", when(openHops, func(e *entry) { e.Reply.Hops[0].Flows = 0 })},
	{"an early watermark", "nothing-early", when(openHops, func(e *entry) { e.Reply.SettledBefore = e.Done.Add(time.Second) })},
	{"a prompt batch called late", "nothing-early", when(saved, func(e *entry) { e.Status, e.Reply.Status = 202, "late" })},
	{"a repeat saved again", "same-verdict", when(repeated, func(e *entry) { e.Reply.Status = "saved" })},
	{"a late batch with no closed time", "closed-before", when(late, func(e *entry) { e.Reply.ClosedBefore = time.Time{} })},
	{"a whole batch kept out for its stragglers", "final-exact", when(late, func(e *entry) { e.Reply.ClosedBefore = windowOf(e.Done).Add(windowLength) })},
	{"a window that closed early", "nothing-early", when(late, func(e *entry) { e.Reply.ClosedBefore = windowOf(e.Done).Add(windowLength) })},
	{"a repeat with another closed time", "same-verdict", when(late, func(e *entry) { e.Reply.ClosedBefore = e.Done })},
	{"a wrong late row", "late-once", when(finalHops, func(e *entry) { e.Reply.Late = e.Reply.Hops })},
	{"a partial answer called final", "labels", when(finalHops, func(e *entry) { e.Reply.Partial = true })},
	{"a missing warning", "no-false-all-clear", when(openHops, func(e *entry) { e.Reply.Stale, e.Reply.Warnings = true, nil })},
	{"a confirmed ghost", "confirmed", when(finalEdges, func(e *entry) {
		e.Reply.Edges[0] = row{Caller: "ghost", Callee: "x", Flows: 1, Confirmed: true}
	})},
	{"a path that another path of its pair vouches for", "confirmed", when(finalEdges, func(e *entry) { e.Reply.Edges[0].Via = []string{"x"} })},
	{"an edge that only open windows confirm", "confirmed", eachOpenEdge(func(r *row) { r.Confirmed = true })},
	{"an edge that the hour before fails to confirm", "confirmed", eachOpenEdge(func(r *row) { r.Confirmed = r.Flows > r.ProvisionalFlows })},
	{"a status that goes back", "never-back", when(
		func(e *entry) bool { return e.Polled && e.Sent.Second()%2 == 0 },
		func(e *entry) { e.Reply.FinalBefore = e.Reply.FinalBefore.Add(-windowLength) })},
	{"a source that is not told to list", "after-restore", at(unlisted, func(r *reply) { r.MustList = false })},
	{"stale leases that settle", "after-restore", at(waiting, func(r *reply) { r.SettledBefore = r.To })},
	{"stale leases with no warning", "after-restore", at(waiting, func(r *reply) { r.Warnings = nil })},
	{"a stale lease that outlives its listing", "after-restore", at(relisted, func(r *reply) { r.Edges[0].Caller = "x" })},
	{"hidden possible callers", "possible-callers", when(finalEdges, func(e *entry) { e.Reply.Possible = nil })},
	{"a missing notice", "notices", func(e *entry) bool {
		if e.Intent == straggling && e.Leases != nil && e.Status == 200 {
			e.Reply.TooLate = []verdict{{EffectiveFrom: e.Done}}
		}
		e.Reply.Warnings = nil
		return true
	}},
	{"a slow clock that goes unnoticed", "notices", withoutNotice("clock_skew")},
	{"lost flows that go unnoticed", "notices", func(e *entry) bool {
		if saved(e) {
			e.Batch.Lost = 1
		}
		return withoutNotice("flows_lost")(e)
	}},
	{"a right clock that is blamed", "right-clock", when(finalHops, func(e *entry) {
		e.Reply.Windows[0].Notices = []coded{{"clock_skew", "the clock of one or more sources was off"}}
	})},
	{"a source that is missing", "sources-listed", when(listing, func(e *entry) { e.Reply.Sources = e.Reply.Sources[1:] })},
	{"a source that is listed twice", "sources-listed", when(listing, func(e *entry) { e.Reply.Sources[0] = e.Reply.Sources[1] })},
	{"progress from nowhere", "sources-listed", when(listing, func(e *entry) { e.Reply.Sources[0].Progress = e.Done.Add(time.Second) })},
	{"a flow that the Go client drops", "final-exact", when(added, func(e *entry) { e.Added = &addition{e.Added.Marker, e.Added.Copies + 1} })},
	{"flows that the Go client sends twice", "final-exact", when(added, func(e *entry) { e.Added = &addition{e.Added.Marker, e.Added.Copies / 2} })},
	{"an acknowledgement that the Go client makes up", "coverage", when(added, func(e *entry) { e.Done = e.Sent.Add(-time.Minute) })},
	{"flows that linger in the Go client", "client-waits", func(e *entry) bool {
		if e.Plan != nil {
			e.Calm, e.Done = true, e.Sent.Add(time.Hour)
		}
		e.Reply.Hops = slices.DeleteFunc(e.Reply.Hops, isMarker)
		return true
	}},
	{"a pattern that leaves a member out", "final-exact", when(
		func(e *entry) bool { return finalEdges(e) && strings.HasSuffix(e.Question.Callee, "s1*") },
		func(e *entry) {
			e.Reply.Edges = slices.DeleteFunc(e.Reply.Edges, func(r row) bool { return strings.HasSuffix(r.Callee, "s10") })
		})},
	{"a confirmed edge that is called a ghost", "labels", when(finalEdges, func(e *entry) { e.Reply.Edges[0].Likely = "ghost" })},
	{"a latest rate in a stale answer", "labels", when(finalEdges, func(e *entry) { e.Reply.Stale, e.Reply.Edges[0].Latest = true, &struct{}{} })},
	{"slots that never move", "slots-move", when(func(e *entry) bool { return e.Moved != "" }, func(e *entry) { e.Moved = "" })},
	{"a wrong owner", "whois", when(func(e *entry) bool { return e.Question != nil && e.Question.Path == "whois" },
		func(e *entry) { e.Reply.Settled, e.Reply.Workload = true, "x" })},
	{"an undocumented status", "refusals", when(repeated, func(e *entry) { e.Status = 500 })},
	{"a stale answer in a healthy cluster", "undisturbed", when(openHops, func(e *entry) { e.Calm, e.Among, e.Reply.Stale = true, []string{e.Node}, true })},
	{"a cut-off node that acknowledges", "minority", when(saved, func(e *entry) { e.CutOff = true })},
}
