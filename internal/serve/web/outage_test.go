package web_test

import (
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/browsertest"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

// These stories are about who is failing right now. The probe has got no
// further than the fleet's settled time, so "now" stands still there.
func TestWhoIsFailing(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	playAll(t, (*fleet).writeOutages, []story{
		{"the first page lists what is failing", firstPageListsRoots},
		{"a backend is down behind its proxy", downBehindProxy},
		{"an hour has a fresh outage and a past one", freshAndPastOutage},
		{"strays, health checks and a past outage raise no alarm", noAlarmWithoutVictims},
		{"a caller that stopped is one change of its group", stoppedCallerIsOneChange},
		{"a ghost fails on a pair that another path confirms", ghostFailsBesideRealPath},
	})
}

// This one times the page, so no other browser of this package runs beside it.
func TestAnOutageShowsInTime(t *testing.T) {
	playAll(t, (*fleet).writeOutages, []story{{"a total outage shows as such within 15 s", totalOutageShowsSoon}})
}

func failed(flows []api.Flow) []api.Flow {
	for i := range flows {
		flows[i].Failed = true
	}
	return flows
}

// writeOutages sends 50 minutes of steady calls, with outages of 20 s at their end and of 10 minutes in their middle.
func (f *fleet) writeOutages() {
	events := []api.Event{f.deploy("orders-proxy", api.RoleProxy), f.deploy("stock-proxy", api.RoleProxy)}
	events = append(events, f.deploy("mail-proxy", api.RoleProxy), f.deploy("cache-proxy", api.RoleProxy))
	for _, name := range []string{"orders", "web", "app", "kiosk", "billing", "invoices", "reports", "refunds", "stock", "picker", "auth", "login",
		"mail", "cache", "dns", "shop", "eu/job", "eu/db"} {
		events = append(events, f.deploy(name, api.RoleService))
	}
	var flows []api.Flow
	for ago := 50 * time.Minute; ago > 0; ago -= 10 * time.Second {
		fresh, past := ago <= 20*time.Second, ago <= 30*time.Minute && ago > 20*time.Minute
		call := func(n int, caller, callee string, fails bool) {
			calls := f.calls(n, f.settled.Add(-ago), caller, callee, 80)
			if fails {
				calls = failed(calls)
			}
			flows = append(flows, calls...)
		}
		call(3, "web", "orders-proxy", false)
		call(2, "app", "orders-proxy", false)
		call(5, "orders-proxy", "orders", fresh)
		call(1, "kiosk", "app", false)
		call(6, "invoices", "billing", fresh)
		call(3, "reports", "billing", past)
		call(3, "refunds", "billing", past || fresh)
		call(2, "picker", "stock-proxy", false)
		call(2, "stock-proxy", "stock", false)
		call(20, "login", "auth", false)
		call(2, "shop", "mail-proxy", false)
		call(2, "mail-proxy", "mail", past)
		call(2, "shop", "cache-proxy", false)
		call(7, "cache-proxy", "cache", false)
		call(5, "cache-proxy", "cache", true)
		if ago%time.Minute == 10*time.Second {
			call(1, "shop", "dns", fresh)
		}
		if ago > time.Minute {
			call(30, "eu/job", "eu/db", false)
		}
	}
	f.sendLeases(events...)
	f.sendFlows(flows)
}

// ago gives a time before the fleet's settled one, as the map writes it but for any date.
func (s scene) ago(d time.Duration) string { return s.settled.Add(-d).UTC().Format(time.TimeOnly) }

func downBehindProxy(s scene) {
	page := s.open("?service=orders")
	for _, tab := range []string{"1", "2", "3"} {
		page.WantAll(".tabs a:nth-child("+tab+") .detail .caveat", "1 failing", "2 hit")
		page.Press(tab)
		page.WantText(".tabs a:nth-child("+tab+")[aria-current]", "")
		page.WantRows("failing-callers", "orders-proxy")
		page.WantAll("#failing-callers td.now", "66.7%")
		page.WantRows("hit-callers", "web", "app")
		if text := page.Texts("main")[0]; strings.Contains(text, "No changes in callers") {
			s.Errorf("the page gives an all-clear:\n%s", text)
		}
	}
	page.WantAll(".box.hit .name", "web", "app")
	page.WantAll(".box.hit :is(small, .failure)", "depends 100.0%", "hit behind orders-proxy", "depends 100.0%", "hit behind orders-proxy")
	page.WantText(".arrow-key", "hit behind a middlebox")
	page.WantText("#blast-ranked", "kiosk→app→orders")

	page.Click("#hit-callers .why")
	page.WantText(".verdict", "hitAs of ")
	page.WantText(".verdict", s.ago(0)+" UTC, 66.7% of the calls from orders-proxy to orders were refused")
	page.Click("h1 .name")
	page.WantText("#failing-callees", "ordersas relayed by orders-proxy")
	page.WantAll("#confirmed-callees .failure", "hit")

	s.open("?service=orders&match_caller=app").WantRows("hit-callers", "app")
}

func freshAndPastOutage(s scene) {
	page := s.open("?service=billing&since=1h")
	page.WantRows("failing-callers", "invoices", "refunds") // Under 1% of the first one's hour failed.
	page.WantAll("#failing-callers td.now", "66.7%", "66.7%")
	for _, since := range page.Texts("#failing-callers td.since") {
		if !strings.HasSuffix(since, s.ago(20*time.Second)) {
			s.Errorf("the fresh outage is dated %s", since)
		}
	}
	page.WantRows("failed-callers", "refunds", "reports") // Two outages are two rows.
	page.WantAll("#failed-callers td.number", "100.0%", "100.0%")
	page.WantText("#failed-callers td:nth-child(3)", s.ago(30*time.Minute))
	page.WantText("#failed-callers td:nth-child(4)", s.ago(20*time.Minute))
	page.WantAll(".tabs a:first-child .detail .caveat", "2 failing")
	page.WantAll("#confirmed-callers .failure", "66.7% failing", "66.7% failing")
	page.WantText("#confirmed-callers", "reports20.0% failed")
	for _, screen := range browsertest.Screens {
		page.Resize(screen)
		page.WantNothingCutOff("two-outages")
	}
	page.Press("3")
	page.WantAll(".box.failing .name", "invoices", "refunds")
	page.WantRows("failed-callers", "refunds", "reports")
}

func noAlarmWithoutVictims(s scene) {
	page := s.open("?service=dns")
	page.WantRows("inconclusive-callers", "shop")
	page.WantText(".tabs", "1 with a few failures")
	page.WantAll("#failing-callers, .tabs .detail .caveat, .group .failure, .failing")
	page = s.open("?service=cache")
	page.WantRows("failing-callers", "cache-proxy")
	page.WantRows("spared-callers", "shop")
	page.WantAll("#hit-callers, #confirmed-callers .failure")
	page = s.open("?service=mail&since=1h")
	page.WantRows("hit-earlier-callers", "shop")
	page.WantText("#hit-earlier-callers td:nth-child(3)", ":") // When it ended.
}

func stoppedCallerIsOneChange(s scene) {
	page := s.open("?service=eu/*&view=changes&" + url.Values{
		"from": {s.settled.Add(-5 * time.Minute).UTC().Format(time.RFC3339)}, "to": {s.settled.UTC().Format(time.RFC3339)},
	}.Encode())
	page.WantRows("changed-callers", "eu/job")
	page.WantText("#changed-callers", "▼ 100%")
	page.WantText(".tabs", "0 new0 gone1 up or down")
}

func ghostFailsBesideRealPath(s scene) {
	// Web has taken over the picker's address, and the lease is late. It calls stock directly, and fails.
	address := s.addresses["picker"]
	s.sendFlows(failed(s.calls(500, s.settled.Add(2*time.Second), "picker", "stock", 80)))
	page := s.open("?service=stock")
	page.WantRows("unconfirmed-failing-callers", "picker")
	page.WantRows("unconfirmed-callers", "picker")
	page.WantAll("#confirmed-callers td.subject", "pickervia stock-proxy")
	const red = "#failing-callers, .tabs .detail .caveat, .group .failure, .failing, .verdict .caveat"
	page.WantAll(red)
	page.Press("3")
	page.WantAll("#blast-ranked td.subject", "picker→stock")
	page.WantAll(red)

	page.Click("#blast-ranked .why")
	page.WantText(".verdict", "The direct path is not confirmed")
	page.WantText(".verdict", "Only the path via stock-proxy is known to be real")
	page.WantAll("#paths .badge", "unconfirmed", "final")
	page.WantAll(".verdict .caveat, #paths .failure")

	s.sendLeases(api.Event{Kind: api.Acquire, Time: s.settled.Add(time.Second), Address: address, Workload: "web-2", Service: "web"})
	page.WantAll("#paths .badge", "final")
	page.Do(chromedp.Reload())
	page.WantText(".verdict", address.String()+" belonged to web (web-2), and not to picker")
}

func totalOutageShowsSoon(s scene) {
	const promised, tick = 15 * time.Second, 500 * time.Millisecond
	calls, blast := s.open("?service=auth&since=1h"), s.open("?service=auth&view=blast")
	var earlier []api.Flow
	for at := s.settled; at.Before(time.Now()); at = at.Add(time.Second) {
		earlier = append(earlier, s.calls(20, at, "login", "auth", 80)...)
	}
	s.sendFlows(earlier)
	// The outage begins early in a window, which then hides for longest that it is total.
	begins := time.Now().Add(10 * time.Second).Truncate(10 * time.Second).Add(2 * time.Second)
	defer s.keepSending(tick, func(now time.Time) []api.Flow {
		flows := s.calls(10, now, "login", "auth", 80)
		if now.After(begins) {
			return failed(flows)
		}
		return flows
	})()
	type sign struct {
		page           browsertest.Tab
		selector, text string
	}
	awaited := []sign{
		{calls, "#failing-callers td .name", "login"}, {calls, "#failing-callers .failure", "all of its newest calls fail"}, {blast, ".box.failing .name", "login"},
	}
	for ; len(awaited) > 0; time.Sleep(tick) {
		awaited = slices.DeleteFunc(awaited, func(want sign) bool {
			shown, after := slices.Contains(want.page.Texts(want.selector), want.text), time.Since(begins)
			if after > promised || shown && after < 0 {
				s.Fatalf("%v into the outage, %s has %q", after, want.selector, want.page.Texts(want.selector))
			}
			if shown {
				s.Logf("%s showed after %v", want.selector, after.Round(100*time.Millisecond))
			}
			return shown
		})
	}
}

// keepSending is a probe, which waits for no browser.
func (f *fleet) keepSending(every time.Duration, flows func(now time.Time) []api.Flow) (stop func()) {
	var probe sync.WaitGroup
	var stopped atomic.Bool
	probe.Go(func() {
		for ; !stopped.Load(); time.Sleep(every) {
			if err := f.postFlows(flows(time.Now())); err != nil {
				f.tb.Error(err)
				return
			}
		}
	})
	return func() {
		stopped.Store(true)
		probe.Wait()
	}
}

func firstPageListsRoots(s scene) {
	page := s.open("")
	page.WantRows("failing-roots", "billing", "orders", "cache")
	page.WantText("#failing-roots", "called by orders-proxy, web, app")
	page.Click("#failing-roots tr:nth-child(2) td.subject > .name")
	page.Click("#onward a")
	page.WantRows("hit-callers", "web", "app")
}
