package web_test

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/leasemap/leasemap/api"
)

// A scene is one story in front of the shared cluster and browser.
type scene struct {
	*testing.T
	*fleet
	browser context.Context
}

func (s scene) open(query string) tab {
	s.Helper()
	return openTab(s.browser, s.T, s.url(0, query))
}

// past is the query for the last final minute, in which all of the shop's calls lie.
func (s scene) past() string {
	return "&from=" + s.settled.Add(-time.Minute).UTC().Format(time.RFC3339) + "&to=" + s.settled.UTC().Format(time.RFC3339)
}

func TestInBrowser(t *testing.T) {
	browser := startBrowser(t)
	f := startFleet(t)
	for _, story := range []struct {
		name string
		play func(scene)
	}{
		{"search leads to the callers", searchLeadsToCallers},
		{"a misspelt name gets suggestions", misspeltName},
		{"markup in a name stays text", markupStaysText},
		{"changes, blast radius and hops", otherTabs},
		{"an outage shows its victims", outageShowsVictims},
		{"an empty list is no all-clear", noAllClear},
		{"an address in two networks", twoNetworks},
		{"a ghost comes, is explained and goes", ghostComesAndGoes},
		{"near equals keep their places", rowsHoldStill},
		{"a shared link pins the time", sharedLinkPinsTime},
		{"the timeline scrubs into the past", timelineScrubs},
		{"a quiet new caller shows among 9,000", quietCallerInCrowd},
		{"a noisy service can be hidden", hideService},
		{"the read token is asked for", tokenIsAskedFor},
		{"a frozen or dead node is no all-clear", lostNode},
	} {
		t.Run(story.name, func(t *testing.T) {
			f.tb = t
			story.play(scene{t, f, browser})
		})
	}
}

func searchLeadsToCallers(s scene) {
	page := s.open("")
	page.wantText(".hint", "9,018 services")
	page.wantAll("table")
	page.press("heckou")
	page.wantAll(".match .name", "checkout")
	page.press(kb.Enter)
	page.wantRows("confirmed-callers", "cart", "mobile", markup)
	page.wantAll("#confirmed-callers .badge", "final", "final", "final")
	page.wantAll("#confirmed-callers .via", "via edge-gw")
	page.wantRows("possible-callers", "search")
	page.wantRows("relayed-callers", "edge-gw")
	page.wantRows("confirmed-callees", "payments")
	page.wantAll(".stretch", "not watched", "final", "open")

	page.press("jje") // The second row, which went through the gateway.
	page.wantText("#forwards", "edge-gw:443→checkout:80")
	page.wantText("#samples", "mobile-1")
}

func misspeltName(s scene) {
	page := s.open("?service=chekcout")
	page.wantText(".warning", "unknown service")
	page.wantText("#callers", "the warnings above may hide some")
	page.click("#suggestions a")
	page.wantAll("h1", "checkout")
}

func markupStaysText(s scene) {
	name := url.QueryEscape(markup)
	for query, selector := range map[string]string{
		"?service=" + name:                         ".hub strong",
		"?service=checkout&view=blast":             "#blast-confirmed",
		"?caller=" + name + "&callee=checkout":     "#samples",
		"?address=" + s.addresses[markup].String(): "#holders",
		"?service=checkout&hide=" + name:           ".chips",
	} {
		page := s.open(query)
		page.wantText(selector, markup)
		page.press("/<scr")
		page.wantAll(".match .name", markup)
		page.wantAll("body script, main img")
	}
}

func otherTabs(s scene) {
	page := s.open("?service=checkout")
	page.wantText(".tabs", "3 confirmed edges+ 1 quiet+ 1 possible")
	page.press("2")
	page.wantRows("doubtful-vanished-callers", "old-cron")
	page.press("3")
	page.wantText("#blast-confirmed", "storefront→cart→checkout")
	page.wantAll("#blast-doubtful .chain", "old-cron→checkout", "search→checkout")
	page.press("4")
	page.wantRows("hop-callers", "cart", "edge-gw", markup)
	page.press("s")
	page.wantText("h1", "The cluster is healthy")
	page.wantText("#holding-back", "scheduler")
}

func outageShowsVictims(s scene) {
	page := s.open("?service=search-index")
	page.wantText(".warning.grave", "no ready workloads since "+s.settled.Add(-5*time.Minute).UTC().Format(time.RFC3339))
	page.wantRows("quiet-callers", "suggest")
	page.wantRows("failing-callers", "indexer")
	page.wantText("#failing-callers", "100.0%")
	page.wantText("#failing-callers", s.settled.Add(-10*time.Second).UTC().Format(time.TimeOnly))
	page.wantText(".tabs", "1 failing+ 1 quiet")
	page.press("2")
	page.wantRows("doubtful-vanished-callers", "suggest")
	page.wantRows("failing-callers", "indexer")
	page.wantAll("#changed-callers, #doubtful-changed-callers") // Its retries are no surge.
	page.press("3")
	page.wantAll("#blast-doubtful .chain", "suggest→search-index", "admin→suggest→search-index")
	page.wantAll("#blast-doubtful .badge", "quiet", "quiet")
	page.click("#failing-callers .why")
	page.wantText("#samples .failure", "failed")
}

func noAllClear(s scene) {
	page := s.open("?service=storefront")
	page.wantText("#callers .warning", "leases pending")
	page.wantText("#callers .empty", "Not an all-clear")

	page = s.open("?service=checkout&to=" + s.settled.Add(-24*time.Hour).UTC().Format(time.RFC3339))
	page.wantText(".warning", "None of the range was watched")
	page.wantText("#callers .empty", "Not an all-clear")
	page.wantAll(".stretch", "not watched")
	page.wantText(".tabs", "Nothing to compare with")

	page = s.open("?service=storefront" + s.past())
	page.wantAll("#callers .empty", "No callers in this range.")
}

func twoNetworks(s scene) {
	ip := netip.MustParseAddr("10.244.0.7")
	for network, service := range map[string]string{"eu": "cart", "us": "payments"} {
		s.sendLeasesIn(api.Scope{Network: network, Local: []netip.Prefix{netip.MustParsePrefix("10.244.0.0/16")}}, api.Event{
			Kind: api.Acquire, Time: s.settled, Address: ip, Workload: "uid-" + network, Service: service, Name: service + "-7f9c", Node: "worker-2",
		})
	}
	s.sendLeases(api.Event{Kind: api.Acquire, Time: s.settled, Prefix: netip.MustParsePrefix("203.0.113.0/24"), Workload: "outside", Service: "ledger"})

	page := s.open("?address=" + ip.String())
	page.wantAll(".verdict .name", "cart", "payments")
	page.wantText(".verdict", "in network eu it was held by cart, workload cart-7f9c (uid-eu), on worker-2.")
	s.open("?network=us&address="+ip.String()).wantAll(".verdict .name", "payments")
	s.open("?address=203.0.113.9").wantText(".verdict", "by the range 203.0.113.0/24")
}

func ghostComesAndGoes(s scene) {
	live, paused := s.open("?service=checkout"), s.open("?service=checkout")
	live.wantRows("confirmed-callers", "cart", "mobile", markup)

	// Cart has taken over the thumbnailer's address, and the lease is late.
	address, takeover := s.addresses["thumbnailer"], s.settled.Add(time.Second)
	s.sendFlows(s.calls(500, takeover.Add(time.Second), "thumbnailer", "checkout", 80))
	live.wantRows("unconfirmed-callers", "thumbnailer")
	live.wantAll("#unconfirmed-callers .badge", "unconfirmed")
	live.wantRows("confirmed-callers", "cart", "mobile", markup) // Though the ghost is the busiest.
	paused.wantRows("unconfirmed-callers", "thumbnailer")
	paused.press("p")
	paused.wantAll(".mode", "paused")

	live.click("#unconfirmed-callers .why")
	live.wantText(".verdict", "unconfirmed")
	live.wantText("#samples", "thumbnailer-1")
	live.wantText("#samples", address.String()+":40")
	evaluate[bool](live, "history.back(), true")
	live.wantRows("unconfirmed-callers", "thumbnailer")

	s.sendLeases(api.Event{Kind: api.Acquire, Time: takeover, Address: address, Workload: "cart-2", Service: "cart"})
	live.wantAll("#unconfirmed-callers")
	live.wantAll("#confirmed-callers .badge", "provisional", "final", "final")
	live.press("/" + address.String() + kb.Enter)
	live.wantRows("holders", "cart", "thumbnailer")
	live.wantText(".verdict", "cart-2")

	paused.wantRows("unconfirmed-callers", "thumbnailer")
	paused.press("p")
	paused.wantAll("#unconfirmed-callers")
	paused.wantAll(".mode", "live")
}

func rowsHoldStill(s scene) {
	page := s.open("?service=ledger")
	page.wantRows("confirmed-callers", "east", "west")
	s.sendFlows(s.calls(8, s.settled, "west", "ledger", 80)) // 44 against 40.
	page.wantText("#confirmed-callers", "provisional")
	page.wantAll("#confirmed-callers .badge", "final", "provisional")
	s.sendFlows(s.calls(16, s.settled, "west", "ledger", 80)) // 60 against 40.
	page.wantRows("confirmed-callers", "west", "east")
}

func sharedLinkPinsTime(s scene) {
	page := s.open("?service=payments")
	page.wantRows("confirmed-callers", "checkout")
	page.press("c")
	page.wantText("#shared", "&to=")
	link, err := url.Parse(page.texts("#shared")[0])
	check(s.T, err)
	end, err := time.Parse(time.RFC3339, link.Query().Get("to"))
	check(s.T, err)

	s.sendFlows(s.calls(1, end.Add(time.Second), "cart", "payments", 80))
	later := s.open("?service=payments&since=600s&to=" + end.Add(10*time.Second).Format(time.RFC3339))
	later.wantRows("unconfirmed-callers", "cart")

	link.Host = s.cluster.Addr(1)
	colleague := openTab(s.browser, s.T, link.String())
	colleague.wantAll(".mode", "pinned")
	colleague.wantRows("confirmed-callers", "checkout")
	colleague.wantAll("#unconfirmed-callers")
	colleague.wantText(".caption .range", end.Format(time.TimeOnly)+" UTC")
}

func timelineScrubs(s scene) {
	page := s.open("?service=checkout")
	page.wantText("#confirmed-callers", "cart")
	// Half of the track is one length of the range.
	box := evaluate[struct{ Right, Bottom, Width float64 }](page, `document.querySelector(".track").getBoundingClientRect().toJSON()`)
	page.do(chromedp.DragAndDropXY(box.Right-20, box.Bottom-30, box.Right-20-box.Width/2, box.Bottom-30))
	page.wantAll(".mode", "pinned")
	page.wantRows("confirmed-callers", "old-cron")
	page.press(kb.PageDown)
	page.wantText("#callers .empty", "No callers")
	page.press(kb.End)
	page.wantAll(".mode", "live")
	page.wantText("#confirmed-callers", "cart")
}

func quietCallerInCrowd(s scene) {
	s.sendFlows(s.calls(1, s.settled.Add(time.Second), "storefront", "dns", 53))
	page := s.open("?service=dns")
	page.wantRows("unconfirmed-callers", "storefront")
	page.wantText("#confirmed-callers .more", "8,992 more hidden")
	page.click("#confirmed-callers .more button")
	page.wantText("#confirmed-callers .more", "8,942 more hidden")
	page.click("#callers .filter")
	page.press("job-8999")
	page.wantRows("confirmed-callers", "job-8999")
	page.wantText("#confirmed-callers .more", "8,999 more hidden (8,999 by the filter)")
}

func hideService(s scene) {
	page := s.open("?service=checkout" + s.past())
	page.wantRows("confirmed-callers", "cart", "mobile", markup)
	page.press("jx")
	page.wantRows("confirmed-callers", "mobile", markup)
	page.wantText("#confirmed-callers .more", "1 more hidden (1 by you)")
	page.do(chromedp.Reload())
	page.wantRows("confirmed-callers", "mobile", markup)
	page.click(".chips button")
	page.wantRows("confirmed-callers", "cart", "mobile", markup)
}

// A cluster on loopback needs no token, so a gate in front of it asks for one. It
// refuses the wrong token once more after the right one is in, as a slow network may.
func tokenIsAskedFor(s scene) {
	admitted := make(chan struct{})
	admit := sync.OnceFunc(func() { close(admitted) })
	node := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: s.cluster.Addr(0)})
	gate := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		token := r.Header.Get("Authorization")
		if token == "Bearer sesame" {
			admit()
		} else if strings.HasPrefix(r.URL.Path, "/v1/") {
			if token != "" && r.URL.Path == "/v1/status" {
				select {
				case <-admitted:
				case <-r.Context().Done():
				}
			}
			w.WriteHeader(http.StatusUnauthorized)
			_ = json.NewEncoder(w).Encode(api.ErrorResponse{Error: api.Errorf(api.CodeUnauthenticated, "no")})
			return
		}
		node.ServeHTTP(w, r)
	}))
	s.Cleanup(gate.Close)

	page := openTab(s.browser, s.T, gate.URL+"/?service=checkout"+s.past())
	page.wantText("h1", "needs its read token")
	page.press("barley" + kb.Enter)
	page.wantText("h1", "That token was refused")
	page.press("sesame" + kb.Enter)
	page.wantRows("confirmed-callers", "cart", "mobile", markup)
	page.press("c")
	page.wantText("#shared", gate.URL)
	if link := page.texts("#shared")[0]; strings.Contains(link, "sesame") {
		s.Errorf("the link %s holds the token", link)
	}
}

func lostNode(s scene) {
	page := s.open("?service=checkout")
	page.wantText("#confirmed-callers", "cart")
	check(s.T, s.cluster.Signal(0, syscall.SIGSTOP))
	page.wantText(".warning.grave", "Out of date")
	check(s.T, s.cluster.Kill(0))
	page.wantText(".warning.grave", "does not answer")
	page.wantAll(".mode", "waiting")
	page.wantAll(".health", "Cluster unknown")
	page.wantText(".outdated #confirmed-callers", "cart")

	check(s.T, s.cluster.Start(0))
	page.wantAll(".mode", "live")
	page.wantAll(".warning.grave")
	page.wantText("#confirmed-callers", "cart")
}

// BenchmarkCrowdedPage reports the time from the start of loading, with an empty
// cache, until the first of 9,000 callers are drawn.
func BenchmarkCrowdedPage(b *testing.B) {
	browser := startBrowser(b)
	f := startFleet(b)
	var total, worst float64
	for b.Loop() {
		ctx, closeTab := context.WithCancel(browser)
		page := openTab(ctx, b, f.url(0, "?service=dns"))
		page.wantText("#confirmed-callers .more", "8,992 more hidden")
		elapsed := evaluate[float64](page, "performance.now()")
		total, worst = total+elapsed, max(worst, elapsed)
		closeTab()
	}
	b.ReportMetric(total/float64(b.N), "ms-to-usable")
	b.ReportMetric(worst, "ms-worst")
}
