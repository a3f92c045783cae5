package web_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

func TestFailuresBeyondTheLimitAndWithTwoNodesDown(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	playAll(t, (*fleet).writeCrowdedOutage, []story{
		{"an outage of many leaves room for the other failures", otherFailuresHaveRows},
		{"an answer that arrives late is stale", lateAnswersAreStale},
		{"so is one that is old by the device's clock", answersThatAreOldByTheDevicesClockAreStale},
		{"stale data is not failing now, and nobody vanishes from it", staleIsNotNow},
	})
}

// writeCrowdedOutage has more callers fail at the end than the map asks for.
func (f *fleet) writeCrowdedOutage() {
	events := []api.Event{f.deploy("db", api.RoleService), f.deploy("recovered", api.RoleService), f.deploy("newcomer", api.RoleService)}
	flows := failed(f.calls(20, f.settled.Add(-2*time.Minute), "recovered", "db", 80))
	for ago := 110 * time.Second; ago > 0; ago -= 10 * time.Second {
		flows = append(flows, f.calls(20, f.settled.Add(-ago), "recovered", "db", 80)...)
	}
	for i := range 200 {
		events = append(events, f.deploy(fmt.Sprint("job-", i), api.RoleService))
		flows = append(flows, failed(f.calls(5, f.settled.Add(-time.Second), fmt.Sprint("job-", i), "db", 80))...)
	}
	f.sendLeases(events...)
	f.sendFlows(flows)
}

func otherFailuresHaveRows(s scene) {
	s.sendFlows(failed(s.calls(5, s.settled.Add(time.Second), "newcomer", "db", 80)))
	page := s.open("?service=db")
	page.WantText("#failing-callers .tally", "200")
	page.WantRows("failed-callers", "recovered")
	page.WantRows("unconfirmed-failing-callers", "newcomer")
}

func lateAnswersAreStale(s scene) {
	page := s.open("?service=db")
	// By the page's clock, each response takes 6 s more to arrive.
	page.WantTrue(`(window.real ??= { fetch, now: performance.now.bind(performance), late: 0 }, performance.now = () => real.now() + real.late, window.fetch = async (...request) => {
		const response = await real.fetch.call(window, ...request);
		real.late += 6000;
		return response;
	}, true)`)
	page.WantText("main", "slow to arrive")
	page.Close()
}

func answersThatAreOldByTheDevicesClockAreStale(s scene) {
	page := s.open("?service=db")
	page.WantTrue(`(window.realNow ??= Date.now, Date.now = () => realNow() + 70_000, true)`)
	page.WantText("main", "By this device's clock")
	page.WantText(".mode.stale", "")
	page.Close()
}

func staleIsNotNow(s scene) {
	calls, changes := s.open("?service=db"), s.open("?service=db&view=changes&since=30s")
	s.sendFlows(failed(s.calls(50, time.Now(), "job-0", "db", 80)))
	calls.WantText("#failing-callers h3", "Failing now")
	check(s.T, s.cluster.Kill(1))
	check(s.T, s.cluster.Kill(2))
	calls.WantText("#failing-callers h3", "Failing at ")
	calls.WantAll("#confirmed-callers th.number:not(.minor)", "Avg/s") // The one rate that a phone shows.
	changes.Patience += 30 * time.Second
	changes.WantText(".mode:is(.stale, .partial)", "")
	changes.WantText("#failing-callers h3", "Failing at ") // The range moves past the last flows, and that ends no outage.
	changes.WantAll("#vanished-callers")
}
