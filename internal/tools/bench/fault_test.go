package bench

import (
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/tools/fleet"
)

func TestAFaultIsJudgedByTheWaitsDuringIt(t *testing.T) {
	// waits gives 1,000 waits of a second, and some longer ones.
	waits := func(count int, seconds time.Duration) (h fleet.Histogram) {
		for range 1000 {
			h.Record(time.Second)
		}
		for range count {
			h.Record(seconds * time.Second)
		}
		return h
	}
	good := waits(0, 0)
	for _, tc := range []struct {
		kind   string
		waits  Waits
		broken string
	}{
		{"delay", Waits{NewEdge: waits(99, 60), NewEdgeInFault: waits(5, 4), Finality: good}, ""},
		{"delay", Waits{NewEdgeInFault: waits(20, 4), Finality: good}, "new edges at p99"},
		{"delay", Waits{NewEdgeInFault: waits(1, 6), Finality: good}, "a new edge"},
		{"delay", Waits{CorrectionInFault: waits(20, 12), Finality: good}, "corrections at p99"},
		{"delay", Waits{Finality: waits(1, 140)}, "finality"},
		{"delay", Waits{}, "finality"},
		{Kill, Waits{NewEdgeInFault: waits(20, 4), Finality: good}, ""},
		{Restart, Waits{NewEdgeInFault: waits(20, 9), Finality: good}, ""},
		{Restart, Waits{NewEdgeInFault: waits(1, 11), Finality: good}, "a new edge"},
	} {
		got := strings.Join(Fault{Kind: tc.kind}.judge(tc.waits, 3*time.Minute), "; ")
		if what, _, _ := strings.Cut(got, " took"); what != tc.broken || strings.Contains(got, ";") {
			t.Errorf("%s: got %q, want %q", tc.kind, got, tc.broken)
		}
	}
}
