package node

import (
	"slices"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
	"github.com/leasemap/leasemap/internal/count/history"
)

func TestSurveyFindsTheHoursWithFlowsInFewQuestions(t *testing.T) {
	const hour = history.Hour
	flows := []hop.Window{100*hour + 17, 101*hour + 300, 500*hour + 5, 500*hour + 40}
	var got progress.Spans
	questions := 0
	s := &survey{end: 500*hour + 50, done: func(found progress.Spans, _ error) { got = found }}
	s.hasFlows = func(from, to hop.Window, done func(bool, error)) {
		questions++
		done(slices.ContainsFunc(flows, func(w hop.Window) bool { return from <= w && w < to }), nil)
	}
	s.seek(0)
	want := progress.Spans{{From: flows[0].Start(), To: (102 * hour).Start()}, {From: flows[2].Start(), To: s.end.Start()}}
	if !slices.Equal(got, want) || questions > 45 {
		t.Errorf("after %d questions: %v, want %v", questions, got, want)
	}
}
