package web_test

import (
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/browsertest"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

func TestThePageSaysWhomToPage(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	playAll(t, (*fleet).writeTeams, []story{{"rows name their teams, and a click keeps one", teamsOfCallers}})
}

func (f *fleet) writeTeams() {
	request := api.LeaseRequest{Source: "catalogue", EventsOnly: true, Services: []api.ServiceLabels{
		{Service: "checkout", Labels: api.Labels{Team: "payments", Tier: "1"}},
		{Service: "web", Labels: api.Labels{Team: "<b>front</b>"}},
		{Service: "mobile", Labels: api.Labels{Team: "apps", Tier: "2"}},
	}}
	if _, err := f.client.SendLeases(f.tb.Context(), request); err != nil {
		f.tb.Fatal(err)
	}
	f.writeAccessLog()
}

func teamsOfCallers(s scene) {
	page := s.open("?service=checkout")
	page.WantText(".heading", "team payments")
	page.WantText("#confirmed-callers", "team <b>front</b>")
	page.WantText("#failing-callers", "team apps")
	page.Click("#confirmed-callers [data-kind=tier]")
	page.WantRows("confirmed-callers", "mobile")
	for _, screen := range browsertest.Screens {
		page.Resize(screen)
		page.WantNothingCutOff("teams")
	}
	page.Click("#teams button")
	page.WantRows("confirmed-callers", "web", "mobile", "cart")
}
