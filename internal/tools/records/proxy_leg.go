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

// A passage is where calls go into Cilium's layer 7 proxy, and where its onward connections for them come out.
type passage struct {
	identity uint32
	callee   end
	window   int64
	node     string
}

func (d directed) passages(window int64) (list []passage) {
	for _, node := range d.reporters {
		list = append(list, passage{d.identities[d.place(callerEnd)].Number, d.key.dst(), window, node.Value()})
	}
	return list
}

// foldProxyLegs leaves out the proxy's onward connections, which repeat the pods' own. A leg has a borrowed
// identity, and its node shows a pod of that identity going into the proxy for the same callee. The pod's
// handshake with the proxy always succeeds, so each leg that failed makes one such call fail.
func foldProxyLegs(calls []directed) {
	proxied := map[passage][]*activity{}
	for _, call := range calls {
		for i, a := range call.windows {
			if a.signs&sawProxy != 0 && call.kindOf(callerEnd) == podEnd {
				for _, p := range call.passages(a.first / reportEvery) {
					proxied[p] = append(proxied[p], &call.windows[i])
				}
			}
		}
	}
	for _, leg := range calls {
		if leg.identities[leg.place(callerEnd)].Borrowed && leg.kindOf(callerEnd) != podEnd {
			leg.foldLeg(proxied)
		}
	}
}

func (d directed) foldLeg(proxied map[passage][]*activity) {
	flows, folded := d.appendFlows(nil, d.key.Flow, 0), false
	d.windows = slices.DeleteFunc(d.windows, func(a activity) bool {
		if len(flows) == 0 || flows[0].Time > a.first { // The same failed attempt goes on.
			return folded
		}
		window, failed := a.first/reportEvery, flows[0].Failed
		for len(flows) > 0 && flows[0].Time/reportEvery <= window {
			flows = flows[1:]
		}
		near := append(d.passages(window), d.passages(window-1)...)
		i := slices.IndexFunc(near, func(p passage) bool { return proxied[p] != nil })
		if folded = i >= 0; folded && failed {
			own := proxied[near[i]]
			if j := slices.IndexFunc(own, func(a *activity) bool { return a.signs&sentGood == 0 }); j >= 0 {
				own[j].signs, proxied[near[i]] = own[j].signs&^sawAllowed|sawDenied, own[j+1:]
			}
		}
		return folded
	})
}
