package web_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/browsertest"
)

// These stories are about keys, clicks and links.

// retype replaces the text of a field.
func retype(page browsertest.Tab, selector, keys string) {
	page.WantTrue(`(field => field && !field.focus() && !field.select())(document.querySelector("` + selector + `"))`)
	page.Press(keys)
}

func timesAreTypedWhole(s scene) {
	handover := s.settled.Add(4 * time.Second).UTC()
	address := netip.MustParseAddr("10.250.0.1")
	s.sendLeases(
		api.Event{Kind: api.Acquire, Time: s.settled, Address: address, Workload: "east-2", Service: "east"},
		api.Event{Kind: api.Acquire, Time: handover, Address: address, Workload: "west-2", Service: "west"})
	page := s.open("?address=" + address.String())
	retype(page, "#at", handover.Add(-time.Millisecond).Format("2006-01-02 15:04:05.000")+kb.Enter)
	page.WantAll(".verdict .name", "east")
	retype(page, "#end", handover.Format(time.DateTime)+kb.Enter)
	page.WantText(".verdict", handover.Format(time.TimeOnly)+".000 UTC it was held by west")

	page = s.open("?service=checkout" + s.past())
	before := browsertest.Evaluate[string](page, "location.search")
	retype(page, "#end", "11"+kb.Enter+"2")
	page.WantTrue(`document.activeElement.value === "112"`)
	if after := browsertest.Evaluate[string](page, "location.search"); after != before {
		s.Errorf("half a time led from %s to %s", before, after)
	}
}

func linksTakeWhatTheAPITakes(s scene) {
	for since, length := range map[string]string{"15m": "15 min to", "30d": "30 d to", "1h30m": "1 h 30 min to", "900s": "15 min to"} {
		page := s.open("?service=checkout&since=" + since)
		page.WantAll(".when option:checked", length)
		page.Close()
	}
	east := time.FixedZone("", 2*3600)
	page := s.open("?service=checkout&since=1m&to=" + s.settled.In(east).Format(time.RFC3339))
	page.WantText(".caption .range", s.settled.UTC().Format(time.TimeOnly)+" UTC")
	page = s.open("?service=checkout&from=" + s.settled.Add(-20*time.Minute).UTC().Format(time.RFC3339))
	page.WantText("#confirmed-callers", "old-cron")
	page = s.open("?service=checkout&since=soon&to=yesterday")
	page.WantText(".warning.grave", "since=soon is not a length")
	page.WantText(".warning.grave", "to=yesterday is not a time")
}

func backUndoesEachStep(s scene) {
	page := s.open("?service=checkout")
	page.WantText("#confirmed-callers", "cart")
	var steps []string
	for _, keys := range []string{"[", "l", "jx", "", "c"} {
		steps = append(steps, browsertest.Evaluate[string](page, "location.search"))
		if keys == "" {
			retype(page, "#callers .filter", "mob")
			page.WantRows("confirmed-callers", "mobile")
			page.Click("h1")
		}
		page.WantText("#confirmed-callers", "mobile")
		page.Press(keys)
	}
	page.WantText("#shared", "match_caller=mob")
	for _, step := range slices.Backward(steps[:4]) {
		browsertest.Evaluate[bool](page, "history.back(), true")
		page.WantTrue(`location.search === "` + step + `"`)
	}
	page.WantText("#confirmed-callers", "cart")
}

func searchTakesWhatIsPasted(s scene) {
	page := s.open("?service=ledger&since=900s")
	page.WantText("#confirmed-callers", "east")
	for typed, want := range map[string][]string{
		"10.2.3.4,": {"10.2.3.4"}, "src=10.2.3.4": {"10.2.3.4"}, "tcp://[2001:db8::2]:443/x": {"2001:db8::2"},
		"03:00:01 dial 10.2.3.4:80 from 10.2.3.5.": {"10.2.3.4", "10.2.3.5"},
	} {
		page.Press("/" + typed)
		page.WantAll(".match .name", want...)
		page.Press(kb.Escape)
	}
	for _, typed := range []string{"chek", "checkout-service"} {
		page.Press("/" + typed)
		page.WantAll(".match:first-child .name", "checkout")
		page.Press(kb.Escape)
	}
	page.Press("/999.1.1.1")
	page.WantAll(".matches", "That is not a valid IP address.")
	page.Press(kb.Escape + "/10.0.0.2" + kb.Enter)
	page.WantAll("h1", "10.0.0.2")
	page.Press("/ledger" + kb.Enter)
	page.WantTrue(`location.search === "?service=ledger&since=900s"`)
}

func refusedSearchSaysSo(s scene) {
	var admit atomic.Bool
	node := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: s.cluster.Addr(0)})
	gate := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/v1/services" || admit.Load() {
			node.ServeHTTP(w, r)
			return
		}
		w.WriteHeader(http.StatusTooManyRequests)
		_ = json.NewEncoder(w).Encode(api.ErrorResponse{Error: api.Errorf(api.CodeOverloaded, "too busy")})
	}))
	s.Cleanup(gate.Close)
	page := browsertest.Open(s.browser, s.T, gate.URL)
	page.WantText("h1", "Who calls")
	page.Press("ledger" + kb.Enter)
	page.WantAll(".matches", "The search failed: too busy")
	admit.Store(true)
	page.WantAll(".match .name", "ledger")
	page.WantText("h1", "Who calls")
}

func focusStaysPut(s scene) {
	page := s.open("?service=dns")
	page.Resize(browsertest.Laptop)
	page.WantText("#confirmed-callers", "job-0000")
	const places = `JSON.stringify([...document.querySelectorAll(".bar :is(a, button, input, select)")].map(e => e.getBoundingClientRect()))`
	before := browsertest.Evaluate[string](page, places)
	page.Click(".pause")
	page.WantAll(".mode", "paused")
	if after := browsertest.Evaluate[string](page, places); after != before {
		s.Errorf("the bar's controls moved from\n%s to\n%s", before, after)
	}
	page.Click("#confirmed-callers .hide")
	page.WantAll(".muted button", "job-0000 ×")
	page.Do(chromedp.DoubleClick(chromedp.CSS("#confirmed-callers .hide"))) // It sends only the second click.
	page.WantAll(".muted button", "job-0000 ×")
	page.Press("x")
	page.WantAll(":focus", "job-0002")

	page.Click("#confirmed-callers .more button")
	page.Click("h1")
	page.Press(strings.Repeat("j", 50))
	for range 45 {
		page.Press("k")
		page.WantTrue(`document.activeElement.getBoundingClientRect().top >= document.querySelector(".bar").getBoundingClientRect().bottom`)
	}

	page = s.open("?service=dns&match_caller=job-001")
	page.WantAll("#confirmed-callers .tally", "10")
	page.WantTrue(`!document.querySelector("#confirmed-callers .more button").focus()`)
	page.Press(kb.Enter)
	page.WantAll(":focus", "job-0017") // The row that was last, so that j goes on to the new ones.
}
