package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

// awaitEdges asks until ready holds. Every answer on the way must have watermarks past the scene's first minute.
func (s *regionScene) awaitEdges(r *region, query string, ready func(*api.EdgesAnswer) bool) (a api.EdgesAnswer) {
	r.t.Helper()
	eventually(r.t, func() error {
		if a = ok[api.EdgesAnswer](r.cluster, "/v1/edges?"+query, nil); a.FinalBefore.Before(s.at(60)) || a.SettledBefore.Before(s.at(60)) {
			r.t.Fatalf("the watermarks have gone back to %s and %s, with %+v", a.SettledBefore, a.FinalBefore, a.Regions)
		}
		if !ready(&a) {
			return fmt.Errorf("%s answers %s with %+v", r.name, query, a)
		}
		return nil
	})
	return a
}

func TestWatermarksStandWhileARegionJoinsAndCatchesUp(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	all := startRegions(t, "east", "west", "north")
	east, west, north, s := all[0], all[1], all[2], newRegionScene(all)
	join(all[:2], 0)
	first, second := during(s.start, s.at(60)), during(s.at(60), s.at(120))
	s.calls(1, east, "web", east.host("cart"), 0, 60, false)
	s.send(60, east, west)
	eventually(t, func() error {
		for i := range east.Nodes() + west.Nodes() { // Each is asked in turn.
			if a := ok[api.EdgesAnswer](all[i%2].cluster, "/v1/edges?"+first, nil); !a.IsFinal() {
				return fmt.Errorf("a node has only %+v", a.Regions)
			}
		}
		return nil
	})
	earlier := during(s.at(-60), s.start)

	west.add(north, 0)
	s.awaitEdges(east, earlier, func(a *api.EdgesAnswer) bool { return len(a.Regions) == 3 })
	east.add(north, 0)
	s.awaitEdges(east, first, func(a *api.EdgesAnswer) bool { return a.IsFinal() && warningOf(a.Coverage, api.WarnRegionAdded) != "" })

	// North now has flows in windows that the fleet had as final, and is not done with them.
	s.calls(1, north, "web", north.host("cart"), 0, 40, false)
	s.seq = 0
	s.send(20, north)
	s.awaitEdges(east, first, func(a *api.EdgesAnswer) bool {
		return strings.Contains(warningOf(a.Coverage, api.WarnPartial), "north has yet to catch up")
	})

	// East is done with the second minute, but the others may still add to its rows.
	s.calls(1, east, "web", east.host("cart"), 60, 120, false)
	s.send(60, all...)
	s.send(120, east)
	for _, r := range all[1:] {
		ok[api.LeaseResponse](r.cluster, "/v1/leases", api.LeaseRequest{Source: "scheduler", CompleteBefore: s.at(120)})
	}
	s.awaitEdges(east, first, func(a *api.EdgesAnswer) bool { return a.IsFinal() && a.Flows == 100 })
	east.finalEdges("region=east&" + second)
	a := s.awaitEdges(east, second, func(a *api.EdgesAnswer) bool { return !a.Partial && a.Regions[0].FinalBefore.Equal(s.at(120)) })
	if e := a.Edges[0]; a.IsFinal() || !e.Provisional || e.ProvisionalFlows != 60 {
		t.Errorf("final before %s, the second minute has %+v", a.FinalBefore, e)
	}

	east.cutOff(true)
	s.awaitEdges(east, "region=west", func(a *api.EdgesAnswer) bool { return a.Partial })
}

func TestRegionWhoseLeasesNeverComeIsPassedOver(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	all := startRegions(t, "east", "west")
	east, west, s := all[0], all[1], newRegionScene(all)
	toWest := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: west.Addr(0)})
	link := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/leases") {
			w.WriteHeader(http.StatusBadGateway)
		} else {
			toWest.ServeHTTP(w, r)
		}
	}))
	defer link.Close()
	run(t, "settings", "set", "pass-over", "5s", "--to", east.Addr(0))
	run(t, "regions", "add", "west", "--at", link.Listener.Addr().String(), "--to", east.Addr(0))
	s.calls(1, east, "web", east.host("cart"), 0, 60, false)
	s.calls(1, east, "web", west.host("cart"), 0, 60, false)
	s.send(60, east)
	whole(east, "/v1/edges?"+during(s.start, s.at(60)), func(a *api.EdgesAnswer) (api.Coverage, bool) {
		wrong := func(e api.Edge) bool {
			return e.Confirmed != (e.Callee == "cart") || e.Confirmed != (e.ParkedFlows == 0)
		}
		return a.Coverage, len(a.Edges) == 2 && !slices.ContainsFunc(a.Edges, wrong)
	})
}

func TestRegionThatJoinsLaterMissesOneThatWasRetired(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	all := startRegions(t, "east", "west", "north")
	east, west, north, s := all[0], all[1], all[2], newRegionScene(all)
	east.add(west, 0)
	run(t, "regions", "retire", "west", "--yes", "--to", east.Addr(0))
	north.add(east, 0)
	eventually(t, func() error {
		if a := ok[api.EdgesAnswer](north.cluster, "/v1/edges?"+during(s.start, s.at(60)), nil); !strings.Contains(warningOf(a.Coverage, api.WarnPartial), "west was retired") {
			return fmt.Errorf("north does not miss west: %v", a.Warnings)
		}
		return nil
	})
	whole(north, "/v1/edges?"+during(s.at(7200), s.at(7260)), func(a *api.EdgesAnswer) (api.Coverage, bool) { return a.Coverage, len(a.Regions) == 2 })
}
