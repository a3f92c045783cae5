// Package fleet simulates the machines that feed a cluster: services that call each
// other, containers that pass addresses on, probes, and a scheduler that reports late.
//
// Who holds an address is a pure function of the seed and the time, so generators on
// many machines agree without talking. The package knows every flow's true ends and
// true target from that function, and shares no join or collapse code with the cluster.
package fleet

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// A Shape describes a fleet and its traffic.
type Shape struct {
	Seed       uint64
	Services   int
	Containers int
	// Edges is about how many distinct edges carry flows.
	Edges int
	// ChurnEvery is the time between two container restarts outside a redeploy.
	ChurnEvery time.Duration
	Redeploy   Redeploy
	// Jobs are short-lived containers, beside Containers, in services of their own.
	Jobs []Jobs `json:",omitempty"`
	// Skew is the exponent of the power law that shares flows among the edges of a kind.
	// At 0 every edge has the same traffic, the gateway's and the proxies' too.
	Skew float64
	// Drift, unless 0, is how long a direct edge lasts before another caller takes it over.
	Drift time.Duration `json:",omitempty"`
	// There is a proxy for each ServicesPerProxy, and ProxyShare of the flows go into one.
	// Each such flow is followed by its relay.
	ServicesPerProxy int
	ProxyShare       float64
	// IPv6 is the share of the fleet's addresses that are IPv6.
	IPv6      float64
	Strangers Strangers
	// HotKey moves the gateway's share of flows to one address, then to one pair of
	// addresses, and on to another every 20 s.
	HotKey bool
	// Networks, unless 0, spreads the containers over so many clusters with one pod range,
	// each with a scheduler of its own.
	Networks int `json:",omitempty"`
	// Regional spreads the containers over the cells of the [Regions]. Only such a fleet has an Incident; see [Plan.Stage].
	Regional bool     `json:",omitempty"`
	Incident Incident `json:",omitzero"`
	// Schedulers, if over 1, splits each network's addresses among so many lease sources.
	Schedulers int `json:",omitempty"`
	// Ranges, unless 0, leases the outside to named services in so many prefixes, and
	// gives it five times the flows.
	Ranges int `json:",omitempty"`
	// Newcomers is how many real callers begin during the first redeploy; see [Newcomer].
	Newcomers int `json:",omitempty"`
	// CheckoutDown, unless zero, is when every call to checkout fails.
	CheckoutDown RecurringInterval `json:",omitzero"`
	// FailedShare of the flows fail.
	FailedShare float64 `json:",omitempty"`
}

// A RecurringInterval begins at At and then after each Every, and lasts for Length.
type RecurringInterval struct {
	At            time.Time
	Every, Length time.Duration
}

func (s RecurringInterval) has(t int64) bool {
	since := t - s.At.UnixNano()
	return since >= 0 && since%int64(s.Every) < int64(s.Length)
}

// Jobs are containers that each live for Life, and together are at one end of Share of the flows.
type Jobs struct {
	Containers int
	Life       time.Duration
	Share      float64
	// NewNames gives each life a service name of its own. Such jobs only make calls.
	NewNames bool `json:",omitempty"`
}

// Strangers are addresses that are never leased and rarely seen twice. They are at
// one end of Share of the flows, and IPv6 is the share of them that are IPv6.
type Strangers struct{ Share, IPv6 float64 }

// A Redeploy restarts many containers in a short time, again and again.
type Redeploy struct {
	// At is when one of the redeploys begins.
	At            time.Time
	Every, Length time.Duration
	Containers    int
	// Early names services whose containers all restart in its first seconds, on
	// addresses that others have just left.
	Early []string
	// Fresh starts the containers on addresses that nobody has had of late.
	Fresh bool `json:",omitempty"`
}

// Kestrel returns the full-sized fleet, with redeploys on the clock's multiples of 5 minutes.
func Kestrel(seed uint64) Shape {
	return Shape{
		Seed: seed, Services: 9_000, Containers: 350_000, Edges: 300_000, ChurnEvery: time.Second / 30,
		Skew: 0.9, ServicesPerProxy: 200, ProxyShare: 0.015,
		Redeploy: Redeploy{At: time.Unix(0, 0), Every: 5 * time.Minute, Length: time.Minute, Containers: 20_000},
	}
}

const (
	minServices = 40
	// maxContainers leaves room in 10.0.0.0/8 for the addresses between tenants.
	maxContainers = 1 << 23
	// minServicesPerProxy leaves each proxy a service of its own to front.
	minServicesPerProxy = 10
	// maxProxyShare leaves some flows to direct calls.
	maxProxyShare = 0.2
	// maxVisitorShare is the most that jobs and strangers take together.
	maxVisitorShare = 0.9
)

// Scaled returns the shape with factor times the services, containers, edges and
// restarts, within what a small fleet can hold.
func (s Shape) Scaled(factor float64) Shape {
	scale := func(n, least int) int { return max(least, int(float64(n)*factor)) }
	s.Services = scale(s.Services, minServices)
	s.Containers = scale(s.Containers, 4*s.Services*s.networks())
	s.Edges = min(scale(s.Edges, 4*s.Services), s.Services*s.Services/8)
	s.Redeploy.Containers = scale(s.Redeploy.Containers, 8*s.networks())
	s.ChurnEvery = time.Duration(float64(s.ChurnEvery) / factor)
	s.Jobs = slices.Clone(s.Jobs)
	for i := range s.Jobs {
		s.Jobs[i].Containers = scale(s.Jobs[i].Containers, 4*s.networks())
	}
	return s
}

// visitorShare returns the share of the flows that have a job or a stranger at one end.
func (s Shape) visitorShare() float64 {
	share := s.Strangers.Share
	for _, j := range s.Jobs {
		share += j.Share
	}
	return share
}

func (s Shape) check() error {
	s = s.perNetwork()
	containers := s.Containers
	for _, j := range s.Jobs {
		if containers += j.Containers; j.Containers < 1 || j.Life < time.Duration(j.Containers) || j.Share <= 0 {
			return errors.New("jobs need a container in each network, a lifetime and a share of the flows")
		}
	}
	switch r := s.Redeploy; {
	case s.IPv6 > 0 && s.Networks+s.Ranges > 0, s.Ranges > maxRanges:
		return errors.New("networks and ranges need IPv4, and there is room for 32,768 ranges")
	case s.Schedulers < 0 || s.Schedulers > maxSchedulers:
		return fmt.Errorf("a network has 1 to %d schedulers", maxSchedulers)
	case s.Services < minServices || s.Edges < 2*s.Services || s.Edges > s.Services*s.Services/8:
		return errors.New("a fleet needs at least 40 services, and from 2 to services/8 edges for each")
	case s.Containers < 2*s.Services || containers > maxContainers:
		return errors.New("a fleet needs at least 2 containers a service, and at most 8 million in all")
	case r.Containers < 1 || r.Containers > s.Containers*2/3:
		return errors.New("a redeploy restarts from one container to two thirds of them")
	case s.ServicesPerProxy < minServicesPerProxy || s.ProxyShare < 0 || s.ProxyShare > maxProxyShare:
		return errors.New("a fleet has at most a proxy for each 10 services, and a fifth of its flows go into them at most")
	case s.Skew < 0 || s.Drift < 0 || s.Strangers.Share < 0 || s.visitorShare() > maxVisitorShare:
		return errors.New("skew, drift and shares can't be negative, and jobs and strangers take at most 90% of the flows")
	case s.ChurnEvery <= 0 || r.Length < time.Duration(r.Containers) || r.Every < r.Length:
		return errors.New("restarts must take time, and a redeploy must end before the next begins")
	}
	return s.checkRegions()
}
