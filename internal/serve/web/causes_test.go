package web_test

import (
	"net/url"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

func TestAnAlertsLinkLeadsToTheCause(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	playAll(t, (*fleet).writeCauses, []story{
		{"a service that fails beside it", linkNamesTheService},
		{"a lost zone", linkNamesTheZone},
	})
}

// writeCauses sends five minutes. In the last, zone b is lost, and checkout's canary fails.
func (f *fleet) writeCauses() {
	events := []api.Event{f.deploy("web", api.RoleService)}
	add := func(name, service, zone, version string) {
		e := f.deploy(name, api.RoleService)
		e.Service, e.Zone, e.Version = service, zone, version
		events = append(events, e)
	}
	for _, service := range []string{"cart", "mail", "search"} {
		add(service+"-a", service, "a", "v1")
		add(service+"-b", service, "b", "v1")
	}
	add("checkout", "checkout", "a", "v1")
	add("canary", "checkout", "a", "v2")
	events[len(events)-1].Time = f.settled.Add(-time.Minute)
	var flows []api.Flow
	for ago := 5 * time.Minute; ago > 0; ago -= 10 * time.Second {
		for _, e := range events[1:] {
			calls := f.calls(20, f.settled.Add(-ago), "web", e.Workload[:len(e.Workload)-len("-1")], 80)
			if ago <= time.Minute && (e.Zone == "b" || e.Version == "v2") {
				flows = append(flows, failed(calls)...)
			} else if e.Version != "v2" {
				flows = append(flows, calls...)
			}
		}
	}
	_, err := f.client.SendLeases(f.tb.Context(), api.LeaseRequest{
		Source: "scheduler", CompleteBefore: f.settled, Events: events, Services: []api.ServiceLabels{{Service: "checkout", Labels: api.Labels{Team: "payments"}}},
	})
	check(f.tb, err)
	f.sendFlows(flows)
}

// alertLink is as deploy/prometheus/failing.yaml makes it.
func alertLink(o api.Outage, service string) string {
	return "?outage=" + url.QueryEscape(o.ID) + "&service=" + url.QueryEscape(service)
}

func linkNamesTheService(s scene) {
	page := s.open(alertLink(s.outageOf("checkout"), "checkout"))
	page.WantAll("h1", "checkout is failing")
	page.WantText(".heading", "payments")
	page.WantText(".figures", s.ago(time.Minute))
	page.WantText(".verdict", "No other outage explains it. It pages.")
	page.WantText("#victims", "web→checkout")
}

func linkNamesTheZone(s scene) {
	page := s.open(alertLink(s.outageOf("cart"), "(zone b)"))
	page.WantAll("h1", "cart is failing")
	page.WantText(".verdict", "zone b3 services began to fail there together. They page as one alert.")
	page.WantRows("outage-sharers", "mail", "search")
	page.WantText("#victims", "web→cart")
	wantToFit(page, "outage-zone")

	page = s.open("")
	page.WantText("#failing-roots", "cartin zone b")
}
