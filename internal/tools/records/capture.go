package records

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/leasemap/leasemap/wire"
)

// maxExamples bounds the connections of unknown direction that are named.
const maxExamples = 5

// Why one of Hubble's events is on no connection.
const (
	notTraffic = iota
	noAddress
	noPorts
	socketOnly
	skipCauses
)

// Skipped counts events by why they are on no connection.
type Skipped [skipCauses]uint64

// Capture sums up the Hubble events in a file.
type Capture struct {
	// Events counts those on a connection.
	Events  uint64
	Skipped Skipped
	// Lost is how many events Hubble says that it dropped.
	Lost uint64
	// Connections counts them all. Unknown counts those left out because no event
	// shows which end opened them, or events disagree; Examples names a few.
	Connections, Unknown int
	Examples             []string
	// Translated counts the connections to a Service's address that were also seen at
	// a backend, and count only there.
	Translated int
	// NoBackend counts the calls to a Service that got no backend. Each is a failed flow.
	NoBackend int
}

// A capture gathers a file's Hubble events, which may come in any order.
type capture struct {
	Capture
	connections map[connectionKey]*connection
	sockets     []socketEvent
}

func (c *capture) add(h *hubbleEvents) {
	if c.connections == nil {
		c.connections = map[connectionKey]*connection{}
	}
	c.Events, c.Lost, c.sockets = c.Events+uint64(len(h.packets)), c.Lost+h.lost, append(c.sockets, h.sockets...)
	for cause, n := range h.skipped {
		c.Skipped[cause] += n
	}
	for i := range h.packets {
		p := &h.packets[i]
		key, forward := connectionKey{p.Flow, p.protocol}, !p.reply
		key.Time = 0
		if compareFlows(key.Flow, reversed(key.Flow)) > 0 {
			key.Flow, forward = reversed(key.Flow), p.reply
		}
		conn := c.connections[key]
		if conn == nil {
			conn = new(connection)
			c.connections[key] = conn
		}
		conn.add(p, forward)
	}
}

// A directed connection is one whose opener is known.
type directed struct {
	key connectionKey // From the opener.
	*connection
}

// calls returns the connections of known direction, and sums up the others.
func (c *capture) calls() (calls []directed) {
	listening := map[end]bool{}
	for key, conn := range c.connections {
		if opened, ok := conn.opened(key); ok && conn.evidence > byTracking {
			listening[opened.dst()] = true
		}
	}
	var unknown []wire.Flow
	for key, conn := range c.connections {
		if opened, ok := conn.opened(key); ok && conn.borneOut(opened, listening) {
			calls = append(calls, directed{opened, conn})
		} else {
			unknown = append(unknown, key.Flow)
		}
	}
	c.Connections, c.Unknown = len(c.connections), len(unknown)
	slices.SortFunc(unknown, compareFlows)
	for _, f := range unknown[:min(len(unknown), maxExamples)] {
		c.Examples = append(c.Examples, fmt.Sprintf("%v and %v", f.API().Src, f.API().Dst))
	}
	return calls
}

// activeAt holds the windows in which each of some things had events.
type activeAt[K comparable] map[K][]int64

func (a activeAt[K]) add(key K, c *connection) {
	for _, w := range c.windows {
		a[key] = append(a[key], w.first/reportEvery)
	}
}

// near reports whether key had events in the window of t or one beside it.
func (a activeAt[K]) near(key K, t int64) bool {
	return slices.ContainsFunc(a[key], func(window int64) bool { return max(window-t/reportEvery, t/reportEvery-window) <= 1 })
}

// A serviceCall is a caller's address, from whichever port, and a Service's port.
type serviceCall struct {
	caller  wire.Addr
	service end
}

// flows returns the capture's flows in order, and completes the summary.
//
// Hubble may show one connection both at a Service's address and, from the same
// port, at its backend. Only the second counts, as with a probe.
func (c *capture) flows() (flows []wire.Flow) {
	calls := c.calls()
	atBackend, atService := activeAt[end]{}, activeAt[serviceCall]{}
	for _, call := range calls {
		if call.atService {
			atBackend[call.key.src()] = nil
			atService.add(serviceCall{call.key.Src, call.key.dst()}, call.connection)
		}
	}
	for _, call := range calls {
		if _, wanted := atBackend[call.key.src()]; wanted && !call.atService {
			atBackend.add(call.key.src(), call.connection)
		}
	}
	var own []wire.Flow
	for _, call := range calls {
		own = call.appendFlows(own[:0], call.key.Flow)
		if call.atService {
			own = slices.DeleteFunc(own, func(f wire.Flow) bool { return atBackend.near(call.key.src(), f.Time) })
		}
		if len(own) == 0 {
			c.Translated++
		}
		flows = append(flows, own...)
	}
	for _, e := range untranslated(c.sockets) {
		// Where packets went to the Service's address, they show what became of the call.
		if !atService.near(serviceCall{e.Src, end{e.Dst, e.DstPort, e.protocol}}, e.Time) {
			e.Failed = true
			flows = append(flows, e.Flow)
			c.NoBackend++
		}
	}
	c.Skipped[socketOnly] += uint64(len(c.sockets) - c.NoBackend)
	slices.SortFunc(flows, compareFlows)
	return flows
}

// A socketEvent is Cilium's trace of a connect or a send, before there is any packet.
// Its flow has no source port.
type socketEvent struct {
	wire.Flow
	protocol uint8
	cookie   uint64 // It names the socket, or is 0.
	// translated is false for a call to a Service, and true for the choice of its backend.
	translated bool
}

// translationDelay is far more than lies between the two events of one system call.
const translationDelay = int64(time.Second)

// untranslated returns the calls to a Service that no choice of a backend followed.
// The kernel refuses those, so they leave no packet.
func untranslated(events []socketEvent) (calls []socketEvent) {
	compareSockets := func(a, b socketEvent) int {
		return cmp.Or(slices.Compare(a.Src[:], b.Src[:]), cmp.Compare(a.protocol, b.protocol), cmp.Compare(a.cookie, b.cookie))
	}
	slices.SortFunc(events, func(a, b socketEvent) int {
		return cmp.Or(compareSockets(a, b), cmp.Compare(a.Time, b.Time), compareBools(a.translated, b.translated), compareFlows(a.Flow, b.Flow))
	})
	for _, e := range events {
		switch last := len(calls) - 1; {
		case !e.translated:
			calls = append(calls, e)
		case last >= 0 && compareSockets(calls[last], e) == 0 && e.Time-calls[last].Time <= translationDelay:
			calls = calls[:last]
		}
	}
	return calls
}
