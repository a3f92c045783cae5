package fleet

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

type serviceID uint32

// The first services are special. Proxies follow them, and then the ordinary ones,
// from the most called to the least. Then come the jobs', the strangers' and the outsiders'.
const (
	outside serviceID = iota // Machines that no scheduler knows.
	gateway
	dns
	firstProxy
)

const outsideAddresses = 1 << 16

type service struct {
	name string
	role api.Role
	port uint16
	// Its containers are World.seats[first : first+size].
	first, size uint32
	// newNames makes name only the stem of each life's own.
	newNames bool
}

// A World is a fleet built from a Shape. It is immutable.
type World struct {
	shape    Shape
	services []service
	ordinary serviceID // The first service that is neither special nor a proxy.
	checkout serviceID
	// seats lists each service's seats together, and owners maps a seat back.
	// Seats are numbered in the order that they restart.
	seats  []uint32
	owners []serviceID
	// rings are the redeploy's, the steady one, and one for each kind of job. They have
	// so many addresses together.
	rings     []ring
	addresses uint32
	// firstJobs has the first service of each kind of job, and last the one after them all.
	firstJobs []serviceID
	// strangers is their service, or outside if there are none.
	strangers serviceID
	// A known or a strange address is IPv6 if its 32 random bits are below these.
	known6, strange6 uint64
	// networkStride is how far each network's numbering of addresses is from the last one's.
	networkStride uint32
	// From firstOutsider on, services own ranges and have no containers.
	firstOutsider serviceID
	traffic
}

// NewWorld builds the fleet. The same shape always gives the same fleet.
func NewWorld(shape Shape) (*World, error) {
	if err := shape.check(); err != nil {
		return nil, err
	}
	w := &World{shape: shape.perNetwork()}
	random := rand.New(rand.NewPCG(shape.Seed, 0))
	w.nameServices(random)
	w.sizeServices(random)
	w.seatContainers(random)
	w.addJobs(random)
	w.addStrangers()
	w.known6 = odds(shape.IPv6)
	w.networkStride = uint32(w.shape.Containers / shape.networks())
	w.addOutsiders()
	w.traffic = newTraffic(w, random)
	return w, nil
}

func (w *World) nameServices(random *rand.Rand) {
	w.ordinary = firstProxy + serviceID(1+w.shape.Services/w.shape.ServicesPerProxy)
	w.checkout = w.ordinary + serviceID(max(12, w.shape.Services/100))
	w.services = make([]service, 1+w.shape.Services)
	w.services[outside] = service{name: api.Unattributed, role: api.RoleService, port: 443}
	w.services[outside].size = uint32(min(outsideAddresses, w.shape.Containers)) // Borrowed seats number its addresses.
	w.services[gateway] = service{name: Gateway, role: api.RoleGateway, port: unroutedPort}
	w.services[dns] = service{name: DNS, role: api.RoleService, port: 53}
	ports := []uint16{80, 443, 3306, 5432, 6379, 8080, 8080, 8080, 8443, 9090, 9092, 11211, 50051}
	named := 0
	for id := w.ordinary; int(id) < len(w.services); id++ {
		s := service{role: api.RoleService, port: ports[random.IntN(len(ports))]}
		switch id {
		case w.checkout:
			s.name, s.port = Checkout, 8080
		case w.cart():
			s.name = Cart
		default:
			s.name = serviceName(named)
			named++
		}
		w.services[id] = s
	}
	for id := firstProxy; id < w.ordinary; id++ {
		w.services[id] = service{name: w.services[w.fronted(id)].name + proxySuffix, role: api.RoleProxy, port: 443}
	}
}

// cart returns checkout's busiest caller.
func (w *World) cart() serviceID { return w.checkout + 1 }

// fronted returns the service behind a proxy. The first proxy fronts checkout.
func (w *World) fronted(proxy serviceID) serviceID { return w.checkout + 2*(proxy-firstProxy) }

// sizeServices gives each service one container, and the rest by a power law.
func (w *World) sizeServices(random *rand.Rand) {
	leased := w.services[gateway:]
	weights := powerLaw(len(leased), 0.8, 1)
	// The gateway, the cart and checkout are large but not the largest.
	large := weights[len(weights)/60+4]
	random.Shuffle(len(weights), func(i, j int) { weights[i], weights[j] = weights[j], weights[i] })
	for _, id := range []serviceID{gateway, w.cart(), w.checkout} {
		weights[id-gateway] = large
	}
	sizes := newLottery(weights)
	for range w.shape.Containers - len(leased) {
		leased[sizes.draw(random.Uint64())].size++
	}
	first := uint32(0)
	for i := range leased {
		leased[i].first, leased[i].size = first, leased[i].size+1
		first += leased[i].size
	}
}

// seatContainers puts the containers in a random order of restarts. Those at the
// front of it belong to the redeploy.
func (w *World) seatContainers(random *rand.Rand) {
	type container struct {
		index uint32
		owner serviceID
	}
	redeploy := w.shape.Redeploy
	first := newRing(redeploy.Containers, redeploy.At, redeploy.Every, redeploy.Length/time.Duration(redeploy.Containers))
	if redeploy.Fresh {
		first.addresses = 2 * first.seats
	}
	w.addRing(first)
	var order, early []container
	for id := gateway; int(id) < len(w.services); id++ {
		s, list := w.services[id], &order
		if slices.Contains(redeploy.Early, s.name) {
			list = &early
		}
		for i := range s.size {
			*list = append(*list, container{s.first + i, id})
		}
	}
	random.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	// The very first restarts get addresses that have been free since the last redeploy.
	order = slices.Insert(order, int(first.addresses-first.seats), early...)
	w.seats, w.owners = make([]uint32, len(order)), make([]serviceID, len(order))
	for seat, c := range order {
		w.seats[c.index], w.owners[seat] = uint32(seat), c.owner
	}

	others := len(order) - redeploy.Containers
	w.addRing(newSteadyRing(others, w.shape.ChurnEvery))
}

// addRing gives r the next seats and addresses.
func (w *World) addRing(r ring) ring {
	for _, earlier := range w.rings {
		r.firstSeat += uint32(earlier.seats)
	}
	r.firstAddress = w.addresses
	w.rings, w.addresses = append(w.rings, r), w.addresses+uint32(r.addresses)
	return r
}

func (w *World) ringOf(seat uint32) *ring {
	i := len(w.rings) - 1
	for seat < w.rings[i].firstSeat {
		i--
	}
	return &w.rings[i]
}

// An octet is the first byte of a range of 2²⁴ addresses.
type octet uint32

func (o octet) first() address { return address(o) << 24 }

const (
	containerRange octet = 10
	outsideRange   octet = 11
	canaryRange    octet = 12
	// Strangers have the ranges from firstStrange up to endStrange: 1.4 billion addresses.
	firstStrange, endStrange octet = 16, 100
)

// An address is an octet and 24 scattered bits, whichever IP version it takes.
type address uint32

// address returns a range's nth address. Neighbours in n are far apart.
func (w *World) address(o octet, n uint32) address {
	const mask = 1<<24 - 1
	n = (n + uint32(w.shape.Seed)) * 0x9E3779 & mask // Each step maps 24 bits one to one.
	n = (n ^ n>>12) * 0x5BD1E9 & mask
	return o.first() | address(n^n>>11)
}

// addressAt returns the address that a seat's container holds at t.
func (w *World) addressAt(network int, seat uint32, t int64) address {
	r := w.ringOf(seat)
	return w.containerAddress(network, r.address(r.tenure(seat, t)))
}

// spell writes a in its IP version. An IPv6 address has a random subnet and
// interface. Returning the array instead stalled on store forwarding for every flow.
func (w *World) spell(dst *wire.Addr, a address) {
	six := w.known6
	if a >= firstStrange.first() {
		six = w.strange6
	}
	if uint64(uint32(a)*0x85EBCA6B) >= six {
		dst[0], dst[1], dst[2], dst[3] = 0, 0, 0xffff, uint32(a)
		return
	}
	noise := mix(uint64(a))
	dst[0], dst[1], dst[2], dst[3] = 0xfd4b_6573, 0x7472_0000|uint32(noise>>48), uint32(noise), uint32(a)*0x9E3779B1
}

func (w *World) netip(a address) netip.Addr {
	var spelt wire.Addr
	w.spell(&spelt, a)
	return spelt.Netip()
}
