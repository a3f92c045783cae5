package main

import (
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// goodSpan makes up a minute in which node a is slow, and b serves promptly.
func goodSpan(began time.Time) []entry {
	entries := []entry{{Span: slowNode, Node: "a", MustName: "node-0", Sent: began, Done: began.Add(time.Minute), Reply: reply{Troubles: []string{"node-0 is slow"}}}}
	for at := began; at.Before(began.Add(time.Minute)); at = at.Add(canaryEvery) {
		entries = append(entries,
			entry{Node: "b", Sent: at, Done: at.Add(time.Second), Waited: newEdge},
			entry{Node: "b", Sent: at, Done: at.Add(time.Second), Waited: correction},
			entry{Node: "a", Sent: at, Done: at.Add(lookFor), Waited: newEdge},
			entry{Node: "b", Sent: at, Done: at, Question: &question{}, Status: http.StatusOK, Reply: reply{FinalBefore: windowOf(at)}})
	}
	return entries
}

func TestSpansAreHeldToTheirWaits(t *testing.T) {
	began := windowOf(now())
	prolong := func(w wait, count int, d time.Duration) func([]entry) {
		return func(entries []entry) {
			for i, e := range entries {
				if e.Waited == w && e.Node == "b" && count > 0 {
					entries[i].Done, count = e.Sent.Add(d), count-1
				}
			}
		}
	}
	excusedFor := func(d time.Duration) func([]entry) {
		return func(entries []entry) { entries[0].Node, entries[0].Excused = "", []excuse{{"a", began, began.Add(d)}} }
	}
	each := func(change func(*entry)) func([]entry) {
		return func(entries []entry) {
			for i := range entries[1:] {
				change(&entries[i+1])
			}
		}
	}
	for _, tc := range []struct {
		name   string
		span   span
		spoil  func([]entry)
		broken string
	}{
		{"one failover", slowNode, prolong(newEdge, 2, 4*time.Second), ""},
		{"many slow edges", slowNode, prolong(newEdge, 3, 3*time.Second), "waits"},
		{"one very slow edge", slowNode, prolong(newEdge, 1, 6*time.Second), "waits"},
		{"slow corrections", slowNode, prolong(correction, 3, 11*time.Second), "waits"},
		{"finality that stands", slowNode, each(func(e *entry) { e.Reply.FinalBefore = began }), "waits"},
		{"no canaries", slowNode, each(func(e *entry) { e.Waited = "" }), "waits"},
		{"a slow end of a broken link", brokenLink, func([]entry) {}, "waits"},
		{"a restart in time", restarted, prolong(newEdge, 30, 9*time.Second), ""},
		{"a slow restart", restarted, prolong(newEdge, 1, 11*time.Second), "waits"},
		{"a lead that goes to and fro", slowNode, func(entries []entry) {
			for i := range 5 {
				entries[1+i].Led = "log 0"
			}
		}, "no-storm"},
		{"a lead that moves more often than two faults explain", pair, func(entries []entry) {
			for i := range 7 {
				entries[1+i].Led = "log 0"
			}
		}, "no-storm"},
		{"a node that is excused throughout", pair, excusedFor(time.Minute), ""},
		{"a node that is slow after its excuse", pair, excusedFor(30 * time.Second), "waits"},
		{"a status that blames a sound node", slowNode, func(entries []entry) { entries[0].MustSpare = "node-0" }, "trouble-named"},
		{"a status that gives another cause", slowNode, func(entries []entry) {
			entries[0].MustName, entries[0].Reply.Troubles = "node-0"+causes["disk-hung"], []string{"node node-0" + causes["delay"], "node node-0 is not answering"}
		}, "trouble-named"},
		{"a status that names nobody", slowNode, func(entries []entry) { entries[0].Reply.Troubles = nil }, "trouble-named"},
	} {
		t.Run(tc.name, func(t *testing.T) {
			entries, c := goodSpan(began), checker{report: report{breaches: map[string][]string{}}}
			entries[0].Span = tc.span
			tc.spoil(entries)
			c.checkSpan(&entries[0], entries)
			if got := strings.Join(slices.Sorted(maps.Keys(c.breaches)), " "); got != tc.broken {
				t.Errorf("the breaches are %q", c.breaches)
			}
		})
	}
}

func TestToldFaultsBecomeRemarks(t *testing.T) {
	told := func(text string) ([]entry, error) {
		path := filepath.Join(t.TempDir(), "told")
		must(os.WriteFile(path, []byte(text), 0o600))
		return readTold(path)
	}
	got, err := told("slow 1799213000.5 2027-01-06T05:24:00Z a:1\n\ncut 1 2 b:1\ncalm 3 4\n")
	if err != nil || len(got) != 3 || got[0].Span != slowNode || got[0].Node != "a:1" || got[0].Done.Sub(got[0].Sent) != 39500*time.Millisecond || !got[1].CutOff || !got[2].Calm {
		t.Errorf("got %+v, %v", got, err)
	}
	for _, bad := range []string{"slwo 1 2 a:1", "slow 2 1 a:1", "slow 1 2", "calm noon 2"} {
		if _, err := told(bad); err == nil {
			t.Errorf("%q was taken", bad)
		}
	}
}
