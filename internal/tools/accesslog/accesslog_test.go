package accesslog

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/wire"
)

var proxy = netip.MustParseAddr("10.0.0.2")

// read returns a line for each request, error or other line of a log.
func read(format Format, text string) (got []string) {
	p := Parser{Format: format, Middlebox: proxy}
	for line := range strings.Lines(text) {
		switch r, ok, err := p.Parse(line); {
		case errors.As(err, new(*LackError)):
			got = append(got, "lacks")
		case err != nil:
			got = append(got, "unreadable")
		case ok:
			got = append(got, describe(r))
		default:
			got = append(got, "")
		}
	}
	return got
}

func describe(r wire.Request) string {
	a := r.API()
	backend, via := "none", ">"
	if a.Backend.IsValid() {
		backend = a.Backend.String()
	}
	if a.Sidecar {
		via = "+"
	}
	return fmt.Sprintf("%s %v %s %s %s %s %d", a.Time.UTC().Format("04:05.000"), time.Duration(r.Duration).Round(time.Millisecond), a.Src.Addr(), via, a.Dst.Addr(), backend, a.Status)
}

func sample(t testing.TB, name string) string {
	data, err := os.ReadFile("testdata/" + name)
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

func want(t *testing.T, got []string, want ...string) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Errorf("got\n%s\nwant\n%s", strings.Join(got, "\n"), strings.Join(want, "\n"))
	}
}

func TestIngressNginxCountsTheLastAttempt(t *testing.T) {
	want(t, read("nginx", sample(t, "nginx-ingress-format.log")),
		"42:27.500 2ms 127.0.0.11 > 10.0.0.2 127.0.0.21:18080 200",
		"42:30.500 3.201s 127.0.0.11 > 10.0.0.2 127.0.0.21:18080 200",
		"42:30.500 2ms 127.0.0.11 > 10.0.0.2 127.0.0.21:18080 200",
		"42:30.500 1ms 127.0.0.11 > 10.0.0.2 127.0.0.21:18080 200",
		"42:30.500 1ms 127.0.0.11 > 10.0.0.2 127.0.0.23:18080 502",
		"42:30.500 0s 127.0.0.11 > 10.0.0.2 none 502",
		"42:30.500 0s 127.0.0.11 > 10.0.0.2 none 503",
		"42:30.500 1ms 127.0.0.11 > 10.0.0.2 127.0.0.21:18080 502",
		"42:30.500 1ms 127.0.0.11 > 10.0.0.2 127.0.0.22:18080 502",
		"42:30.500 2ms 198.51.100.4 > 10.0.0.2 127.0.0.21:18080 200",
		"42:30.500 6ms 203.0.113.9 > 10.0.0.2 127.0.0.21:18080 200")
}

func TestTraefikCountsThePeerAndNotTheForwardedClient(t *testing.T) {
	got := read("traefik", sample(t, "traefik.jsonl"))
	want(t, []string{got[1], got[6], got[9]},
		"42:39.679 3.202s 127.0.0.11 > 10.0.0.2 127.0.0.21:18080 200",
		"42:39.739 0s 127.0.0.11 > 10.0.0.2 none 503",
		"42:39.775 1ms 127.0.0.12 > 10.0.0.2 127.0.0.21:18080 200")
}

const (
	istioStart    = `[2027-01-08T07:42:01.250Z] "GET /pay HTTP/1.1" `
	istioMiddle   = ` "-" "curl/8 (x; y)" "7c1e" "checkout:80" `
	istioOutbound = istioStart + `200 - via_upstream - "-" 0 135 40 39` + istioMiddle + `"10.4.1.27:8080" outbound|80||checkout 10.4.1.23:37652 10.96.0.9:80 10.4.1.23:46520 - default`
	envoyDefault  = istioStart + `200 - 0 135 40 39` + istioMiddle + `"10.4.1.27:8080"`
	nginxMarked   = `leasemap="1799394121.290 0.040 10.4.1.23 10.4.0.5 443 200 checkout 10.4.1.26:8080, 10.4.1.27:8080"`
	haproxyMarked = `fe a/s1 0/0/0/40/40 200 leasemap="1799394120.290 1000 40 10.4.1.23 10.4.0.5 443 200 10.4.1.27 8080 checkout" "GET /pay HTTP/1.1"`
	envoyMarked   = ` leasemap="2027-01-08T07:42:01.250Z 40 HTTP/2 200 10.4.1.23:46520 10.4.0.5:443 10.4.0.5:3333 10.4.1.27:8080 checkout"`
	throughProxy  = "42:01.290 40ms 10.4.1.23 > 10.4.0.5 10.4.1.27:8080 200"
	bySidecar     = "42:01.290 40ms 10.4.1.23 + 10.96.0.9 10.4.1.27:8080 200"
)

var lines = []struct {
	format     Format
	line, want string
}{
	{"nginx", nginxMarked, throughProxy},
	{"nginx", "\ufeff" + nginxMarked + "\r", throughProxy},
	{"nginx", nginxMarked + "\r" + nginxMarked, "unreadable"},
	{"nginx", `Jan  8 07:42:01 edge nginx: ` + nginxMarked, throughProxy},
	{"nginx", `leasemap="1799394121.290 2.000 ::ffff:10.4.1.23 2001:db8::5 443 499 checkout [2001:db8::7]:8080"`, "42:01.290 2s 10.4.1.23 > 2001:db8::5 [2001:db8::7]:8080 0"},
	{"nginx", `leasemap="1799394121.290 0.040 10.4.1.23 10.4.0.5 443 502 php unix:/run/php.sock"`, "42:01.290 40ms 10.4.1.23 > 10.4.0.5 none 502"},
	{"nginx", `leasemap="1799394121.290 0.040 10.4.1.23 10.4.0.5 443 500 app 127.0.0.1:8080"`, "42:01.290 40ms 10.4.1.23 > 10.4.0.5 none 500"},
	{"nginx", `leasemap="1799394121.290 0.040 unix: unix: - 200 - -"`, ""},
	{"nginx", `leasemap="1799394121.290 soon 10.4.1.23 10.4.0.5 443 200 - -"`, "unreadable"},
	{"nginx", `{"msec":"1799394121.290","request_time":0.040,"remote_addr":"10.4.1.23","server_addr":"10.4.0.5","status":"200","upstream_addr":"10.4.1.27:8080"}`, throughProxy},
	{"nginx", `{"time_iso8601":"2027-01-08T08:42:01+01:00","request_time":"0.040","remote_addr":"10.4.1.23","status":404,"upstream_addr":""}`, "42:01.500 40ms 10.4.1.23 > 10.0.0.2 none 404"},
	{"nginx", `{"msec":"1799394121.290","remote_addr":"10.4.1.23","status":200}`, "lacks"},
	{"nginx", `10.4.1.23 - - [08/Jan/2027:07:42:01 +0000] "GET /pay HTTP/1.1" 200 2 "-" "curl"`, "lacks"},
	{"nginx", `10.4.1.23 - - [08/Jan/2027:07:42:01 +0000] "GET /pay HTTP/1.1" 200 2 "-" "a [b] c 1.2.3.4:5" 81 0.040 [checkout] 10.4.1.27:8080 2 0.040 200 9c`, "42:01.500 40ms 10.4.1.23 > 10.0.0.2 10.4.1.27:8080 200"},
	{"nginx", `2027/01/08 07:42:01 [error] 7#7: *1 connect() failed, request: "GET /pay HTTP/1.1"`, ""},
	{"nginx", `I0108 07:42:01.000000 7 controller.go:190] "Backend successfully reloaded"`, ""},
	{"nginx", `leasemap="1799394121.290 0.040 10.4.1.23 10.4.0.5 443 302 checkout 10.4.1.27:8080 | 502"`, "42:01.290 40ms 10.4.1.23 > 10.4.0.5 10.4.1.27:8080 502"},
	{"nginx", `leasemap="1799394121.290 0.040 10.4.1.23 10.4.0.5 443 404 checkout 10.4.1.27:8080 | 503"`, "42:01.290 40ms 10.4.1.23 > 10.4.0.5 10.4.1.27:8080 503"},
	{"nginx", `leasemap="1799394121.290 0.040 10.4.1.23 10.4.0.5 443 200 checkout 10.4.1.26:8080, 10.4.1.27:8080 | 502, 200"`, throughProxy},
	{"nginx", `10.4.1.23 - - [08/Jan/2027:07:42:01 +0000] "GET /pay HTTP/1.1" 200 2 "-" "curl" 81 0.040 [checkout] 10.4.1.27:8080 2 0.040 504 9c`, "42:01.500 40ms 10.4.1.23 > 10.0.0.2 10.4.1.27:8080 504"},
	{"istio", strings.Replace(istioOutbound, `via_upstream - "-" 0 135`, `max_duration_timeout - "-" 0 0`, 1), strings.TrimSuffix(bySidecar, "200") + "0"},
	{"istio", strings.Replace(istioOutbound, "via_upstream", "max_duration_timeout", 1), bySidecar},
	{"haproxy", haproxyMarked, "42:01.290 40ms 10.4.1.23 > 10.0.0.2 10.4.1.27:8080 200"},
	{"haproxy", `leasemap="1799394121.290 0 0 10.4.1.23 10.4.0.5 443 -1 - - checkout"`, "42:01.290 0s 10.4.1.23 > 10.0.0.2 none 0"},
	{"haproxy", `Server a/s1 is DOWN, reason: Layer7 wrong status, code: 500, info: "HTTP/1.1"`, ""},
	{"haproxy", nginxMarked, "lacks"},
	{"haproxy", `10.4.1.23:40171 [08/Jan/2027:07:42:01.795] db db/a 1/0/1 58 -- 1/1/0/0/0 0/0`, ""},
	{"haproxy", `Jan  8 07:42:01 edge haproxy[7]: 10.4.1.23:40171 [08/Jan/2027:07:42:01.795] db~ db/<NOSRV> -1/-1/+0 +0 SC 1/1/0/0/+3 0/0`, ""},
	{"istio", istioOutbound + " route v2", bySidecar},
	{"traefik", `10.4.1.23 - - [08/Jan/2027:07:42:01 +0000] "GET /pay HTTP/1.1" 200 2 "-" "-" 1 "a@file" "http://10.4.1.27:8080" 40ms`, "lacks"},
	{"traefik", `{"level":"info","message":"Starting provider"}`, ""},
	{"traefik", `{"StartUTC":"2027-01-08T07:42:01.25Z","Duration":1,"ClientAddr":"10.4.1.23:5","DownstreamStatus":200,"ServiceName":"a@file"}`, "lacks"},
	{"traefik", `{"StartUTC":"2027-01-08T07:42:01.25Z","Duration":1,"ClientAddr":"10.4.1.23:5","DownstreamStatus":200,"ServiceAddr":"checkout:80"}`, "42:01.250 0s 10.4.1.23 > 10.0.0.2 none 200"},
	{"traefik", `{"StartUTC":"2027-01-08T07:42:01.25Z","Duration":1,"Cli`, "unreadable"},
	{"envoy", envoyDefault, "lacks"},
	{"envoy", envoyDefault + envoyMarked, throughProxy},
	{"envoy", strings.Replace(envoyDefault, "curl", envoyMarked, 1), "lacks"},
	{"envoy", `{"start_time":"2027-01-08T07:42:01.250Z","duration":40,"response_code":200,"upstream_host":"10.4.1.27:8080","downstream_remote_address":"10.4.1.23:5","downstream_local_address":"10.4.0.5:443"}`, throughProxy},
	{"envoy", `{"start_time":"2027-01-08T07:42:01.250Z","duration":40,"response_code":200,"upstream_host":null,"downstream_remote_address":"203.0.113.9:0"}`, "lacks"},
	{"istio", istioOutbound, bySidecar},
	{"istio", strings.Replace(istioOutbound, `via_upstream - "-"`, `"-" "-"`, 1), bySidecar},
	{"istio", strings.Replace(istioOutbound, "10.4.1.23:46520", "203.0.113.9:0", 1), bySidecar},
	{"istio", strings.Replace(istioOutbound, "10.4.1.23:37652 10.96.0.9:80", "10.4.0.5:37652 10.4.0.5:80", 1), throughProxy},
	{"istio", istioStart + `503 UH no_healthy_upstream - "-" 0 19 40 -` + istioMiddle + `"-" outbound|80||checkout - 10.96.0.9:80 10.4.1.23:46520 - default`, "42:01.290 40ms 10.4.1.23 + 10.96.0.9 none 503"},
	{"istio", istioStart + `200 - via_upstream - "-" 0 135 3 1` + istioMiddle + `"10.4.1.27:8080" inbound|8080|| 127.0.0.6:41854 10.4.1.27:8080 10.4.1.23:37652 outbound_.80_._.checkout default`, ""},
	{"istio", strings.Replace(istioOutbound, `"GET /pay HTTP/1.1" 200`, `"- - -" 0`, 1), ""},
	{"istio", envoyDefault + envoyMarked, throughProxy},
	{"istio", envoyDefault, "lacks"},
	{"istio", "2027-01-08T07:42:01.250000Z\tinfo\txdsproxy\tconnected over HTTP/2", ""},
}

func TestLines(t *testing.T) {
	for _, c := range lines {
		docker, _ := json.Marshal(map[string]string{"log": c.line + "\n", "stream": "stdout", "time": "2027-01-08T07:42:02Z"})
		for _, line := range []string{c.line, "2027-01-08T07:42:02.1Z stdout F " + c.line, string(docker)} {
			if got := read(c.format, line+"\n"); got[0] != c.want {
				t.Errorf("as %s, %s\ngives %q, not %q", c.format, line, got[0], c.want)
			}
		}
	}
}

func TestDefaultHAProxyLineLacksItsServersAddress(t *testing.T) {
	want(t, slices.Compact(read("haproxy", sample(t, "haproxy-httplog.log"))), "lacks")
}

func TestLineThatARuntimeHasSplitCountsOnce(t *testing.T) {
	want(t, read("nginx", "t stdout P "+nginxMarked[:25]+"\nt stderr F starting\nt stdout P "+nginxMarked[25:31]+"\nt stdout F "+nginxMarked[31:]+"\n"), "", "", "", throughProxy)
	want(t, slices.Compact(read("nginx", strings.Repeat("t stdout P "+strings.Repeat("x", 16<<10)+"\n", 20)+"t stdout F "+nginxMarked+"\nt stdout F "+nginxMarked+"\n")), "", "unreadable", throughProxy)
}

func TestContainersLogNeedsTheProxysAddress(t *testing.T) {
	line, _, _ := strings.Cut(strings.Replace(sample(t, "nginx-ingress-format.log"), "127.0.0.11", "10.4.1.23", 1), "\n")
	p := Parser{Format: "nginx", Local: proxy}
	if r, _, err := p.Parse(line); err != nil || r.Dst.Netip() != proxy {
		t.Errorf("a plain line gives %v, %v", r.Dst.Netip(), err)
	}
	if _, _, err := p.Parse("t stdout F " + line); !errors.Is(err, ErrNoMiddlebox) {
		t.Errorf("a container's line gives %v", err)
	}
}

func FuzzParse(f *testing.F) {
	for _, c := range lines {
		f.Add(c.line)
	}
	f.Fuzz(func(t *testing.T, line string) {
		for _, format := range Formats() {
			p := Parser{Format: format, Middlebox: proxy}
			if r, ok, err := p.Parse(line); ok && (err != nil || r.API().Check() != nil) {
				t.Errorf("as %s it gives %+v, %v", format, r.API(), err)
			}
		}
	})
}

func BenchmarkParse(b *testing.B) {
	first := func(name string) string { return strings.SplitAfter(sample(b, name), "\n")[0] }
	for name, line := range map[string]string{
		"nginx": nginxMarked, "nginx/ingress": "2027-01-08T07:42:02.1Z stdout F " + first("nginx-ingress-format.log"),
		"haproxy": haproxyMarked, "traefik": first("traefik.jsonl"), "envoy": envoyDefault + envoyMarked, "istio": istioOutbound,
	} {
		b.Run(name, func(b *testing.B) {
			format, _, _ := strings.Cut(name, "/")
			p := Parser{Format: Format(format), Middlebox: proxy}
			b.ReportAllocs()
			for b.Loop() {
				if _, ok, err := p.Parse(line); !ok {
					b.Fatal(err)
				}
			}
		})
	}
}
