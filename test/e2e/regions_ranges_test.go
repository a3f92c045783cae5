package e2e

import (
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

var (
	spareRange = netip.MustParsePrefix("10.3.0.0/16")
	spareHost  = netip.MustParseAddr("10.3.0.1")
)

// setRanges waits until the region has heard that they are free.
func (r *region) setRanges(ranges ...netip.Prefix) {
	r.t.Helper()
	eventually(r.t, func() error {
		if status, text := r.call(api.RegionsPath, api.RegionChange{Action: api.SetRegion, Name: r.name, Ranges: ranges}); status != 200 {
			return fmt.Errorf("%d %s", status, text)
		}
		return nil
	})
}

// awaitRanges waits until a region goes by those of another.
func (r *region) awaitRanges(of *region, ranges ...netip.Prefix) {
	r.t.Helper()
	eventually(r.t, func() error {
		known := ok[api.RegionsAnswer](r.cluster, api.RegionsPath, nil).Regions
		if !slices.ContainsFunc(known, func(s api.RegionStatus) bool {
			return s.Name == of.name && s.Reached && slices.Equal(s.Ranges, api.Scope{Local: ranges}.Normal().Local)
		}) {
			return fmt.Errorf("%s knows %+v", r.name, known)
		}
		return nil
	})
}

func (r *region) backUp() (archive string) {
	archive = filepath.Join(r.t.TempDir(), "backup.tar")
	run(r.t, "backup", archive, "--to", r.Addr(0))
	return archive
}

// restore replaces the region's cluster, and gives the others its new addresses.
func (r *region) restore(archive string, all []*region) {
	must(r.Down())
	r.cluster = planCluster(r.t, nil)
	run(r.t, "restore", archive, "--dir", r.dir, "--port", fmt.Sprint(r.port), "--nodes", fmt.Sprint(r.Nodes()))
	for _, other := range all {
		if other != r {
			other.add(r, 0)
		}
	}
}

func (s *regionScene) lease(in *region, second int, service string, address netip.Addr) {
	s.events[in] = append(s.events[in], api.Event{Kind: api.Acquire, Time: s.at(second), Address: address, Workload: fmt.Sprint(in.name, "-", len(service), "-", second), Service: service})
}

func (s *regionScene) leaseInternet(in *region) {
	s.events[in] = append(s.events[in], api.Event{Kind: api.Acquire, Time: s.start, Prefix: netip.MustParsePrefix("0.0.0.0/0"), Workload: "all", Service: "internet"})
}

func wantNoNotices(t *testing.T, a api.EdgesAnswer) {
	t.Helper()
	if i := slices.IndexFunc(a.Windows, func(w api.Window) bool { return len(w.Notices) > 0 }); i >= 0 {
		t.Errorf("a window has notices: %+v", a.Windows[i])
	}
}

// West gives a range to north while the calls to it are not settled anywhere, and while east is cut off. North gives one to west.
func TestCallsKeepTheirNamesWhenRegionsTradeRanges(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	all := startRegions(t, "east", "west", "north")
	east, west, north := all[0], all[1], all[2]
	ofWest, ofNorth := netip.MustParsePrefix("10.20.0.0/16"), netip.MustParsePrefix("10.30.0.0/16")
	west.setRanges(west.addresses(), ofWest)
	north.setRanges(north.addresses(), ofNorth)
	join(all, 0)
	s, ledger := newRegionScene(all), ofWest.Addr().Next()
	s.leaseInternet(east)
	s.lease(west, 0, "ledger", ledger)
	s.send(0, all...)
	s.calls(1, east, "web", ledger, 0, 60, false)
	s.calls(1, east, "web", ledger.Next(), 0, 60, false)
	s.calls(1, north, "web", ledger, 0, 60, false)

	east.cutOff(true)
	west.setRanges(west.addresses())
	north.setRanges(north.addresses(), ofWest)
	west.setRanges(west.addresses(), ofNorth)
	east.cutOff(false)
	east.awaitRanges(west, west.addresses(), ofNorth)
	east.awaitRanges(north, north.addresses(), ofWest)
	s.send(60, all...)
	a := east.finalEdges(during(s.start, s.at(60)))
	rows := edgeRows(a)
	if slices.Sort(rows); len(rows) != 3 || !strings.HasPrefix(rows[0], "web@east>(unattributed)@") {
		t.Fatalf("the edges are %q", rows)
	}
	wantRows(t, "the calls to the leased address", rows[1:], "web@east>ledger@west 60", "web@north>ledger@west 60")
	wantNoNotices(t, a)
}

func TestARestoreTakesNoRangeFromARegionAndAnOrderDoes(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	all := startRegions(t, "east", "west")
	join(all, 0)
	east, west, s := all[0], all[1], newRegionScene(all)
	s.leaseInternet(east)
	s.lease(west, 0, "ledger", spareHost)
	listing := s.events[west]
	s.send(10, all...)
	east.finalEdges(during(s.start, s.at(10)))
	archive := west.backUp()
	west.setRanges(west.addresses(), spareRange)
	east.awaitRanges(west, west.addresses(), spareRange)

	west.restore(archive, all)
	east.awaitRanges(west, west.addresses())
	asked := ok[api.LeaseResponse](west.cluster, "/v1/leases", api.LeaseRequest{Source: "scheduler", CompleteBefore: s.at(10)})
	ok[api.LeaseResponse](west.cluster, "/v1/leases", api.LeaseRequest{Source: "scheduler", CompleteBefore: time.Now(), Listed: asked.RestoredAt, Events: listing})
	awaitOwner := func(at time.Time, want string) {
		t.Helper()
		eventually(t, func() error {
			copied := ok[api.RegionsAnswer](east.cluster, api.RegionsPath, nil).Regions[1].LagSeconds
			if got := ok[api.WhoisAnswer](east.cluster, fmt.Sprint("/v1/whois?address=", spareHost, "&at=", stamp(at)), nil); got.Service != want || copied == nil || *copied > 600 {
				return fmt.Errorf("east gives %+v, want %s", got, want)
			}
			return nil
		})
	}
	later := time.Now().Add(time.Hour)
	awaitOwner(later, "ledger")
	west.setRanges(west.addresses())
	awaitOwner(later, "internet")
}

func TestARegionMayHaveAsManyRangesAsTheLimitSays(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	east := startRegions(t, "east")[0]
	var ranges []string
	for n := range api.MaxRegionRanges {
		ranges = append(ranges, fmt.Sprintf("fd00:1111:2222:3333:4444:5555:%x:1000/120", 0x1000+n))
	}
	run(t, "regions", "set", "east", "--region-ranges", strings.Join(ranges, ","), "--to", east.Addr(0))
	eventually(t, func() error {
		if got := ok[api.RegionsAnswer](east.cluster, api.RegionsPath, nil).Regions[0].Ranges; len(got) != len(ranges) {
			return fmt.Errorf("it has %d", len(got))
		}
		return nil
	})
}
