package main

import (
	"math/rand/v2"
	"net/netip"
	"time"
)

// The front is known only by claims. Its first ports lead to one backend each, and the next has no
// route. A call that gets through ends at the backend, and one that is rejected at the front.
const (
	firstFrontPort     = 80
	frontCallsPerBatch = 6
)

var (
	frontAddress  = netip.MustParseAddr("198.19.1.9")
	frontBackends = []string{"busy-backend", "quiet-backend"}
)

func backendAddress(i int) netip.Addr { return netip.AddrFrom4([4]byte{198, 19, 1, byte(10 + i)}) }

func (p plan) front() string { return p.Prefix + "front" }

// frontTarget gives the service that a call to a port of the front was meant for.
func (p plan) frontTarget(port int) string {
	if i := port - firstFrontPort; i >= 0 && i < len(frontBackends) {
		return p.Prefix + frontBackends[i]
	}
	return p.front()
}

// frontClaims gives the front's address and routes, and its backends' addresses.
func (p plan) frontClaims(at time.Time) []sentClaim {
	claims := []sentClaim{{Address: frontAddress.String(), Workload: p.front(), Service: p.front(), Role: "front", Sure: period{From: at}}}
	for i, name := range frontBackends {
		claims = append(claims,
			sentClaim{Address: backendAddress(i).String(), Workload: p.Prefix + name, Service: p.Prefix + name, Sure: period{From: at}},
			sentClaim{Service: p.front(), Port: firstFrontPort + i, Backend: p.Prefix + name, BackendPort: 8080, Sure: period{From: at}})
	}
	return claims
}

// anyTenant gives an address that changes hands, by events or by claims.
func anyTenant() netip.Addr {
	return pick([]netip.Addr{poolAddress(rand.IntN(poolSize)), claimedAddress(rand.IntN(claimedAddresses))})
}

// frontCall makes up a call to the front. The busy port rejects a few, and the quiet one all in one window of four.
func (p plan) frontCall(at time.Time) flow {
	i, rejected := 0, chance(0.02)
	switch n := rand.IntN(100); {
	case n < 2:
		i, rejected = len(frontBackends), true
	case n < 20:
		i, rejected = 1, p.windowNumber(at)%4 == 1
	}
	if rejected {
		return flow{Time: at, Src: endpoint(anyTenant(), 40000), Dst: endpoint(frontAddress, firstFrontPort+i), Failed: true}
	}
	return flow{Time: at, Src: endpoint(anyTenant(), 40000), Dst: endpoint(backendAddress(i), 8080)}
}
