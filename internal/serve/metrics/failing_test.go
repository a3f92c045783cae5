package metrics

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

func scrapeFailing(a *api.OutagesAnswer) []string {
	got := httptest.NewRecorder()
	ServeFailing(got, httptest.NewRequest(http.MethodGet, "/", nil), a)
	lines := strings.Split(strings.ReplaceAll(strings.TrimSpace(got.Body.String()), "leasemap_failing_", ""), "\n")
	return slices.DeleteFunc(lines, func(line string) bool { return line[0] == '#' })
}

func TestAServiceHasOneSeriesWhichIsARootOnlyIfItPages(t *testing.T) {
	at := func(s int64) time.Time { return time.Unix(s, 0) }
	harmless := []api.Victim{{Expected: "gone", Failed: new(int64(9))}, {Via: []string{"lb"}}}
	a := api.OutagesAnswer{Outages: []api.Outage{
		{ID: "scrape", Service: "db", Since: at(10), Severity: api.SeverityWarning, Root: true, Regions: []string{"north"}},
		{ID: "second", Service: "db", Since: at(40), Severity: api.Critical, Root: true, Pages: true, Regions: []string{"east"}},
		{ID: "first", Service: "db", Since: at(30), Severity: api.Critical, Root: true, Pages: true, Regions: []string{"west"}},
		{ID: "fresh", Service: "cart", Since: at(50), Severity: api.Critical, Root: true},
		{ID: "over", Service: "mail", Since: at(10), Until: at(20), Severity: api.Critical, Root: true},
		{ID: "old", Service: "tracing", Since: at(10), Severity: api.SeverityWarning, Root: true, Victims: harmless, TotalVictims: 2},
	}}
	a.Labels, a.Partial = map[string]api.Labels{"db": {Team: "data"}}, true
	want := []string{
		`expected{service="tracing"} 1`,
		`service_info{cause="",outage="first",regions="east,west",service="db",team="data",tier=""} 1`,
		`service_info{cause="",outage="fresh",regions="",service="cart",team="",tier=""} 1`,
		`service_info{cause="",outage="old",regions="",service="tracing",team="",tier=""} 1`,
		`since_timestamp_seconds{root="false",service="cart",severity="critical"} 50`,
		`since_timestamp_seconds{root="false",service="tracing",severity="warning"} 10`,
		`since_timestamp_seconds{root="true",service="db",severity="critical"} 30`,
		`up 0`,
	}
	if got := scrapeFailing(&a); !slices.Equal(got, want) {
		t.Errorf("got:\n%s", strings.Join(got, "\n"))
	}
	if got := scrapeFailing(nil); !slices.Equal(got, []string{"up 0"}) {
		t.Errorf("with no answer: %q", got)
	}
}

func TestAnAlertNamesTheOtherSuspectsWithTheirTeams(t *testing.T) {
	a := api.OutagesAnswer{Outages: []api.Outage{{Service: "db", Severity: api.Critical, Root: true, Pages: true, OrRoot: []string{"lb", "pay"}}}}
	a.Labels = map[string]api.Labels{"pay": {Team: "money"}}
	if got := scrapeFailing(&a)[0]; !strings.Contains(got, `cause="The calls would be the same if the fault were in lb, pay (money)."`) {
		t.Error(got)
	}
}

func TestNoServiceThatPagesIsLeftOut(t *testing.T) {
	var a api.OutagesAnswer
	for i := range 4 * maxQuietServices {
		a.Outages = append(a.Outages, api.Outage{Service: fmt.Sprint(i), Severity: api.Critical, Pages: i%2 == 1})
	}
	text := strings.Join(scrapeFailing(&a), "\n")
	if paging, quiet := strings.Count(text, `root="true"`), strings.Count(text, `root="false"`); paging != 2*maxQuietServices || quiet > maxQuietServices {
		t.Errorf("%d page, and %d do not", paging, quiet)
	}
}
