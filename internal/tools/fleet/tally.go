package fleet

import (
	"cmp"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// A Tally is what became of the batches of some probes. Counts are of flows.
type Tally struct {
	// Truth covers exactly the acknowledged flows.
	Truth        Truth `json:"truth"`
	Acknowledged int64 `json:"acknowledged"`
	// Steady counts the flows whose acknowledgement came in the plan's steady span,
	// and Waits times the batches that were due in it, from when they were due.
	Steady int64     `json:"steady"`
	Waits  Histogram `json:"waits"`
	// Seconds has the flows that were acknowledged in each second of a plan with an upset.
	Seconds []int64 `json:"seconds,omitempty"`
	// Late flows went to the late ledger. GivenUp ones were dropped under overload.
	Late    int64 `json:"late,omitempty"`
	GivenUp int64 `json:"given_up,omitempty"`
	// Failed flows were refused for good, or their fate is unknown. Failure is the
	// reason for one of them.
	Failed  int64  `json:"failed,omitempty"`
	Failure string `json:"failure,omitempty"`
	// Refusals counts the attempts that were answered 429, and Retries all repeats.
	Refusals int64 `json:"refusals,omitempty"`
	Retries  int64 `json:"retries,omitempty"`
	// ZoneBytes is what probes exchanged with nodes in other zones, if the plan has zones.
	ZoneBytes int64 `json:"zone_bytes,omitempty"`
}

// addLate adds a batch whose windows before open had closed.
func (t *Tally) addLate(batch Truth, open hop.Window) {
	for window, d := range batch {
		if window < open {
			t.Late += d.Hops.Flows
		} else {
			t.Truth.add(window, d)
			t.Acknowledged += d.Hops.Flows
		}
	}
}

func (t *Tally) addToSecond(second int, flows int64) {
	if missing := second + 1 - len(t.Seconds); missing > 0 {
		t.Seconds = append(t.Seconds, make([]int64, missing)...)
	}
	t.Seconds[second] += flows
}

// Add adds the tally of other probes.
func (t *Tally) Add(other Tally) {
	if t.Truth == nil {
		t.Truth = Truth{}
	}
	t.Truth.Add(other.Truth)
	t.Waits.Add(other.Waits)
	t.Acknowledged += other.Acknowledged
	t.Steady += other.Steady
	for second, flows := range other.Seconds {
		t.addToSecond(second, flows)
	}
	t.Late += other.Late
	t.GivenUp += other.GivenUp
	t.Failed += other.Failed
	t.Failure = cmp.Or(t.Failure, other.Failure)
	t.Refusals += other.Refusals
	t.Retries += other.Retries
	t.ZoneBytes += other.ZoneBytes
}
