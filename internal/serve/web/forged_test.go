package web_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/browsertest"
)

// openForged opens a page whose answers at a path have been changed on their way.
func openForged[Answer any](s scene, query, path string, change func(*Answer, url.Values)) browsertest.Tab {
	s.Helper()
	gate := s.gate(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if r.URL.Path != path {
			node.ServeHTTP(w, r)
			return
		}
		r.Header.Del("Accept-Encoding")
		sent, answer := httptest.NewRecorder(), new(Answer)
		if node.ServeHTTP(sent, r); sent.Code != http.StatusOK || json.Unmarshal(sent.Body.Bytes(), answer) != nil {
			refuse(w, api.CodeOverloaded, sent.Body.String())
			return
		}
		change(answer, r.URL.Query())
		_ = json.NewEncoder(w).Encode(answer)
	})
	return browsertest.Open(s.browser, s.T, gate+"/"+query)
}

func (s scene) stampAgo(d time.Duration) string { return s.settled.Add(-d).UTC().Format(time.RFC3339) }

func pinnedFirstPage(s scene) {
	page := s.open("?to=" + s.stampAgo(21*time.Minute))
	page.WantRows("failing-roots", "mail")
	page.WantText("#failing-roots h3", s.ago(21*time.Minute))
	page.WantRows("outages-ended")
}

func firstPageHasPresentShare(s scene) {
	page := openForged(s, "", "/v1/outages", func(a *api.OutagesAnswer, _ url.Values) {
		for i := range a.Outages {
			a.Outages[i].Calls *= 20
		}
	})
	page.WantAll("#failing-roots td.number", "100.0%")
}

func outagePageKeepsToItsTime(s scene) {
	mail := s.outageOf("mail")
	page := openForged(s, "?outage="+url.QueryEscape(mail.ID), "/v1/outages", func(a *api.OutagesAnswer, q url.Values) {
		for service, earlier := range map[string]time.Duration{"cron": 7 * time.Minute, "web": 0} {
			if o := mail; !q.Has("id") {
				o.ID, o.Service, o.CausedBy, o.Since, o.Until = service, service, []string{"mail"}, o.Since.Add(-earlier), o.Until.Add(-earlier)
				a.Outages = append(a.Outages, o)
			}
		}
	})
	page.WantRows("outage-effects", "web")

	page = openForged(s, "?outage="+url.QueryEscape(s.outageOf("tracing").ID), "/v1/status", func(a *api.Status, _ url.Values) {
		a.Warnings = []api.Warning{{Code: api.WarnSourcesBehind, Message: "The only probe has stopped."}}
	})
	page.WantText(".warnings", "The only probe has stopped.")
	page.WantText(`#onward a[href*="from=`+s.stampAgo(30*time.Minute)+"&to="+s.stampAgo(25*time.Minute)+`"]`, "What changed")
}

func hourlyShareIsNamed(s scene) {
	page := openForged(s, "?service=db"+s.past(), "/v1/edges", func(a *api.EdgesAnswer, _ url.Values) {
		a.Windows = []api.Window{{Start: a.To.Add(-time.Hour), End: a.To, State: api.Final}}
	})
	page.WantText("#failing-callers thead", "In that hour")
}

func filtersAreNamed(s scene) {
	labels := []api.ServiceLabels{{Service: "cron", Labels: api.Labels{Team: "shop"}}}
	check(s.T, s.client.Post(s.Context(), "/v1/leases", api.LeaseRequest{Source: "scheduler", Services: labels}, nil))
	s.open("?service=mail&team=shop"+s.past()).WantText("main", "No callers (only team shop)")
	s.open("?caller=web&callee=mail&caller_region=east").WantText("#regions option:checked", "from east")
}

func cutOffRegionIsNamed(s scene) {
	page := openForged(s, "", "/v1/services", func(a *api.ServicesAnswer, _ url.Values) {
		a.Warnings = []api.Warning{{Code: api.WarnPartial, Message: "Some services may be missing: west is out of reach."}}
	})
	page.Click("#search")
	page.Press("zebra")
	page.WantText("#matches .footer", "west is out of reach")

	page = openForged(s, "", "/v1/status", func(a *api.Status, _ url.Values) { a.Regions = []api.RegionStatus{{Name: "west"}} })
	page.WantText(".hint", "At least ")
}

func oldAnswerIsNoAllClear(s scene) {
	var dead atomic.Bool
	gate := s.gate(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if dead.Load() {
			panic(http.ErrAbortHandler)
		}
		node.ServeHTTP(w, r)
	})
	first, status := browsertest.Open(s.browser, s.T, gate+"/"), browsertest.Open(s.browser, s.T, gate+"/?view=status")
	first.WantRows("failing-roots", "db")
	status.WantText(".figures", "3 of 3")
	dead.Store(true)
	first.WantText("#failing-roots h3", "Failing when last seen")
	status.WantAll("h1", "The cluster's state is not known")
}
