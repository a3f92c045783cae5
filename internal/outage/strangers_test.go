package outage_test

import (
	"testing"

	"github.com/leasemap/leasemap/internal/outage"
)

// Behind a dead gateway, every window has ghosts whose calls fail.
func TestNewCallersAreWithheldUnlessTheirWayIsInAnOutage(t *testing.T) {
	by := func(via string, r outage.Row) outage.Row {
		r.Via, r.RejectedAt = via, via
		return r
	}
	for _, c := range []struct {
		hurt, stranger string
		withheld       bool
	}{{"gateway", "gateway", false}, {"", "", false}, {"gateway", "", true}, {"gateway", "other", true}, {"", "gateway", true}} {
		failing := by(c.hurt, row("web", 100, 100))
		s := new(scene).flows(10, by(c.hurt, row("web", 100, 0))).flows(3, failing)
		open := outage.Window{At: s.now + 1, Finality: outage.Open, Flows: outage.Signal{Rows: []outage.Row{by(c.stranger, row("new", 100, 100)), failing}}}
		if next, _ := outage.Step(s.state, &open); !next.GoesOn() || (next.Withheld() != 0) != c.withheld {
			t.Errorf("%+v: it withholds window %d, and has %+v", c, next.Withheld(), next.Ongoing())
		}
	}
}
