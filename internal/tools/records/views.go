package records

import (
	"slices"
	"strings"
	"time"
	"unique"

	"github.com/leasemap/leasemap/wire"
)

// The views of one call are tied by their times, which needs every node's events and clocks that agree. A Reducer may have
// neither. The rules here need no clock, and say which records may then repeat another. Those are sent as witnesses.

// maxSkew is how far apart two nodes may date one packet. A follower takes no event that is further off.
const maxSkew = int64(30 * time.Second)

// unprovenSkew is how far apart two nodes' clocks may be before a follower finds that one is off.
const unprovenSkew = int64(4 * time.Second)

// mayBeTranslated reports whether an end of a call's flow may stand for another address. A call that failed at a node or a Service ended there.
func (d directed) mayBeTranslated(f wire.Flow) bool {
	return d.kindOf(callerEnd) == nodeEnd || !f.Failed && (d.atService || d.kindOf(calleeEnd) == nodeEnd)
}

// seenWhole reports whether some node is known to see all of a connection: one that saw it begin, or that delivers it to its pod.
func (d directed) seenWhole() bool {
	return slices.ContainsFunc(d.windows, func(a activity) bool { return d.beginsIn(a) || a.signs&sawDelivery != 0 })
}

// onOneClock reports whether one node saw a connection in a window, and in all those around it that have made a flow.
func (c *connection) onOneClock(a *activity) bool {
	nodes := a.seenBy
	for _, other := range c.windows {
		if other.signs&sentSigns != 0 && abs(other.first-a.first) <= maxSkew {
			nodes &= other.seenBy
		}
	}
	return nodes != 0
}

// untiedViews returns the calls that have the addresses and port of another's view, and that only two nodes' clocks keep apart from it.
func untiedViews(calls []directed, nodes map[wire.Addr]string) map[*connection]bool {
	portOf := func(d directed) end { return end{port: d.key.SrcPort, protocol: d.key.protocol} }
	begins := func(d directed) bool { return slices.ContainsFunc(d.windows, d.beginsIn) }
	byPort, untied := map[end][]directed{}, map[*connection]bool{}
	for _, call := range calls {
		if call.mayBeTranslated(wire.Flow{}) && begins(call) {
			byPort[portOf(call)] = append(byPort[portOf(call)], call)
		}
	}
	for _, other := range calls {
		for _, call := range byPort[portOf(other)] {
			keptApart := !call.sharesReporter(other) && !call.beganWith(other) && abs(call.began-other.began) <= maxSkew
			if keptApart && begins(other) && (call.mayGoOnAs(other, nodes) || other.mayGoOnAs(call, nodes)) {
				untied[call.connection] = true
			}
		}
	}
	return untied
}

// mayGoOnAs reports whether a translation could give a call the addresses of another.
// It leaves out what unrelated calls often look like: a balancer's to several nodes, and those of several nodes to one.
func (d directed) mayGoOnAs(after directed, nodes map[wire.Addr]string) bool {
	toNodePort, soon := d.toNodePort(), abs(d.began-after.began) <= unprovenSkew
	switch {
	case after.atService:
		return false
	case d.key.Src == after.key.Src:
		// A node that passes an outside call on with its own source sees no reply, unlike one whose health is checked.
		return toNodePort && (d.kindOf(callerEnd) == podEnd || soon && !d.answered && after.kindOf(calleeEnd) == podEnd) || d.atService && d.served
	case after.kindOf(callerEnd) != nodeEnd || after.kindOf(calleeEnd) == otherEnd: // A call that leaves the cluster is seen on one node.
		return false
	}
	// Relay lists one address of each node, so any other may be that of the node which saw the pod's call.
	holder, listed := nodes[after.key.Src]
	masked := soon && d.kindOf(callerEnd) == podEnd && (!listed || slices.ContainsFunc(d.reporters, func(node unique.Handle[string]) bool {
		return strings.TrimPrefix(node.Value(), defaultCluster+"/") == holder
	}))
	return d.key.dst() == after.key.dst() && (after.kindOf(calleeEnd) == podEnd || masked) || toNodePort && d.key.Dst == after.key.Src
}

func (d directed) toNodePort() bool {
	return d.kindOf(calleeEnd) == nodeEnd && d.key.DstPort >= firstNodePort
}

// mayGoOnInOneEvent reports whether a backend's node may have just one event of a call's window. An answered handshake makes several.
func (d directed) mayGoOnInOneEvent(a *activity) bool {
	return (d.atService && d.served || d.toNodePort()) && a.signs&(sawSYN|sawTraffic) != sawSYN|sawTraffic
}

// countsAbroad reports whether another cluster of a mesh counts a call. Both clusters' nodes see one between
// them, so it belongs to the cluster of its calling pod, and only if it has none to that of its callee.
func (d directed) countsAbroad() bool {
	return d.abroad[d.place(callerEnd)] || d.kindOf(callerEnd) != podEnd && d.abroad[d.place(calleeEnd)]
}
