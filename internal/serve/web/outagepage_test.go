package web_test

import (
	"net/url"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/testkit/browsertest"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

func TestOutagesHavePages(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	playAll(t, (*fleet).writeCascade, []story{
		{"the first page leads to the root, and that to its victims", firstPageLeadsToRoot},
		{"an outage that has ended is still told", endedOutageIsTold},
		{"a caller behind two proxies is one victim", oneVictimByTwoPaths},
		{"no late lease can undo a final change", finalChangeIsOnlyChance},
		{"a pinned first page is about its own time", pinnedFirstPage},
		{"the first page has the share that fails now", firstPageHasPresentShare},
		{"an outage's page is about that outage", outagePageKeepsToItsTime},
		{"a share by the hour says so", hourlyShareIsNamed},
		{"a filter is never unseen", filtersAreNamed},
		{"a region that is cut off hides nothing in silence", cutOffRegionIsNamed},
		{"an answer that can't be renewed is no all-clear", oldAnswerIsNoAllClear},
		// These two change what is failing and what is final.
		{"an old link leads somewhere", oldLinkLeadsSomewhere},
		{"a stopped probe is named", stoppedProbeIsNamed},
	})
}

// writeCascade sends 40 minutes. In the last one db is down, and then orders. Mail was down for two minutes in the middle.
func (f *fleet) writeCascade() {
	events := []api.Event{f.deploy("east-proxy", api.RoleProxy), f.deploy("west-proxy", api.RoleProxy)}
	for _, name := range []string{"db", "orders", "web", "mail", "tracing", "cron", "ledger", markup, longNames[0]} {
		events = append(events, f.deploy(name, api.RoleService))
	}
	var flows []api.Flow
	for ago := 40 * time.Minute; ago > 0; ago -= 10 * time.Second {
		call := func(n int, caller, callee string, fails bool) {
			calls := f.calls(n, f.settled.Add(-ago), caller, callee, 80)
			if fails {
				calls = failed(calls)
			}
			flows = append(flows, calls...)
		}
		for _, proxy := range []string{"east-proxy", "west-proxy"} {
			call(10, "orders", proxy, false)
			call(10, proxy, "db", ago <= time.Minute)
		}
		call(30, markup, "db", ago <= time.Minute)
		call(5, longNames[0], "db", ago <= time.Minute)
		call(20, "web", "orders", ago <= 50*time.Second)
		call(20, "web", "mail", ago <= 22*time.Minute && ago > 20*time.Minute)
		call(20, "web", "tracing", ago <= 30*time.Minute)
		if ago > 5*time.Minute {
			call(6, "cron", "ledger", false)
		} else if ago%(30*time.Second) == 0 {
			call(8, "cron", "ledger", false)
		}
	}
	f.sendLeases(events...)
	f.sendFlows(flows)
	harmless := api.ExpectedFailure{Caller: "*", Callee: "tracing", Why: markup}
	check(f.tb, f.client.ChangeExpectedFailure(f.tb.Context(), api.ExpectedFailureChange{Action: api.AddExpected, ExpectedFailure: harmless}))
}

func wantToFit(page browsertest.Tab, name string) {
	for _, screen := range browsertest.Screens {
		page.Resize(screen)
		page.WantNothingCutOff(name)
	}
}

func firstPageLeadsToRoot(s scene) {
	page := s.open("")
	page.WantRows("failing-roots", "db")
	page.WantText("#failing-roots h3", "Failing now")
	page.WantText("#failing-others", "ordersexplained by db")
	page.WantText("#failing-lesser", "tracingexpected")
	page.WantRows("outages-ended", "mail")
	wantToFit(page, "first-page")

	page.Click("#failing-others td.subject > .name")
	page.WantAll("h1", "orders is failing")
	page.Click(`.verdict .name[href*="outage="]`)
	page.WantAll("h1", "db is failing")
	page.WantText(".verdict", "No other outage explains it. It pages.")
	page.WantText(".figures", s.ago(time.Minute))
	page.WantText("#victims", markup+"→db")
	page.WantText("#victims", "orders→east-proxy→db")
	page.WantText(".picture", "west-proxy")
	page.WantRows("outage-effects", "orders")
	page.WantTrue(`document.title === "db is failing · leasemap" && !document.querySelector("main :is(script, img)")`)
	wantToFit(page, "outage")

	page = s.open("?outage=" + url.QueryEscape(s.outageOf("tracing").ID))
	page.WantText("#victims", "expected: "+markup)
	page.WantAll("#severity", "warning")
}

func (s scene) outageOf(service string) api.Outage {
	answer, err := s.client.Outages(s.Context(), client.Query{Callee: service, Since: time.Hour})
	if err != nil || len(answer.Outages) != 1 {
		s.Fatalf("%s has the outages %+v: %v", service, answer.Outages, err)
	}
	return answer.Outages[0]
}

func endedOutageIsTold(s scene) {
	page := s.open("?service=mail")
	page.WantText("#outages", s.ago(22*time.Minute)+" for 2 min")
	page.Click("#outages a")
	page.WantAll("h1", "mail was failing")
	for _, text := range []string{s.ago(22 * time.Minute), s.ago(20*time.Minute) + "after 2 min", "100.0%240 of its 240 flows", "final"} {
		page.WantText(".figures", text)
	}
	page.WantAll("#victims td.subject .chain", "web→mail")
	page.WantAll(".alarming, main .caveat")
	wantToFit(page, "ended-outage")
	page.Click("#onward a")
	page.WantRows("failed-callers", "web")
	page.Click("#failed-callers a.outage")
	page.WantAll("h1", "mail was failing")
}

// A late lease gives the first failures to another service, and then all of them.
func oldLinkLeadsSomewhere(s scene) {
	address := s.addresses["ledger"]
	var flows []api.Flow
	for _, at := range []time.Duration{0, 10 * time.Second, 20 * time.Second} {
		flows = append(flows, failed(s.calls(100, s.settled.Add(at+time.Second), "cron", "ledger", 80))...)
	}
	s.sendFlows(flows)
	first := s.open("")
	first.WantText("#failing-roots", "ledger")
	page := s.open("?service=ledger&outage=" + url.QueryEscape(s.outageOf("ledger").ID))
	page.WantAll("h1", "ledger is failing")
	lease := func(at time.Duration, workload, service string) api.Event {
		return api.Event{Kind: api.Acquire, Time: s.settled.Add(at), Address: address, Workload: workload, Service: service}
	}
	s.sendLeases(lease(0, "intruder-1", "intruder"), lease(10*time.Second, "ledger-2", "ledger"))
	page.WantText("main", "This is the one that took its place")
	page.WantText(".figures", s.ago(-10*time.Second))
	s.sendLeases(lease(10*time.Second+time.Millisecond, "intruder-2", "intruder"))
	page.WantAll("h1", "This cluster has no such outage")
	page.Click("#onward .name")
	page.WantRows("confirmed-callers", "cron")

	page = s.open("?service=mail&outage=" + url.QueryEscape(markup))
	page.WantText(".warning", "No answer")
	page.WantText("#outages", "for 2 min")
}

func oneVictimByTwoPaths(s scene) {
	page := s.open("?service=db")
	page.WantRows("hit-callers", "orders", "orders")
	page.WantText(".tabs", "1 hit")
	page.WantAll("#hit-callers .tally", "1")
}

func finalChangeIsOnlyChance(s scene) {
	page := s.open("?service=ledger&view=changes&to=" + s.settled.UTC().Format(time.RFC3339))
	page.WantAll("#doubtful-changed-callers h3 .note", "callers; these may be chance")
	page.WantAll(`#doubtful-changed-callers [title*="late leases"]`)
}

func stoppedProbeIsNamed(s scene) {
	catchUp := func(path string, request any) { check(s.T, s.client.Post(s.Context(), path, request, nil)) }
	catchUp("/v1/leases", api.LeaseRequest{Source: "scheduler", CompleteBefore: time.Now()})
	status, service := s.open("?view=status"), s.open("?service=mail")
	status.Patience += time.Minute
	status.WantTrue(`/^probeflows(stalled|silent)/.test(document.querySelector("#holding-back tbody tr")?.textContent)`)
	service.WantAll(".mode", "behind")
	catchUp("/v1/flows", api.FlowRequest{Source: "probe", Run: "1", CompleteBefore: time.Now()})
	service.WantAll(".mode", "live")
}

// following is the mode of a page that follows the clock. The fleets' probes stand still, so they are behind before long.
const following = ".mode:is(.live, .behind)"

func rowsSayOnlyWhatIsKnown(s scene) {
	s.open("?service=check*").WantText("#possible-callers", "searchto one of these")
	page := s.open("?service=dns&hide=job-*1&hide=*-*2*")
	page.WantText("#confirmed-callers .more", "by you")
	page.WantTrue(`[...document.querySelectorAll("#confirmed-callers td.subject > .name")].every(a => !/1$|2/.test(a.textContent))`)

	s.sendFlows(s.calls(3, s.settled.Add(time.Second), "thumbnailer", "vault", 80))
	s.open("?service=vault&view=hops").WantAll(`#hop-callers .badge.provisional[title*="ghost"]`, "provisional")

	page = s.open("?service=zones&view=blast")
	page.Click("#blast-hubs button")
	page.WantTrue(`new URLSearchParams(location.search).get("match") === '"dns"'`)
	page.WantText("#blast-ranked", "→dns→zones")

	page.Press("/" + s.settled.Add(-30*time.Minute).UTC().Format(time.RFC3339) + " from " + s.addresses["cart"].String() + "\r")
	page.WantAll(".mode", "pinned")
	page.Click(".verdict .name")
	page.WantText("h1", "cart")
	page.Press("/checkout\r")
	page.WantText("h1", "checkout")
	page.WantText(following, "")
}
