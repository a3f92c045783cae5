package e2e

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

// outageRows returns those of a question, once its answer is final.
func (s *regionScene) outageRows(r *region, question string) (rows []string) {
	r.finalEdges(question)
	a := whole(r, "/v1/outages?"+question, func(a *api.OutagesAnswer) (api.Coverage, bool) { return a.Coverage, !a.Stale })
	for _, o := range a.Outages {
		row := fmt.Sprint(o.Service, o.Regions, " ", o.Kind, " from ", o.Since.Sub(s.start).Seconds(), " pages=", o.Pages, ":")
		for _, v := range o.Victims {
			row += fmt.Sprint(" ", v.Caller, "@", v.Region, v.Via, v.Calls)
		}
		rows = append(rows, row)
	}
	return rows
}

func TestCallersBehindAnotherRegionsGatewayAreVictimsAndOneRootPages(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	all := startRegions(t, "east", "west")
	join(all, 12*time.Millisecond)
	east, west, s := all[0], all[1], newRegionScene(all)
	// West's cart calls billing through east's gateway, and then fails its own callers. Kiosk has left by then.
	s.calls(2, west, "cart", east.host("gateway"), 0, 120, false)
	s.calls(1, west, "kiosk", east.host("gateway"), 0, 50, false)
	s.calls(1, east, "checkout", east.host("gateway"), 0, 120, false)
	s.calls(3, east, "gateway", east.host("billing"), 0, 60, false)
	s.calls(3, east, "gateway", east.host("billing"), 60, 120, true)
	s.calls(2, west, "web", west.host("cart"), 0, 70, false)
	s.calls(2, west, "web", west.host("cart"), 70, 120, true)
	s.calls(2, west, "stock", west.host("gateway"), 0, 120, false)
	s.calls(2, west, "gateway", west.host("billing"), 0, 120, false)
	s.send(120, all...)

	billing := "billing[east] failing from 60 pages=true: gateway@east[] 180 cart@west[gateway] 120 checkout@east[gateway] 60"
	for _, r := range all {
		for _, span := range []string{during(s.start, s.at(120)), during(s.at(100), s.at(110))} {
			wantRows(t, r.name+"'s outages", s.outageRows(r, span), billing, "cart[west] failing from 70 pages=false: web@west[] 100")
		}
		if rows := s.outageRows(r, during(s.start, s.at(120))+"&caller=cart"); len(rows) != 1 || !strings.HasPrefix(rows[0], "billing[east] failing from 60 pages=true: cart@west") {
			t.Errorf("cart is a victim of %q", rows)
		}
		wantRows(t, "kiosk's outages", s.outageRows(r, during(s.start, s.at(120))+"&caller=kiosk"))
	}
}

func TestGatewayThatFailsOverHasNoOutageUntilItStopsRelayingAnotherRegionsCalls(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	all := startRegions(t, "east", "west")
	join(all, 12*time.Millisecond)
	east, west, s := all[0], all[1], newRegionScene(all)
	// East's gateway moves to west's billing at 80 s, and stops at 240 s. By then only west's cart calls it, as east's probe witnesses.
	s.calls(2, east, "checkout", east.host("gateway"), 0, 160, false)
	s.calls(2, west, "cart", east.host("gateway"), 0, 320, false)
	s.calls(4, east, "gateway", east.host("billing"), 0, 80, false)
	s.calls(4, east, "gateway", west.host("billing"), 80, 160, false)
	s.calls(2, east, "gateway", west.host("billing"), 160, 240, false)
	for _, f := range s.flows[west] {
		f.Kind = api.KindWitness
		s.flows[east] = append(s.flows[east], f)
	}
	s.send(320, all...)
	for _, r := range all {
		wantRows(t, "during the failover", s.outageRows(r, during(s.start, s.at(240))))
		wantRows(t, "after the stop", s.outageRows(r, during(s.start, s.at(320))), "billing[west] unrelayed from 240 pages=true: cart@west[gateway] 160 gateway@east[] 0",
			"billing[east] unrelayed from 240 pages=false: cart@west[gateway] 160 gateway@east[] 0") // Its route leads to either.
	}
}

func TestCallsToAddressesThatAnotherRegionReleasedAreTheirLastOwnersOutage(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	all := startRegions(t, "east", "west")
	join(all, 12*time.Millisecond)
	east, west, s := all[0], all[1], newRegionScene(all)
	s.calls(2, west, "cart", east.host("stock"), 0, 60, false)
	s.calls(2, west, "cart", east.host("stock"), 60, 120, true)
	s.calls(2, west, "web", east.host("checkout"), 0, 60, false)
	s.calls(2, west, "web", east.host("checkout"), 60, 120, true)
	// One release comes before its calls, and the other has to move them.
	release := func(service string) {
		s.events[east] = append(s.events[east], api.Event{Kind: api.Release, Time: s.at(60), Address: east.host(service), Workload: "east-" + service})
	}
	release("stock")
	s.send(30, east)
	eventually(t, func() error {
		if who := ok[api.WhoisAnswer](west.cluster, "/v1/whois?address="+east.host("cart").String(), nil); who.Service != "cart" {
			return fmt.Errorf("west has %+v", who)
		}
		return nil
	})
	s.send(120, west)
	eventually(t, func() error {
		if a := ok[api.EdgesAnswer](west.cluster, "/v1/edges?callee=checkout&"+during(s.start, s.at(120)), nil); a.Flows != 240 {
			return fmt.Errorf("checkout has %d flows", a.Flows)
		}
		return nil
	})
	release("checkout")
	s.send(120, all...)
	for _, r := range all {
		wantRows(t, r.name+"'s outages", s.outageRows(r, during(s.start, s.at(120))),
			"checkout[east] failing from 60 pages=true: web@west[] 120", "stock[east] failing from 60 pages=true: cart@west[] 120")
	}
}

func TestAProxyThatRefusesPagesUnlessItsBackendInAnotherRegionIsNotReady(t *testing.T) {
	slowtest.SkipIfShort(t)
	for isReady, want := range map[bool]string{true: "proxy[east] failing from 60 pages=true: cart@east[] 300", false: "ledger[east] failing from 60 pages=true: cart@east[proxy] 300"} {
		t.Run(fmt.Sprint("ready=", isReady), func(t *testing.T) {
			t.Parallel()
			all := startRegions(t, "east", "west")
			join(all, 0)
			east, west, s := all[0], all[1], newRegionScene(all)
			s.lease(west, 0, "ledger", west.ip(99))
			s.events[east] = append(s.events[east], api.Event{Kind: api.Route, Time: s.start, Service: "proxy", Port: 443, Backend: "ledger"})
			s.calls(5, east, "cart", east.host("proxy"), 0, 60, false)
			s.calls(5, east, "proxy", west.ip(99), 0, 60, false)
			s.calls(5, east, "cart", east.host("proxy"), 60, 120, true)
			if isReady {
				s.calls(5, west, "web", west.ip(99), 0, 120, false)
			} else {
				s.calls(5, west, "web", west.host("cart"), 0, 120, false)
				s.events[west] = append(s.events[west], api.Event{Kind: api.Unready, Time: s.at(60), Service: "ledger"})
			}
			s.send(120, all...)
			rows := slices.DeleteFunc(s.outageRows(west, during(s.start, s.at(120))), func(row string) bool { return !strings.Contains(row, "pages=true") })
			wantRows(t, "the pages", rows, want)
		})
	}
}

// West's checkout is down for two minutes. Meanwhile east's cart is switched to east's own, or else it only backs off.
func TestAnOutageEndsOnceAnotherRegionHasSeenItRecoverAndItsOwnCallersHaveLeft(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	all := startRegions(t, "east", "west")
	join(all, 0)
	east, west, s := all[0], all[1], newRegionScene(all)
	for _, callee := range []string{"checkout", "stock"} {
		for _, r := range all {
			s.calls(3, r, "cart", west.host(callee), 0, 120, false)
			s.calls(3, r, "cart", west.host(callee), 120, 220, true)
		}
		s.calls(3, west, "cart", west.host(callee), 220, 240, true)
		s.calls(3, west, "cart", west.host(callee), 240, 1500, false)
	}
	s.calls(3, east, "cart", east.host("checkout"), 220, 1500, false)
	for second := 300; second < 1500; second += 300 {
		s.calls(3, east, "cart", west.host("stock"), second, second+10, true)
	}
	s.send(1500, all...)
	for _, r := range all {
		for _, from := range []int{0, 1200} {
			span := during(s.at(from), s.at(1500))
			wantRows(t, r.name+"'s pages", s.pages(r, span), "stock")
			if a := r.finalEdges("callee=checkout&" + span); a.TotalOngoing > 0 || (len(a.Failing) > 0) != (from == 0) {
				t.Errorf("from %d s on, %s has the failing rows %q", from, r.name, failingRows(a.Failures))
			}
		}
	}
}

// East's stock loses its workload, so east's proxy refuses, while west's stock is well. East's checkout dies, and only its metrics port comes back.
func TestAPageStaysWhateverAnotherRegionSeesOfANamesakeOrAnotherPort(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	all := startRegions(t, "east", "west")
	join(all, 0)
	east, west, s := all[0], all[1], newRegionScene(all)
	s.calls(1, east, "kiosk", east.host("checkout"), 0, 120, false)
	s.calls(1, east, "kiosk", east.host("checkout"), 120, 240, true)
	s.calls(1, east, "kiosk", east.host("checkout"), 240, 1500, false)
	for i := range s.flows[east] {
		s.flows[east][i].Dst = netip.AddrPortFrom(east.host("checkout"), 9090)
	}
	s.calls(5, west, "cart", east.host("checkout"), 0, 120, false)
	s.calls(5, west, "cart", east.host("checkout"), 120, 220, true)

	s.events[east] = append(s.events[east], api.Event{Kind: api.Route, Time: s.start, Service: "proxy", Port: 443, Backend: "stock"},
		api.Event{Kind: api.Release, Time: s.at(120), Address: east.host("stock"), Workload: "east-stock"})
	s.calls(3, east, "web", east.host("proxy"), 0, 120, false)
	s.calls(3, east, "proxy", east.host("stock"), 0, 120, false)
	s.calls(3, east, "web", east.host("proxy"), 120, 1500, true)
	s.calls(3, west, "web", west.host("stock"), 0, 1500, false)
	s.send(1500, all...)
	wantRows(t, "the pages", s.pages(west, during(s.start, s.at(1500))), "checkout", "stock")
}

// pages returns, in order, the services that page.
func (s *regionScene) pages(r *region, question string) (services []string) {
	for _, row := range s.outageRows(r, question) {
		if service, _, _ := strings.Cut(row, "["); strings.Contains(row, "pages=true") {
			services = append(services, service)
		}
	}
	slices.Sort(services)
	return services
}
