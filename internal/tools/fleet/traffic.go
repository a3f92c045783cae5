package fleet

import (
	"math/rand/v2"

	"github.com/leasemap/leasemap/api"
)

const (
	firstRoutedPort = 10_000
	unroutedPort    = 8443
	// servicesPerRoute gives the full-sized gateway 200 routes.
	servicesPerRoute = 45
	// hotSpots is how many services take turns at being the hot key.
	hotSpots = 8
)

// Shares of the flows that jobs and strangers leave. Proxies take theirs too, and direct
// calls between ordinary services the rest.
const (
	gatewayShare  = 0.40 // Half of it inbound.
	unroutedShare = 0.10 // Of the gateway's inbound flows.
	dnsShare      = 0.05
	outsideShare  = 0.01
	rangesShare   = 0.05 // In its place, if the outside is leased.
)

// A call is one kind of flow, with the rows that each such flow adds to an answer.
type call struct {
	caller, callee serviceID
	// relay, unless zero, is the call with which a proxy on the path passes this one
	// on. It goes in the same batch, so no window lacks the proxy's own hop.
	relay   uint32
	port    uint16
	relayed bool // The caller is a middlebox, so path is a relay and not an edge.
	drifts  bool // Other callers take it over in turn, if the fleet drifts.
	hop     rowHash
	path    rowHash
	// refused, unless zero, is the edge that ends at the proxy which it enters by.
	refused rowHash
}

// traffic says who calls whom, and how often.
type traffic struct {
	calls  []call
	odds   lottery
	routes []serviceID // The gateway's backend for each port from firstRoutedPort.
	// hot lists the direct calls into each of the most called services.
	hot       [hotSpots][]uint32
	newcomers []newcomer
}

// A trafficBuilder adds classes of calls, each with its share of the flows.
type trafficBuilder struct {
	traffic
	world   *World
	random  *rand.Rand
	weights []float64
	seen    map[callKey]bool
	relays  map[serviceID]uint32 // Each proxy's call to its backend.
	popular lottery
}

type callKey struct {
	caller, callee serviceID
	port           uint16
}

func newTraffic(w *World, random *rand.Rand) traffic {
	b := trafficBuilder{world: w, random: random, seen: map[callKey]bool{}, relays: map[serviceID]uint32{}}
	b.popular = newLottery(powerLaw(int(w.firstJobs[0]-w.ordinary), 0.9, 1))
	shape := w.shape
	viaGateway := gatewayShare
	if shape.HotKey {
		viaGateway = 0.02
	}
	b.addDNS()
	b.addProxies()
	b.addGateway(viaGateway / 2)
	viaOutside := outsideShare
	if shape.Ranges > 0 {
		viaOutside = rangesShare
	}
	b.fill(shape.Edges/100+2, viaOutside, func(i int) { b.addWith(b.anyOutsider, i%2 == 0) })
	b.addOrdinary(1 - viaGateway - dnsShare - 2*shape.ProxyShare - viaOutside)
	b.addVisitors()
	b.odds = newLottery(b.weights)
	b.addNewcomers()
	return b.traffic
}

// fill calls try until it has added n calls, and divides share among them by a
// power law, the first getting most.
func (b *trafficBuilder) fill(n int, share float64, try func(i int)) {
	first := len(b.calls)
	for len(b.calls) < first+n {
		try(len(b.calls) - first)
	}
	if b.world.shape.Skew == 0 {
		share = float64(n)
	}
	b.weights = append(b.weights, powerLaw(n, b.world.shape.Skew, share)...)
}

// addWith adds a call from a service that other draws to an ordinary one, or the reverse.
func (b *trafficBuilder) addWith(other func() serviceID, otherCalls bool) {
	if otherCalls {
		b.addDirect(other(), b.popularService())
	} else {
		b.addDirect(b.anyService(), other())
	}
}

func (b *trafficBuilder) anyService() serviceID {
	return b.world.ordinary + serviceID(b.random.IntN(len(b.popular)))
}

// anyOutsider returns the internet one time in four, if the outside is leased.
func (b *trafficBuilder) anyOutsider() serviceID {
	w := b.world
	outsiders := len(w.services) - int(w.firstOutsider)
	if outsiders == 0 {
		return outside
	}
	return w.firstOutsider + serviceID(min(outsiders-1, b.random.IntN(outsiders*4/3+1)))
}

func (b *trafficBuilder) popularService() serviceID {
	return b.world.ordinary + serviceID(b.popular.draw(b.random.Uint64()))
}

func (b *trafficBuilder) addDNS() {
	callers := b.random.Perm(len(b.popular))
	b.fill(len(callers), dnsShare, func(i int) { b.addDirect(b.world.ordinary+serviceID(callers[i]), dns) })
}

func (b *trafficBuilder) addProxies() {
	w := b.world
	proxies := int(w.ordinary - firstProxy)
	b.fill(proxies, 0, func(i int) {
		proxy := firstProxy + serviceID(i)
		b.relays[proxy] = uint32(len(b.calls))
		b.addDirect(proxy, w.fronted(proxy))
	})
	b.fill(max(2*proxies, w.shape.Edges/100), w.shape.ProxyShare, func(i int) {
		proxy := firstProxy + serviceID(i%proxies)
		b.add(b.anyService(), proxy, w.services[proxy].port, proxy)
	})
}

// addGateway adds the gateway's inbound and outbound calls, each with the given share.
func (b *trafficBuilder) addGateway(share float64) {
	w := b.world
	b.routes = []serviceID{w.checkout}
	if w.ordinary > firstProxy+1 {
		b.routes = append(b.routes, firstProxy+1)
	}
	for id := w.checkout + 3; len(b.routes) < 4+w.shape.Services/servicesPerRoute; id++ {
		b.routes = append(b.routes, id)
	}
	b.fill(w.shape.Edges/10, share*(1-unroutedShare), func(int) {
		route := b.random.IntN(len(b.routes))
		b.add(b.anyService(), gateway, uint16(firstRoutedPort+route), b.routes[route])
	})
	b.fill(max(3, w.shape.Edges/150), share*unroutedShare, func(int) {
		b.add(b.anyService(), gateway, unroutedPort, gateway)
	})
	// The port with no route leads to backends that only the relays reveal.
	b.fill(len(b.routes)*5/4, share, func(i int) {
		if i < len(b.routes) {
			b.addDirect(gateway, b.routes[i])
		} else {
			b.addDirect(gateway, b.anyService())
		}
	})
}

func (b *trafficBuilder) addOrdinary(share float64) {
	w, first := b.world, len(b.calls)
	b.fill(max(w.shape.Services, w.shape.Edges-first), share, func(i int) {
		switch {
		case i == 0:
			b.addDirect(w.cart(), w.checkout)
		case i <= hotSpots:
			b.addDirect(b.anyService(), w.ordinary+serviceID(i-1))
		default:
			b.addDirect(b.anyService(), b.popularService())
		}
	})
	for i := first; i < len(b.calls); i++ {
		b.calls[i].drifts = i > first
		if spot := b.calls[i].callee - w.ordinary; spot < hotSpots {
			b.hot[spot] = append(b.hot[spot], uint32(i))
		}
	}
}

func (b *trafficBuilder) addDirect(caller, callee serviceID) {
	b.add(caller, callee, b.world.services[callee].port, callee)
}

// add adds a call unless it is there already. Target is where the callee passes the
// call on to, or the callee itself if it is not the gateway or has no route for it.
func (b *trafficBuilder) add(caller, callee serviceID, port uint16, target serviceID) {
	services := b.world.services
	from, to := &services[caller], &services[callee]
	c := call{caller: caller, callee: callee, port: port, relayed: from.role != api.RoleService}
	seen := api.Hop{Caller: from.name, Callee: to.name}
	if to.role != api.RoleService {
		seen.Port = port
	}
	c.hop = hashHop(seen)
	if c.relayed {
		c.path = hashRelay(api.Relay{Caller: from.name, Callee: to.name})
	} else {
		if to.role == api.RoleProxy {
			c.refused = hashRefused(from.name, to.name)
		}
		var via []string
		if target != callee {
			via = append(via, to.name)
		}
		if services[target].role == api.RoleProxy {
			via, c.relay, target = append(via, services[target].name), b.relays[target], b.world.fronted(target)
		}
		c.path = hashEdge(api.Edge{Caller: from.name, Callee: services[target].name, Via: via, Unresolved: target == gateway})
	}
	if key := (callKey{caller, callee, port}); caller != target && !b.seen[key] {
		b.seen[key] = true
		b.calls = append(b.calls, c)
	}
}

// takeOver gives a call that drifts the caller that has it at t. Each call changes
// hands at its own point of the period, so new edges appear at an even rate.
func (w *World) takeOver(c *call, t int64) {
	period, others := uint64(w.shape.Drift), uint32(w.firstJobs[0]-w.ordinary-1)
	turn := (uint64(t) + uint64(c.hop)%period) / period
	if c.caller = w.ordinary + serviceID(below(uint32(mix(uint64(c.path)+turn)), others)); c.caller >= c.callee {
		c.caller++
	}
	c.setRows(w.services[c.caller].name, w.services[c.callee].name)
}
