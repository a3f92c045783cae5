package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"go.opentelemetry.io/collector/pdata/ptrace/ptraceotlp"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/tools/accesslog"
)

// A tracer makes a client span of each call, and exports them to an agent.
type tracer struct {
	address string

	mu    sync.Mutex
	spans ptrace.Traces
}

func (t *tracer) record(from, url string, start time.Time, response *http.Response) {
	t.mu.Lock()
	defer t.mu.Unlock()
	resource := t.spans.ResourceSpans().AppendEmpty()
	resource.Resource().Attributes().PutStr("network.local.address", from)
	s := resource.ScopeSpans().AppendEmpty().Spans().AppendEmpty()
	s.SetKind(ptrace.SpanKindClient)
	s.SetSpanID(pcommon.SpanID([]byte(rand.Text())))
	s.SetStartTimestamp(pcommon.NewTimestampFromTime(start))
	s.SetEndTimestamp(pcommon.NewTimestampFromTime(time.Now()))
	s.Attributes().PutStr("url.full", "http://"+url)
	if response == nil {
		s.Status().SetCode(ptrace.StatusCodeError)
	} else {
		s.Attributes().PutInt("http.response.status_code", int64(response.StatusCode))
	}
}

// export sends the spans twice a second, until ctx ends. One that fails is lost, as if it had not been sampled.
func (t *tracer) export(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(time.Second / 2) {
		t.mu.Lock()
		body, _ := ptraceotlp.NewExportRequestFromTraces(t.spans).MarshalProto()
		t.spans = ptrace.NewTraces()
		t.mu.Unlock()
		if response, err := http.Post("http://"+t.address+"/v1/traces", "application/x-protobuf", bytes.NewReader(body)); err == nil { //nolint:noctx // It is on loopback.
			_ = response.Body.Close()
		}
	}
}

// A tracedShop has traced callers, a log of HAProxy too, and two stores that speak HTTP.
type tracedShop struct {
	*shop
	stores map[string]*http.Server
	lbLog  string
}

const redisHost, postgresHost = 20, 21

func (s *tracedShop) build() string {
	s.machines["redis"], s.machines["postgres"] = s.router.Guest(s.host(redisHost)), s.router.Guest(s.host(postgresHost))
	return s.shop.build() + fmt.Sprintf("%s %s/redis\n%s %[2]s/postgres\n", s.host(redisHost), s.fault, s.host(postgresHost))
}

func (s *tracedShop) startLB(servers ...string) {
	_ = s.lb.Stop(os.Kill)
	_, format, _ := strings.Cut(accesslog.Format("haproxy").Remedy(), "\n")
	config := s.haproxyConfig("80", servers...) + "log stdout format raw local0\n" + format + "\n"
	// Given the file itself, a second HAProxy writes over the first one's lines.
	s.lb = s.machines["lb"].Start("bash", "-c", fmt.Sprintf("exec haproxy -n 100 -f %s > >(exec cat >>%s)", s.configure(config), s.lbLog))
}

func (s *tracedShop) open() {
	s.shop.open()
	s.lbLog = filepath.Join(s.t.TempDir(), "haproxy.log")
	rig.Check(s.t, os.WriteFile(s.lbLog, nil, 0o600))
	servers := []string{s.ip("checkout") + ":8080 check"}
	s.stores = map[string]*http.Server{}
	if s.fault == "spare" { // A restart of HAProxy to add it would be an outage of its own.
		s.stores["spare"] = s.serve("spare", func(http.ResponseWriter, *http.Request) {})
		servers = append(servers, s.host(spareHost)+":8080 check backup")
	}
	s.startLB(servers...)
	startFollowing(s.t, s.agent, []string{"logs", "--to", s.To(), "--source", s.fault + "-lb", "--dir", s.t.TempDir(), "--format", "haproxy", "--delay", "2s", s.lbLog})
	for _, name := range []string{"redis", "postgres"} {
		s.stores[name] = s.serve(name, func(http.ResponseWriter, *http.Request) {})
	}
}

func (s *tracedShop) startCalls() {
	s.shop.startCalls()
	s.call("checkout", s.host(postgresHost)+":8080")
	s.call("checkout", s.host(redisHost)+":8080")
	s.call("cart", s.host(redisHost)+":8080")
}

func (s *tracedShop) breakIt() {
	switch s.fault {
	case "canary":
		s.serve("spare", func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusInternalServerError) })
		s.startLB(s.ip("checkout")+":8080", s.host(spareHost)+":8080 weight 3")
	case "spare", "redis":
		_ = s.stores[s.fault].Close()
	case "postgres":
		_ = s.stores["postgres"].Close()
		s.status.Store(http.StatusInternalServerError)
	default:
		s.shop.breakIt()
	}
}

// verdict names the callers that are red, and the services that page.
func (s *tracedShop) verdict(outages []api.Outage, failing []api.Failing) string {
	var victims, paging []string
	for _, f := range failing {
		if strings.HasPrefix(f.Callee, s.fault+"/") && f.Confirmed && f.Ongoing && !f.Spared {
			if victims = append(victims, f.Behind...); !f.Relay {
				victims = append(victims, f.Caller)
			}
		}
	}
	for _, o := range outages {
		if strings.HasPrefix(o.Service, s.fault+"/") && o.Pages {
			paging = append(paging, o.Service)
		}
	}
	return s.names(paging) + ": " + s.names(victims)
}

func TestATracedShopHasEveryVictimAndOnePageForEachFault(t *testing.T) {
	rig.Need(t, "nginx", "haproxy")
	const six = "checkout: billing cart mobile partner tv web"
	want := map[string]string{
		"crash": six, "500": six, "hang": six, "sidecar": six, "canary": "checkout: partner", "spare": ": ",
		"redis": "redis: cart checkout", "postgres": "postgres: billing cart checkout mobile partner tv web",
	}
	fleet, leases := newSite(t), ""
	traces := &tracer{address: rig.FreeAddress(t), spans: ptrace.NewTraces()}
	var shops []*tracedShop
	for i, fault := range slices.Sorted(maps.Keys(want)) {
		s := &tracedShop{shop: &shop{site: fleet, fault: fault, number: i + 1, machines: map[string]*rig.Machine{}, tracer: traces}}
		shops, leases = append(shops, s), leases+s.build()
	}
	fleet.start("static", "--source", "shops", "--dir", t.TempDir(), shops[0].configure(leases))
	fleet.start("otlp", "--source", "spans", "--dir", t.TempDir(), "--listen", traces.address, "--delay", "3s")
	fleet.awaitSource("shops")
	fleet.awaitSource("spans")
	go traces.export(t.Context())
	for _, s := range shops {
		s.open()
	}
	fleet.began = time.Now()
	for _, s := range shops {
		s.startCalls()
	}
	fleet.awaitRequests(11 * len(shops))
	broken, wrongPages := time.Now(), map[string]bool{}
	for _, s := range shops {
		s.breakIt()
	}
	rig.Eventually(t, func() error {
		time.Sleep(time.Second)
		outages, err := fleet.Outages(t.Context(), client.Query{From: fleet.began, Limit: client.All})
		edges, other := fleet.Edges(t.Context(), client.Query{From: fleet.began, Limit: client.All})
		got := map[string]string{}
		for _, s := range shops {
			got[s.fault] = s.verdict(outages.Outages, edges.Failing)
			if got[s.fault] == want[s.fault] && !s.named {
				s.named = true
				t.Logf("%s: all is right after %v", s.fault, time.Since(broken).Round(time.Second))
			}
			if root, _, _ := strings.Cut(got[s.fault], ":"); root != "" && !strings.HasPrefix(want[s.fault], root+":") {
				wrongPages[s.fault+": "+root] = true
			}
		}
		return rig.Unless(maps.Equal(got, want) && time.Since(broken) > 45*time.Second, "the verdicts are %q: %v, %v", got, err, other)
	})
	spare, err := fleet.Edges(t.Context(), client.Query{From: broken, Callee: "spare/checkout"})
	if !slices.ContainsFunc(spare.Failing, func(f api.Failing) bool { return f.Relay && f.Failed > 0 }) {
		t.Errorf("the dead spare's health checks are not shown: %v, %+v", err, spare.Failing)
	}
	t.Log("pages on the way that were not the root's alone:", slices.Sorted(maps.Keys(wrongPages)))
}

// awaitRequests waits until so many edges have requests, and those are final.
func (s *site) awaitRequests(edges int) {
	rig.Eventually(s.t, func() error {
		time.Sleep(time.Second)
		a, err := s.Edges(s.t.Context(), client.Query{From: s.began, Limit: client.All})
		shown := slices.DeleteFunc(a.Edges, func(e api.Edge) bool { return e.Requests-e.Errors < 20 || e.Unresolved })
		return rig.Unless(len(shown) >= edges, "the edges with requests are %+v: %v", shown, err)
	})
	s.Final(s.t, s.began)
}
