package client

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/ingesttest"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/wire"
)

// tunnel leads to the first node of a cluster with an id, and advertises another address as its leader.
// With no id it is of release 0.4.0, and ignores the header.
func tunnel(t *testing.T, to *ingesttest.Cluster, id, advertised string) string {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: to.Nodes[0]})
	return strings.TrimPrefix(node(t, func(w http.ResponseWriter, r *http.Request) {
		if id == "" {
			r.Header.Del(api.ClusterHeader)
		}
		if meant := r.Header.Get(api.ClusterHeader); meant != "" && meant != id {
			w.WriteHeader(http.StatusMisdirectedRequest)
			_ = json.NewEncoder(w).Encode(api.ErrorResponse{Error: api.Errorf(api.CodeUnavailable, "no")})
		} else if r.URL.Path == routingPath {
			_ = json.NewEncoder(w).Encode(api.Routing{Slots: make([]uint16, wire.Slots), Leaders: []string{advertised}, Nodes: []string{advertised}, ClusterID: id})
		} else {
			proxy.ServeHTTP(w, r)
		}
	}), "http://")
}

func TestFlowsDoNotGoToAnotherClusterAtAnAdvertisedAddress(t *testing.T) {
	for _, c := range []struct {
		transport Transport
		id        string
	}{{Stream, "near"}, {HTTP, "near"}, {Stream, ""}, {HTTP, ""}} {
		far, near := ingesttest.Start(t), ingesttest.Start(t)
		seed := tunnel(t, far, "far", tunnel(t, near, c.id, ""))
		p, err := connect(t, Config{Nodes: []string{seed}, Transport: c.transport}).NewProbe(ProbeConfig{Source: "probe"})
		check(t, err)
		check(t, p.Add(t.Context(), flow(0)))
		check(t, p.Close(t.Context()))
		wantExactly(t, near, 0)
		wantExactly(t, far, 1)
	}
}

func TestAnAddressThatHasLedToTheClusterIsFollowedThroughARestore(t *testing.T) {
	r := newRouter([]string{"seed"}, false, nil)
	r.adopt("seed", api.Routing{Nodes: []string{"a", "b"}, ClusterID: "x"}, nil)
	req := &http.Request{Header: http.Header{api.ClusterHeader: {"x"}}}
	check(t, r.heard("a", req, &http.Response{StatusCode: http.StatusOK, Header: req.Header}))
	check(t, r.heard("b", req, &http.Response{StatusCode: http.StatusBadGateway}))
	if got := []string{r.clusterFor("seed"), r.clusterFor("a"), r.clusterFor("b")}; strings.Join(got, ",") != ",,x" {
		t.Errorf("got %q", got)
	}
}

func TestAStaleAnswerIsKnownHoweverFarInItSaysSo(t *testing.T) {
	for _, stale := range []bool{false, true} {
		body, err := json.Marshal(struct {
			Name  string
			Inner api.WhoisAnswer
			Stale bool `json:"stale"`
		}{strings.Repeat("x", 1000), api.WhoisAnswer{Stale: true}, stale})
		if check(t, err); isStale(body) != stale {
			t.Errorf("wrong about %s", body)
		}
	}
}

func TestALargeRequestSoonGetsTheTimeThatASlowLinkNeeds(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		n, _ := io.Copy(io.Discard, r.Body)
		select {
		case <-time.After(time.Duration(n) * time.Second / 250_000):
			_ = json.NewEncoder(w).Encode(api.LeaseResponse{})
		case <-r.Context().Done():
		}
	}))
	defer server.Close()
	events := make([]api.Event, 5000)
	for i := range events {
		events[i] = api.Event{Kind: api.Acquire, Time: at(i), Address: netip.MustParseAddr("10.0.0.1"), Workload: strings.Repeat("w", 80), Service: "s"}
	}
	attempts := 0
	c := connect(t, Config{Nodes: []string{server.URL}, OnlyNodes: true})
	c.http.Transport = countingTransport{c.http.Transport, &attempts}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := c.NewLeaseSource("scheduler").Send(ctx, events, time.Time{}); err != nil || attempts > 2 {
		t.Errorf("got %v after %d attempts", err, attempts)
	}
}

type countingTransport struct {
	http.RoundTripper
	requests *int
}

func (c countingTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	*c.requests++
	return c.RoundTripper.RoundTrip(r)
}

func TestAddressesThatAClusterWithNoIDAdvertisesAreNotUsed(t *testing.T) {
	far, near := ingesttest.Start(t), ingesttest.Start(t)
	p, err := connect(t, Config{Nodes: []string{tunnel(t, far, "", near.Nodes[0])}}).NewProbe(ProbeConfig{Source: "probe"})
	check(t, err)
	check(t, p.Add(t.Context(), flow(0)))
	check(t, p.Close(t.Context()))
	wantExactly(t, near, 0)
	wantExactly(t, far, 1)
}

func TestAMembersAddressLeadsToNoOtherClusterWhileItsOwnIsAtWork(t *testing.T) {
	for name, c := range map[string]struct {
		leaders, failed []string
		seed, want      string
	}{
		"every log is led":           {[]string{"d", "e"}, nil, "a", "first"},
		"one leader is left":         {[]string{"a", "d", "e"}, []string{"d"}, "a", "first"},
		"no leader answers":          {[]string{"a", "d", "e"}, []string{"d", "e"}, "a", ""},
		"strays of a lost cluster":   {[]string{"d", ""}, nil, "a", ""},
		"a name that is no member's": {[]string{"d", "e"}, nil, "map.example", "first"},
	} {
		r := newRouter([]string{c.seed}, true, nil)
		r.adopt("d", api.Routing{Nodes: []string{"a", "d", "e"}, Leaders: c.leaders, ClusterID: "first"}, nil)
		for _, node := range c.failed {
			r.failed(node)
		}
		if got := r.meantFor(c.seed, request{}); got != c.want {
			t.Errorf("%s: a request is meant for %q, want %q", name, got, c.want)
		}
	}
}

func TestASeedLeadsToAnotherClusterOnlyOnceTheKnownOneHasStoppedWorking(t *testing.T) {
	elect := func(r *router) {
		r.adopt("e", api.Routing{Nodes: []string{"d", "e"}, Leaders: []string{"", "e"}, ClusterID: "first"}, nil)
	}
	wait := func(r *router) { r.workedAt = r.workedAt.Add(-loyalFor) }
	for name, c := range map[string]struct {
		then func(*router)
		want string
	}{
		"an election":               {func(r *router) { r.failed("d"); elect(r) }, "first"},
		"a stream that goes on":     {func(r *router) { wait(r); r.answered("d") }, "first"},
		"every member is dead":      {func(r *router) { r.failed("d"); r.failed("e") }, ""},
		"only a proxy has answered": {wait, ""},
		"strays that go on unled":   {func(r *router) { wait(r); elect(r); r.answered("e") }, ""},
	} {
		r := newRouter([]string{"founder"}, true, nil)
		r.adopt("d", api.Routing{Nodes: []string{"d", "e"}, Leaders: []string{"d", "e"}, ClusterID: "first"}, nil)
		c.then(r)
		if got := r.meantFor("founder", request{}); got != c.want {
			t.Errorf("%s: a request is meant for %q, want %q", name, got, c.want)
		}
	}
}
