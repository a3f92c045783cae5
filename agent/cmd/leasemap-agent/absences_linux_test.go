package main

import (
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

func TestProbeThatTakesANameBackMarksOnlyTheTimeThatItDidNotWatch(t *testing.T) {
	t.Parallel()
	cluster, dir, began := rig.StartCluster(t), t.TempDir(), time.Now().Add(-5*time.Minute).Truncate(time.Minute)
	at := func(window int) time.Time { return began.Add(time.Duration(window) * 10 * time.Second) }
	for _, run := range []struct {
		name        string
		from, until int
	}{{"plain", 0, 1}, {"east", 1, 3}, {"east", 4, 5}, {"west", 5, 6}, {"plain", 7, 8}, {"east", 8, 9}, {"plain", 9, 10}, {"plain", 11, 12}} {
		absences := readAbsences(dir)
		rig.Check(t, absences.excuse(t.Context(), cluster.Client, run.name))
		rig.Check(t, sendEmptyRun(t.Context(), cluster.Client, run.name, at(run.from), at(run.until)))
		rig.Check(t, absences.record(dir, run.name, at(run.from), at(run.until)))
	}
	_, err := cluster.NewLeaseSource("scheduler").Send(t.Context(), nil, time.Now())
	rig.Check(t, err)
	var answer api.EdgesAnswer
	rig.Eventually(t, func() error {
		answer, err = cluster.Edges(t.Context(), client.Query{From: at(0), To: at(12)})
		return rig.Unless(err == nil && answer.IsFinal(), "not final: %v, %+v", err, answer)
	})
	var marked []int
	for i, w := range answer.Windows {
		if slices.ContainsFunc(w.Notices, func(n api.Warning) bool { return n.Code == "flows_lost" }) {
			marked = append(marked, i)
		}
	}
	if want := []int{3, 6, 10}; !slices.Equal(marked, want) {
		t.Errorf("the windows %v have flows_lost, want %v", marked, want)
	}
}
