package report

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

func TestEachVerdictOnFailuresHasItsOwnSection(t *testing.T) {
	p := NewPage(Options{})
	p.failing(&api.Failures{TotalFailing: 3, TotalOngoing: 1, TotalInconclusive: 1, Failing: []api.Failing{
		{Caller: "lb", Confirmed: true, Ongoing: true, Spared: true, Behind: []string{"partner"}, TotalBehind: 1},
		{Caller: "gw", Confirmed: true, Behind: []string{"web"}, TotalBehind: 1},
		{Caller: "cron", Confirmed: true, Inconclusive: true, Since: at(20), OrEarlier: true},
	}}, redeploy().Coverage)
	const sections = `(?s)Failing now \(1\).*May be hit \(1\).*partner.*Failed earlier \(1\).*Hit earlier \(1\).*web.*to judge \(1\).*cron.*03:00:20 or earlier`
	if got := p.String(); !regexp.MustCompile(sections).MatchString(got) || strings.Contains(got, "Hit (") {
		t.Error(got)
	}
}

func TestARelayIsExplained(t *testing.T) {
	p, a := NewPage(Options{}), redeploy()
	p.Explain("edge-gw", "checkout", &api.ExplainAnswer{Coverage: a.Coverage, Relays: a.Relays})
	if got := p.String(); strings.Contains(got, "such edge") || !strings.Contains(got, "edge-gw is a middlebox") || !strings.Contains(got, "1,100") {
		t.Error(got)
	}
}

func TestCallersThatAFrontRejectsAreMarkedOnTheirEdges(t *testing.T) {
	rejected := api.Failing{Callee: "vip", Front: true, Targets: []string{"db"}, Confirmed: true, Ongoing: true, RecentFlows: 9, RecentFailed: 9}
	direct, relay := rejected, rejected
	direct.Caller, relay.Caller, relay.Behind = "cart", "gw", []string{"web"}
	v := victimsOf(&api.Failures{Failing: []api.Failing{direct, relay}})
	own, behind := v.of(api.Edge{Caller: "cart", Callee: "db", Confirmed: true}), v.of(api.Edge{Caller: "web", Callee: "db", Via: []string{"gw"}, Confirmed: true})
	if !strings.Contains(own, "failing now") || behind != "hit behind gw" {
		t.Errorf("the notes are %q and %q", own, behind)
	}
}

func TestAnOutageInAnOldHourIsNotFailingNow(t *testing.T) {
	p, end := NewPage(Options{}), at(0).Add(time.Hour)
	p.failing(&api.Failures{TotalFailing: 1, TotalOngoing: 1, Failing: []api.Failing{
		{Caller: "cart", Confirmed: true, Ongoing: true, RecentFlows: 6, RecentFailed: 1, Since: at(300), LastFailed: at(900)},
	}}, api.Coverage{To: end, AsOf: end.Add(48 * time.Hour)})
	if got := p.String(); strings.Contains(got, "now") || strings.Contains(got, "30S") || !strings.Contains(got, "03:15:00") {
		t.Error(got)
	}
}

func TestADeadPathDoesNotHaveItsPairsShare(t *testing.T) {
	v := victimsOf(&api.Failures{Failing: []api.Failing{{Caller: "cart", Callee: "db", Confirmed: true, Ongoing: true, Flows: 100, Failed: 10, RecentFlows: 100, RecentFailed: 10}}})
	if got := v.of(api.Edge{Caller: "cart", Callee: "db", Confirmed: true, Flows: 10, Failed: 10}); got != "failing now" {
		t.Error(got)
	}
}

func TestEachPathHasItsOwnOutagesShare(t *testing.T) {
	row := api.Failing{Caller: "cart", Callee: "db", Outage: "a", Confirmed: true, Ongoing: true, ByRequests: true, RecentRequests: 100, RecentErrors: 10}
	other := row
	other.Via, other.RecentErrors = []string{"east"}, 100
	v := victimsOf(&api.Failures{Failing: []api.Failing{row, other}})
	for via, due := range map[string]string{"": "10.0% failing now", "east": "100.0% failing now", "west": ""} {
		if got := v.of(api.Edge{Caller: "cart", Callee: "db", Via: strings.Fields(via), Confirmed: true, Logged: api.Logged{Requests: 100, Errors: 1}}); got != due {
			t.Errorf("the path by %q is %q, want %q", via, got, due)
		}
	}
}

func TestEdgeWhoseRequestsFindNoBackendIsFailing(t *testing.T) {
	v := victimsOf(&api.Failures{Failing: []api.Failing{{Caller: "web", Callee: "gw", Front: true, Targets: []string{"app"}, Confirmed: true, Ongoing: true}}})
	for via, want := range map[string]string{"gw": "failing now", "another": ""} {
		if got := v.of(api.Edge{Caller: "web", Callee: "app", Via: []string{via}, Confirmed: true, NoBackend: 9}); got != want {
			t.Errorf("via %s: got %q, want %q", via, got, want)
		}
	}
}
