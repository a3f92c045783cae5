package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

func TestALeaseThatCameTooLateWarnsInEveryRegionThatGoesByIt(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	all := startRegions(t, "east", "west")
	join(all, 0)
	east, west, s := all[0], all[1], newRegionScene(all)
	s.calls(1, east, "web", west.host("cart"), 0, 60, false)
	s.send(60, all...)
	span := during(s.start, s.at(60))
	east.finalEdges(span)
	s.lease(west, 30, "ledger", west.host("cart"))
	s.send(60, west)
	for _, asked := range all {
		a := whole(asked, "/v1/edges?region=east&"+span, func(a *api.EdgesAnswer) (api.Coverage, bool) {
			return a.Coverage, strings.Contains(warningOf(a.Coverage, "lease_too_late"), "scheduler in region west")
		})
		if len(a.Windows[2].Notices) > 0 || len(a.Windows[3].Notices) != 1 {
			t.Errorf("%s gives the windows %+v", asked.name, a.Windows)
		}
	}
	for owner, warns := range map[*region]bool{west: true, east: false} {
		a := ok[api.WhoisAnswer](east.cluster, fmt.Sprint("/v1/whois?address=", owner.host("cart"), "&at=", stamp(s.at(45))), nil)
		if (warningOf(api.Coverage{Warnings: a.Warnings}, "lease_too_late") != "") != warns {
			t.Errorf("an address of %s has the warnings %v", owner.name, a.Warnings)
		}
	}
	if a := east.finalEdges(span); strings.Contains(fmt.Sprint(a.Warnings, a.Windows), "in region west") {
		t.Errorf("the fleet's answer says it twice: %v", a.Warnings)
	}
}

// West can't reach east, so it has settled nothing. East has settled by all that west had said.
func TestARouteThatIsTooLateOnlyForAnotherRegionHasANoticeThere(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	all := startRegions(t, "east", "west")
	join(all, 0)
	east, west, s := all[0], all[1], newRegionScene(all)
	cut := func(cut bool) {
		for _, p := range west.links[east] {
			p.Cut(cut)
		}
	}
	cut(true)
	s.calls(1, east, "web", west.host("gateway"), 0, 60, false)
	s.send(60, all...)
	east.finalEdges("region=east&" + during(s.start, s.at(60)))
	route := api.Event{Kind: api.Route, Time: s.at(30), Service: "gateway", Port: 443, Backend: "stock"}
	if a := ok[api.LeaseResponse](west.cluster, "/v1/leases", api.LeaseRequest{Source: "routes", Events: []api.Event{route}, CompleteBefore: s.at(60), Last: true}); len(a.TooLate) > 0 {
		t.Fatal("the route is too late for west")
	}
	cut(false)
	whole(east, "/v1/edges?"+during(s.at(30), s.at(60)), func(a *api.EdgesAnswer) (api.Coverage, bool) {
		return a.Coverage, warningOf(a.Coverage, "lease_too_late") != ""
	})
}

func TestTimeThatARebuiltRegionHasLostStaysPartial(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, isRetired := range []bool{false, true} {
		t.Run(fmt.Sprint("retired=", isRetired), func(t *testing.T) {
			t.Parallel()
			all := startRegions(t, "east", "west")
			join(all, 0)
			east, west, s := all[0], all[1], newRegionScene(all)
			s.calls(1, west, "web", east.host("cart"), 0, 60, false)
			s.send(60, all...)
			span := during(s.start, s.at(60))
			east.finalEdges(span)
			must(west.Down())
			if isRetired {
				run(t, "regions", "retire", "west", "--yes", "--to", east.Addr(0))
			}
			west.cluster = planCluster(t, map[string]string{"region": "west", "region-ranges": west.addresses().String()}).start()
			join(all, 0)
			now := time.Now().Add(10 * time.Second).Truncate(10 * time.Second)
			for _, asked := range all {
				eventually(t, func() error {
					lost, since := ok[api.EdgesAnswer](asked.cluster, "/v1/edges?"+span, nil), ok[api.EdgesAnswer](asked.cluster, "/v1/edges?"+during(now, now.Add(time.Second)), nil)
					if !strings.Contains(warningOf(lost.Coverage, api.WarnPartial), "has been rebuilt") || lost.IsFinal() || since.Partial {
						return fmt.Errorf("%s warns of the lost time with %v, and of the time since with %v", asked.name, lost.Warnings, since.Warnings)
					}
					return nil
				})
			}
		})
	}
}

func TestTheNamesOfCopiesAreReservedAndLeaveRoomForAnyService(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	all := startRegions(t, "east", "west")
	join(all, 0)
	east, west, s := all[0], all[1], newRegionScene(all)
	for _, request := range []api.LeaseRequest{
		{Source: "region:west", CompleteBefore: s.at(60)},
		{Source: "scheduler", Events: []api.Event{{Kind: api.Acquire, Time: s.start, Address: east.ip(99), Workload: "w", Service: "region:west/cart"}}},
		{Source: "scheduler", Events: []api.Event{{Kind: api.Route, Time: s.start, Service: "gateway", Port: 1, Backend: "region:west/cart"}}},
	} {
		if status, text := east.call("/v1/leases", request); status != http.StatusBadRequest || !strings.Contains(string(text), "reserved") {
			t.Errorf("%+v gets %d %s", request, status, text)
		}
	}
	refused(t, "leasemap regions retire west", "sources", "retire", "region:west", "--kind", "leases", "--to", east.Addr(0))

	long := strings.Repeat("d", api.MaxNameBytes)
	s.lease(west, 0, long, west.ip(99))
	s.events[west] = append(s.events[west], api.Event{Kind: api.Route, Time: s.start, Service: "gateway", Port: 443, Backend: long})
	s.events[west] = slices.DeleteFunc(s.events[west], func(e api.Event) bool { return e.Backend == "billing" })
	s.calls(1, east, "web", west.ip(99), 0, 60, false)
	s.calls(2, east, "cart", west.host("gateway"), 0, 60, false)
	s.send(60, all...)
	wantRows(t, "its callers", edgeRows(west.finalEdges("callee="+long+"&"+during(s.start, s.at(60)))), "cart@east>"+long+"@west 120", "web@east>"+long+"@west 60")
}

func TestARegionGivesTheBackendsOfAVirtualIP(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	all := startRegions(t, "east", "west")
	join(all, 0)
	west, s := all[1], newRegionScene(all)
	s.events[west] = append(s.events[west],
		api.Event{Kind: api.Acquire, Time: s.start, Address: west.ip(99), Workload: "ip", Service: "svc:cart", Role: api.RoleFront},
		api.Event{Kind: api.Route, Time: s.start, Service: "svc:cart", Port: 80, Backend: "cart"})
	s.send(60, all...)
	for _, asked := range all {
		wantRows(t, asked.name+" gives the backends", asked.finalEdges("callee=svc:cart&"+during(s.start, s.at(60))).Backends, "cart")
	}
}

func TestCallsToAnotherRegionsUnownedAddressesCountAsUnattributed(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	all := startRegions(t, "east", "west")
	join(all, 0)
	east, west, s := all[0], all[1], newRegionScene(all)
	s.calls(1, east, "web", east.host("checkout"), 0, 60, false)
	s.calls(3, east, "web", west.ip(999), 30, 60, false)
	s.send(60, all...)
	for from, want := range map[int]string{0: "", 30: "In east: 75% of all flows"} {
		a := west.finalEdges("callee=checkout&" + during(s.at(from), s.at(from+30)))
		if said := warningOf(a.Coverage, api.WarnUnattributed); !strings.HasPrefix(said, want) || (said == "") != (want == "") {
			t.Errorf("from %d s on it says %q", from, said)
		}
	}
}

func TestAFilterByRegionNamesTheServicesThatAnotherRegionLeasesThere(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	all := startRegions(t, "east", "west")
	join(all, 0)
	east, west, s := all[0], all[1], newRegionScene(all)
	s.lease(east, 0, "ledger", west.ip(99))
	s.calls(1, east, "cart", west.ip(99), 0, 60, false)
	s.send(60, all...)
	for question, warns := range map[string]bool{"callee=*&callee_region=west": true, "callee_region=west": true, "callee=cart&callee_region=west": false, "callee_region=east": false, "callee=ledger": false} {
		a := west.finalEdges(question + "&" + during(s.start, s.at(60)))
		if said := warningOf(a.Coverage, api.WarnCountedElsewhere); strings.Contains(said, "addresses of west, as ledger.") != warns {
			t.Errorf("of %s it says %q", question, said)
		}
	}
}
