package probe

import (
	"fmt"
	"net/netip"
	"time"

	"github.com/leasemap/leasemap/api"
)

// balancers has the calls that came through load balancers with no probe, by the socket that was dialled. The audit's mutex guards it.
//
// Invariant: such a call gets a notice, or is asked about until leases have settled it. Progress waits only for
// the first answer, since leases may trail by minutes.
type balancers struct {
	// asking has those of the query that is under way.
	unjudged, asking map[netip.AddrPort]balancedCalls
	// unasked says that some have been in no query yet.
	unasked bool
}

type balancedCalls struct {
	period
	// backend is one of the sockets that took them.
	backend netip.AddrPort
}

// add reports whether the next query can ask about some calls.
func (bs *balancers) add(balancer, backend netip.AddrPort, calls period) bool {
	earlier, found := bs.unjudged[balancer]
	if _, asked := bs.asking[balancer]; !balancer.IsValid() || !found && !asked && len(bs.unjudged)+len(bs.asking) >= api.MaxProbedExceptions {
		return false
	}
	if bs.unjudged == nil {
		bs.unjudged = map[netip.AddrPort]balancedCalls{}
	}
	bs.unjudged[balancer] = balancedCalls{earlier.with(calls), backend}
	return true
}

// ask returns the calls for a query. Either takeBack or hear must follow.
func (bs *balancers) ask() (list []api.BalancedCalls) {
	bs.asking, bs.unjudged, bs.unasked = bs.unjudged, nil, false
	for balancer, calls := range bs.asking {
		list = append(list, api.BalancedCalls{Balancer: balancer, First: time.Unix(0, calls.first), Last: time.Unix(0, calls.last)})
	}
	return list
}

func (bs *balancers) takeBack() {
	for balancer, calls := range bs.asking {
		bs.add(balancer, calls.backend, calls.period)
	}
	bs.asking = nil
}

// hear returns the notice for the calls that had no route.
func (bs *balancers) hear(answer *api.ProbedAnswer) (unrouted notice) {
	timesOf := func(b api.BalancedCalls) period { return period{b.First.UnixNano(), b.Last.UnixNano()} }
	for _, b := range answer.Unrouted {
		unrouted = unrouted.with(notice{timesOf(b), fmt.Sprintf(throughBalancer, bs.asking[b.Balancer].backend)})
	}
	for _, b := range answer.Unsettled {
		bs.add(b.Balancer, bs.asking[b.Balancer].backend, timesOf(b))
	}
	bs.asking = nil
	return unrouted
}

// assumeRoute has progress wait until the cluster has said whether a balancer had a route for some calls. It reports whether that can be asked.
func (a *audit) assumeRoute(balancer, backend netip.AddrPort, calls period) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.assumeRouteLocked(balancer, backend, calls)
}

func (a *audit) assumeRouteLocked(balancer, backend netip.AddrPort, calls period) bool {
	a.waiting, a.balancers.unasked = a.waiting.with(calls), true
	return a.balancers.add(balancer, backend, calls)
}
