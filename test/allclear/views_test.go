package allclear

import (
	"fmt"
	"maps"
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/query"
)

// lastMinute returns the minute that has just ended, once it is final.
func (s *shop) lastMinute() query.Range {
	to := s.Now().Truncate(10 * time.Second)
	s.Run(150 * time.Second)
	return query.Range{From: to.Add(-time.Minute), To: to}
}

// wantChanges checks the sure changes and then the doubtful ones.
func (s *shop) wantChanges(f query.Filter, want ...string) {
	s.t.Helper()
	a := answer(s.cluster, func(e *query.Engine, done func(*api.ChangesAnswer, *api.Error)) {
		e.Changes(query.Comparison{Filter: f, Factor: query.DefaultFactor}, done)
	})
	var got []string
	for i, list := range [][]api.Change{a.New, a.Vanished, a.Changed, slices.Concat(a.Doubtful.New, a.Doubtful.Vanished, a.Doubtful.Changed)} {
		for _, c := range list {
			got = append(got, fmt.Sprintf("%s %s>%s %v: %d to %d requests, %d flows, %.0f/s",
				[...]string{"new", "gone", "changed", "perhaps"}[i], c.Caller, c.Callee, c.ByRequests, c.BaseRequests, c.Requests, c.Flows, c.Rate))
		}
	}
	if !slices.Equal(got, want) {
		s.t.Errorf("from %q to %q the changes are %q, want %q", f.Caller, f.Callee, got, want)
	}
}

func TestChangesCompareRequests(t *testing.T) {
	s := newShop(t)
	s.Run(9500 * time.Millisecond) // The next calls are the first of a window.
	s.serve = func(r *api.Request) {
		if r.Src.Addr() == address(mobile) {
			r.Src = netip.AddrPortFrom(address(socket), 80)
			return
		}
		for range 9 {
			s.logLine(*r)
		}
	}
	s.Run(61 * time.Second)
	storm := s.lastMinute()
	want := []string{
		"new socket>checkout true: 0 to 300 requests, 0 flows, 5/s", "gone mobile>checkout true: 300 to 0 requests, 0 flows, 0/s", "changed web>checkout true: 300 to 3000 requests, 0 flows, 50/s",
	}
	s.wantChanges(query.Filter{Range: storm}, want...)
	s.wantChanges(query.Filter{Range: storm, Callee: "checkout"}, want...)
	s.wantChanges(query.Filter{Range: storm, Caller: "web"}, want[2])
	s.wantChanges(query.Filter{Range: storm, Callee: "catalog"})
}

func TestALogThatEndsMakesNoSureChange(t *testing.T) {
	s := newShop(t)
	s.Run(time.Second / 2)
	s.unlogged = true
	s.Run(time.Minute)
	s.wantChanges(query.Filter{Range: s.lastMinute(), Caller: "recs"}, "perhaps recs>catalog true: 300 to 5 requests, 0 flows, 0/s")
}

func TestRatesAndSharesAreOfRequests(t *testing.T) {
	s := newShop(t)
	for _, e := range s.edges(query.Filter{Callee: "checkout", Latest: true}).Edges {
		if logged := e.Caller != "cart"; logged != (e.LatestRequests != nil) || logged && (math.Abs(e.RequestRate-5) > 0.5 || math.Abs(e.LatestRequests.Rate-5) > 1.5) {
			t.Errorf("%s has %v requests a second, and lately %+v", e.Caller, e.RequestRate, e.LatestRequests)
		}
	}
	got := map[string]string{}
	for _, d := range s.blast(query.Filter{Callee: "database"}, 2).Ranked.Services {
		got[d.Service] = fmt.Sprintf("%.1f", d.Dependence)
	}
	if want := map[string]string{"checkout": "1.0", "cart": "1.0", "mobile": "1.0", "web": "0.5", "socket": "0.0"}; !maps.Equal(got, want) {
		t.Errorf("they depend on the database by %v, want %v", got, want)
	}
}

func TestAPathIsAsUnlikelyAsItsCaller(t *testing.T) {
	s := newShop(t)
	for caller, want := range map[string]string{"recs": "possible true", "socket": "possible false", "web": "confirmed false"} {
		for _, callee := range []string{"checkout", "database"} {
			a := answer(s.cluster, func(e *query.Engine, done func(*api.PathAnswer, *api.Error)) {
				e.Path(query.Filter{Caller: caller, Callee: callee}, nil, done)
			})
			if got := fmt.Sprint(a.Certainty, " ", a.Unlikely); got != want {
				t.Errorf("from %s to %s it is %s, want %s", caller, callee, got, want)
			}
		}
	}
}

func TestABreakdownOfRequestsNamesTheCanary(t *testing.T) {
	const canary = cart + 1
	s, served := newShop(t), 0
	s.lease(canary, api.Event{Service: "checkout", Version: "v2"}, 0)
	s.Run(time.Second)
	s.serve = func(r *api.Request) {
		if served++; served%5 == 0 {
			r.Backend, r.Status = netip.AddrPortFrom(address(canary), 80), 500
		}
	}
	s.Run(80 * time.Second)
	f := query.Filter{Caller: "web", Callee: "checkout", Range: s.lastMinute(), Limit: 1}
	b := answer(s.cluster, func(e *query.Engine, done func(*api.ExplainAnswer, *api.Error)) {
		e.ExplainBy(f, api.ByVersion, 0, done)
	}).RequestBreakdown
	if b == nil {
		t.Fatal("the requests are not broken down")
	}
	var got []string
	for _, share := range slices.Concat(b.Callers, b.Callees) {
		got = append(got, fmt.Sprint(share.Key, share.Logged, share.Flows))
	}
	if want := []string{"{300 60} 0", "{240 0} 0", "v2{60 60} 0"}; !slices.Equal(got, want) || b.Requests != 300 || b.EdgeRequests != 300 || b.Flows+b.EdgeFlows > 0 {
		t.Errorf("the shares are %q, want %q, in %+v", got, want, b)
	}
}

// wantErrors checks a question's edges that have errors, and that its series has the same.
func (s *shop) wantErrors(f query.Filter, want ...string) {
	s.t.Helper()
	a := s.edges(f)
	var got []string
	due, drawn := map[string]api.Logged{"": a.Logged}, map[string]api.Logged{}
	for _, e := range a.Edges {
		if e.Errors > 0 {
			got = append(got, fmt.Sprint(e.Caller, e.Via, e.Callee, " ", e.Logged, e.NoBackend, e.Confirmed))
		}
		if e.Requests > 0 {
			due[e.Caller+">"+e.Callee] = e.Logged
		}
	}
	if slices.Sort(got); !slices.Equal(got, want) || a.ConnectionsOnly {
		s.t.Errorf("from %q to %q the errors are on %q, want %q", f.Caller, f.Callee, got, want)
	}
	if f.Caller+f.Callee == "" {
		return
	}
	series := answer(s.cluster, func(e *query.Engine, done func(*api.SeriesAnswer, *api.Error)) { e.Series(f, 60, done) })
	add := func(key string, requests, errors int64) {
		drawn[key] = api.Logged{Requests: drawn[key].Requests + requests, Errors: drawn[key].Errors + errors}
	}
	for i, point := range series.Points {
		add("", point.Requests, point.Errors)
		for _, pair := range series.Series {
			if pair.Requests != nil {
				add(pair.Caller+">"+pair.Callee, pair.Requests[i], pair.Errors[i])
			}
		}
	}
	if !maps.Equal(drawn, due) {
		s.t.Errorf("from %q to %q the series have %v, and the edges %v", f.Caller, f.Callee, drawn, due)
	}
}

func TestErrorsThatFoundNoBackendAreOnTheEdgeToTheLastOne(t *testing.T) {
	s := newShop(t)
	s.serve = func(r *api.Request) {
		if r.Backend, r.Status = (netip.AddrPort{}), 503; r.Src.Addr() == address(web) {
			never := *r
			never.Upstream = "never served"
			s.logLine(never)
		}
	}
	s.Run(80 * time.Second)
	during := s.lastMinute()
	toCheckout, toIngress := []string{"mobile[ingress]checkout {300 300} 300 true", "web[ingress]checkout {300 300} 300 true"}, "web[]ingress {300 300} 0 true"
	s.wantErrors(query.Filter{Range: during, Callee: "checkout"}, toCheckout...)
	s.wantErrors(query.Filter{Range: during, Callee: "catalog"})
	s.wantErrors(query.Filter{Range: during, Callee: "ingress"}, toCheckout[0], toIngress, toCheckout[1])
	s.wantErrors(query.Filter{Range: during}, toCheckout[0], toIngress, toCheckout[1])
	s.wantErrors(query.Filter{Range: during, Caller: "web"}, toIngress, toCheckout[1])
	s.wantChanges(query.Filter{Range: during, Callee: "checkout"})
	if a := s.edges(query.Filter{Range: during, Callee: "checkout"}); a.TotalQuiet > 0 {
		t.Errorf("%+v seem to have gone quiet", a.QuietCallers)
	}
}

func TestErrorsOfAnUpstreamOfSeveralServicesStayAtTheMiddlebox(t *testing.T) {
	s := newShop(t)
	s.serve = func(r *api.Request) { r.Backend = netip.AddrPortFrom(address(catalog), 80) }
	s.Run(10 * time.Second)
	s.serve = func(r *api.Request) { r.Backend, r.Status = netip.AddrPort{}, 503 }
	s.Run(80 * time.Second)
	s.wantErrors(query.Filter{Range: s.lastMinute()}, "mobile[]ingress {300 300} 0 true", "web[]ingress {300 300} 0 true")
}
