package main

import (
	"net/http"
	"testing"
	"time"
)

func TestWatchedTimeMayBeDoubtedOnlyUntilItsFirstFlowsAreDue(t *testing.T) {
	start := time.Unix(1_000_000, 0).UTC()
	at := func(second int) time.Time { return start.Add(time.Duration(second) * time.Second) }
	for _, c := range []struct{ stored, asked, breaches int }{{0, 6, 1}, {5, 6, 0}, {5, 11, 1}} {
		sent := func(seq, flowAt, stored int) entry {
			flows := []flow{{Time: at(flowAt), Src: "198.19.0.1:1", Dst: endpoint(tallyAddress, seq)}}
			return entry{Sent: at(stored), Done: at(stored), Status: http.StatusOK, Batch: &batch{Seq: seq, Flows: flows}}
		}
		r := check([]entry{
			{Plan: &plan{Start: start}}, sent(1, 0, c.stored), sent(2, 20, 20),
			{
				Sent: at(c.asked), Done: at(c.asked), Status: http.StatusOK, Question: &question{Path: "hops", From: start, To: at(10)},
				Reply: reply{Warnings: []coded{{Code: "not_observed"}}},
			},
		})
		if got := r.breaches["no-false-warning"]; len(got) != c.breaches {
			t.Errorf("%+v gives %q", c, got)
		}
	}
}
