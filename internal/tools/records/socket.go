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
	// filtered says that it was joined from a capture that looks filtered by Service.
	filtered bool
}

func (e socketEvent) dst() end { return end{e.Dst, e.DstPort, e.protocol} }

// A serviceCall is a caller's address, from whichever port, and a Service's port.
type serviceCall struct {
	caller  wire.Addr
	service end
}

// looksFiltered reports whether a capture has no event about any backend, as after a filter by
// Service. All its calls then look refused.
func looksFiltered(events []socketEvent, calls []directed) bool {
	return !slices.ContainsFunc(events, func(e socketEvent) bool { return e.translated }) &&
		!slices.ContainsFunc(calls, func(d directed) bool { return !d.atService })
}

// withoutBackend returns the calls to a Service that got no backend. The kernel refuses those, so
// they leave no packet. Cilium limits the rate of socket events, so that no choice of a backend
// was seen proves nothing: there must also be no packets that could be the call's.
// Unsure counts those whose only such packets go to an address that is not known to be a backend,
// and those of a capture that may have left such packets out.
func withoutBackend(events []socketEvent, calls []directed, filtered bool) (refused []wire.Flow, unsure int) {
	unpaired, servicesOf := pairSockets(events)
	byCaller := map[wire.Addr][]directed{}
	for _, call := range calls {
		byCaller[call.key.Src] = append(byCaller[call.key.Src], call)
	}
	for _, e := range unpaired {
		possible, shown := filtered || e.filtered, false
		for _, call := range byCaller[e.Src] {
			services := servicesOf[call.key.dst()]
			if backend := slices.Contains(services, e.dst()); e.mayBe(call, backend) && (backend || len(services) == 0) {
				possible, shown = true, shown || backend || call.atService
			}
		}
		if e.Failed = true; !possible {
			refused = append(refused, e.Flow)
		} else if !shown {
			unsure++
		}
	}
	return refused, unsure
}

// mayBe reports whether a call could be the one that e began. Backend says that it goes to one of the Service's.
func (e socketEvent) mayBe(call directed, backend bool) bool {
	dst, i := call.key.dst(), call.windowNear(e.Time)
	switch {
	case i < 0 || dst.protocol != e.protocol:
		return false
	case call.atService:
		return dst == e.dst()
	}
	delay := translationDelay
	if !backend && call.kindOf(calleeEnd) == otherEnd { // Only the caller's node can have reported it.
		delay = nodeDelay
	}
	return e.protocol == udp || slices.ContainsFunc(call.windows[i:min(i+2, len(call.windows))], func(a activity) bool {
		return a.first >= e.Time && a.first-e.Time <= delay
	})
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
