package bench

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

func TestACrowdNoticesWrongAndLateAnswers(t *testing.T) {
	now := time.Date(2027, 1, 5, 3, 0, 0, 0, time.UTC)
	for _, c := range []struct {
		name, complaint  string
		status           int
		took, age        time.Duration
		stale, confirmed bool
	}{
		{name: "a ghost", status: http.StatusOK, age: freshFor},
		{name: "old, and says so", status: http.StatusOK, age: time.Minute, stale: true},
		{name: "old in silence", complaint: "not stale", status: http.StatusOK, age: freshFor + 1},
		{name: "a confirmed ghost", complaint: "false edge", status: http.StatusOK, confirmed: true},
		{name: "slow", complaint: "under 99.9%", status: http.StatusOK, took: time.Second + 1},
		{name: "refused", complaint: "under 99.9%", status: http.StatusTooManyRequests},
	} {
		body, _ := json.Marshal(api.EdgesAnswer{
			Coverage: api.Coverage{AsOf: now.Add(-c.age), Stale: c.stale}, Edges: []api.Edge{{Caller: "ghost", Confirmed: c.confirmed}},
		})
		got, all := sighting{status: c.status, took: c.took}, Readings{}
		got.readLabels(body[:labelBytes], now)
		got.checkEdges(body, func(api.Edge) bool { return false })
		all.add(callersKind, got)
		wrong, slow := all.judge()
		if found := slices.Concat(wrong, slow); (len(found) == 0) != (c.complaint == "") || !strings.Contains(fmt.Sprint(found), c.complaint) {
			t.Errorf("%s: got %q", c.name, found)
		}
	}
}
