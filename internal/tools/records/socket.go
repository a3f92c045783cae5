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

// withoutPackets returns the calls to a Service that only a socket event shows. They are not failed: Cilium refuses a call
// to a Service with no backend before it sends any event, and limits the rate of the events that show its choice of one.
// Unsure has those whose only likely packets go to an address that is not known to be a backend.
func withoutPackets(events []socketEvent, calls []directed, ties map[tie]bool) (flows, unsure []wire.Flow) {
	unpaired, servicesOf := pairSockets(events, ties)
	if len(unpaired) == 0 {
		return nil, nil
	}
	byCaller := map[wire.Addr][]directed{}
	for _, call := range calls {
		byCaller[call.key.Src] = append(byCaller[call.key.Src], call)
	}
	for _, e := range unpaired {
		possible, shown := false, false
		for _, call := range byCaller[e.Src] {
			services := servicesOf[call.key.dst()]
			if backend := slices.Contains(services, e.dst()); e.mayBe(call, backend) && (backend || len(services) == 0) {
				possible, shown = true, shown || backend || call.atService
			}
		}
		if !possible {
			flows = append(flows, e.Flow)
		} else if !shown {
			unsure = append(unsure, e.Flow)
		}
	}
	return flows, unsure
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
// the Services that each backend was chosen for. It adds those choices to ties.
func pairSockets(events []socketEvent, ties map[tie]bool) (unpaired []socketEvent, servicesOf map[end][]end) {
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
			ties[tie{unpaired[last].dst(), e.dst(), e.Time / reportEvery}] = true
			unpaired = unpaired[:last]
		}
	}
	return unpaired, servicesOf
}
