package web_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

func TestThePageNamesTheRightParty(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	playAll(t, (*fleet).writeProxyOutages, []story{
		{"a dead service's proxy refuses its callers", proxyRefuses},
		{"a caller that left before the outage is not hit", bystanderIsNotHit},
		{"a pasted line's time is read rightly or refused", pastedTimes},
		{"a middlebox's ghost is unconfirmed", ghostRelay},
	})
}

// writeProxyOutages sends 50 minutes of calls through two proxies, whose backends die a minute before the end.
func (f *fleet) writeProxyOutages() {
	events := []api.Event{f.deploy("pay-proxy", api.RoleProxy), f.deploy("mail-proxy", api.RoleProxy), f.deploy("gw", api.RoleGateway)}
	for _, name := range []string{"pay", "mail", "cart", "cron", "db"} {
		events = append(events, f.deploy(name, api.RoleService))
	}
	var flows []api.Flow
	for ago := 50 * time.Minute; ago > 0; ago -= 10 * time.Second {
		calls := func(caller, callee string) []api.Flow { return f.calls(3, f.settled.Add(-ago), caller, callee, 80) }
		if flows = append(flows, calls("cart", "mail-proxy")...); ago > time.Minute {
			flows = append(append(append(flows, calls("cart", "pay-proxy")...), calls("pay-proxy", "pay")...), calls("mail-proxy", "mail")...)
		} else {
			flows = append(flows, failed(append(calls("cart", "pay-proxy"), calls("mail-proxy", "mail")...))...)
		}
		if ago == 30*time.Minute {
			flows = append(flows, calls("cron", "mail-proxy")...)
		}
	}
	f.sendLeases(events...)
	f.sendFlows(flows)
}

func proxyRefuses(s scene) {
	page := s.open("?service=pay")
	page.WantRows("failing-callers", "cart")
	page.WantText("#failing-callers", "rejected at pay-proxy")
	page.WantText("#failing-callers td.since", s.ago(time.Minute))
	page.Press("3")
	page.WantAll(".box.failing .name", "cart")
}

func bystanderIsNotHit(s scene) {
	page := s.open("?service=mail&since=1h")
	page.WantRows("confirmed-callers", "cart", "cron")
	page.WantRows("hit-callers", "cart")
	page.WantAll("#confirmed-callers .failure", "hit")
	page = s.open("?service=cron&since=1h")
	page.WantRows("confirmed-callees", "mail")
	page.WantAll("#failing-callees")
}

func pastedTimes(s scene) {
	page := s.open("?service=pay")
	page.WantText("h1", "pay")
	for line, want := range map[string]string{
		"2026-01-06 3:43:45 PM":                            "15:43:45 UTC",
		"2026-01-06 12:43:45 am":                           "00:43:45 UTC",
		"Jan 6, 2026 3:43:45 PM":                           "15:43:45 UTC",
		"2026-01-06 12:43:45-05":                           "17:43:45 UTC",
		"2026-01-06 22:43:45 GET /":                        "22:43:45 UTC",
		"2026-01-06 14:00:00 am-prod-3":                    "14:00:00 UTC",
		"2026-01-06 10:00:00 +12 ms":                       "10:00:00 UTC",
		"app.log:2026-01-06T07:42:40Z":                     "07:42:40 UTC",
		"app.log:17:2026-01-06T07:42:41Z":                  "07:42:41 UTC",
		"time:2026-01-06T09:42:42+02:00":                   "07:42:42 UTC",
		"2026-01-06 07:42:43 CRIT":                         "07:42:43 UTC",
		"2026-01-06 07:42:44 ALERT":                        "07:42:44 UTC",
		"2026-01-06 07:42:45 START":                        "07:42:45 UTC",
		fmt.Sprint("ts:", s.settled.UnixMicro()):           s.ago(0) + " UTC",
		fmt.Sprint(s.settled.Add(-time.Second).UnixNano()): s.ago(time.Second) + " UTC",
		"3m ago":                    "who held it at ",
		"1 hour 3 minutes ago":      "who held it at ",
		"2026-01-06 07:42:40 VET":   "“VET” can be read in several ways",
		"at teatime":                "No time was found",
		"aa:bb:cc:10:11:12":         "No time was found",
		"2026/01/06 - 10:00:00":     "can be read in several ways",
		"2026-01-06 10:00:00 GMT+2": "can be read in several ways",
		"2026-01-06 22:43:45 EST":   "“EST” can be read in several ways",
		"06.01.2026 03:43:45":       "“06.01.2026” can be read in several ways",
		"January 6th 03:43:45":      "“January 6th” can be read in several ways",
	} {
		page.Press("/" + line + " 10.2.3.4")
		page.WantText(".matches", want)
		page.Press(kb.Escape)
	}
}

func ghostRelay(s scene) {
	s.sendFlows(s.calls(40, s.settled.Add(2*time.Second), "gw", "db", 80))
	s.open("?service=db").WantAll("#relayed-callers .badge", "unconfirmed")
}
