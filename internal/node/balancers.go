package node

import (
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// checkBalancers fills in an answer's Unrouted and Unsettled.
func (n *Node) checkBalancers(answer *api.ProbedAnswer, asked []api.BalancedCalls, scope api.Scope) *api.Error {
	if len(asked) == 0 {
		return nil
	}
	view, leases := n.View(), n.Leases()
	if view == nil || leases == nil {
		return errStarting
	}
	for _, b := range asked {
		ip := b.Balancer.Addr().Unmap()
		a := address.From(leases.Network(scope.NetworkOf(api.Range(ip))), ip)
		from, to, err := leases.Unrouted(a, b.Balancer.Port(), hop.At(b.First), hop.At(b.Last)+1)
		if err != nil { // No route is known.
			from, to = hop.At(b.First), hop.At(b.Last)+1
		}
		if from < to {
			answer.Unrouted = append(answer.Unrouted, api.BalancedCalls{Balancer: b.Balancer, First: from.UTC(), Last: (to - 1).UTC()})
		}
		if b.First = max(hop.At(b.First), to, view.PublishedSettled()).UTC(); !b.First.After(b.Last) {
			answer.Unsettled = append(answer.Unsettled, b)
		}
	}
	return nil
}
