package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// TestPromisesHoldThroughFaults takes about a minute. It leaves out the faults that need root.
func TestPromisesHoldThroughFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("runs a real cluster for a minute")
	}
	dir := t.TempDir()
	o := options{
		plan:   plan{Slack: 3 * time.Second, CloseDelay: 2 * time.Second, Silence: time.Hour, ClockError: 50 * time.Millisecond},
		binary: filepath.Join(dir, "leasemap"), dir: filepath.Join(dir, "nodes"), recordFile: filepath.Join(dir, "record.jsonl.gz"),
		serveFlags: "--outage-pause 2s", faultNames: "kill,pause,old-disk-alone,empty-disk,damaged-disk,kill-all",
		shortest: time.Second, longest: 3 * time.Second, patience: 2 * time.Minute,
	}
	if out, err := exec.Command("go", "build", "-o", o.binary, "../../cmd/leasemap").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	if err := playLocal(o); err != nil {
		t.Fatal(err)
	}
	entries, err := readRecord(o.recordFile)
	if err != nil {
		t.Fatal(err)
	}
	r := check(entries)
	if r.print(os.Stdout); len(r.breaches) > 0 {
		t.Error(errBroken)
	}
	for _, p := range plants {
		t.Run("the checker notices "+p.name, func(t *testing.T) {
			t.Parallel()
			p.mustBeNoticed(t, o.recordFile, r)
		})
	}
}

// A plant is a lie to put into a good record. spoil reports whether it could use the entry.
type plant struct {
	name, promise string
	spoil         func(e *entry) bool
}

func (p plant) mustBeNoticed(t *testing.T, recordFile string, before report) {
	entries, err := readRecord(recordFile)
	if err != nil {
		t.Fatal(err)
	}
	spoilt := 0
	for i := range entries {
		if p.spoil(&entries[i]) {
			spoilt++
		}
	}
	if r := check(entries); len(r.breaches[p.promise]) <= len(before.breaches[p.promise]) {
		t.Errorf("%d entries were spoilt, but %q seems kept", spoilt, p.promise)
	}
}

func finalRows(e *entry, rows []row) bool { return len(rows) > 0 && e.Question.Closing }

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
func repeated(e *entry) bool   { return e.Reply.Status == "duplicate" }

var plants = []plant{
	{"a lost flow", "final-exact", when(finalHops, func(e *entry) { e.Reply.Hops[0].Flows-- })},
	{"a flow counted twice", "final-exact", when(finalEdges, func(e *entry) { e.Reply.Edges[0].Flows++ })},
	{"a wrong middlebox", "final-exact", when(finalEdges, func(e *entry) { e.Reply.Edges[0].Via = []string{"x"} })},
	{"missing relays", "final-exact", when(finalEdges, func(e *entry) { e.Reply.Relays = nil })},
	{"an ignored release", "final-exact", when(
		func(e *entry) bool { return e.Leases != nil },
		func(e *entry) {
			e.Leases.Events = slices.DeleteFunc(e.Leases.Events, func(ev event) bool { return ev.Kind == "release" })
		})},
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
	{"a wrong late row", "late-once", when(finalHops, func(e *entry) { e.Reply.Late = e.Reply.Hops })},
	{"a partial answer called final", "labels", when(finalHops, func(e *entry) { e.Reply.Partial = true })},
	{"a missing warning", "no-false-all-clear", when(openHops, func(e *entry) { e.Reply.Stale, e.Reply.Warnings = true, nil })},
	{"a confirmed ghost", "confirmed", when(finalEdges, func(e *entry) {
		e.Reply.Edges[0] = row{Caller: "ghost", Callee: "x", Flows: 1, Confirmed: true}
	})},
	{"hidden possible callers", "possible-callers", when(finalEdges, func(e *entry) { e.Reply.Possible = nil })},
	{"a missing notice", "notices", func(e *entry) bool {
		if e.Intent == straggling && e.Leases != nil && e.Status == 200 {
			e.Reply.TooLate = []verdict{{EffectiveFrom: e.Done}}
		}
		e.Reply.Warnings = nil
		return true
	}},
	{"a wrong owner", "whois", when(func(e *entry) bool { return e.Question != nil && e.Question.Path == "whois" },
		func(e *entry) { e.Reply.Settled, e.Reply.Workload = true, "x" })},
	{"an undocumented status", "refusals", when(repeated, func(e *entry) { e.Status = 500 })},
	{"a cut-off node that acknowledges", "minority", when(saved, func(e *entry) { e.CutOff = true })},
}
