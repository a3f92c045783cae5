package query

import (
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/outage"
	"github.com/leasemap/leasemap/internal/outage/judge"
)

// foundIn returns a region's record of checkout. It began 600 s ago, and was found so many windows later. If it has ended, it lasted one.
func foundIn(region string, after hop.Window, ended bool) []outage.Record {
	o := recorded("checkout", outage.FailedFlows, 600, 0, "cart")
	if ended {
		o = recorded("checkout", outage.FailedFlows, 600, 590, "cart")
		o.Closed = o.Until + 3
	}
	o.Region, o.Victims[0].Region, o.Found = region, region, o.Since+after
	return []outage.Record{o}
}

func TestAFinalOutageTakesInNoRecordThatIsFoundLater(t *testing.T) {
	f := newTwoRegions()
	listed := func(d time.Duration) []api.Outage {
		return outagesOf(t, New(Config{Node: f.east, Host: f.east, Fleet: f}), lasting(d)).Outages
	}
	f.east.Records, f.west.Records = []outage.Record{}, foundIn("west", 0, true)
	first := listed(time.Hour)[0]
	want(t, first.State, "final")

	f.east.Records = foundIn("east", 4, false)
	both := listed(time.Hour)
	if len(both) != 2 || both[0].ID == first.ID {
		t.Fatalf("the later record has no outage of its own: %+v", both)
	}
	want(t, []any{both[1].ID == first.ID, both[1].State, both[1].Regions, both[1].Calls}, "[true final [west] 100]")
	want(t, listed(time.Minute)[0].ID, both[0].ID)
	want(t, DescribeOutages([]outage.Ranked{{Record: f.east.Records[0]}})[0].ID, both[0].ID) // Failing rows select no more than their range.

	f.east.Records = foundIn("east", 3, false)
	joined := listed(time.Hour)
	want(t, []any{len(joined), joined[0].ID == first.ID, joined[0].State, joined[0].Regions}, "[1 true provisional [east west]]")
}

func TestAnOutageIsFinalOnceEveryRegionHasJudgedTheWindowsThatShowedItsEnd(t *testing.T) {
	f := newTwoRegions()
	f.east.Records, f.west.Records = foundIn("east", 0, true), []outage.Record{}
	closed := f.east.Records[0].Closed
	for final, state := range map[hop.Window]string{closed - 1: "provisional", closed: "final"} {
		f.west.Judged = &judge.Need{AsOf: hop.Forever, Settled: final, Final: final}
		want(t, outagesOf(t, New(Config{Node: f.east, Host: f.east, Fleet: f}), lasting(time.Hour)).Outages[0].State, state)
	}
}

func TestAFailingRowHasTheIDOfItsWholeOutageWhateverTheQuestionLeavesOut(t *testing.T) {
	for name, until := range map[string]int{"west's has ended before the range": 400, "west's has other callers": 0} {
		f := newTwoRegions()
		f.east.Records = []outage.Record{recorded("checkout", outage.FailedFlows, 600, 0, "cart")}
		f.west.Records = []outage.Record{recorded("checkout", outage.FailedFlows, 650, until, "web")}
		f.east.Add(0, ago(20), 100, "cart", "checkout").Fail(100)
		listed := outagesOf(t, New(Config{Node: f.east, Host: f.east, Fleet: f}), lasting(time.Minute)).Outages
		for _, filter := range []Filter{{}, {Callee: "checkout"}, {Caller: "cart"}, {Caller: "cart", Callee: "checkout"}} {
			rows := f.edges(t, filter).Failing
			if len(listed) != 1 || len(rows) == 0 || slices.ContainsFunc(rows, func(row api.Failing) bool { return row.Outage != listed[0].ID }) {
				t.Errorf("%s: %q to %q has the rows %+v, and the outages are %+v", name, filter.Caller, filter.Callee, rows, listed)
			}
		}
	}
}

// West's first record is joined to east's, which keeps its second out of that incident. The range has only east's and the second.
func TestARowHasItsOutagesIDThoughItsRangeLacksARecordThatKeepsTwoApart(t *testing.T) {
	in := func(region string, since, until int, caller string) outage.Record {
		o := recorded("checkout", outage.FailedFlows, since, until, caller)
		if o.Region, o.Victims[0].Region, o.Found = region, region, o.Since; until != 0 {
			o.Closed = o.Until + 3
		}
		return o
	}
	f := newTwoRegions()
	f.east.Records, f.west.Records = []outage.Record{in("east", 600, 0, "cart")}, []outage.Record{in("west", 600, 400, "cart"), in("west", 450, 0, "web")}
	steady(f.east, "cart", 600, 0, 10, 10)
	steady(f.west, "web", 450, 0, 10, 10)
	ids := map[string]string{}
	for _, o := range outagesOf(t, New(Config{Node: f.east, Host: f.east, Fleet: f}), lasting(time.Hour)).Outages {
		ids[o.Victims[0].Caller] = o.ID
	}
	rows := f.edges(t, Filter{Callee: "checkout", Range: Range{Since: time.Minute}}).Failing
	if len(ids) != 2 || len(rows) != 2 || rows[0].Outage != ids[rows[0].Caller] || rows[1].Outage != ids[rows[1].Caller] {
		t.Errorf("the outages are %v, and the rows %+v", ids, rows)
	}
}
