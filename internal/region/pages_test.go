package region

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/internal/tools/recompute"
)

func boundPages(t *testing.T, bytes, records, slice int) {
	t.Helper()
	was := [...]int{pageBytes, pageRecords, sliceRecords}
	t.Cleanup(func() { pageBytes, pageRecords, sliceRecords = was[0], was[1], was[2] })
	pageBytes, pageRecords, sliceRecords = bytes, records, slice
}

// The histories are those of TestCopyEndsWithEveryOwnerAndRouteOfItsRegion.
func TestNoBoundOnPagesChangesACopy(t *testing.T) {
	var slicesEnded, listingsEnded, deferred int
	seeds := []uint64{493, 1185, 1217, 1495} // In these a slice takes back an owner whom only some replicas count as changed.
	for seed := range uint64(60) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, version := rand.New(rand.NewPCG(seed, 1)), compat.Second
			if boundPages(t, 1+random.IntN(4000), 1+random.IntN(40), 1+random.IntN(12)); seed%6 == 0 {
				version = compat.First
			}
			east, west, from := follow(t, random, version, func(page *LeasesPage) {
				step := page.Cursor.Step
				if version == compat.First && (step.Slice != lease.Slice{} || len(page.Deferred) > 0) {
					t.Fatalf("release 0.6.0 would misread %+v", page)
				}
				if deferred += len(page.Deferred); step.Slice.From != 0 && step.After == nil {
					if slicesEnded++; !page.More {
						listingsEnded++
					}
				}
			})
			if err := errors.Join(compareOwners(east, west, from, hop.Forever), compareRoutes(east, west, from)); err != nil || east.tooLate > 0 {
				t.Fatalf("%d claims were too late, and %v", east.tooLate, err)
			}
		})
	}
	if slicesEnded == 0 || listingsEnded == 0 || deferred == 0 {
		t.Errorf("%d slices ended, %d of them in listings, and %d addresses were deferred", slicesEnded, listingsEnded, deferred)
	}
}

// churn gives each of the first addresses a new tenant in each of some seconds, and archives all that.
func (s *side) churn(addresses, from, to int) {
	for at := from; at < to; at++ {
		request := &api.LeaseRequest{Source: "scheduler"}
		for n := range addresses {
			request.Events = append(request.Events, api.Event{Kind: api.Acquire, Time: second(at).UTC(), Address: host(n), Workload: fmt.Sprint("job-", at), Service: "cart"})
		}
		s.apply(request)
	}
	s.view.OwnLeasesBefore, s.view.FixedBefore = second(to), second(to)
	s.table.Archive(second(to), s.view.Position)
}

func TestARegionThatReturnsGetsSmallPagesAndSettlesAsItGoes(t *testing.T) {
	const addresses, turns, pageTenures, sliceTenures = 40, 100, 150, 400
	for _, c := range []struct {
		version compat.Version
		listing bool
	}{{compat.First, false}, {compat.First, true}, {compat.Second, false}, {compat.Second, true}} {
		boundPages(t, pageTenures*128, 1000, sliceTenures)
		largest, unsettled, mostUnsettled := 0, 0, 0
		east, west, f := joined(t, func(request *LeasesRequest, page *LeasesPage) {
			tenures := 0
			for _, a := range page.Addresses {
				tenures += len(a.Tenures)
			}
			largest, unsettled = max(largest, tenures), unsettled+tenures
			if mostUnsettled = max(mostUnsettled, unsettled); page.Complete > request.Vouched && (page.Cursor.Listing == 0 || !page.More) {
				unsettled = 0
			}
		})
		east.view.Rules, west.view.Rules = c.version, c.version
		if west.churn(addresses, 0, 1); !c.listing && f.drain(t.Context()) != nil {
			t.Fatal("a round failed")
		}
		west.churn(addresses, 1, turns)
		if err := errors.Join(f.drain(t.Context()), f.drain(t.Context()), compareOwners(east, west, second(0), second(29)), sameTenures(east, west, addresses)); err != nil {
			t.Fatalf("%+v: %v", c, err)
		}
		if largest > pageTenures+turns || c.version == compat.Second && mostUnsettled > 2*sliceTenures || east.progress != second(turns) {
			t.Errorf("%+v: a page had %d tenures, %d came with no progress, and the copy is complete before %s", c, largest, mostUnsettled, east.progress.UTC())
		}
	}
}

func sameTenures(east, west *side, addresses int) error {
	for n := range addresses {
		got, err := east.table.Holders(address.From(address.Shared, host(n)), second(0), hop.Forever)
		want, wantErr := west.table.Holders(address.From(address.Shared, host(n)), second(0), hop.Forever)
		if err != nil || wantErr != nil || !slices.EqualFunc(got, want, func(a, b lease.Holder) bool { return a.From == b.From && a.Workload == b.Workload }) {
			return fmt.Errorf("%s has the holders %v, want %v, with error %w", host(n), got, want, errors.Join(err, wantErr))
		}
	}
	return nil
}

// recorded returns the claims of all pages, with the parts of one joined, and the most that a page had.
func recorded(t *testing.T, s *side, from, to hop.Time) (all []api.Claim, largest int) {
	t.Helper()
	for after := ""; ; {
		page, refusal := Record(&s.view, s.table, from, to, after)
		if refusal != nil {
			t.Fatal(refusal)
		}
		count := 0
		for _, request := range page.Requests {
			count += len(request.Claims)
			for _, c := range request.Claims {
				all = appendJoined(all, c, to.UTC())
			}
		}
		if largest, from, after = max(largest, count), hop.At(page.From), page.Next; after == "" {
			return all, largest
		}
	}
}

func appendJoined(all []api.Claim, c api.Claim, to time.Time) []api.Claim {
	c.ID, c.Sure, c.Possible = "", before(c.Sure, to), before(c.Possible, to)
	if n := len(all) - 1; n >= 0 && c.Address.IsValid() {
		longer, rest := all[n], all[n]
		longer.Sure.Until, longer.Possible.Until = c.Sure.Until, c.Possible.Until
		rest.Sure, rest.Possible = api.Period{From: rest.Sure.Until, Until: c.Sure.Until}, api.Period{From: rest.Possible.Until, Until: c.Possible.Until}
		if rest == c {
			return append(all[:n], longer)
		}
	}
	return append(all, c)
}

func TestNoBoundOnPagesChangesARecord(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, s := rand.New(rand.NewPCG(seed, 2)), &side{table: lease.NewTable(nil, "")}
			var running []api.Event
			for now := 0; now < seconds; now += 3 {
				switch s.apply(schedule(random, now, &running)); random.IntN(20) {
				case 0:
					s.table.Archive(s.view.FixedBefore, s.view.Position)
				case 1, 2:
					s.apply(claimSome(random, now))
				}
				s.view.FixedBefore = second(now - 30).Floor()
			}
			from, to := second(random.IntN(300)), second(300+random.IntN(400))
			want, _ := recorded(t, s, from, to)
			boundPages(t, 1+random.IntN(4000), 1+random.IntN(30), 0)
			if got, _ := recorded(t, s, from, to); !slices.Equal(got, want) || len(want) == 0 {
				t.Errorf("in small pages it is\n%v\nand in one\n%v", got, want)
			}
		})
	}
}

func TestARecordHasEveryOwnerThatARecomputationNeeds(t *testing.T) {
	hour := second(0).UTC().Truncate(time.Hour)
	s, at := &side{table: lease.NewTable(nil, "")}, func(minutes time.Duration) time.Time { return hour.Add(minutes * time.Minute) }
	s.apply(&api.LeaseRequest{Source: "scheduler", Events: []api.Event{
		{Kind: api.Acquire, Time: at(-30), End: at(-1), Address: host(1), Workload: "old", Service: "old"},
		{Kind: api.Acquire, Time: at(-1), End: at(10), Address: host(1), Workload: "web", Service: "web"},
	}})
	for name, expired := range map[string]hop.Time{"a request that began before the range": 0, "the first hour of history": hop.At(at(30))} {
		s.view.Settings.DeletedBefore = expired
		if got, _ := recorded(t, s, hop.At(hour), hop.At(at(60))); len(got) != 2 || !got[0].Sure.From.Equal(at(-30)) {
			t.Errorf("for %s it has %+v", name, got)
		}
	}
}

func TestARecordHasTheRoleOfAMiddleboxThatHasNoAddressInItsRange(t *testing.T) {
	s, long, now := &side{table: lease.NewTable(nil, "")}, second(0).UTC(), second(3*3600).UTC()
	s.apply(&api.LeaseRequest{Source: "scheduler", Events: []api.Event{
		{Kind: api.Acquire, Time: long, Address: host(1), Workload: "web", Service: "web"},
		{Kind: api.Acquire, Time: long, Address: host(2), Workload: "gw", Service: "gw", Role: api.RoleGateway},
		{Kind: api.Acquire, Time: long, End: long.Add(time.Minute), Address: host(3), Workload: "px", Service: "px", Role: api.RoleProxy},
		{Kind: api.Route, Time: long, Service: "gw", Port: 80, Backend: "px", BackendPort: 80},
		{Kind: api.Route, Time: long, Service: "px", Port: 80, Backend: "db", BackendPort: 80},
	}})
	page, refusal := Record(&s.view, s.table, hop.At(now), hop.At(now.Add(time.Minute)), "")
	if refusal != nil || page.Next != "" {
		t.Fatal(page, refusal)
	}
	m := recompute.New()
	for _, request := range page.Requests {
		for _, c := range request.Claims {
			m.AddClaimFrom(request.Source, request.Scope, c, time.Time{})
		}
	}
	m.AddFlow(api.Flow{Time: now, Src: netip.AddrPortFrom(host(1), 1), Dst: netip.AddrPortFrom(host(2), 80)})
	if got := m.Result().Total().Edges; got[recompute.Edge{Caller: "web", Callee: "db", Via: recompute.Via("gw", "px")}] != 1 {
		t.Errorf("the edges are %v", got)
	}
}

func TestAPageOfARecordIsBoundedWhateverItsLeasesAre(t *testing.T) {
	const most = 100
	for name, fill := range map[string]func(*side){
		"many addresses": func(s *side) { s.churn(50, 0, 20) },
		"one address":    func(s *side) { s.churn(1, 0, 1000) },
		"routes": func(s *side) {
			for n := range 1000 {
				s.apply(&api.LeaseRequest{Source: "scheduler", Events: []api.Event{{Kind: api.Route, Time: second(0).UTC(), Service: fmt.Sprint("gateway-", n), Port: 80, Backend: "cart"}}})
			}
		},
	} {
		boundPages(t, most*128, most, 0)
		s := &side{table: lease.NewTable(nil, "")}
		fill(s)
		if all, largest := recorded(t, s, second(0), second(2000)); len(all) != 1000 || largest > most+1 {
			t.Errorf("%s: there are %d claims, and %d in one page", name, len(all), largest)
		}
	}
}

func TestARecordsCursorIsTheLastReleasesWhereThatHadOne(t *testing.T) {
	a := address.From(address.Shared, netip.MustParseAddr("10.2.0.1"))
	const of060 = "AaNiSVCEAAAZ__8aCgIAAWdOZXR3b3JrAGhIb3N0Qml0cwA"
	if c, ok := parseRecordCursor(of060); !ok || *c.Address != a || c.String() != of060 {
		t.Errorf("it is read as %+v, %v, and written as %s", c, ok, recordCursor{Address: &a})
	}
	for _, bad := range []string{"?", ".", recordCursor{}.String(), recordCursor{Until: 1}.String(), recordCursor{Service: "cart", Address: &a, Until: 1}.String()} {
		if _, refusal := Record(&control.View{}, lease.NewTable(nil, ""), 0, 1, bad); refusal == nil || refusal.Code != api.CodeInvalid {
			t.Errorf("%q is answered with %v", bad, refusal)
		}
	}
}
