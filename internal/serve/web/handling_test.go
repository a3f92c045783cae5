package web_test

import (
	"fmt"
	"net/http"
	"net/netip"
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
	page.Click("h1")
	page.WantTrue(`document.querySelector("#end:valid").value.endsWith("` + s.ago(0) + `")`)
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
	s.open("?service=checkout&view=changes&base=2h").WantAll(".top option:checked", "Against 2 h earlier")
	page = s.open("?service=checkout&since=soon&to=yesterday&base=old")
	page.WantText(".warning.grave", "base=old is not a length")
	page.WantText(".warning.grave", "since=soon is not a length")
	page.WantText(".warning.grave", "to=yesterday is not a time")
}

func backUndoesEachStep(s scene) {
	// The first key goes back a minute, and that range must still have the shop's calls.
	time.Sleep(time.Until(s.settled.Add(time.Minute)))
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
		"2026-01-05 03:00:01 dial 10.2.3.4:80 from 10.2.3.5.": {"10.2.3.4", "10.2.3.5"}, "IP 10.2.3.4.44321 > 10.2.3.5.80:": {"10.2.3.4", "10.2.3.5"},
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
	page := browsertest.Open(s.browser, s.T, s.gate(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if r.URL.Path != "/v1/services" || admit.Load() {
			node.ServeHTTP(w, r)
			return
		}
		refuse(w, api.CodeOverloaded, "too busy")
	}))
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

func timesAsLogsWriteThem(s scene) {
	page := s.open("")
	browsertest.Evaluate[bool](page, `import("./assets/js/times.js").then(module => window.times = module), true`)
	page.WantTrue("window.times")
	// read gives what a function of the page's makes of a text, just after a new year has begun.
	read := func(call, text string) string {
		return browsertest.Evaluate[string](page, fmt.Sprintf(`((text, now) => new Date(%s).toJSON() ?? "")(%q, Date.parse("2027-01-01T00:30:00Z"))`, call, text))
	}
	const meant = "2027-01-01T00:27:00.000Z"
	for text, want := range map[string]string{
		"3m": meant, "3m ago": meant, "00:27": meant, "1798763220": meant, "1798763220000": meant, "1798763220.25": "2027-01-01T00:27:00.250Z",
		"2027-01-01T02:27:00+0200": meant, "2027-01-01 00:27:00 +0000 UTC": meant, "2027-01-01 00:27:00,000": meant, "2027/01/01 00:27:00": meant,
		"[31/Dec/2026:19:27:00 -0500]": meant, "Jan  1 00:27:00": meant, "I0101 00:27:00.000000": meant,
		"Dec 31 23:59:00": "2026-12-31T23:59:00.000Z", "23:59:00": "2026-12-31T23:59:00.000Z",
		"11": "", "2027-02-31 00:27:00": "", "00:27:00 CET": "", "25:00": "",
	} {
		if got := read("times.parseTime(text, now)", text); got != want {
			s.Errorf("%q is read as %q, want %q", text, got, want)
		}
	}
	for line, want := range map[string]string{
		`10.2.3.4 - - [01/Jan/2027:00:27:00 +0000] "GET / HTTP/1.1" 502`:             meant,
		`{"time":"2027-01-01T00:27:00Z","peer":"10.2.3.4:80"}`:                       meant,
		`{"ts":1798763220.0,"peer":"10.2.3.4:80"}`:                                   meant,
		"00:27:00.000000 IP 10.2.3.4.44321 > 10.2.3.5.80: Flags [S], seq 1798763111": meant,
		"dial [2001:db8::10:20:30]:80 or 10.2.3.4:80 for order 9876543210":           "",
	} {
		if got := read("times.timesIn(text, now)[0]?.time", line); got != want {
			s.Errorf("%q has the time %q, want %q", line, got, want)
		}
	}
}

func pastedLineOpensAtItsTime(s scene) {
	address := netip.MustParseAddr("10.250.0.2")
	s.sendLeases(
		api.Event{Kind: api.Acquire, Time: s.settled, Address: address, Workload: "east-3", Service: "east"},
		api.Event{Kind: api.Acquire, Time: s.settled.Add(5 * time.Second), Address: address, Workload: "west-3", Service: "west"})
	page := s.open("")
	page.WantText("h1", "Who calls")
	page.Press(s.settled.Add(time.Second).UTC().Format(time.Stamp) + " sshd: from " + address.String())
	page.WantText(".matches", "its time is read as UTC")
	page.Press(kb.Enter)
	page.WantAll(".verdict .name", "east")
}

func breakdownHasEveryRow(s scene) {
	// Each of 30 addresses calls once, and then passes to another service.
	var events []api.Event
	var flows []api.Flow
	for i := range 30 {
		at, address := s.settled.Add(time.Duration(i)*100*time.Millisecond), netip.AddrFrom4([4]byte{10, 251, 0, byte(i)})
		events = append(events,
			api.Event{Kind: api.Acquire, Time: at, Address: address, Workload: fmt.Sprint("promo-a", i), Service: "promo"},
			api.Event{Kind: api.Acquire, Time: at.Add(50 * time.Millisecond), Address: address, Workload: fmt.Sprint("west-a", i), Service: "west"})
		flows = append(flows, api.Flow{Time: at, Src: netip.AddrPortFrom(address, 40000), Dst: netip.AddrPortFrom(s.addresses["admin"], 80)})
	}
	s.sendLeases(events...)
	s.sendFlows(flows)
	page := s.open("?caller=promo&callee=admin&by=address")
	page.WantAll("#shares-callers .tally", "30")
	page.Click("#shares-callers .more button")
	page.WantTrue(`document.querySelectorAll("#shares-callers tbody tr").length === 30`)
	page.Click("#shares-callers td a")
	page.WantAll(".verdict .name", "promo")
}

func backReturnsToRows(s scene) {
	back := func(page browsertest.Tab) { browsertest.Evaluate[bool](page, "history.back(), true") }
	page := s.open("?service=dns")
	page.Click("#confirmed-callers .more button")
	page.WantText("#confirmed-callers", "job-0057")
	page.WantTrue(`(scrollTo(0, 900), scrollY === 900)`)
	browsertest.Evaluate[bool](page, `document.querySelector("#confirmed-callers tr:nth-child(40) a").click(), true`)
	page.WantAll("h1", "job-0039")
	back(page)
	page.WantText("#confirmed-callers", "job-0057")
	page.WantTrue(`scrollY === 900`)

	page = s.open("?service=checkout")
	page.Click("#confirmed-callers tr:nth-child(2) .why")
	page.WantText(".verdict", "The call is real")
	back(page)
	page.WantTrue(`document.activeElement.matches("#confirmed-callers tr:nth-child(2) .why")`)

	page = s.open("?service=checkout")
	page.WantText(".stretch", "final")
	clickTimeline := func(share float64) {
		box := browsertest.Evaluate[struct{ Left, Bottom, Width float64 }](page, `document.querySelector(".track").getBoundingClientRect().toJSON()`)
		page.Do(chromedp.MouseClickXY(box.Left+box.Width*share, box.Bottom-30))
	}
	clickTimeline(0.8)
	page.WantAll(".mode", "pinned")
	page.WantText(".view[aria-busy=false]", "")
	first := browsertest.Evaluate[string](page, "location.search")
	clickTimeline(0.3)
	page.WantTrue(`location.search !== "` + first + `"`)
	back(page)
	page.WantTrue(`location.search === "` + first + `"`)
}

// The gate stands for a node with room for one heavy question, and at first for no series.
func pageWaitsItsTurn(s scene) {
	var computing, most atomic.Int32
	var admit atomic.Bool
	page := browsertest.Open(s.browser, s.T, s.gate(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if r.URL.Path == "/v1/series" && !admit.Load() {
			refuse(w, api.CodeOverloaded, "too busy")
			return
		}
		if q := r.URL.Query(); strings.Contains(q.Get("caller")+q.Get("callee")+q.Get("service"), "*") && strings.HasPrefix(r.URL.Path, "/v1/") {
			if n := computing.Add(1); n > 1 {
				most.Store(n)
			}
			time.Sleep(20 * time.Millisecond)
			computing.Add(-1)
		}
		node.ServeHTTP(w, r)
	})+"/?service=shop/*"+s.past())
	page.WantText("#group", "shop/db")
	page.WantText(".warning", "The page lacks the timeline and trends: too busy")
	admit.Store(true)
	page.WantText(".caption", "peak")
	page.WantTrue(`!/lacks|…/.test(document.querySelector("main").textContent)`)
	if most.Load() > 0 {
		s.Errorf("the page asked %d heavy questions at once", most.Load())
	}
}
