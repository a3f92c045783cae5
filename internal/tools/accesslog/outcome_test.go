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
	"10.1.0.24": "pages", "10.1.0.25": "files", "10.1.0.30": "mail", "203.0.113.9": "outside", "198.51.100.10": "balancer",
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
	if wire.IsError(r.Status) {
		told += " failed"
		upstreams := []string{"pool", "shop-checkout-9000", "shop@file", "pages", "upstream-default-backend"}
		if i := slices.IndexFunc(upstreams, func(u string) bool { return wire.UpstreamID([]byte(u)) == r.Upstream }); i >= 0 {
			told += " for " + upstreams[i]
		}
	}
	if r.Interrupted && format == "nginx" {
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
		when("a redirect that fails", "web > ingress > files failed for pool", marked("502 pool 10.1.0.21:9000 : 10.1.0.25:80 | 200 : 502 | - - - -")),
		when("a fallback that fails", "web > ingress > files failed for pool", marked("502 pool 10.1.0.21:9000 : 10.1.0.25:80 | 404 : 502 | - - - -")),
		when("a fallback that serves", "web > ingress > files", marked("200 pool 10.1.0.21:9000 : 10.1.0.25:80 | 502 : 200 | - - - -")),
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

func TestHAProxyGoesByTheTerminationState(t *testing.T) {
	for outcome, failed := range map[string]bool{
		"200 ----": false, "200 SD--": true, "200 sD--": true, "200 DD--": true, "200 CD--": false, "200 cD--": false, "200 CL--": false,
		"101 sD--": false, "101 SD--": false, "400 CH--": true, "-1 CH--": true, "503 CC--": true, "503 sQ--": true, "503 SC--": true,
		"-1 CR--": false, "400 CR--": false, "408 cR--": false, "-1 cH--": false, "500 PT--": false, "500 CT--": false,
		"403 PR--": false, "503 PR--": false, "500 PR--": true, "502 PH--": true, "503 LR--": true, "500 --VN": true,
	} {
		status, state, _ := strings.Cut(outcome, " ")
		line := `203.0.113.9:5555 [09/Jan/2027:20:35:28.555] fe pool/a 0/0/0/0/0 %s 121 - - %s 1/1/0/0/0 0/0 leasemap="1799526928.555 0 0 203.0.113.9 198.51.100.10 443 %[1]s 10.1.0.21 9000 pool" "GET / HTTP/1.1"`
		check(t, "haproxy", when(outcome, "outside > ingress > checkout"+map[bool]string{true: " failed for pool"}[failed], fmt.Sprintf(line, status, state)))
	}
}

func TestTraefikBlamesOnlyARoutersOwnService(t *testing.T) {
	line := func(status, size int, service, server string) string {
		return fmt.Sprintf(`{"StartUTC":"2027-01-09T12:00:01Z","Duration":5,"ClientAddr":"10.1.0.11:5","RouterName":"shop@file","DownstreamStatus":%d,"DownstreamContentSize":%d,"ServiceName":%q,"ServiceAddr":%q}`,
			status, size, service, server)
	}
	const blamed, unknown = "web > ingress > checkout failed for shop@file", "web > ingress failed for shop@file"
	good := line(200, 9, "checkout@file", "10.1.0.21:9000")
	check(t, "traefik",
		when("an error page", unknown, line(500, 9, "pages@file", "10.1.0.24:8080")),
		when("pages among good replies", unknown, good, line(404, 9, "pages@file", "10.1.0.24:8080"), line(500, 9, "pages@file", "10.1.0.24:8080")),
		when("a service that has served", blamed, good, line(500, 9, "checkout@file", "10.1.0.21:9000")),
		when("a service of the router's name", blamed, line(500, 9, "shop@file", "10.1.0.21:9000")),
		when("Traefik's own words", blamed, line(502, len("Bad Gateway"), "checkout@file", "10.1.0.21:9000")),
		when("a client that gave up", blamed, line(499, 21, "checkout@file", "10.1.0.21:9000")),
		when("a WebSocket", "web > ingress > checkout", line(0, 0, "checkout@file", "10.1.0.21:9000")),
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

func TestEnvoyGoesByTheResponseFlags(t *testing.T) {
	for outcome, failed := range map[string]bool{
		"200 -": false, "200 UF": true, "200 UH": true, "200 UT": true, "200 UO": true, "200 URX,UF": true, "200 UR": true, "200 UC": true, "200 UMSDR": true,
		"200 DC": false, "200 DR": false, "200 SI": false, "200 DI": false, "200 RL": false, "503 RL": false, "500 RLSE": true, "403 UAEX": false,
		"101 UC": false, "0 DC": true, "0 DR": true, "0 DPE": false, "404 NR": false, "409 URX": false, "500 -": true,
	} {
		status, flags, _ := strings.Cut(outcome, " ")
		const ends = "10.1.0.11:5 198.51.100.10:443 10.1.0.2:6 10.1.0.21:9000 pool"
		want := "web > ingress > checkout" + map[bool]string{true: " failed for pool"}[failed]
		check(t, "envoy",
			when(outcome, want, fmt.Sprintf(`leasemap="2027-01-09T12:00:01.100Z 4 HTTP/2 %s %s | %s - -"`, status, ends, flags)),
			when(outcome, want, fmt.Sprintf(`[2027-01-09T12:00:01.100Z] "POST /Pay HTTP/2" %s 0 0 4 leasemap="2027-01-09T12:00:01.100Z 4 HTTP/2 %s %s"`, outcome, status, ends)),
			when(outcome, want, fmt.Sprintf(`{"start_time":"2027-01-09T12:00:01.100Z","duration":4,"response_code":%s,"response_flags":%q,"upstream_cluster":"pool",`+
				`"upstream_host":"10.1.0.21:9000","downstream_remote_address":"10.1.0.11:5"}`, status, flags)))
		if got := tell("istio", []string{meshLine{outcome: outcome}.String()}); strings.HasSuffix(got, "failed") != failed {
			t.Errorf("in Istio's format, %s gives %q", outcome, got)
		}
	}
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
