package web_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/browsertest"
)

func TestThePageIsRightInItsDetails(t *testing.T) {
	t.Parallel()
	playAll(t, (*fleet).writeDeadEnds, []story{
		{"a caller that is stranded before a front is hit", strandedCallerIsHit},
		{"a rejection names the service that it was for", rejectionNamesTarget},
		{"a bare time is the nearest one", bareTimeIsNearest},
		{"a node that answers again ends its banner", bannerEndsWithFault},
		{"a pause does not make a hung node healthy", pauseHidesNoHang},
		{"the token's form takes only what can be sent", tokenForm},
		{"a link's instant is checked", instantIsChecked},
		{"a name is suggested without its namespace", suggestedWithoutNamespace},
		{"a date is not broken on a phone", dateStaysWhole},
	})
}

// writeDeadEnds has cart rejected at pay's front, and a gateway give up on web's calls for that front.
func (f *fleet) writeDeadEnds() {
	events := []api.Event{f.deploy("east", api.RoleGateway), f.deploy("vip", api.RoleFront)}
	for _, name := range []string{"pay", "cart", "web", "checkout"} {
		events = append(events, f.deploy(name, api.RoleService))
	}
	for service, backend := range map[string]string{"east": "vip", "vip": "pay"} {
		events = append(events, api.Event{Kind: api.Route, Time: events[0].Time, Service: service, Port: 80, Backend: backend, BackendPort: 80})
	}
	var flows []api.Flow
	for ago := 4 * time.Minute; ago > 0; ago -= 10 * time.Second {
		at := f.settled.Add(-ago)
		flows = append(append(append(flows, failed(f.calls(10, at, "cart", "vip", 80))...), f.calls(10, at, "web", "east", 80)...), f.calls(90, at, "east", "checkout", 80)...)
		if ago > 2*time.Minute {
			flows = append(flows, f.calls(10, at, "east", "pay", 80)...)
		}
	}
	f.sendLeases(events...)
	f.sendFlows(flows)
}

func strandedCallerIsHit(s scene) {
	page := s.open("?service=pay" + s.past())
	page.WantText("#hit-callers", "web")
	page.WantText("#hit-callers", "behind east")
}

func rejectionNamesTarget(s scene) {
	s.open("?service=cart"+s.past()).WantAll("#failing-callees .subject a", "pay", "vip")
}

func bareTimeIsNearest(s scene) {
	for end, typed := range map[string][2]string{
		"2026-01-05T23:58:00Z": {"00:02", "2026-01-06T00:02:00"}, "2026-01-06T00:02:00Z": {"23:58", "2026-01-05T23:58:00"}, "2026-01-06T09:00:00Z": {"17:00", "2026-01-06T17:00:00"},
	} {
		page := s.open("?service=pay&to=" + end)
		retype(page, "#end", typed[0]+kb.Enter)
		page.WantTrue(fmt.Sprintf(`location.search.includes("to=%s")`, typed[1]))
		page.Close()
	}
}

// openPatiently opens a page whose later requests never time out, behind a gate that lets all through until it is given another handler.
func (s scene) openPatiently(query string) (browsertest.Tab, func(func(r *http.Request) bool)) {
	var admits atomic.Pointer[func(*http.Request) bool]
	page := browsertest.Open(s.browser, s.T, s.gate(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if admit := admits.Load(); admit == nil || (*admit)(r) {
			node.ServeHTTP(w, r)
		}
	})+query)
	page.WantText("h1", "pay")
	page.WantTrue(`AbortSignal.timeout = () => new AbortController().signal`)
	return page, func(admit func(*http.Request) bool) { admits.Store(&admit) }
}

func (s scene) hang(r *http.Request) bool {
	select {
	case <-r.Context().Done():
	case <-s.Context().Done():
	}
	return false
}

func bannerEndsWithFault(s scene) {
	page, admit := s.openPatiently("?service=pay" + s.past())
	var statuses, edges atomic.Int64
	var back atomic.Bool
	admit(func(r *http.Request) bool {
		if back.Load() && statuses.Load() > 0 && edges.Load() > 0 {
			return r.URL.Path == "/v1/status" || s.hang(r)
		}
		switch r.URL.Path {
		case "/v1/status":
			statuses.Add(1)
		case "/v1/edges":
			edges.Add(1)
		}
		return false
	})
	page.WantText("main", "does not answer")
	back.Store(true)
	page.WantTrue(`!document.querySelector("main").textContent.includes("does not answer")`)
}

func pauseHidesNoHang(s scene) {
	page, admit := s.openPatiently("?service=pay")
	page.WantTrue(`!document.querySelector(".health").textContent.includes("unknown") && document.querySelector(".view[aria-busy=false]")`)
	admit(s.hang)
	page.WantText("main", "Out of date")
	page.Press("p")
	page.WantAll(".mode", "paused")
	page.WantAll(".health", "Map unknown")
}

func tokenForm(s scene) {
	page := browsertest.Open(s.browser, s.T, s.gate(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if strings.HasPrefix(r.URL.Path, "/v1/") && r.Header.Get("Authorization") != "Bearer sesame" {
			refuse(w, api.CodeUnauthenticated, "send a header")
			return
		}
		node.ServeHTTP(w, r)
	})+"?service=pay"+s.past())
	page.WantText("h1", "needs its read token")
	page.WantAll(".warning")
	page.WantTrue(`(field => (field.value = "x".repeat(30000), !field.checkValidity()))(document.querySelector(".door input"))`)
	retype(page, ".door input", "Bearer sesame"+kb.Enter)
	page.WantText("#failing-callers", "cart")
}

func instantIsChecked(s scene) {
	page := s.open("?address=10.250.0.1&at=3m")
	page.WantText(".warning.grave", "at=3m is not a time")
	page.WantText(".verdict", "nobody held it")
}

func suggestedWithoutNamespace(s scene) {
	s.open("?service=prod/pay").WantTrue(`[...document.querySelectorAll("main a")].some(a => a.textContent === "pay")`)
}

func dateStaysWhole(s scene) {
	page := s.open("?service=pay" + s.past())
	page.Resize(browsertest.Phone)
	page.WantText("#failing-callers", "cart")
	// On another day, times have their date.
	page.WantTrue(`window.Date = class extends Date { constructor(...given) { super(...(given.length ? given : [0])); } }`)
	page.WantText("#failing-callers td.since", "-")
	page.WantTrue(`(cell => {
		const text = document.createRange();
		text.selectNodeContents(cell);
		return new Set([...text.getClientRects()].map(line => line.top)).size <= 2 && cell.scrollWidth <= cell.clientWidth;
	})(document.querySelector("#failing-callers td.since"))`)
	page.WantTrue(`/^[\d:]+$/.test(document.querySelector(".ticks").textContent)`)
	page.WantNothingCutOff("an outage of another day")
}
