// Package fleet simulates the machines that feed a cluster: services that call each
// other, containers that pass addresses on, probes, and a scheduler that reports late.
//
// Who holds an address is a pure function of the seed and the time, so generators on
// many machines agree without talking. The package knows every flow's true ends and
// true target from that function, and shares no join or collapse code with the cluster.
package fleet

import (
	"errors"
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
	// Uniform gives every edge the same traffic, the gateway's too.
	Uniform bool
	IPv6    bool
	// HotKey moves the gateway's share of flows to one address, then to one pair of
	// addresses, and on to another every 20 s.
	HotKey bool
	// Networks, unless 0, spreads the containers over so many clusters with one pod range,
	// each with a scheduler of its own.
	Networks int `json:",omitempty"`
	// Ranges, unless 0, leases the outside to named services in so many prefixes, and
	// gives it five times the flows.
	Ranges int `json:",omitempty"`
	// FailedShare of the flows fail.
	FailedShare float64 `json:",omitempty"`
}

// A Redeploy restarts many containers in a short time, again and again.
type Redeploy struct {
	// At is when one of the redeploys begins.
	At            time.Time
	Every, Length time.Duration
	Containers    int
	// Early names services whose containers all restart in its first seconds, on
	// addresses that others have just left.
	Early []string
}

// Kestrel returns the full-sized fleet, with redeploys on the clock's multiples of 5 minutes.
func Kestrel(seed uint64) Shape {
	return Shape{
		Seed: seed, Services: 9_000, Containers: 350_000, Edges: 300_000, ChurnEvery: time.Second / 30,
		Redeploy: Redeploy{At: time.Unix(0, 0), Every: 5 * time.Minute, Length: time.Minute, Containers: 20_000},
	}
}

const (
	minServices = 40
	// maxContainers leaves room in 10.0.0.0/8 for the addresses between tenants.
	maxContainers = 1 << 23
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
	return s
}

func (s Shape) check() error {
	s = s.perNetwork()
	switch r := s.Redeploy; {
	case s.IPv6 && s.Networks+s.Ranges > 0, s.Ranges > maxRanges:
		return errors.New("networks and ranges need IPv4, and there is room for 32,768 ranges")
	case s.Services < minServices || s.Edges < 2*s.Services || s.Edges > s.Services*s.Services/8:
		return errors.New("a fleet needs at least 40 services, and from 2 to services/8 edges for each")
	case s.Containers < 2*s.Services || s.Containers > maxContainers:
		return errors.New("a fleet needs at least 2 containers a service, and at most 8 million in all")
	case r.Containers < 1 || r.Containers > s.Containers/2:
		return errors.New("a redeploy restarts from one container to half of them")
	case s.ChurnEvery <= 0 || r.Length < time.Duration(r.Containers) || r.Every < r.Length:
		return errors.New("restarts must take time, and a redeploy must end before the next begins")
	}
	return nil
}
