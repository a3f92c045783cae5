package recompute

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

// A clipped cluster has no history before start.
type clipped struct {
	replay
	start time.Time
}

func (c clipped) Hops(ctx context.Context, q client.Query) (api.HopsAnswer, error) {
	if !q.To.After(c.start) {
		q.From, q.To = c.start, c.start
	}
	return c.replay.Hops(ctx, q)
}

func TestWindowsBeforeHistoryAreNotCompared(t *testing.T) {
	result := play(strings.Split(fleet+"flow 5 1 2; flow 15 1 2; flow 95 1 2", "; "))
	for start, want := range map[string]int{"90": 1, "100": 0} {
		got, err := result.Compare(t.Context(), clipped{replay{result, WindowLength, at("120")}, at(start)})
		if err != nil || got.Compared != want || got.Compared+got.NotFinal == 3 || (got.Err() == nil) != (want > 0) {
			t.Errorf("with history from %s, got %+v, %v, %v", start, got, err, got.Err())
		}
	}
}

func TestPartOfAnHourThatIsKeptWholeIsNoDifference(t *testing.T) {
	files := play(strings.Split(fleet+"flow 5 1 2; flow 15 1 2", "; "))
	for flows, want := range map[string]struct{ compared, partial, differences int }{
		"flow 5 1 2; flow 15 1 2; flow 95 1 2": {partial: 2},
		"flow 5 1 2; flow 85 2 1; flow 95 2 1": {partial: 2, differences: 2},
		"flow 5 1 2; flow 15 1 2":              {compared: 2},
		"flow 5 1 2":                           {compared: 2, differences: 2},
	} {
		got, err := files.Compare(t.Context(), replay{play(strings.Split(fleet+flows, "; ")), time.Hour, at("7200")})
		if err != nil || got.Compared != want.compared || got.Partial != want.partial || len(got.Differences) != want.differences {
			t.Errorf("against %s, got %+v, %v", flows, got, err)
		}
		if (got.Err() == nil) != (want.partial+want.differences == 0) {
			t.Errorf("against %s, the verdict is %v", flows, got.Err())
		}
	}
}

// An amended cluster changes its answers about edges.
type amended struct {
	replay
	amend func(*api.EdgesAnswer)
}

func (c amended) Edges(ctx context.Context, q client.Query) (api.EdgesAnswer, error) {
	a, err := c.replay.Edges(ctx, q)
	c.amend(&a)
	return a, err
}

func TestOnlyAWarningOfLateRecordsExcusesAPossibleCall(t *testing.T) {
	files := play(strings.Split(fleet+"flow 5 1 2", "; "))
	for code, late := range map[api.WarningCode]int{api.WarnLateFlows: 1, api.WarnUncountedCalls: 0} {
		got, err := files.Compare(t.Context(), amended{replay{files, WindowLength, at("120")}, func(a *api.EdgesAnswer) {
			a.PossibleCallers, a.Warnings = []api.PossibleCaller{{Caller: "job", Callee: "db", Reason: api.Witnessed}}, []api.Warning{{Code: code}}
		}})
		if err != nil || got.Late != late || min(len(got.Differences), 1) != 1-late {
			t.Errorf("with %s, got %+v, %v", code, got, err)
		}
	}
}

func TestAnUpgradeExcusesEarlierRequestsAndNoFlow(t *testing.T) {
	for _, before := range []bool{true, false} {
		files, cluster := play(strings.Split(fleet+"flow 5 1 2", "; ")), play(strings.Split(fleet+"flow 5 1 2; flow 6 1 2", "; "))
		files[0].BeforeUpgrade, files[0].Requests[LoggedCall{Edge: Edge{Caller: "job", Callee: "db"}}] = before, 1
		got, err := files.Compare(t.Context(), replay{cluster, WindowLength, at("120")})
		if text := strings.Join(got.Differences, "\n"); err != nil || (got.Reread == 1) != before || strings.Contains(text, "requests") == before || !strings.Contains(text, "hop") {
			t.Errorf("before the upgrade: %v; got %+v, %v", before, got, err)
		}
	}
}
