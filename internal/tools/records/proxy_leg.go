package records

import "slices"

// An identity is Cilium's number for the pods of one set of labels. Borrowed says that
// Hubble saw it on an address that is no pod's, as when the layer 7 proxy calls for a pod.
type identity struct {
	Number   uint32
	Borrowed bool
}

// merge prefers a pod's number to a reserved one, such as the node's, which is lower.
func (i identity) merge(other identity) identity {
	return identity{max(i.Number, other.Number), i.Borrowed || other.Borrowed}
}

// foldProxyLegs leaves out the onward connections of Cilium's layer 7 proxy, which repeat the pods' own. A leg has a
// borrowed identity, and its node shows a pod of that identity going into the proxy for the same callee. A leg
// that did not open stays, since the pod's connection to the proxy does not show that failure.
func foldProxyLegs(calls []directed) {
	type route struct {
		identity uint32
		callee   end
		window   int64
		node     string
	}
	proxied := map[route]bool{}
	routes := func(call directed, a activity) (list []route) {
		for _, node := range call.reporters {
			list = append(list, route{call.identities[call.place(callerEnd)].Number, call.key.dst(), a.first / reportEvery, node.Value()})
		}
		return list
	}
	for _, call := range calls {
		for _, a := range call.windows {
			if a.signs&sawProxy == 0 || call.kindOf(callerEnd) != podEnd {
				continue
			}
			for _, r := range routes(call, a) {
				proxied[r] = true
				r.window++ // The leg comes a moment later.
				proxied[r] = true
			}
		}
	}
	for _, call := range calls {
		if call.identities[call.place(callerEnd)].Borrowed && call.kindOf(callerEnd) != podEnd {
			call.windows = slices.DeleteFunc(call.windows, func(a activity) bool {
				return a.signs&(sawAnswer|sawTraffic) != 0 && a.signs&sawLostAnswer == 0 &&
					slices.ContainsFunc(routes(call, a), func(r route) bool { return proxied[r] })
			})
		}
	}
}
