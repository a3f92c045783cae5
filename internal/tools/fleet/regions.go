package fleet

import (
	"errors"
	"net/netip"
	"time"
)

// A fleet with regions is made of like cells. Each runs every service on its share of the containers, and has
// a /8 and schedulers of its own. So a cell is a network whose addresses all others can call.
const (
	cells = 20
	// A region's cells have the first /8s of a /5.
	firstRegionRange, regionRanges octet = 128, 8
	regionBits                           = 5

	// crossingShare of the flows go to another region, and failoverShare while one is drained.
	crossingShare, failoverShare = 0.02, 0.13
)

// A Region is one of those of the fleet load. It has Cells twentieths of the traffic.
type Region struct {
	Name  string
	Cells int
	// roundTrips are in milliseconds, to each region.
	roundTrips [4]time.Duration
}

// Regions are numbered by their places in this list.
var Regions = [...]Region{
	{"east", 8, [...]time.Duration{0, 12, 70, 80}},
	{"central", 5, [...]time.Duration{12, 0, 55, 90}},
	{"west", 4, [...]time.Duration{70, 55, 0, 135}},
	{"europe", 3, [...]time.Duration{80, 90, 135, 0}},
}

// RoundTrip returns how far apart two regions are.
func RoundTrip(from, to int) time.Duration { return Regions[from].roundTrips[to] * time.Millisecond }

// RangeOf returns the range that has all of a region's addresses.
func RangeOf(region int) netip.Prefix {
	return (firstRegionRange + octet(region)*regionRanges).prefix(regionBits)
}

func (o octet) prefix(bits int) netip.Prefix {
	return netip.PrefixFrom(netip.AddrFrom4([4]byte{byte(o)}), bits)
}

// FourRegions returns the full-sized fleet of four regions, which makes 25 million flows a second.
func FourRegions(seed uint64) Shape {
	s := Kestrel(seed)
	s.Regional, s.Schedulers, s.FailedShare = true, 3, 0.02
	s.Services, s.Containers, s.Edges, s.ChurnEvery = 20_000, 1_750_000, 440_000, time.Second/750
	return s
}

func (s Shape) checkRegions() error {
	if s.Regional && (s.IPv6 > 0 || s.Networks+s.Ranges+s.Newcomers > 0 || s.visitorShare() > 0 || s.Drift > 0) {
		return errors.New("a fleet with regions has no IPv6, networks, ranges, new callers, jobs, strangers or drift")
	}
	return nil
}

// placeOf returns a cell's region, and its number there.
func placeOf(cell int) (region, nth int) {
	for nth = cell; nth >= Regions[region].Cells; region++ {
		nth -= Regions[region].Cells
	}
	return region, nth
}

// regionOf returns the number of a network's region, which is 0 in a fleet that has none.
func (s *Shape) regionOf(network int) (region int) {
	if s.Regional {
		region, _ = placeOf(network)
	}
	return region
}

var cellRanges = func() (ranges [cells]octet) {
	for cell := range ranges {
		region, nth := placeOf(cell)
		ranges[cell] = firstRegionRange + octet(region)*regionRanges + octet(nth)
	}
	return ranges
}()

// rangeOf returns the range of a network's containers.
func (s *Shape) rangeOf(network int) octet {
	if s.Regional {
		return cellRanges[network]
	}
	return containerRange
}

// hasRoutes reports whether the scheduler is the first of its region.
func (s *scheduler) hasRoutes() bool {
	shape := &s.world.shape
	return s.number == 0 || s.share == 0 && shape.regionOf(s.network) != shape.regionOf(s.network-1)
}

// cross sends some of a cell's flows to the same seats in other regions. Calls through a proxy stay in their
// cell, since another region's proxy is followed only by routes.
func (g *generator) cross(cell int) {
	w, shape := g.world, &g.world.shape
	here, share := shape.regionOf(cell), crossingShare
	drained := shape.drainedBy(g.flows[0].Time)
	if drained > 0 && drained < 1 {
		share = failoverShare
	}
	crossing := odds(share / (1 - 2*shape.ProxyShare - outsideShare))
	for i := range g.flows {
		d, f := &g.drafts[i], &g.flows[i]
		d.dstCell = uint8(cell)
		if g.source.Uint64()>>32 >= crossing || d.relay != 0 || w.isProxy(d.caller) || d.caller == outside || d.callee == outside {
			continue
		}
		there := here
		for there == here || there == DrainedRegion && drained == 1 {
			d.dstCell = uint8(g.random.IntN(cells))
			there = shape.regionOf(int(d.dstCell))
		}
		w.spell(&f.Dst, w.addressAt(int(d.dstCell), d.dst, f.Time))
		f.Failed = f.Failed || shape.Incident.Separates(here, there) && shape.Incident.isAway(shape.intoIncident(f.Time))
	}
}

func (w *World) isProxy(id serviceID) bool { return id >= firstProxy && id < w.ordinary }
