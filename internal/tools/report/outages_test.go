package report

import (
	"testing"

	"github.com/leasemap/leasemap/api"
)

func twoOutages() *api.OutagesAnswer {
	return &api.OutagesAnswer{Coverage: api.Coverage{From: at(0), To: at(300)}, Total: 2, Outages: []api.Outage{{
		ID: "b", Service: "db", Since: at(200), State: api.OutageProvisional, Severity: api.Critical, Root: true, Regions: []string{"west"},
		Calls: 90, Failed: 80, UnwatchedSince: at(280), TotalVictims: 2, Victims: []api.Victim{
			{Caller: "cron\x1b", Since: at(200), Calls: 80, Failed: new(int64(80)), Ports: []uint16{5432}},
			{Caller: "web", Via: []string{"lb"}, Since: at(210), Calls: 10},
		},
	}, {
		ID: "a", Service: "db", Since: at(10), Until: at(60), State: api.OutageFinal, Severity: api.SeverityWarning, Calls: 5, Failed: 5, ByRequests: true,
		TotalVictims: 1, Victims: []api.Victim{{Caller: "bot", Since: at(10), Until: at(60), Calls: 5, Failed: new(int64(5)), Expected: "limited"}},
	}}}
}

func TestOutagesHaveTheirTimesAndVictims(t *testing.T) {
	wantPage(t, func(p *Page) { p.Outages("db", twoOutages(), true) }, `
Outages of db, 2027-01-05 03:00:00 to 03:05:00 UTC
No windows
Errors are seen only in the calls that an access log shows.

Going on: look at the roots first, since no other outage explains them
  SERVICE  SINCE     SEVERITY  FAILED        OF  STATE        REGIONS  NOTE
! db       03:03:20  critical      80  90 flows  provisional  west     root; NOT WATCHED since 03:04:40; called by cron\x1b, web

Ended (1)
  SERVICE  SINCE     UNTIL     SEVERITY  FAILED          OF  STATE  NOTE
  db       03:00:10  03:01:00  warning        5  5 requests  final  expected; called by bot

Victims of db from 03:03:20 (2), id b
  CALLER    VIA  SINCE     FAILED  OF CALLS  PORTS  NOTE
  cron\x1b       03:03:20      80        80  5432
  web       lb   03:03:30       -        10         hit behind a middlebox, so its own failures are not seen

Victims of db from 03:00:10 (1), id a
  CALLER  SINCE     UNTIL     FAILED  OF CALLS  NOTE
  bot     03:00:10  03:01:00       5         5  expected: limited
`)
}

func TestOnlyCallsThatAllFailAsExpectedAreNoUse(t *testing.T) {
	scrape := api.Victim{Caller: "scraper", Since: at(10), Expected: "closed port"}
	h := Harmless{
		Declared: []api.ExpectedFailure{{Caller: "old-*", Callee: "db"}, {Caller: "*", Callee: "db", Port: 9090}},
		Outages:  []api.Outage{{Service: "db", Victims: []api.Victim{scrape, {Caller: "web", Since: at(10)}}}},
	}
	for name, c := range map[string]struct {
		edge api.Edge
		want Use
	}{
		"any port":                  {api.Edge{Caller: "old-job", Flows: 9, Failed: 9}, Unused},
		"errors":                    {api.Edge{Caller: "old-job", Flows: 1, Logged: api.Logged{Requests: 9, Errors: 9}}, Unused},
		"one call got through":      {api.Edge{Caller: "old-job", Flows: 9, Failed: 8}, Used},
		"one request got through":   {api.Edge{Caller: "old-job", Logged: api.Logged{Requests: 9, Errors: 8}}, Used},
		"the expected port":         {api.Edge{Caller: "scraper", Flows: 9, Failed: 9, FirstSeen: at(10)}, Unused},
		"earlier, at unknown ports": {api.Edge{Caller: "scraper", Flows: 9, Failed: 9, FirstSeen: at(0)}, Used},
		"another port":              {api.Edge{Caller: "web", Flows: 9, Failed: 9, FirstSeen: at(10)}, Used},
	} {
		a := api.EdgesAnswer{Coverage: api.Coverage{From: at(0), To: at(60), FinalBefore: at(60), WatchedSeconds: 60}, Total: 1}
		c.edge.Callee, c.edge.Confirmed, c.edge.LastSeen = "db", true, at(60)
		a.Edges, a.TotalFailing = []api.Edge{c.edge}, 1
		a.Failing = []api.Failing{{Caller: c.edge.Caller, Callee: "db", Flows: c.edge.Flows, Failed: c.edge.Failed, Logged: c.edge.Logged, Confirmed: true}}
		if use, why := UseOf(h.Without(a)); use != c.want {
			t.Errorf("%s: %s", name, why)
		}
	}
}
