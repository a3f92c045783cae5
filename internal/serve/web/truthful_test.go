package web_test

import (
	"fmt"
	"net/http"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/browsertest"
)

func TestThePageSaysNothingFalse(t *testing.T) {
	t.Parallel()
	playAll(t, (*fleet).writeSeveralPaths, []story{
		{"a dead path does not have its pair's share", deadPathHasNoShare},
		{"a caller behind two gateways is hit once", hitOnce},
		{"a filter leaves the failures of a radius", filterLeavesFailures},
		{"a relay's page draws its flows", relayHasTimeline},
		{"a line with two times offers both", twoTimes},
		{"search takes the address and not a version", rightAddress},
		{"a pause keeps the range's length", pauseKeepsLength},
		{"one moved flow makes no real caller a ghost", realCallerIsNoGhost},
		{"one slow answer does not freeze the timeline", timelineGoesOn},
	})
}

// writeSeveralPaths has cart's direct calls to pay fail while those by a gateway get through, and web reach a dead db by two gateways.
func (f *fleet) writeSeveralPaths() {
	events := []api.Event{f.deploy("east", api.RoleGateway), f.deploy("west", api.RoleGateway)}
	for _, name := range []string{"pay", "cart", "web", "db", "promo"} {
		events = append(events, f.deploy(name, api.RoleService))
	}
	for _, gateway := range []string{"east", "west"} {
		for port, backend := range map[uint16]string{80: "pay", 81: "db"} {
			events = append(events, api.Event{Kind: api.Route, Time: events[0].Time, Service: gateway, Port: port, Backend: backend})
		}
	}
	var flows []api.Flow
	for ago := time.Minute; ago > 0; ago -= 10 * time.Second {
		at := f.settled.Add(-ago)
		flows = append(append(append(flows, failed(f.calls(10, at, "cart", "pay", 80))...), f.calls(90, at, "cart", "east", 80)...), f.calls(90, at, "east", "pay", 80)...)
		for _, gateway := range []string{"east", "west"} {
			flows = append(append(flows, f.calls(10, at, "web", gateway, 81)...), failed(f.calls(10, at, gateway, "db", 80))...)
		}
	}
	f.sendLeases(events...)
	f.sendFlows(flows)
}

func deadPathHasNoShare(s scene) {
	s.open("?service=pay").WantAll("#confirmed-callers .failure", "100.0% failing")
}

func hitOnce(s scene) { s.open("?service=db").WantText("main", "1 hit") }

func filterLeavesFailures(s scene) {
	page := s.open("?service=db&view=blast&match=nothing")
	page.WantText("main", "No path matches")
	page.WantText("#failing-callers", "east")
}

func relayHasTimeline(s scene) {
	page := s.open("?service=pay")
	page.Click("#relayed-callers .why")
	page.WantText(".verdict", "east is a middlebox")
	page.WantText(".caption", "peak 9/s")
}

func twoTimes(s scene) {
	page := s.open("?service=pay")
	page.WantText("h1", "pay")
	for line, wants := range map[string][]string{
		`10.2.3.4 [06/Jan/2026:07:42:40 +0000] "GET /?since=2026-01-05T01:02:03Z"`: {"07:42:40 UTC", "01:02:03 UTC", "several times"},
		"2026-01-06 07:42:40 -03 10.2.3.4":                                         {"can be read in several ways"},
		"2026-01-06 07:42:40 (EST) 10.2.3.4":                                       {"“EST” can be read in several ways"},
		"10.2.3.4 3m":                                                              {"No time was found"},
	} {
		page.Press("/" + line)
		for _, want := range wants {
			page.WantText(".matches", want)
		}
		page.Press(kb.Escape)
	}
}

func rightAddress(s scene) {
	page := s.open("?service=pay")
	page.WantText("h1", "pay")
	for line, want := range map[string][]string{
		"2001:db8::2 Chrome/120.0.0.0":       {"2001:db8::2", "120.0.0.0"},
		"fd00:10:244::5: connection refused": {"fd00:10:244::5"},
		"dial fd00:10:244::5:8080":           {"fd00:10:244::5:8080", "fd00:10:244::5"},
		`{"ip":"10.2.3.4","accept":"*/*"}`:   {"10.2.3.4"},
	} {
		page.Press("/" + line)
		page.WantAll(".match .name", want...)
		page.Press(kb.Escape)
	}
}

func pauseKeepsLength(s scene) {
	page := s.open("?service=pay&since=1800s")
	page.WantText("#confirmed-callers", "cart")
	for _, mode := range []string{".mode.paused", following} {
		page.Press("p")
		page.WantText(mode, "")
	}
	page.WantAll(".when option:checked", "30 min to")
}

func timelineGoesOn(s scene) {
	var asked atomic.Int64
	page := browsertest.Open(s.browser, s.T, s.gate(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if r.URL.Path == "/v1/series" && r.URL.Query().Get("limit") == "1" && asked.Add(1) == 2 {
			time.Sleep(8 * time.Second)
		}
		node.ServeHTTP(w, r)
	})+"?service=promo&view=hops")
	page.WantText("h1", "promo")
	for _, times := range []int64{2, 3} {
		for deadline := time.Now().Add(85 * time.Second); asked.Load() < times; time.Sleep(50 * time.Millisecond) {
			if time.Now().After(deadline) { // The stall, and a rest of ten times that, would be longer.
				s.Fatal("the timeline is not asked for again")
			}
		}
	}
}

func realCallerIsNoGhost(s scene) {
	taken := netip.MustParseAddr("10.250.0.9")
	s.sendLeases(api.Event{Kind: api.Acquire, Time: s.settled, Address: taken, Workload: "promo-2", Service: "promo"})
	page := s.open(fmt.Sprintf("?caller=cart&callee=pay&flow=%s&src=%s", s.settled.Add(time.Second).UTC().Format(time.RFC3339), taken))
	page.WantText(".verdict", "A late lease has moved some flows that it had.")
}
