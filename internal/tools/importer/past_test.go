package importer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/ingesttest"
)

func TestRowsFromBeforeAllHistoryAreLeftOutIfTheyWouldChangeNothing(t *testing.T) {
	const began, history = start - 900, start - 100
	job := api.Holder{Service: "job", Workload: "job-1", Acquired: time.Unix(began, 0)}
	endedJob, vacant, contested := job, api.Holder{Reason: api.BetweenTenants}, api.Holder{Reason: api.TwoClaims}
	endedJob.Until = time.Unix(history+10, 0)
	for name, c := range map[string]struct {
		end     int
		holders []api.Holder
		past    int
	}{
		"it ended before history":        {began + 60, []api.Holder{vacant}, 2},
		"the cluster lacks its end":      {began + 60, []api.Holder{job}, 0},
		"a rival may hide it":            {began + 60, []api.Holder{contested}, 0},
		"it ended within history":        {history + 10, []api.Holder{endedJob, vacant}, 1},
		"the cluster lacks its start":    {history + 10, []api.Holder{vacant}, 0},
		"it needs sending after restore": {start, []api.Holder{endedJob, contested}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t)
			cluster.ExpiredBefore = time.Unix(history, 0)
			cluster.History = api.HistoryAnswer{Holders: c.holders, SettledBefore: time.Unix(start, 0)}
			cluster.Inject(func(a ingesttest.Attempt) (f ingesttest.Fault) {
				for _, e := range a.Events {
					if e.Time.Before(time.Unix(history, 0)) {
						f.Refuse = api.CodeExpired
					}
				}
				return f
			})
			result, err := importTexts(t, cluster, leases+fmt.Sprintf("acquire,%d,10.0.0.2,job-1,job\nrelease,%d,10.0.0.2,job-1,\n", began, c.end))
			if c.past == 0 && api.CodeOf(err) != api.CodeExpired || c.past > 0 && (err != nil || result.Past != c.past || result.Events != 3-c.past) {
				t.Errorf("got %+v and %v", result, err)
			}
		})
	}
}

func TestARouteThatWasReplacedBeforeAllHistoryIsLeftOut(t *testing.T) {
	route := func(ago int, backend, rest string) string {
		return fmt.Sprintf("route,%d,gate,%s,%s\n", start-ago, backend, rest)
	}
	for rows, taken := range map[string]bool{
		route(900, "old", "80,,") + route(800, "kept", "80,,"):            true,
		route(900, "old", "80,a,true") + route(800, "kept", "80,a,true"):  true,
		route(900, "old", "80,a,true") + route(800, "kept", "80,b,"):      false,
		route(900, "old", "81,,") + route(800, "kept", "80,,"):            false,
		route(900, "old", "80,,") + route(50, "kept", "80,,"):             false,
		route(900, "kept", "80,,") + route(800, "never-imported", "80,,"): false,
	} {
		cluster := startCluster(t)
		cluster.ExpiredBefore = time.Unix(start-100, 0)
		cluster.Inject(func(a ingesttest.Attempt) (f ingesttest.Fault) {
			if slices.ContainsFunc(a.Events, func(e api.Event) bool { return e.Backend != "kept" }) {
				f.Refuse = api.CodeExpired
			}
			return f
		})
		result, err := importTexts(t, cluster, "kind,time,service,backend,port,source,until_released\n"+rows)
		if taken && (err != nil || result.Past != 1) || !taken && api.CodeOf(err) != api.CodeExpired {
			t.Errorf("%s give %+v and %v", rows, result, err)
		}
	}
}
