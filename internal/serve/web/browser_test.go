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
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/browsertest"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

// A scene is one story in front of the shared cluster and browser.
type scene struct {
	*testing.T
	*fleet
	browser context.Context
}

func (s scene) open(query string) browsertest.Tab {
	s.Helper()
	return browsertest.Open(s.browser, s.T, s.url(0, query))
}

// past is the query for the last final minute, in which all of the shop's calls lie.
func (s scene) past() string {
	return "&from=" + s.settled.Add(-time.Minute).UTC().Format(time.RFC3339) + "&to=" + s.settled.UTC().Format(time.RFC3339)
}

// gate returns the address of a server that stands in front of a node.
func (s scene) gate(serve func(w http.ResponseWriter, r *http.Request, node http.Handler)) string {
	node := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: s.cluster.Addr(0)})
	gate := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { serve(w, r, node) }))
	s.Cleanup(gate.Close)
	return gate.URL
}

func refuse(w http.ResponseWriter, code api.Code, message string) {
	w.WriteHeader(code.Status())
	_ = json.NewEncoder(w).Encode(api.ErrorResponse{Error: &api.Error{Code: code, Message: message}})
}

type story struct {
	name string
	play func(scene)
}

// playAll plays stories in turn on a new fleet. Its history may be written anew between any two,
// so none may count on what another has sent.
func playAll(t *testing.T, writeHistory func(*fleet), stories []story) {
	t.Helper()
	browser := browsertest.Start(t)
	f := startFleet(t, writeHistory)
	for i, story := range stories {
		t.Run(story.name, func(t *testing.T) {
			f.tb = t
			if i > 0 {
				f.keepRecent()
			}
			story.play(scene{t, f, browser})
		})
	}
}

func TestInBrowser(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	playAll(t, (*fleet).writeShop, []story{
		{"search leads to the callers", searchLeadsToCallers},
		{"a misspelt name gets suggestions", misspeltName},
		{"markup in a name stays text", markupStaysText},
		{"changes, blast radius and hops", otherTabs},
		{"an outage shows its victims", outageShowsVictims},
		{"an empty list is no all-clear", noAllClear},
		{"a warning says what to do, and a usual list raises no alarm", warningsCanBeActedOn},
		{"an address in two networks", twoNetworks},
		{"a ghost comes, is explained and goes", ghostComesAndGoes},
		{"near equals keep their places", rowsHoldStill},
		{"a shared link pins the time", sharedLinkPinsTime},
	})
}

func TestInBrowserAmongCrowdsAndFaults(t *testing.T) {
	t.Parallel()
	playAll(t, (*fleet).writeShop, []story{
		{"the timeline scrubs into the past", timelineScrubs},
		{"a quiet new caller shows among 9,000", quietCallerInCrowd},
		{"a noisy service can be hidden", hideService},
		{"a breakdown has every row, each at its own time", breakdownHasEveryRow},
		{"times are read as logs write them", timesAsLogsWriteThem},
		{"a pasted line opens at its time", pastedLineOpensAtItsTime},
		{"Back returns to the same rows", backReturnsToRows},
		{"a page waits its turn, and says what it lacks", pageWaitsItsTurn},
		{"the read token is asked for", tokenIsAskedFor},
		{"a frozen or dead node is no all-clear", lostNode},
	})
}

func TestReadingAndHandling(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	playAll(t, (*fleet).writeShop, []story{
		{"a possible caller is explained", possibleCallerIsExplained},
		{"a rate is that of now", rateIsThatOfNow},
		{"times are typed whole", timesAreTypedWhole},
		{"links take what the API takes", linksTakeWhatTheAPITakes},
		{"the tiles agree with their pages", tilesAgreeWithPages},
		{"a blast radius folds a hub", blastRadiusFoldsHub},
		{"a blast radius stops at a machine", blastRadiusStopsAtMachine},
		{"a pattern shows a group", patternShowsGroup},
		{"rows say only what is known", rowsSayOnlyWhatIsKnown},
	})
}

func TestHandlingAndLostNodes(t *testing.T) {
	t.Parallel()
	playAll(t, (*fleet).writeShop, []story{
		{"long names fit every screen", longNamesFit},
		{"Back undoes each step", backUndoesEachStep},
		{"search takes what is pasted", searchTakesWhatIsPasted},
		{"a refused search says so", refusedSearchSaysSo},
		{"the focus and the controls stay put", focusStaysPut},
		{"a silent lease source is named", silentLeaseSource},
		{"two lost nodes are named", twoLostNodes},
	})
}

func searchLeadsToCallers(s scene) {
	page := s.open("")
	page.WantText(".hint", "9,031 services")
	page.WantAll("table td.subject > .name", "search-index") // It is failing. The graph is never shown.
	page.Press("heckou")
	page.WantAll(".match .name", "checkout", "shop/checkout")
	page.Press(kb.Enter)
	page.WantRows("confirmed-callers", "cart", "mobile", markup)
	page.WantAll("#confirmed-callers .badge", "final", "final", "final")
	page.WantAll("#confirmed-callers .via", "via edge-gw")
	page.WantRows("possible-callers", "search")
	page.WantRows("relayed-callers", "edge-gw")
	page.WantRows("confirmed-callees", "payments")
	page.WantAll(".stretch", "not watched", "final", "open")

	page.Press("jje") // The second row, which went through the gateway.
	page.WantText("#forwards", "edge-gw:443→checkout:80")
	page.WantText("#samples", "mobile-1")
}

func misspeltName(s scene) {
	page := s.open("?service=chekcout")
	page.WantText(".warning", "unknown service")
	page.WantText("#callers", "the warnings above may hide some")
	page.Click("#suggestions a")
	page.WantAll("h1", "checkout")
}

func markupStaysText(s scene) {
	name := url.QueryEscape(markup)
	for query, selector := range map[string]string{
		"?service=" + name:                         ".hub strong",
		"?service=checkout&view=blast":             "#blast-ranked",
		"?caller=" + name + "&callee=checkout":     "#samples",
		"?address=" + s.addresses[markup].String(): "#holders",
		"?service=checkout&hide=" + name:           ".chips",
	} {
		page := s.open(query)
		page.WantText(selector, markup)
		page.Press("/<scr")
		page.WantAll(".match .name", markup)
		page.WantAll("body script, main img")
	}
}

func otherTabs(s scene) {
	page := s.open("?service=checkout")
	page.WantText(".tabs", "3 confirmed edges+ 1 quiet+ 1 possible")
	page.Press("2")
	page.WantRows("doubtful-vanished-callers", "old-cron")
	page.Press("3")
	page.WantText("#blast-ranked", "storefront→cart→checkout")
	page.WantAll("#blast-ranked .doubtful .chain", "old-cron→checkout", "search→checkout")
	page.Press("4")
	page.WantRows("hop-callers", "cart", "edge-gw", markup)
	page.Press("s")
	page.WantText(".health:is(.healthy, .silent)", "")
	page.WantText("#holding-back", "scheduler")
}

func outageShowsVictims(s scene) {
	page := s.open("?service=search-index")
	page.WantText(".warning.grave", "no ready workloads since "+s.settled.Add(-5*time.Minute).UTC().Format(time.RFC3339))
	page.WantRows("quiet-callers", "suggest")
	page.WantRows("failing-callers", "indexer")
	page.WantText("#failing-callers", "100.0%")
	page.WantText("#failing-callers", s.settled.Add(-10*time.Second).UTC().Format(time.TimeOnly))
	page.WantText(".tabs", "1 failing+ 1 quiet")
	page.Press("2")
	page.WantRows("doubtful-vanished-callers", "suggest")
	page.WantRows("failing-callers", "indexer")
	page.WantAll("#changed-callers, #doubtful-changed-callers") // Its retries are no surge.
	page.Press("3")
	page.WantAll("#blast-ranked .chain", "indexer→search-index", "suggest→search-index", "admin→suggest→search-index")
	page.WantAll("#blast-ranked .badge", "confirmed", "quiet", "quiet")
	page.Click("#failing-callers .why")
	page.WantText("#samples .failure", "failed")
}

func noAllClear(s scene) {
	page := s.open("?service=storefront")
	page.WantText("#callers .warning", "leases pending")
	page.WantText("#callers .empty", "Not an all-clear")

	page = s.open("?service=checkout&to=" + s.settled.Add(-24*time.Hour).UTC().Format(time.RFC3339))
	page.WantText(".warning", "None of the range was watched")
	page.WantText("#callers .empty", "Not an all-clear")
	page.WantAll(".stretch", "not watched")
	page.WantText(".tabs", "Nothing to compare with")

	page = s.open("?service=storefront" + s.past())
	page.WantAll("#callers .empty", "No callers in this range.")
}

func warningsCanBeActedOn(s scene) {
	page := s.open("?service=chekout" + s.past())
	page.WantTrue(`[...document.querySelectorAll(".warning details.advice")].some(advice => advice.textContent.startsWith("What to doCheck the spelling"))`)

	page = s.open("?service=checkout&view=blast&depth=5" + s.past())
	page.WantText("#blast-ranked", "cart")
	page.Click(".tabs a:first-child")
	page.WantText(".tabs", "within 5 calls")
	page.Resize(browsertest.Phone)
	page.WantTrue(`(why => why?.height > 23 && document.querySelector("#confirmed-callers .hide").getBoundingClientRect().left - why.right > 5)(
		document.querySelector("#confirmed-callers .why")?.getBoundingClientRect())`)

	// This fleet's sources stand still, so its answers get only the warnings of a healthy one in a redeploy.
	page = browsertest.Open(s.browser, s.T, s.gate(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		got := httptest.NewRecorder()
		r.Header.Del("Accept-Encoding")
		node.ServeHTTP(got, r)
		body := got.Body.Bytes()
		var answer map[string]any
		if json.Unmarshal(body, &answer) == nil && answer["warnings"] != nil {
			answer["warnings"] = []api.Warning{{Code: api.WarnLeasesPending, Message: "Pending."}, {Code: api.WarnAddressChurn, Message: "Churn."}}
			answer["stale"], answer["partial"], answer["awaited"] = false, false, nil
			body, _ = json.Marshal(answer)
		}
		w.Header().Set("Content-Type", got.Header().Get("Content-Type"))
		w.WriteHeader(got.Code)
		_, _ = w.Write(body)
	})+"?service=zones"+s.past())
	page.WantText("#callees .empty", "No callees so far")
	page.WantAll(".warning, #callees .caveat")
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
	page.WantAll(".verdict .name", "cart", "payments")
	page.WantText(".verdict", "in network eu it was held by cart, workload cart-7f9c (uid-eu), on worker-2.")
	s.open("?network=us&address="+ip.String()).WantAll(".verdict .name", "payments")
	s.open("?address=203.0.113.9").WantText(".verdict", "by the range 203.0.113.0/24")
}

func ghostComesAndGoes(s scene) {
	live, paused := s.open("?service=checkout"), s.open("?service=checkout")
	live.WantRows("confirmed-callers", "cart", "mobile", markup)

	// Cart has taken over the thumbnailer's address, and the lease is late.
	address, takeover := s.addresses["thumbnailer"], s.settled.Add(time.Second)
	s.sendFlows(s.calls(500, takeover.Add(time.Second), "thumbnailer", "checkout", 80))
	live.WantRows("unconfirmed-callers", "thumbnailer")
	live.WantAll("#unconfirmed-callers .badge", "unconfirmed")
	live.WantRows("confirmed-callers", "cart", "mobile", markup) // Though the ghost is the busiest.
	paused.WantRows("unconfirmed-callers", "thumbnailer")
	paused.Press("p")
	paused.WantAll(".mode", "paused")
	paused.WantAll(".when option:checked", "5 min to")

	live.Click("#unconfirmed-callers .why")
	live.WantText(".verdict", "unconfirmed")
	live.WantText("#samples", "thumbnailer-1")
	live.WantText("#samples", address.String()+":40")
	live.WantRows("shares-callers", "thumbnailer-1")
	live.Click("[data-by=port]")
	live.WantRows("shares-callees", "80")

	s.sendLeases(api.Event{Kind: api.Acquire, Time: takeover, Address: address, Workload: "cart-2", Service: "cart"})
	live.WantText(".verdict", "It was a ghost")
	live.WantText(".verdict", address.String()+" belonged to cart (cart-2), and not to thumbnailer")
	live.Do(chromedp.Reload())
	live.WantText(".verdict", "It was a ghost")
	live.Press("/checkout" + kb.Enter)
	live.WantAll("#unconfirmed-callers")
	live.WantAll("#confirmed-callers .badge", "provisional", "final", "final")
	live.Press("/" + address.String() + kb.Enter)
	live.WantRows("holders", "cart", "thumbnailer")
	live.WantText(".verdict", "cart-2")

	paused.WantRows("unconfirmed-callers", "thumbnailer")
	paused.Press("p")
	paused.WantAll("#unconfirmed-callers")
	paused.WantText(following, "")
}

func rowsHoldStill(s scene) {
	page := s.open("?service=ledger")
	page.WantRows("confirmed-callers", "east", "west")
	s.sendFlows(s.calls(8, s.settled, "west", "ledger", 80)) // 44 against 40.
	page.WantText("#confirmed-callers", "provisional")
	page.WantAll("#confirmed-callers .badge", "final", "provisional")
	s.sendFlows(s.calls(16, s.settled, "west", "ledger", 80)) // 60 against 40.
	page.WantRows("confirmed-callers", "west", "east")
}

func sharedLinkPinsTime(s scene) {
	page := s.open("?service=payments")
	page.WantRows("confirmed-callers", "checkout")
	page.Press("c")
	page.WantText("#shared", "&to=")
	link, err := url.Parse(page.Texts("#shared")[0])
	check(s.T, err)
	end, err := time.Parse(time.RFC3339, link.Query().Get("to"))
	check(s.T, err)
	if from := link.Query().Get("from"); from != end.Add(-5*time.Minute).Format(time.RFC3339) {
		s.Errorf("a link to five minutes is from %s to %s", from, end)
	}

	s.sendFlows(s.calls(1, end.Add(time.Second), "cart", "payments", 80))
	later := s.open("?service=payments&since=600s&to=" + end.Add(10*time.Second).Format(time.RFC3339))
	later.WantRows("unconfirmed-callers", "cart")

	link.Host = s.cluster.Addr(1)
	colleague := browsertest.Open(s.browser, s.T, link.String())
	colleague.WantAll(".mode", "pinned")
	colleague.WantRows("confirmed-callers", "checkout")
	colleague.WantAll("#unconfirmed-callers")
	colleague.WantText(".caption .range", end.Format(time.TimeOnly)+" UTC")
}

func timelineScrubs(s scene) {
	page := s.open("?service=checkout")
	page.WantText("#confirmed-callers", "cart")
	// Half of the track is one length of the range.
	box := browsertest.Evaluate[struct{ Right, Bottom, Width float64 }](page, `document.querySelector(".track").getBoundingClientRect().toJSON()`)
	page.Do(chromedp.DragAndDropXY(box.Right-20, box.Bottom-30, box.Right-20-box.Width/2, box.Bottom-30))
	page.WantAll(".mode", "pinned")
	page.WantRows("confirmed-callers", "old-cron")
	page.Press(kb.PageDown)
	page.WantText("#callers .empty", "No callers")
	page.Press(kb.End)
	page.WantText(following, "")
	page.WantText("#confirmed-callers", "cart")
}

func quietCallerInCrowd(s scene) {
	s.sendFlows(s.calls(1, s.settled.Add(time.Second), "storefront", "dns", 53))
	page := s.open("?service=dns")
	page.WantRows("unconfirmed-callers", "storefront")
	page.WantText("#confirmed-callers .more", "8,992 more hidden")
	page.Click("#confirmed-callers .more button")
	page.WantText("#confirmed-callers .more", "8,942 more hidden")
	page.Click("#callers .filter")
	page.Press("job-8999")
	page.WantRows("confirmed-callers", "job-8999")
	page.WantAll("#callers .matched", "1 of 9,001 edges match")
	if most := browsertest.Evaluate[int](page, `Math.max(...performance.getEntriesByType("resource").map(r => r.decodedBodySize))`); most > 200_000 {
		s.Errorf("an answer of %d bytes was fetched", most)
	}

	page = s.open("?service=checkout&match_caller=EDGE")
	page.WantRows("confirmed-callers", "mobile") // By its via.
	s.open("?service=dns&match_caller=job-*8999").WantRows("confirmed-callers", "job-8999")
}

func hideService(s scene) {
	page := s.open("?service=checkout" + s.past())
	page.WantRows("confirmed-callers", "cart", "mobile", markup)
	page.Press("jx")
	page.WantRows("confirmed-callers", "mobile", markup)
	page.WantText("#confirmed-callers .more", "1 more hidden (1 by you)")
	page.Do(chromedp.Reload())
	page.WantRows("confirmed-callers", "mobile", markup)
	page.Click(".chips button")
	page.WantRows("confirmed-callers", "cart", "mobile", markup)
}

// A cluster on loopback needs no token, so a gate in front of it asks for one. It
// refuses the wrong token once more after the right one is in, as a slow network may.
func tokenIsAskedFor(s scene) {
	admitted := make(chan struct{})
	admit := sync.OnceFunc(func() { close(admitted) })
	var revoked atomic.Bool
	gate := s.gate(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		token := r.Header.Get("Authorization")
		if token == "Bearer sesame" && (!revoked.Load() || r.URL.Path == "/v1/status") {
			admit()
		} else if strings.HasPrefix(r.URL.Path, "/v1/") {
			if token != "" && r.URL.Path == "/v1/status" {
				select {
				case <-admitted:
				case <-r.Context().Done():
				}
			}
			refuse(w, api.CodeUnauthenticated, "no")
			return
		}
		node.ServeHTTP(w, r)
	})

	page := browsertest.Open(s.browser, s.T, gate+"/?service=checkout"+s.past())
	page.WantText("h1", "needs its read token")
	page.Press("barley" + kb.Enter)
	page.WantText("h1", "That token was refused")
	page.Press("sesame" + kb.Enter)
	page.WantRows("confirmed-callers", "cart", "mobile", markup)
	page.Press("c")
	page.WantText("#shared", gate)
	if link := page.Texts("#shared")[0]; strings.Contains(link, "sesame") {
		s.Errorf("the link %s holds the token", link)
	}

	// Another question is refused before the status is. The page then asks nothing, so it can't vouch for the cluster.
	page.WantText(".health:is(.healthy, .silent)", "") // The fleet's lease source is silent once the fleet is a minute old.
	revoked.Store(true)
	page.WantText("h1", "That token was refused")
	page.WantAll(".health", "Map unknown")
}

func lostNode(s scene) {
	page, paused := s.open("?service=checkout"), s.open("?service=checkout")
	page.WantText("#confirmed-callers", "cart")
	paused.WantText("#confirmed-callers", "cart")
	paused.Press("p")
	check(s.T, s.cluster.Signal(0, syscall.SIGSTOP))
	page.WantText(".warning.grave", "Out of date")
	check(s.T, s.cluster.Kill(0))
	page.WantText(".warning.grave", "does not answer")
	paused.WantText(".warning.grave", "does not answer")
	page.WantText(".warning a", s.cluster.Addr(1))
	page.WantAll(".mode", "waiting")
	page.WantAll(".health", "Map unknown")
	page.WantText(".outdated #confirmed-callers", "cart")

	check(s.T, s.cluster.Start(0))
	page.WantText(following, "")
	page.WantAll(".warning.grave")
	page.WantText("#confirmed-callers", "cart")
}

// BenchmarkCrowdedPage reports the time from the start of loading, with an empty
// cache, until the first of 9,000 callers are drawn.
func BenchmarkCrowdedPage(b *testing.B) {
	browser := browsertest.Start(b)
	f := startFleet(b, (*fleet).writeShop)
	var total, worst float64
	for b.Loop() {
		ctx, closeTab := context.WithCancel(browser)
		page := browsertest.Open(ctx, b, f.url(0, "?service=dns"))
		page.WantText("#confirmed-callers .more", "8,992 more hidden")
		elapsed := browsertest.Evaluate[float64](page, "performance.now()")
		total, worst = total+elapsed, max(worst, elapsed)
		closeTab()
	}
	b.ReportMetric(total/float64(b.N), "ms-to-usable")
	b.ReportMetric(worst, "ms-worst")
}
