package records

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/wire"
)

// A socketEvent is Cilium's trace of a connect or a send, before there is any packet.
// Its flow has no source port.
type socketEvent struct {
	wire.Flow
	protocol uint8
	cookie   uint64 // It names the socket, or is 0.
	// translated is false for a call to a Service, and true for the choice of its backend.
	translated bool
}

func (e socketEvent) dst() end { return end{e.Dst, e.DstPort, e.protocol} }

// A serviceCall is a caller's address, from whichever port, and a Service's port.
type serviceCall struct {
	caller  wire.Addr
	service end
}

// withoutBackend returns the calls to a Service that got no backend. The kernel refuses those, so
// they leave no packet. Cilium limits the rate of socket events, so that no choice of a backend
// was seen proves nothing: there must also be no packets that could be the call's.
func withoutBackend(events []socketEvent, calls []directed) (refused []wire.Flow) {
	unpaired, servicesOf := pairSockets(events)
	byCaller := map[wire.Addr][]directed{}
	for _, call := range calls {
		byCaller[call.key.Src] = append(byCaller[call.key.Src], call)
	}
	for _, e := range unpaired {
		mayBeIt := func(call directed) bool {
			dst, i := call.key.dst(), call.windowNear(e.Time)
			switch services := servicesOf[dst]; {
			case i < 0 || dst.protocol != e.protocol:
				return false
			case call.atService:
				return dst == e.dst()
			case len(services) > 0 && !slices.Contains(services, e.dst()):
				return false
			}
			return e.protocol == udp || slices.ContainsFunc(call.windows[i:min(i+2, len(call.windows))], func(a activity) bool {
				return a.first >= e.Time && a.first-e.Time <= translationDelay
			})
		}
		if !slices.ContainsFunc(byCaller[e.Src], mayBeIt) {
			e.Failed = true
			refused = append(refused, e.Flow)
		}
	}
	return refused
}

// pairSockets returns the calls to a Service that no choice of a backend followed, and
// the Services that each backend was chosen for.
func pairSockets(events []socketEvent) (unpaired []socketEvent, servicesOf map[end][]end) {
	compareSockets := func(a, b socketEvent) int {
		return cmp.Or(slices.Compare(a.Src[:], b.Src[:]), cmp.Compare(a.protocol, b.protocol), cmp.Compare(a.cookie, b.cookie))
	}
	slices.SortFunc(events, func(a, b socketEvent) int {
		return cmp.Or(compareSockets(a, b), cmp.Compare(a.Time, b.Time), compareBools(a.translated, b.translated), compareFlows(a.Flow, b.Flow))
	})
	servicesOf = map[end][]end{}
	for _, e := range events {
		switch last := len(unpaired) - 1; {
		case !e.translated:
			unpaired = append(unpaired, e)
		case last >= 0 && compareSockets(unpaired[last], e) == 0 && e.Time-unpaired[last].Time <= translationDelay:
			if service := unpaired[last].dst(); !slices.Contains(servicesOf[e.dst()], service) {
				servicesOf[e.dst()] = append(servicesOf[e.dst()], service)
			}
			unpaired = unpaired[:last]
		}
	}
	return unpaired, servicesOf
}
