package accesslog

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/leasemap/leasemap/wire"
)

var names = map[string]string{
	"10.1.0.11": "web", "10.1.0.13": "batch", "10.1.0.2": "ingress", "10.1.0.21": "checkout", "10.96.0.21": "checkout's Service",
	"10.1.0.24": "pages", "10.1.0.25": "files", "10.1.0.30": "mail", "::": "nobody", "203.0.113.9": "outside", "198.51.100.10": "balancer",
}

// tell returns what became of the last of some lines, in names.
func tell(format Format, lines []string) string {
	p := Parser{Format: format, Middlebox: netip.MustParseAddr("10.1.0.2")}
	last := len(lines) - 1
	for _, line := range lines[:last] {
		_, _, _ = p.Parse(line)
	}
	p.Tally = Tally{}
	r, ok, err := p.Parse(lines[last])
	if IsLack(err) {
		return "lacks"
	} else if !ok {
		return strings.Join(p.Notes(), "; ")
	}
	name := func(a wire.Addr) string { return cmp.Or(names[a.Netip().String()], a.Netip().String()) }
	way := []string{name(r.Src)}
	if !r.Sidecar || r.Backend == (wire.Addr{}) {
		way = append(way, name(r.Dst))
	}
	if r.Backend != (wire.Addr{}) {
		way = append(way, name(r.Backend))
	}
	told := strings.Join(way, " > ")
	for _, before := range p.Earlier {
		told += " after " + name(before.Backend)
	}
	if wire.IsError(r.Status) {
		told += " failed"
		upstreams := []string{"pool", "shop-checkout-9000", "shop@file", "shop@kubernetesgateway", "pages", "upstream-default-backend", "httproute/shop/cart/rule/0"}
		if i := slices.IndexFunc(upstreams, func(u string) bool { return wire.UpstreamID([]byte(u)) == r.Upstream }); i >= 0 {
			told += " for " + upstreams[i]
		}
	}
	if r.Interrupted {
		told += " interrupted"
	}
	return told
}

// A story's lines are read in order, and Want tells of the last.
type story struct {
	name, want string
	lines      []string
}

func when(name, want string, lines ...string) story { return story{name, want, lines} }

func check(t *testing.T, format Format, stories ...story) {
	t.Helper()
	for _, s := range stories {
		if got := tell(format, s.lines); got != s.want {
			t.Errorf("%s: got %q, want %q, from\n%s", s.name, got, s.want, strings.Join(s.lines, "\n"))
		}
	}
}

func leftOut(r remark) string { return r.Error() + ": 1" }

func TestNginxBlamesTheServerThatMadeTheStatus(t *testing.T) {
	ingress := func(status int, upstream, servers, statuses string) string {
		return fmt.Sprintf(`10.1.0.11 - - [09/Jan/2027:12:00:01 +0000] "GET /pay HTTP/1.1" %d 2 "-" "shop" 81 0.002 [%s] [] %s %[4]s %[4]s %[4]s 9c`, status, upstream, servers, statuses)
	}
	marked := func(rest string) string { return `leasemap="1799496001.100 0.002 10.1.0.11 10.1.0.2 80 ` + rest + `"` }
	object := func(members string) string {
		return `{"msec":"1799496001.100","request_time":0.002,"status":503,` + members + `}`
	}
	const page, checkout = "upstream-default-backend", "shop-checkout-9000"
	broke := func(level, what string) string {
		return `2027/01/09 13:00:01 [` + level + `] 8#8: *9 ` + what + ` while reading upstream, client: 10.1.0.11, server: , request: "GET /pay HTTP/1.1", upstream: "http://10.1.0.21:9000/pay"`
	}
	died, whole := broke("error", "upstream prematurely closed connection"), ingress(200, checkout, "10.1.0.21:9000", "200")
	onNine := marked("200 pool 10.1.0.21:9000 | 200 | - - - - *9")
	measured := func(lengths string) string { return strings.Replace(onNine, "*9", "*9 ~"+lengths, 1) }
	reset := strings.Replace(broke("error", "recv() failed (104: Connection reset by peer)"), "reading upstream", "sending to client", 1)
	cutBefore := func(text string) string {
		kept, _, _ := strings.Cut(died, text)
		return strings.Replace(kept, "/pay", "/pay"+strings.Repeat("a", 2047-len(kept)), 1)
	}
	balanced := func(more string) string {
		return strings.Replace(object(`"realip_remote_addr":"10.1.0.11","remote_addr":"192.0.2.1","upstream_addr":"10.1.0.21:9000"`+more), "503", "200", 1)
	}
	check(t, "nginx",
		when("a reply that broke off", "web > ingress > checkout failed for "+checkout, died, whole),
		when("the reply after that", "web > ingress > checkout", died, whole, whole),
		when("a reply long after a break", "web > ingress > checkout", died, ingress(200, checkout, "10.1.0.25:80", "200"), strings.Replace(whole, "12:00:01", "12:01:02", 1)),
		when("a break on this connection", "web > ingress > checkout failed for pool", died, marked("200 pool 10.1.0.21:9000 | 200 | - - - - *9")),
		when("a break on another connection", "web > ingress > checkout", died, marked("200 pool 10.1.0.21:9000 | 200 | - - - - *4")),
		when("a break that is told late", "web > ingress > checkout failed for pool", marked("200 pool 10.1.0.21:9000 | 200 | - - - - *9"), died, marked("200 pool 10.1.0.21:9000 | 200 | - - - - *4")),
		when("a late break with a forwarded client", "web > ingress > checkout failed for pool", marked("200 pool 10.1.0.21:9000 | 200 | - - - - *9"),
			strings.Replace(died, "10.1.0.11", "192.0.2.1", 1), marked("200 pool 10.1.0.21:9000 | 200 | - - - - *4")),
		when("a break that is cut short", "web > ingress > checkout failed for pool", cutBefore("upstream: "), onNine),
		when("a break that is cut in its backend", "web > ingress > checkout failed for pool", cutBefore("1:9000"), onNine),
		when("a break that is cut short, on another connection", "web > ingress > checkout", cutBefore("upstream: "), strings.Replace(onNine, "*9", "*4", 1)),
		when("a break that is cut short, with no connection", "web > ingress > checkout failed for "+checkout, cutBefore("upstream: "), strings.Replace(whole, "/pay", "/pay"+strings.Repeat("a", 1900), 1)),
		when("a break that is cut short, of another request", "web > ingress > checkout", cutBefore("upstream: "), strings.Replace(whole, "/pay", "/pay"+strings.Repeat("b", 1900), 1)),
		when("a reply that is too short", "web > ingress > checkout failed for pool", measured("GET/OK/4/9/4")),
		when("a reply that is only a header", "web > ingress > checkout failed for pool", measured("GET/OK/0/9/0")),
		when("a reply that a reset cuts short", "web > ingress > checkout failed for pool", reset, measured("GET/OK/4/9/4")),
		when("a whole reply and a reset", "web > ingress > checkout", reset, measured("GET/OK/4/4/0, 4")),
		when("a reply of no stated length and a reset", "web > ingress > checkout interrupted", reset, measured("GET/OK/4/-/4")),
		when("a client that left a download", "web > ingress > checkout", measured("GET//4/9/4")),
		when("a reply to HEAD", "web > ingress > checkout", measured("HEAD/OK/0/9/0")),
		when("a redirect to an empty file", "web > ingress > checkout", strings.Replace(measured("GET/OK/0/9/0"), "pool", "-", 1)),
		when("a redirect to a file", "web > ingress > checkout", measured("GET/OK/5/9/0")),
		when("a short error with no backend", "web > ingress > checkout", strings.Split(died, ", upstream: ")[0], onNine),
		when("a reset while the client is behind", "web > ingress > checkout interrupted", reset, onNine),
		when("a reset while it reads", "web > ingress > checkout interrupted", broke("error", "readv() failed (104: Connection reset by peer)"), onNine),
		when("a reset after an error", "web > ingress > checkout failed for pool", reset, strings.ReplaceAll(onNine, "200", "500")),
		when("a timeout while it reads", "web > ingress > checkout failed for pool", broke("error", "upstream timed out (110: Connection timed out)"), onNine),
		when("a client's own reset", "web > ingress > checkout", strings.Replace(reset, "[error]", "[info]", 1), onNine),
		when("a break behind a balancer", "web > ingress > checkout failed", strings.Replace(died, "10.1.0.11", "192.0.2.1", 1), balanced("")),
		when("a break of a connection in JSON", "web > ingress > checkout failed", strings.Replace(died, "10.1.0.11", "192.0.2.2", 1), balanced(`,"connection":9`)),
		when("a break of another connection in JSON", "web > ingress > checkout", strings.Replace(died, "10.1.0.11", "192.0.2.1", 1), balanced(`,"connection":4`)),
		when("a reply that was buffered", "web > ingress > checkout", broke("warn", "an upstream response is buffered to a temporary file"), whole),
		when("an error page", "web > ingress > checkout failed", ingress(503, page, "10.1.0.21:9000 : 10.1.0.24:8080", "503 : 503")),
		when("a retry and a page", "web > ingress > checkout failed", ingress(502, page, "10.1.0.25:9000, 10.1.0.21:9000 : 10.1.0.24:8080", "502, 502 : 502")),
		when("a page for 404", "web > ingress > checkout", ingress(404, page, "10.1.0.21:9000 : 10.1.0.24:8080", "404 : 404")),
		when("only a page", "web > ingress failed", ingress(503, "custom-default-backend-shop-pages", "10.1.0.24:8080", "503")),
		when("a placeholder", "web > ingress failed for "+checkout, ingress(502, checkout, "0.0.0.1:80", "502")),
		when("a server and a placeholder", "web > ingress > checkout failed for "+checkout, ingress(502, checkout, "10.1.0.21:9000, 0.0.0.1:80", "502, 502")),
		when("a page, and no statuses", "web > ingress > checkout failed", marked("500 pages 10.1.0.21:9000 : 10.1.0.24:8080")),
		when("no live server, and a page", "web > ingress failed for pool", marked("502 pages pool : 10.1.0.24:8080 | 502 : 200 | - - - -")),
		when("a page for nginx's own error", "web > ingress failed", marked("503 pages 10.1.0.24:8080 | 200 | - - - -")),
		when("a redirect that fails", "web > ingress > files after checkout failed for pool", marked("502 pool 10.1.0.21:9000 : 10.1.0.25:80 | 200 : 502 | - - - -")),
		when("a fallback that fails", "web > ingress > files after checkout failed for pool", marked("502 pool 10.1.0.21:9000 : 10.1.0.25:80 | 404 : 502 | - - - -")),
		when("a redirect that serves", "web > ingress > files after checkout", ingress(200, checkout, "10.1.0.21:9000 : 10.1.0.25:80", "200 : 200")),
		when("a redirect that the client leaves", "web > ingress > files after checkout failed for pool", marked("499 pool 10.1.0.21:9000 : 10.1.0.25:80 | 200 : - | - - - -")),
		when("a fallback after 404", "web > ingress > files after checkout", marked("200 pool 10.1.0.21:9000 : 10.1.0.25:80 | 404 : 200 | - - - -")),
		when("a page that is missing", "web > ingress > checkout failed", marked("404 pages 10.1.0.21:9000 : 10.1.0.24:80 | 502 : 404 | - - - -")),
		when("no live server, and a file for a page", "web > ingress failed for pool", marked("502 - pool | 502 | - - - -")),
		when("no live server, and a page of 500", "web > ingress failed for pool", marked("500 pages pool : 10.1.0.24:80 | 502 : 200 | - - - -")),
		when("no live server, and a page of 200", "web > ingress failed for pool", marked("200 - pool | 502 | - - - -")),
		when("no live server in ingress-nginx", "web > ingress failed for "+checkout, ingress(502, checkout, "upstream_balancer", "502")),
		when("no endpoints", "web > ingress failed for "+checkout, ingress(503, checkout, "-", "-")),
		when("a name that does not resolve", "web > ingress failed for pool", marked("502 pool - | - | - - - -")),
		when("no connection left", "web > ingress failed", marked("500 pool  | - | - - - -")),
		when("no connection left, and a page", "web > ingress failed", marked("500 pages  : 10.1.0.24:80 | - : 200 | - - - -")),
		when("a failure before the server's reply", "web > ingress failed", ingress(500, checkout, "10.1.0.21:9000", "-")),
		when("a dead auth service", "web > ingress failed", ingress(500, checkout, "-", "-")),
		when("an unknown version of HTTP", "web > ingress", marked("505 - - | - | - - - -")),
		when("an unknown transfer encoding", "web > ingress", marked("501 - - | - | - - - -")),
		when("a backend's 501", "web > ingress > checkout failed for pool", marked("501 pool 10.1.0.21:9000 | 501 | - - - -")),
		when("an upload that is broken off", "web > ingress > checkout", marked("400 pool 10.1.0.21:9000 | - | - - - -")),
		when("a mirror", leftOut(subrequest), strings.Replace(ingress(502, "-", "10.1.0.25:80", "502"), " 81 ", " 0 ", 1)),
		when("a mirror in JSON", leftOut(subrequest), object(`"remote_addr":"10.1.0.11","upstream_addr":"10.1.0.25:80","request_length":0`)),
		when("an empty request", "web > ingress", strings.Replace(ingress(400, "", "-", "-"), " 81 ", " 0 ", 1)),
		when("SSL passthrough", "nobody > ingress > checkout", strings.Replace(whole, "10.1.0.11", "127.0.0.1", 1)),
		when("SSL passthrough to a loopback port", "nobody > ingress > checkout", strings.Replace(onNine, "10.1.0.11 10.1.0.2", "::1 ::1", 1)),
		when("a sidecar in front", "nobody > ingress > checkout", strings.Replace(whole, "10.1.0.11", "127.0.0.6", 1)),
		when("a fallback that serves", "web > ingress > checkout failed", marked("200 pool 10.1.0.21:9000 : 10.1.0.25:80 | 502 : 200 | - - - -")),
		when("a limit on connections", "web > ingress", marked("503 - - | - | - REJECTED - -")),
		when("a limit that is only tried", "web > ingress > checkout failed for pool", marked("503 pool 10.1.0.21:9000 | 503 | REJECTED_DRY_RUN - - -")),
		when("gRPC's Internal", "web > ingress > checkout failed", marked("200 - 10.1.0.21:9000 | 200 | - - - 13")),
		when("gRPC's NotFound", "web > ingress > checkout", marked("200 - 10.1.0.21:9000 | 200 | - - 5 -")),
		when("a client that gave up", "web > ingress > checkout failed for pool", marked("499 pool 10.1.0.21:9000 | - | - - - -")),
		when("a client that left before any attempt", "web > ingress", marked("499 - - | - | - - - -")),
		when("a limit in JSON", "web > ingress", object(`"remote_addr":"10.1.0.11","upstream_addr":"","limit_req_status":"REJECTED"`)),
		when("an empty client", "lacks", object(`"remote_addr":"","upstream_addr":"10.1.0.21:9000"`)),
		when("an empty peer", "web > ingress > checkout failed", object(`"realip_remote_addr":"","remote_addr":"10.1.0.11","upstream_addr":"10.1.0.21:9000"`)),
		when("a Unix socket", leftOut(unixClient), object(`"remote_addr":"unix:","upstream_addr":"10.1.0.21:9000"`)))
}

func TestAnUpstreamWithNoLiveServerIsTiedToTheOnesThatHaveJustFailed(t *testing.T) {
	line := func(second int, attempts string) string {
		return fmt.Sprintf(`leasemap="%d.100 0.002 10.1.0.11 10.1.0.2 80 502 - %s | - - - -"`, 1799496000+second, attempts)
	}
	checkout, files, dead := line(0, "10.1.0.20:9000, 10.1.0.21:9000 | 502, 502"), line(0, "10.1.0.26:80, 10.1.0.25:80 | 502, 502"), line(1, "pool | 502")
	const tied, untied = "web > ingress > checkout failed for pool", "web > ingress failed for pool"
	check(t, "nginx",
		when("the first line", tied, checkout, dead),
		when("the last server", tied, line(0, "10.1.0.21:9000, pool | 502, 502")),
		when("a later line", untied, checkout, dead, files, dead),
		when("after the last server", untied, line(0, "10.1.0.21:9000, pool | 502, 502"), files, dead),
		when("two upstreams in turn", tied, files, line(0, "other | 502"), checkout, dead),
		when("two at once", untied, files, checkout, dead),
		when("a failure long ago", untied, checkout, line(61, "pool | 502")),
		when("a server that has answered since", untied, checkout, strings.ReplaceAll(line(0, "10.1.0.20:9000 | 502"), "502", "200"), dead),
		when("a line that names its upstream", untied, checkout, strings.Replace(dead, " - ", " pool ", 1)),
		when("another upstream's servers", untied, strings.Replace(checkout, " - ", " other ", 1), dead))
}

func TestNginxsErrorLogGivesNoRequestAndLosesNone(t *testing.T) {
	const (
		request = `leasemap="1799496001.100 0.002 10.1.0.11 10.1.0.2 80 500 pool 10.1.0.21:9000 | 500 | - - - -"`
		object  = `{"msec":"1799496001.100","request_time":0.002,"status":500,"remote_addr":"10.1.0.11","upstream_addr":"10.1.0.21:9000"}`
		about   = `, client: 10.1.0.11, server: , request: "GET / HTTP/1.1"`
	)
	const counted = "web > ingress > checkout failed for pool"
	check(t, "nginx",
		when("a Referer", leftOut(noRequest), `2027/01/09 13:00:01 [error] 8#8: *9 open() "/none" failed`+about+`, referrer: "`+request),
		when("a line in a path", "lacks", "T stderr F "+request),
		when("an object in a path", "lacks", "T stderr F "+object),
		when("a line in a path, under Docker", "lacks", fmt.Sprintf(`{"log":%q,"stream":"stderr"}`, request+"\n")),
		when("a line in a path that lacks fields", leftOut(onStandardError), `T stderr F {"status":500}`),
		when("the end of a stack trace", leftOut(noRequest), `#1 {main}" while reading response header from upstream`+about),
		when("a trace's end in a container", leftOut(noRequest), `T stderr F #1 {main}" while reading upstream`+about),
		when("standard output", counted, "T stdout F "+request),
		when("an agent that is like an error", counted, `10.1.0.11 "x, client: 10.1.0.11, server: Server a is UP" `+request))
}

// How a request of web's for the upstream pool may end, if its line has checkout or no server.
const (
	good, noError                  = "web > ingress > checkout", "web > ingress"
	backends, upstreams, proxysOwn = good + " failed for pool", noError + " failed for pool", noError + " failed"
)

// Each state is one that HAProxy's manual lists, with the statuses that it may have. Those with no server begin with a minus.
func TestHAProxyGoesByTheTerminationState(t *testing.T) {
	line := func(outcome, timers, request string) string {
		outcome, lacksServer := strings.CutPrefix(outcome, "- ")
		status, state, _ := strings.Cut(outcome, " ")
		name, server := "a", "10.1.0.21 9000"
		if lacksServer {
			name, server = "<NOSRV>", "- -"
		}
		return fmt.Sprintf(`10.1.0.11:5555 [09/Jan/2027:20:35:28.555] fe pool/%s %s %s 121 - - %s 1/1/0/0/0 0/0 leasemap="1799526928.555 0 0 10.1.0.11 198.51.100.10 443 %[3]s %[5]s pool" %q`,
			name, timers, status, state, server, request)
	}
	for want, outcomes := range map[string][]string{
		good: {"200 ----", "200 CD--", "200 cD--", "200 CL--", "200 cL--", "101 sD--", "101 SD--", "-1 cH--", "408 cH--", "-1 cD--", "500 PT--", "500 CT--",
			"400 PH--", "-1 PD--", "200 PR--", "302 LC--", "302 LH--", "200 KD--", "200 UD--"},
		noError: {"- -1 CR--", "- 400 CR--", "- 408 cR--", "- 500 PT--", "- 400 PR--", "- 403 PR--", "- 503 PR--", "- -1 PR--", "- 0 PR--", "- 302 LR--"},
		backends: {"500 --VN", "200 SD--", "200 sD--", "200 SL--", "200 DD--", "-1 DH--", "400 CH--", "-1 CH--", "-1 CD--", "503 CC--", "503 CQ--", "503 sQ--",
			"503 SC--", "503 sC--", "502 SH--", "504 sH--", "502 PH--", "200 PD--", "503 LH--", "503 CD--", "500 cD--", "500 CL--"},
		upstreams: {"- 503 LR--", "- 503 SC--", "- 503 sQ--", "- 503 CQ--"},
		proxysOwn: {"- 500 PR--", "503 PC--", "500 PH--", "503 RC--", "- 500 RR--", "200 RD--", "500 IH--", "200 ID--", "-1 KH--", "503 KC--", "-1 UH--"},
	} {
		for _, outcome := range outcomes {
			check(t, "haproxy", when(outcome, want, line(outcome, "0/0/0/0/0", "GET / HTTP/1.1")))
		}
	}
	answeredAt := func(second string) string {
		return strings.Replace(line("200 ----", "0/0/0/0/0", "GET / HTTP/1.1"), "28.555 0", second+".555 0", 1)
	}
	unrouted, down := line("- 503 SC--", "-1/-1/-1/-1/0", "GET / HTTP/1.1"), "haproxy[7]: backend pool has no server available!"
	check(t, "haproxy",
		when("an upload to a server that has never answered", backends, line("-1 CD--", "0/0/0/-1/200", "POST /upload HTTP/1.1")),
		when("a gRPC call that is cancelled", backends, answeredAt("27"), line("-1 CD--", "0/0/0/-1/200", "POST http://shop/Pay HTTP/2.0")),
		when("an upload to a server that answers others", good, answeredAt("27"), line("-1 CD--", "0/0/0/-1/200", "POST /upload HTTP/1.1")),
		when("an upload to a server that has hung", backends, answeredAt("26"), line("-1 CD--", "0/0/0/-1/200", "POST /upload HTTP/1.1")),
		when("an upload that the server refuses", backends, line("503 CD--", "0/0/0/1/200", "POST /upload HTTP/1.1")),
		when("a host that is not served", noError, unrouted),
		when("a route that needs a server", upstreams, down, unrouted),
		when("a server that is back", noError, down, "Server pool/a is UP, reason: Layer4 check passed", unrouted),
		when("a backend that serves again", noError, down, answeredAt("20"), unrouted))
}

func TestTraefikBlamesOnlyARoutersOwnService(t *testing.T) {
	line := func(status, size int, service, server string) string {
		return fmt.Sprintf(`{"StartUTC":"2027-01-09T12:00:01Z","Duration":5,"ClientAddr":"10.1.0.11:5","RouterName":"shop@file","DownstreamStatus":%d,"DownstreamContentSize":%d,"ServiceName":%q,"ServiceAddr":%q}`,
			status, size, service, server)
	}
	const blamed, unknown = "web > ingress > checkout failed for shop@file", "web > ingress failed for shop@file"
	good := line(200, 9, "checkout@file", "10.1.0.21:9000")
	serverless := func(status, size int) string {
		return strings.Replace(line(status, size, "", ""), `,"ServiceName":"","ServiceAddr":""`, "", 1)
	}
	with := func(line, members string) string { return strings.Replace(line, "{", "{"+members+",", 1) }
	left := line(499, 21, "checkout@file", "10.1.0.21:9000")
	check(t, "traefik",
		when("an error page", unknown, line(500, 9, "pages@file", "10.1.0.24:8080")),
		when("pages among good replies", unknown, good, line(404, 9, "pages@file", "10.1.0.24:8080"), line(500, 9, "pages@file", "10.1.0.24:8080")),
		when("a service of an Ingress", blamed, line(500, 9, "shop-checkout-9000@kubernetes", "10.1.0.21:9000")),
		when("a middleware's service", unknown, line(200, 9, "shop-errors-errorpage-service@kubernetescrd", "10.1.0.24:8080"), line(500, 0, "shop-errors-errorpage-service@kubernetescrd", "10.1.0.24:8080")),
		when("a service that has served", blamed, good, line(500, 9, "checkout@file", "10.1.0.21:9000")),
		when("a service of the router's name", blamed, line(500, 9, "shop@file", "10.1.0.21:9000")),
		when("Traefik's own words", blamed, line(502, len("Bad Gateway"), "checkout@file", "10.1.0.21:9000")),
		when("a client that gave up", blamed, line(499, 21, "checkout@file", "10.1.0.21:9000")),
		when("a WebSocket", "web > ingress > checkout", line(0, 0, "checkout@file", "10.1.0.21:9000")),
		when("a balancer with no server", unknown, serverless(503, 20)),
		when("a circuit breaker", unknown, serverless(503, 19)),
		when("no endpoints in the Gateway API", noError+" failed for shop@kubernetesgateway", strings.Replace(serverless(500, 0), "@file", "@kubernetesgateway", 1)),
		when("a dead auth service", proxysOwn, serverless(500, 0)),
		when("an auth service's own 503", proxysOwn, serverless(503, 80)),
		when("an upload that is broken off", "web > ingress > checkout", good, with(left, `"RequestContentSize":3,"request_Content-Length":"1000"`)),
		when("an upload that stalls", "web > ingress > checkout", good, with(line(504, 15, "checkout@file", "10.1.0.21:9000"), `"RequestContentSize":3,"request_Content-Length":"1000"`)),
		when("an upload to a server that has hung", blamed, with(left, `"RequestContentSize":3,"request_Content-Length":"1000"`)),
		when("a circuit breaker with another status", unknown, serverless(502, 11)),
		when("a client that gave up after its upload", blamed, good, with(left, `"RequestContentSize":3,"request_Content-Length":"3"`)),
		when("a client that gave up on a dial", blamed, good, with(left, `"RequestContentSize":0,"request_Content-Length":"3"`)),
		when("a buffered reply that broke off", "web > ingress > checkout interrupted", with(line(0, 0, "checkout@file", "10.1.0.21:9000"), `"OriginStatus":0,"OriginDuration":0`)),
		when("a server by name", "web > ingress failed", line(502, 11, "shop@file", "payments.example:443")))
}

// Traefik 3.7 writes this line whether the backend died or the client left, as one does from an event stream.
func TestTraefikTellsOfRepliesThatBrokeOff(t *testing.T) {
	for origin, want := range map[int]bool{0: true, 200: false} {
		p := &Parser{Format: "traefik", Middlebox: netip.MustParseAddr("10.1.0.2")}
		r, ok, err := p.Parse(fmt.Sprintf(`{"StartUTC":"2027-01-09T12:00:01Z","Duration":5,"ClientAddr":"10.1.0.11:5","DownstreamStatus":200,"OriginStatus":%d,"ServiceAddr":"10.1.0.21:80"}`, origin))
		if told := strings.Contains(fmt.Sprint(p.Notes()), "broke off"); !ok || err != nil || r.Status != 200 || told != want {
			t.Errorf("OriginStatus %d gives %+v, %v, and the notes %q", origin, r, err, p.Notes())
		}
	}
}

// A meshLine is in Istio's default format. What it leaves empty is as for web's good call to checkout.
type meshLine struct{ outcome, forwarded, authority, backend, cluster, own, called, client, server string }

func (l meshLine) String() string {
	return fmt.Sprintf(`[2027-01-09T12:00:01.100Z] "POST /Pay HTTP/2" %s details - "-" 12 0 4 3 %q "grpc" "7c1e" %q %q %s %s %s %s %s default`,
		cmp.Or(l.outcome, "200 -"), cmp.Or(l.forwarded, none), cmp.Or(l.authority, "checkout:9000"), cmp.Or(l.backend, "10.1.0.21:9000"),
		cmp.Or(l.cluster, "outbound|9000||checkout.shop.svc.cluster.local"), cmp.Or(l.own, "10.1.0.11:41000"), cmp.Or(l.called, "10.96.0.21:9000"),
		cmp.Or(l.client, "10.1.0.11:52000"), cmp.Or(l.server, none))
}

// Outcomes are as for HAProxy.
func TestEnvoyGoesByTheResponseFlags(t *testing.T) {
	tried := map[string]bool{}
	for want, outcomes := range map[string][]string{
		good:      {"200 -", "200 DC", "200 DR", "200 SI", "408 SI", "200 DI", "200 DT", "101 UC", "0 DPE", "409 URX", "200 RL", "503 RL"},
		noError:   {"- 429 RL", "- 503 RL", "- 403 UAEX", "- 501 DPE", "- 400 IH", "- 404 NR", "- 200 RFCF", "- 301 -"},
		backends:  {"500 -", "200 UF", "200 UT", "200 URX,UF", "200 UR", "200 UC", "200 UMSDR", "503 LR", "502 UPE", "504 SI", "0 DC", "0 DR", "503 DI,UF", "503 DPE"},
		upstreams: {"- 200 UH", "- 200 UO", "- 503 NC", "- 503 NR", "- 503 DF", "- 503 DO", "- 503 UDO", "- 504 UT", "- 0 DC", "- 503 Unknown"},
		proxysOwn: {"- 500 RLSE", "- 200 RLSE", "- 503 UAEX", "- 503 OM", "0 OM", "- 500 NFCF", "- 503 FI", "- 503 DI,FI", "- 503 LH", "0 DT", "- 500 -", "- 500 DI"},
	} {
		for _, outcome := range outcomes {
			outcome, lacksServer := strings.CutPrefix(outcome, "- ")
			status, flags, _ := strings.Cut(outcome, " ")
			backend := map[bool]string{false: "10.1.0.21:9000", true: none}[lacksServer]
			ends := "10.1.0.11:5 198.51.100.10:443 10.1.0.2:6 " + backend + " pool"
			check(t, "envoy",
				when(outcome, want, fmt.Sprintf(`leasemap="2027-01-09T12:00:01.100Z 4 HTTP/2 %s %s | %s - -"`, status, ends, flags)),
				when(outcome, want, fmt.Sprintf(`[2027-01-09T12:00:01.100Z] "POST /Pay HTTP/2" %s 0 0 4 leasemap="2027-01-09T12:00:01.100Z 4 HTTP/2 %s %s"`, outcome, status, ends)),
				when(outcome, want, fmt.Sprintf(`{"start_time":"2027-01-09T12:00:01.100Z","duration":4,"method":"POST","response_code":%s,"response_flags":%q,"upstream_cluster":"pool",`+
					`"upstream_host":%q,"downstream_remote_address":"10.1.0.11:5"}`, status, flags, backend)))
			if got := tell("istio", []string{meshLine{outcome: outcome, backend: backend}.String()}); strings.HasSuffix(got, "failed") != strings.Contains(want, "failed") {
				t.Errorf("in Istio's format, %s gives %q", outcome, got)
			}
			tried[flags] = true
		}
	}
	for flag := range responseFlags {
		if !tried[flag] {
			t.Errorf("no line has %s", flag)
		}
	}
	object := func(members string) string {
		return `{"start_time":"2027-01-09T12:00:01.100Z","duration":4.0,"downstream_remote_address":"10.1.0.11:5",` + members + `}`
	}
	const direct, called = `"response_flags":"-","response_code_details":"direct_response","upstream_host":null,"upstream_cluster":null,`, `"upstream_cluster":"pool","upstream_host":"10.1.0.21:9000",`
	const idle = called + `"response_code":200,"response_flags":"SI","response_code_details":"stream_idle_timeout","bytes_sent":0.0`
	left := func(protocol, own, received string) string {
		return fmt.Sprintf(`leasemap="2027-01-09T12:00:01.100Z 4 %s 0 10.1.0.11:5 10.1.0.2:443 %s 10.1.0.21:9000 pool | DC - - %s"`, protocol, own, received)
	}
	check(t, "envoy",
		when("an upload that is broken off", good, object(called+`"response_code":200`), left("HTTP/1.1", "10.1.0.2:6", "-")),
		when("an upload to a server that has hung", backends, left("HTTP/1.1", "10.1.0.2:6", "-")),
		when("a client that gave up after its upload", backends, object(called+`"response_code":200`), left("HTTP/1.1", "10.1.0.2:6", "2")),
		when("a client that gave up on a dial", backends, object(called+`"response_code":200`), left("HTTP/1.1", "-", "-")),
		when("a stream that is cancelled", backends, object(called+`"response_code":200`), left("HTTP/2", "10.1.0.2:6", "-")),
		when("numbers as floats", backends, object(called+`"response_code":5.03e2`)),
		when("no endpoints in Envoy Gateway", noError+" failed for httproute/shop/cart/rule/0", object(direct+`"response_code":500,"route_name":"httproute/shop/cart/rule/0/match/0/*"`)),
		when("no endpoints for gRPC", noError+" failed", object(direct+`"response_code":200,"route_name":"grpcroute/shop/cart/rule/0/match/0/*"`)),
		when("a direct response", noError, object(direct+`"response_code":200,"route_name":"httproute/shop/cart/rule/0/match/0/*"`)),
		when("a filter that fails on a reply", proxysOwn, object(called+`"response_code":500,"response_flags":"-","response_code_details":"ext_proc_error_gRPC_error_14"`)),
		when("a gRPC call that is never answered", backends, object(idle)),
		when("a stream that is idle after its headers", good, object(idle+`,"upstream_service_time":"3"`)),
		when("a connection with no empty values", leftOut(connection), object(called+`"response_code":0,"response_flags":"-"`)),
		when("a client that left, in a format with no protocol", backends, object(called+`"response_code":0,"response_flags":"DC"`)),
		when("no backend, with no empty values", upstreams, object(`"upstream_cluster":"pool","response_code":503,"response_flags":"UH"`)),
		when("no route, with no empty values", noError, object(called+`"response_code":200`), object(`"response_code":404,"response_flags":"NR"`)),
		when("a format with no backend", "lacks", object(`"response_code":404,"response_flags":"NR"`)))
	check(t, "envoy", when("the backend's own gRPC error", "web > ingress > checkout failed",
		`leasemap="2027-01-09T12:00:01.100Z 4 HTTP/2 200 10.1.0.11:5 10.1.0.2:443 10.1.0.2:6 10.1.0.21:9000 c | - - 14"`))
}

func TestIstiosLinesAreReadByTheProxyThatWroteThem(t *testing.T) {
	const (
		tunnel, internal, vip = "envoy://connect_originate/10.1.0.21:9000", "envoy://internal_client_address/", "inbound-vip|9000|http|checkout.shop.svc.cluster.local"
		atService             = "web > checkout's Service failed"
	)
	mesh := func(name, want string, lines ...meshLine) story {
		s := story{name: name, want: want}
		for _, l := range lines {
			s.lines = append(s.lines, l.String())
		}
		return s
	}
	inbound := meshLine{cluster: "inbound|9000||", own: "127.0.0.6:4", called: "10.1.0.11:9000", client: "10.1.0.13:5"}
	twin, forwarded := inbound, meshLine{outcome: "503 UH", forwarded: "203.0.113.9", backend: none, own: none, client: "203.0.113.9:0"}
	nested := meshLine{client: "10.0.2.2:5"}
	twin.server = "outbound_.9000_._.web.shop.svc.cluster.local"
	check(t, "istio",
		mesh("a good call", "web > checkout", meshLine{}),
		mesh("the backend's own error", "web > checkout failed", meshLine{outcome: "500 -"}),
		mesh("no healthy backend", atService, meshLine{outcome: "200 UH", backend: none, own: none}),
		mesh("no cluster", atService, meshLine{outcome: "503 NC", backend: none, cluster: none, own: none}),
		mesh("a stale endpoint", atService, meshLine{outcome: "503 UF", backend: "10.1.0.30:9000", own: none}),
		mesh("a stale endpoint that is silent", atService, meshLine{outcome: "504 UT", backend: "10.1.0.30:9000", own: none}),
		mesh("a route to another Service", "web > files failed", meshLine{outcome: "503 UF", backend: "10.1.0.25:80", cluster: "outbound|80||files.shop.svc.cluster.local", own: none}),
		mesh("a waypoint", "web > checkout failed", meshLine{outcome: "500 -", backend: tunnel, cluster: vip, own: internal}),
		mesh("a waypoint with no backend", atService, meshLine{outcome: "503 UH", backend: none, cluster: vip, own: none}),
		mesh("a sidecar's tunnel", "web > checkout", meshLine{backend: tunnel, own: internal}),
		mesh("a gateway's tunnel", "web > ingress > checkout", meshLine{backend: tunnel, own: internal, called: "10.1.0.2:8080"}),
		mesh("another gateway's tunnel", "web > 10.1.0.5 > checkout", meshLine{forwarded: "203.0.113.9,10.1.0.11", backend: tunnel, own: internal, called: "10.1.0.5:8080"}),
		mesh("the PROXY protocol", "outside > ingress > checkout", meshLine{own: "10.1.0.2:4", called: "198.51.100.10:443", client: "203.0.113.9:5"}),
		mesh("the PROXY protocol at another gateway", "outside > 10.1.0.5 > checkout", meshLine{forwarded: "203.0.113.9", own: "10.1.0.5:4", called: "198.51.100.10:443", client: "203.0.113.9:5"}),
		mesh("a gateway with two families", "web > fd00::5 > checkout", meshLine{forwarded: "10.1.0.11", own: "[fd00::5]:4", called: "10.1.0.5:8080"}),
		mesh("a sidecar with two families", "web > checkout", meshLine{own: "[fd00::11]:4"}),
		mesh("a nested client", "web > checkout", nested),
		mesh("a nested client with no backend", atService, nested, meshLine{outcome: "503 UH", backend: none, own: none, client: nested.client}),
		mesh("after a call inside the pod", atService, meshLine{backend: "127.0.0.1:9", own: "127.0.0.1:4"}, meshLine{outcome: "503 UH", backend: none, own: none}),
		mesh("a sidecar's own error", "web > web failed", meshLine{outcome: "503 OM", backend: none, own: none}),
		mesh("a waypoint's own error", atService, meshLine{outcome: "503 UAEX", backend: none, cluster: vip, own: none}),
		when("a nested client, with the marked field", "web > checkout", nested.String()+` leasemap="2027-01-09T12:00:01.100Z 4 HTTP/2 200 10.0.2.2:5 10.96.0.21:9000 10.1.0.11:4 10.1.0.21:9000 c | - - -"`),
		mesh("a caller with no sidecar", leftOut(inboundAlone), inbound),
		mesh("a caller with a sidecar", leftOut(inboundTwin), twin),
		mesh("an inbound refusal", leftOut(inboundAlone), meshLine{}, meshLine{outcome: "404 NR", backend: none, cluster: none, own: none, called: "10.1.0.11:80", client: "10.1.0.13:5"}),
		mesh("a refusal in an unknown pod", leftOut(undirected), meshLine{outcome: "400 DPE", backend: none, cluster: none, own: none}),
		mesh("a forwarded client in an unknown pod", leftOut(unreadable), forwarded),
		mesh("a forwarded client in a known pod", atService, twin, forwarded))
}

func TestAnUnansweredRequestSaysSinceWhenItsBackendIsSilent(t *testing.T) {
	for _, c := range []struct {
		format                 Format
		line                   string
		good, own, unconnected string
	}{
		{"nginx", `leasemap="17994960%02d.100 0.002 10.1.0.11 10.1.0.2 80 %s pool 10.1.0.21:9000"`, "200", "503", "502"},
		{"haproxy", `a b %[2]s 1/1/0/0/0 0/0 leasemap="17994960%02[1]d.100 0 0 10.1.0.11 10.1.0.2 80 503 10.1.0.21 9000 pool"`, "----", "----", "SC--"},
		{"traefik", `{"StartUTC":"2027-01-09T12:00:%02d.1Z","Duration":5,"ClientAddr":"10.1.0.11:5","DownstreamStatus":%s,"ServiceAddr":"10.1.0.21:80"}`, "200", "503", "504"},
		{"envoy", `leasemap="2027-01-09T12:00:%02d.100Z 4 HTTP/2 503 10.1.0.11:5 10.1.0.2:443 - 10.1.0.21:9000 pool | %s - -"`, "-", "-", "URX,UF"},
	} {
		p := &Parser{Format: c.format, Middlebox: netip.MustParseAddr("10.1.0.2")}
		var got []uint32
		for i, outcome := range []string{c.unconnected, c.good, c.unconnected, c.unconnected, c.own, c.unconnected} {
			r, ok, err := p.Parse(fmt.Sprintf(c.line, 10*i, outcome))
			if got = append(got, r.SilentSeconds); !ok {
				t.Fatalf("%s: %v", c.format, err)
			}
		}
		if want := []uint32{0, 0, 11, 21, 0, 11}; !slices.Equal(got, want) {
			t.Errorf("%s: the silences are %v, want %v", c.format, got, want)
		}
	}
}

func TestOnlyABackendsOwnReplyIsItsAnswerAndTheLatestStands(t *testing.T) {
	line := func(second int, took, rest string) string {
		return fmt.Sprintf(`leasemap="17994960%02d.100 %s 10.1.0.11 10.1.0.2 80 %s | - - - -"`, second, took, rest)
	}
	const good, dead = "200 pool 10.1.0.21:9000 | 200", "502 pool 10.1.0.21:9000 | 502"
	for name, c := range map[string]struct {
		lines []string
		want  uint32
	}{
		"a WebSocket that closes":   {[]string{line(20, "4200", "101 pool 10.1.0.21:9000 | 101"), line(30, "0", dead)}, 21},
		"a page with no upstream":   {[]string{line(30, "0", "502 - 10.1.0.21:9000 | 502")}, 21},
		"a page with its status":    {[]string{line(20, "0", "503 pool 10.1.0.21:9000 | 502"), line(30, "0", dead)}, 21},
		"a page from a server":      {[]string{line(20, "0", "503 pages 10.1.0.21:9000 : 10.1.0.24:80 | 504 : 200"), line(30, "0", "502 - 10.1.0.21:9000 | 502")}, 21},
		"a stale reply":             {[]string{line(20, "0", "200 pool 10.1.0.21:9000 | 502")}, 11},
		"an error after that":       {[]string{line(20, "0", "200 pool 10.1.0.21:9000 | 502"), line(30, "0", dead)}, 21},
		"a retry that is answered":  {[]string{line(20, "0", "200 pool 10.1.0.25:80, 10.1.0.21:9000 | 502, 200"), line(30, "0", dead)}, 11},
		"another upstream's server": {[]string{line(30, "0", "502 other 10.1.0.21:9000 | 502")}, 0},
		"a page for another port":   {[]string{line(30, "0", "502 - 10.1.0.21:9001 | 502")}, 0},
		"an answer at another port": {[]string{line(20, "0", "200 other 10.1.0.21:9001 | 200"), line(30, "0", "502 - 10.1.0.21:9000 | 502")}, 21},
		"a clock that was ahead":    {[]string{line(99, "0", good), line(20, "0", good), line(30, "0", dead)}, 11},
	} {
		p := &Parser{Format: "nginx"}
		var last wire.Request
		for _, text := range append([]string{line(10, "0", good)}, c.lines...) {
			var ok bool
			if last, ok, _ = p.Parse(text); !ok {
				t.Fatalf("%s is no request", text)
			}
		}
		if last.SilentSeconds != c.want {
			t.Errorf("%s: the silence is %d s, want %d", name, last.SilentSeconds, c.want)
		}
	}
}

func TestAResetThatIsToldAfterItsRequestIsNoError(t *testing.T) {
	p := Parser{Format: "nginx"}
	r, _, _ := p.Parse(`T stdout F leasemap="1799499601.100 0.002 10.1.0.11 10.1.0.2 80 200 pool 10.1.0.21:9000 | 200 | - - - - *9"`)
	_, _, _ = p.Parse(`T stderr F 2027/01/09 13:00:01 [error] 8#8: *9 recv() failed (104: Connection reset by peer) while reading upstream, ` +
		`client: 10.1.0.11, server: , request: "GET / HTTP/1.1", upstream: "http://10.1.0.21:9000/"`)
	unsent := []wire.Request{r}
	if err := p.Amend(unsent); err != nil || unsent[0].Status != 200 || !unsent[0].Interrupted {
		t.Errorf("got %+v, %v", unsent[0], err)
	}
}
