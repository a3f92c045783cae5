package web_test

import (
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/chromedp/chromedp/kb"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/browsertest"
)

// These stories are about what the map says, and whether it can be read.

func possibleCallerIsExplained(s scene) {
	page := s.open("?service=checkout")
	page.Click("#possible-callers .why")
	page.WantAll("h1", "search→checkout")
	page.WantAll(".verdict .badge", "possible")
	page.WantText(".verdict", "search sent flows into edge-gw, which relays to checkout")
	page.Click(".verdict .why")
	page.WantAll("h1", "search→edge-gw")
}

func rateIsThatOfNow(s scene) {
	// The rate falls from the moment that the flows end, so the page's load must not come after that.
	page := s.open("?service=shop/db")
	page.WantText("#confirmed-callers", "shop/")
	var flows []api.Flow
	for ago := range 20 {
		flows = append(flows, s.calls(200, time.Now().Add(-time.Duration(ago)*time.Second), "promo", "shop/db", 80)...)
	}
	s.sendFlows(flows)
	page.WantRows("unconfirmed-callers", "promo")
	rates := page.Texts("#unconfirmed-callers td.number")
	now, _ := strconv.ParseFloat(rates[0], 64)
	if average, _ := strconv.ParseFloat(rates[1], 64); now < 100 || now > 250 || average <= 0 || average > 15 {
		s.Errorf("200 flows a second for 20 s read as %q, now and on average", rates)
	}
	page.WantAll("#confirmed-callers td.now", "0?") // Only open windows lack its flows, and a ghost may have those.
	page.Press("2")
	page.WantAll("#new-callers td.now", "0")
}

func tilesAgreeWithPages(s scene) {
	page := s.open("?service=checkout&view=hops" + s.past())
	page.WantText(".hub", "/s in")
	rate, _, _ := strings.Cut(page.Texts(".hub .note")[0], "/s")
	page.WantText(".tabs", "On the wire"+rate+" flows/s inrelays included")

	page = s.open("?service=old-cron&view=changes")
	page.WantRows("doubtful-vanished-callees", "checkout")
	page.WantText(".tabs", "1 perhaps gone")
}

func blastRadiusFoldsHub(s scene) {
	page := s.open("?service=zones&view=blast" + s.past())
	page.WantText("#blast-hubs", "dns→zones9,000 beyond")
	page.WantText("#blast-ranked", "shop/cart→shop/checkout→zones")
	page.WantAll("#blast-ranked tr:nth-child(-n+2) td:nth-child(2)", "25.0%", "25.0%")
	page.WantAll(".picture .fold.box", "9,000 beyond")
	page.WantTrue(`document.querySelectorAll(".picture .head").length === document.querySelectorAll(".box").length - 1`)

	page.Click(".depths button:nth-child(2)")
	page.WantAll("#blast-ranked .tally", "9,005")
	for range 4 {
		page.Click("#blast-ranked .more button")
	}
	page.WantText("#blast-ranked", "job-0200")
	page.WantText("#blast-ranked", "job-0000")
	page.Click(".filter")
	page.Press("shop/check") // In the middle of the paths.
	page.WantAll("#blast-ranked .tally", "5")
}

func blastRadiusStopsAtMachine(s scene) {
	page := s.open("?service=vault&view=blast" + s.past())
	page.WantAll("#blast-stops button", "node:a")
	page.WantAll("#blast-ranked .chain", "node:a→vault")
	page.Click("#blast-stops button")
	page.WantAll("#blast-ranked .chain", "node:a→vault", "recs→node:a→vault")
	page.WantAll("#blast-stops")
	page.Click("#blast-through button")
	page.WantAll("#blast-ranked .chain", "node:a→vault")
}

func patternShowsGroup(s scene) {
	page := s.open("?" + s.past())
	page.Press("shop")
	page.WantText(".match", "shop/*all of them at once")
	page.Press("/*" + kb.Enter)
	page.WantAll(".heading .tag", "4 services")
	page.WantAll("#group .layer:nth-of-type(2) .box", "shop/*s", "shop/checkout", "shop/db")
	page.WantAll("#group .layer:first-of-type .root", "shop/cart", "shop/checkout")
	page.WantTrue(`(heads => new Set(heads).size === heads.length)([...document.querySelectorAll("#group .head")].map(e => e.getAttribute("d")))`)
	page.WantAll("#group .layer:last-child .box", "zones")
	page.WantText("#confirmed-callers", "shop/cartto shop/checkout")
	page.Press("3")
	page.WantAll("#blast-ranked .chain > .name:first-child", longNames...)

	page = s.open("?service=shop/*s")
	page.WantRows("confirmed-callers", "shop/cart")
	page.WantAll("#group")
}

func longNamesFit(s scene) {
	long := url.QueryEscape(longNames[0])
	for _, screen := range browsertest.Screens {
		for _, view := range []struct{ name, query, ready string }{
			{"calls", "?service=shop/checkout", "#confirmed-callers td .name"},
			{"long", "?service=" + long, ".tabs"},
			{"outage", "?service=search-index&past", "#failing-callers td .name"},
			{"changes", "?service=shop/checkout&view=changes", "#new-callers td .name"},
			{"blast", "?service=zones&view=blast", ".blast td .name"},
			{"hops", "?service=shop/checkout&view=hops", "#hop-callers td .name"},
			{"group", "?service=shop/*", "#group"},
			{"why", "?callee=shop/checkout&caller=" + long, "#samples"},
			{"address", "?address=" + s.addresses[longNames[0]].String(), "#holders"},
			{"status", "?view=status", "#nodes"},
		} {
			s.keepRecent()
			page := s.open(strings.Replace(view.query, "&past", s.past(), 1))
			page.Resize(screen)
			page.WantText(view.ready, "")
			page.WantAll(".waiting:not(.mode)")
			if strings.HasSuffix(view.ready, ".name") && (view.name != "blast" || screen == browsertest.Phone) {
				page.WantOnFirstScreen(view.ready)
			}
			page.WantTrue(`[...document.querySelectorAll(".mode, #end")].every(e => e.scrollWidth <= e.clientWidth && e.clientWidth > 50)`)
			if view.name == "calls" && screen == browsertest.Laptop {
				page.WantTrue(`[...document.querySelectorAll("#confirmed-callers th")].every(e => e.clientWidth > 0)`)
				page.WantTrue(`document.querySelector(".hub strong").clientHeight < 45`) // Two lines at most.
			}
			page.WantNothingCutOff(view.name)
			page.Close()
		}
	}
}

// The fleet's scheduler has stated no progress since its history.
func silentLeaseSource(s scene) {
	page := s.open("?view=status")
	page.Patience += time.Minute
	page.WantAll("h1", "The nodes are healthy, but a lease source is silent")
	page.WantAll(".health", "Leases silent")
	page.WantText("#holding-back", "schedulerleasessilent")
}

func twoLostNodes(s scene) {
	live, paused, status := s.open("?service=checkout"), s.open("?service=checkout"), s.open("?view=status")
	paused.WantText("#confirmed-callers", "cart")
	live.WantText(following, "")
	paused.Press("p")
	check(s.T, s.cluster.Kill(1))
	check(s.T, s.cluster.Kill(2))
	paused.WantAll(".health", "Map unhealthy")
	paused.WantAll(".mode", "paused")
	live.WantText(".mode:is(.stale, .partial)", "")

	status.WantText("#problems", "node node-1 is not answering")
	status.WantText("#problems", "node node-2 is not answering")
	status.WantAll("#nodes td:nth-child(3)", "down", "down", "up")
	status.WantText(".warning", "stale")
	if text := status.Texts("main")[0]; strings.Contains(text, "copies current") || strings.Contains(text, "Stood still") || len(status.Texts("#problems p")) > 6 {
		s.Errorf("the page is out of date, or long:\n%s", text)
	}
	time.Sleep(10 * time.Second) // The pause is as long as the outage, and must outlast the nodes' start.
	check(s.T, s.cluster.Start(1))
	check(s.T, s.cluster.Start(2))
	status.WantText("#pause", "That lasts until about")
	status.WantText("#holding-back h3", "Sources")
}
