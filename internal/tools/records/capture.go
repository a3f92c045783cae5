package records

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

// reportEvery is how often a busy connection makes a flow: once in each window.
const reportEvery = int64(10 * time.Second)

// maxExamples bounds the connections of unknown direction that are named.
const maxExamples = 5

// Capture sums up the Hubble events in a file.
type Capture struct {
	// Events counts those on a connection, and Skipped those that have no ports.
	Events, Skipped uint64
	// Lost is how many events Hubble says that it dropped.
	Lost uint64
	// Connections counts them all. Unknown counts those left out because no event
	// shows which end opened them, or events disagree; Examples names a few.
	Connections, Unknown int
	Examples             []string
}

// A connectionKey is a flow with no time, from the lesser end to the greater.
type connectionKey struct {
	wire.Flow
	protocol uint8
}

type connection struct {
	evidence evidence
	// forward and backward say that the best evidence has it opened that way.
	forward, backward bool
}

type connectionWindow struct {
	connectionKey
	window int64
}

// connections gathers the events of a capture, which may come in any order.
type connections struct {
	Capture
	all   map[connectionKey]connection
	first map[connectionWindow]int64 // The time of the first event in each window.
}

func reversed(f wire.Flow) wire.Flow {
	return wire.Flow{Time: f.Time, Src: f.Dst, Dst: f.Src, SrcPort: f.DstPort, DstPort: f.SrcPort}
}

func compareFlows(a, b wire.Flow) int {
	if a.Time != b.Time {
		return cmp.Compare(a.Time, b.Time)
	}
	return cmp.Or(slices.Compare(a.Src[:], b.Src[:]), cmp.Compare(a.SrcPort, b.SrcPort),
		slices.Compare(a.Dst[:], b.Dst[:]), cmp.Compare(a.DstPort, b.DstPort))
}

func (c *connections) add(h hubbleEvents) {
	if c.all == nil {
		c.all, c.first = map[connectionKey]connection{}, map[connectionWindow]int64{}
	}
	c.Events, c.Skipped, c.Lost = c.Events+uint64(len(h.packets)), c.Skipped+h.skipped, c.Lost+h.lost
	for _, p := range h.packets {
		key, forward := connectionKey{p.Flow, p.protocol}, !p.reply
		if key.Time = 0; compareFlows(key.Flow, reversed(key.Flow)) > 0 {
			key.Flow, forward = reversed(key.Flow), p.reply
		}
		conn := c.all[key]
		if p.evidence > conn.evidence {
			conn = connection{evidence: p.evidence}
		}
		if p.evidence == conn.evidence && p.evidence != noEvidence {
			conn.forward, conn.backward = conn.forward || forward, conn.backward || !forward
		}
		c.all[key] = conn
		at := connectionWindow{key, p.Time / reportEvery}
		if first, seen := c.first[at]; !seen || p.Time < first {
			c.first[at] = p.Time
		}
	}
}

// flows returns a flow for each window in which a connection of known direction
// had an event, and completes the summary.
func (c *connections) flows() []wire.Flow {
	var flows, unknown []wire.Flow
	for at, first := range c.first {
		f, conn := at.Flow, c.all[at.connectionKey]
		if f.Time = first; conn.backward {
			f = reversed(f)
		}
		if conn.forward != conn.backward {
			flows = append(flows, f)
		}
	}
	for key, conn := range c.all {
		if conn.forward == conn.backward {
			unknown = append(unknown, key.Flow)
		}
	}
	c.Connections, c.Unknown = len(c.all), len(unknown)
	slices.SortFunc(unknown, compareFlows)
	for _, f := range unknown[:min(len(unknown), maxExamples)] {
		c.Examples = append(c.Examples, fmt.Sprintf("%v and %v", f.API().Src, f.API().Dst))
	}
	slices.SortFunc(flows, compareFlows)
	return flows
}

// A tenure is the time between the first and last sightings of a pod at an address.
type tenure struct {
	first, last int64
	service     serviceName
}

// tenures holds those of each address, by pod.
type tenures map[netip.Addr]map[string]tenure

func (t tenures) add(s sighting) {
	if t[s.address] == nil {
		t[s.address] = map[string]tenure{}
	}
	known, seen := t[s.address][s.pod]
	if !seen {
		known = tenure{s.time, s.time, s.service}
	}
	if cmp.Or(cmp.Compare(s.service.rank, known.service.rank), cmp.Compare(s.service.name, known.service.name)) < 0 {
		known.service = s.service
	}
	t[s.address][s.pod] = tenure{min(known.first, s.time), max(known.last, s.time), known.service}
}

// leases claims only the time for which each pod surely held its address. Pods
// whose tenures of one address overlap get none, and are counted as disputed.
func (t tenures) leases() (events []Event, disputed int) {
	for _, address := range slices.SortedFunc(maps.Keys(t), netip.Addr.Compare) {
		for _, pod := range slices.Sorted(maps.Keys(t[address])) {
			if t.overlaps(address, pod) {
				disputed++
				continue
			}
			own := t[address][pod]
			acquire := api.Event{Kind: api.Acquire, Time: time.Unix(0, own.first).UTC(), Address: address, Workload: pod, Service: own.service.name}
			release := api.Event{Kind: api.Release, Time: time.Unix(0, own.last+1).UTC(), Address: address, Workload: pod}
			events = append(events, Event{Event: acquire}, Event{Event: release})
		}
	}
	return events, disputed
}

func (t tenures) overlaps(address netip.Addr, pod string) bool {
	own := t[address][pod]
	for name, other := range t[address] {
		if name != pod && other.first <= own.last && own.first <= other.last {
			return true
		}
	}
	return false
}
