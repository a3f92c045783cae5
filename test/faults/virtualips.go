package main

import (
	"math/rand/v2"
	"net/netip"
	"time"
)

// The virtual IP is known only by claims. Its first ports lead to one backend each, and the next has no
// route. A call that gets through ends at the backend, and one that is rejected at the virtual IP.
const (
	firstVirtualIPPort     = 80
	virtualIPCallsPerBatch = 6
)

var (
	virtualIPAddress  = netip.MustParseAddr("198.19.1.9")
	virtualIPBackends = []string{"busy-backend", "quiet-backend"}
)

func backendAddress(i int) netip.Addr { return netip.AddrFrom4([4]byte{198, 19, 1, byte(10 + i)}) }

func (p plan) virtualIP() string { return p.Prefix + "front" }

// virtualIPTarget gives the service that a call to a port of the virtual IP was meant for.
func (p plan) virtualIPTarget(port int) string {
	if i := port - firstVirtualIPPort; i >= 0 && i < len(virtualIPBackends) {
		return p.Prefix + virtualIPBackends[i]
	}
	return p.virtualIP()
}

// virtualIPClaims gives the virtual IP's address and routes, and its backends' addresses.
func (p plan) virtualIPClaims(at time.Time) []sentClaim {
	claims := []sentClaim{{Address: virtualIPAddress.String(), Workload: p.virtualIP(), Service: p.virtualIP(), Role: "front", Sure: period{From: at}}}
	for i, name := range virtualIPBackends {
		claims = append(claims,
			sentClaim{Address: backendAddress(i).String(), Workload: p.Prefix + name, Service: p.Prefix + name, Sure: period{From: at}},
			sentClaim{Service: p.virtualIP(), Port: firstVirtualIPPort + i, Backend: p.Prefix + name, BackendPort: 8080, Sure: period{From: at}})
	}
	return claims
}

// anyTenant gives an address that changes hands, by events or by claims.
func anyTenant() netip.Addr {
	return pick([]netip.Addr{poolAddress(rand.IntN(poolSize)), claimedAddress(rand.IntN(claimedAddresses))})
}

// virtualIPCall makes up a call to the virtual IP. The busy port rejects a few, and the quiet one all in one window of four.
func (p plan) virtualIPCall(at time.Time) flow {
	i, rejected := 0, chance(0.02)
	switch n := rand.IntN(100); {
	case n < 2:
		i, rejected = len(virtualIPBackends), true
	case n < 20:
		i, rejected = 1, p.windowNumber(at)%4 == 1
	}
	if rejected {
		return flow{Time: at, Src: endpoint(anyTenant(), 40000), Dst: endpoint(virtualIPAddress, firstVirtualIPPort+i), Failed: true}
	}
	return flow{Time: at, Src: endpoint(anyTenant(), 40000), Dst: endpoint(backendAddress(i), 8080)}
}
