package main

import (
	"testing"
	"time"
)

func TestOnlyAPartialAnswerMayCallAWindowOpenThatItsRegionHasSettled(t *testing.T) {
	from := time.Date(2027, 1, 5, 3, 0, 0, 0, time.UTC)
	to := from.Add(windowLength)
	for _, c := range []struct {
		partial bool
		logged  time.Time
		state   string
		broken  bool
	}{
		{true, to, "open", false},
		{true, to, "settled", false},
		{true, to, "final", true},
		{true, from, "settled", true},
		{false, to, "open", true},
		{false, to, "settled", true},
	} {
		var a era
		a.take(entry{Question: &question{From: from, To: to}, Reply: reply{
			From: from, To: to, SettledBefore: c.logged, FinalBefore: c.logged, Partial: c.partial, Stale: c.partial,
			Windows: []windowLabel{{Start: from, End: to, State: c.state}}, Warnings: []coded{{Code: "partial"}},
		}})
		checker := blankChecker(plan{})
		if checker.checkLabels(&a.entries[0]); len(checker.breaches) > 0 != c.broken {
			t.Errorf("%+v breaks %v", c, checker.breaches)
		}
	}
}

func TestAKeptAnswerMayHaveARegionOnlyIfItIsFromBeforeTheCut(t *testing.T) {
	cut := time.Date(2027, 1, 5, 3, 0, 0, 0, time.UTC)
	asked, here := cut.Add(4*freshness), origin{Region: "r0"}
	for age, broken := range map[int]bool{0: true, 14: true, 21: false} {
		c := fleetChecker{checker: blankChecker(plan{Regions: 2}), tidings: []*entry{
			{origin: here, Tiding: &tiding{Kind: peerAdded, Peer: "r1"}},
			{origin: here, Sent: cut, Done: cut.Add(time.Hour), Tiding: &tiding{Kind: peerCut, Peer: "r1"}},
		}}
		c.checkNamed(&entry{
			origin: here, Sent: asked, Done: asked, Age: age, Question: &question{},
			Reply: reply{Regions: []regionLabel{{Name: "r0", Reached: true}, {Name: "r1", Reached: true}}},
		})
		if len(c.breaches["regions-named"]) > 0 != broken {
			t.Errorf("with an age of %d s it breaks %v", age, c.breaches)
		}
	}
}
