package records

import (
	"cmp"
	"fmt"
	"slices"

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
	unreachable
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
	// Connections counts them all. Unknown counts those that are in no total because no event
	// shows which end opened them, or events disagree; Examples names a few.
	Connections, Unknown int
	Examples             []string
	// Translated counts the connections that were also seen on the other side of a NAT or a proxy, and count only there.
	Translated int
	// SocketOnly counts the calls to a Service that only a socket event shows. Each is a flow.
	SocketOnly int
	// Unsure counts those that packets may show too. They make no flow.
	Unsure int
	// Masked counts a node's connections that may be another's under a new port. They make only witnesses.
	// Forwarded counts those of them that may go on from a node port or a Service.
	Masked, Forwarded int
	// Denied counts the requests that a layer 7 policy turned down.
	Denied uint64
}

// doubtful counts what was left out, and may have been a call.
func (c *Capture) doubtful() int { return c.Unsure + c.Forwarded }

// A capture gathers a file's Hubble events, which may come in any order.
type capture struct {
	Capture
	connections map[connectionKey]*connection
	sockets     []socketEvent
	errors      []icmpError // Until they are tied to calls.
	coverage    coverage
}

func (c *Capture) count(events, lost uint64, skipped Skipped) {
	c.Events, c.Lost = c.Events+events, c.Lost+lost
	for cause, n := range skipped {
		c.Skipped[cause] += n
	}
}

func (c *capture) add(h *hubbleEvents) {
	if c.connections == nil {
		c.connections = map[connectionKey]*connection{}
	}
	c.count(uint64(len(h.packets)), h.lost, h.skipped)
	c.coverage.merge(&h.coverage)
	c.sockets, c.errors = append(c.sockets, h.sockets...), append(c.errors, h.errors...)
	for i := range h.packets {
		p := &h.packets[i]
		if p.signs&sawDenied != 0 {
			c.Denied++
		}
		key, sender := connectionKey{p.Flow, p.protocol}, 0
		key.Time = 0
		if compareFlows(key.Flow, reversed(key.Flow)) > 0 {
			key.Flow, sender = reversed(key.Flow), 1
		}
		c.connection(key).add(p, sender)
	}
}

func (c *capture) connection(key connectionKey) *connection {
	conn := c.connections[key]
	if conn == nil {
		conn = new(connection)
		c.connections[key] = conn
	}
	return conn
}

// A directed connection is one whose opener is known.
type directed struct {
	key connectionKey // From the opener.
	*connection
}

// calls returns the connections of known direction in the order that they began, and an undirected record for each window of the others.
func (c *capture) calls() (calls []directed, undirected []wire.Flow) {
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
			for _, a := range conn.shown() {
				key.Time, key.Undirected = a.first, true
				undirected = append(undirected, key.Flow)
			}
		}
	}
	slices.SortFunc(calls, func(a, b directed) int {
		return cmp.Or(cmp.Compare(a.windows[0].first, b.windows[0].first), compareFlows(a.key.Flow, b.key.Flow), cmp.Compare(a.key.protocol, b.key.protocol))
	})
	c.Connections, c.Unknown = len(c.connections), len(unknown)
	slices.SortFunc(unknown, compareFlows)
	for _, f := range unknown[:min(len(unknown), maxExamples)] {
		c.Examples = append(c.Examples, fmt.Sprintf("%v and %v", f.API().Src, f.API().Dst))
	}
	return calls, undirected
}

// flows returns the capture's flows in order, and completes the summary. It adds to ties.
// The capture has every answer from before answeredBy, which is 0 if it may be filtered.
func (c *capture) flows(ties map[tie]bool, answeredBy int64) []wire.Flow {
	c.dropStrays()
	calls, undirected := c.calls()
	flows, unsure := withoutPackets(c.sockets, calls, ties)
	c.SocketOnly, c.Unsure, c.Translated = len(flows), unsure, foldTranslations(calls, ties)
	c.Masked, c.Forwarded = doubtPossibleMasks(calls)
	c.Skipped[socketOnly] += uint64(len(c.sockets) - c.SocketOnly - c.Unsure)
	for _, call := range calls {
		flows = call.appendFlows(flows, call.key.Flow, answeredBy)
	}
	flows = append(flows, undirected...)
	slices.SortFunc(flows, compareFlows)
	return flows
}
