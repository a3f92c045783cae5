package allclear

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/query"
	"github.com/leasemap/leasemap/wire"
)

// A street is some services that repeat the same calls each second.
type street struct {
	*loggedHistory
	names []string
}

// newStreet has the gateway edge, the proxy inner, and some services.
func newStreet(t *testing.T, services ...string) *street {
	t.Helper()
	tenants := []api.Event{{Service: "edge", Role: api.RoleGateway}, {Service: "inner", Role: api.RoleProxy}}
	for _, name := range services {
		tenants = append(tenants, api.Event{Service: name})
	}
	return &street{startLogged(t, 1, tenants), append([]string{"edge", "inner"}, services...)}
}

func (s *street) at(name string) netip.AddrPort {
	return netip.AddrPortFrom(address(slices.Index(s.names, name)), 80)
}

func (s *street) connect(caller, callee string) {
	s.probes[0].seen = append(s.probes[0].seen, wire.FlowFrom(api.Flow{Time: s.Now(), Src: s.at(caller), Dst: s.at(callee)}))
}

func (s *street) serve(client, middlebox, backend string) {
	s.logLine(api.Request{Src: s.at(client), Dst: s.at(middlebox), Backend: s.at(backend), Status: 200, Upstream: backend})
}

func (s *street) repeat(seconds int, calls func()) {
	for range seconds {
		calls()
		s.Run(time.Second)
	}
}

func TestARequestThatTwoProxiesLogReachesItsBackendOnce(t *testing.T) {
	forwarded := []string{"web", "mobile", "recs", "cart"}
	s := newStreet(t, append(forwarded, "tv", "checkout")...)
	s.repeat(30, func() {
		s.connect("inner", "checkout")
		s.serve("tv", "edge", "inner")
		for _, client := range forwarded {
			s.serve(client, "edge", "inner")
			s.serve(client, "inner", "checkout")
		}
	})
	for _, wait := range []time.Duration{3 * time.Second, 4 * time.Minute} {
		s.Run(wait)
		var got []string
		for _, e := range s.edges(query.Filter{Callee: "checkout"}).Edges {
			got = append(got, fmt.Sprint(e.Caller, e.Via, e.Requests))
		}
		slices.Sort(got)
		if want := []string{"cart[inner] 30", "mobile[inner] 30", "recs[inner] 30", "tv[edge inner] 30", "web[inner] 30"}; !slices.Equal(got, want) {
			t.Errorf("after %v: got %q, want %q", wait, got, want)
		}
	}
}

func TestACallerWithAStreamOpenIsNotUnlikely(t *testing.T) {
	s := newStreet(t, "web", "mobile", "recs", "checkout", "push", "broker")
	s.repeat(150, func() {
		for _, client := range []string{"mobile", "recs"} {
			s.connect(client, "edge")
			s.serve(client, "edge", "checkout")
		}
		s.connect("edge", "checkout")
		s.connect("mobile", "edge")
		s.serve("web", "edge", "push")
		s.connect("edge", "push")
		s.connect("push", "broker")
	})
	var got []string
	for _, c := range s.edges(query.Filter{Callee: "push"}).PossibleCallers {
		got = append(got, fmt.Sprint(c.Caller, " unlikely=", c.Unlikely))
	}
	if want := []string{"mobile unlikely=false", "recs unlikely=true"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
	for _, service := range []string{"push", "broker"} {
		a := s.blast(query.Filter{Callee: service}, 3)
		if a.Ranked.Unlikely != 1 || !slices.ContainsFunc(a.Ranked.Services, func(d api.Dependent) bool { return d.Service == "mobile" }) {
			t.Errorf("the radius of %s is %+v", service, a.Ranked)
		}
	}
}
