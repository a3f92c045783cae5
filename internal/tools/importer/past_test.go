package importer

import (
	"fmt"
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
			cluster := ingesttest.Start(t)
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
