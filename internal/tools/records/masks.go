package records

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/wire"
)

// An opening is a window of a call that a node may have passed on under its own address.
type opening struct {
	at int64
	of directed
	// taken says that one of the node's connections is already set against it.
	taken *bool
}

// A junction is where such a call would come out: at a node, and towards a callee if that is known.
// Where no one node reports both views, the caller's port stands in for the node.
type junction struct {
	node   string
	port   uint16
	callee end
	// handshake is false for a connection that was open before its first event.
	handshake bool
}

// doubtPossibleMasks marks each of a node's connections that may be another's call, masqueraded to another port, or
// to the same if no one node reports both. Nothing tells it from a call of the node's own, so the node is only a possible caller. A call
// accounts for one such connection at most. Forwarded counts those whose first view would be a call to a node port or
// a Service, so that their callee may lack a caller. Calls must be in the order that they began.
func doubtPossibleMasks(calls []directed) (doubted, forwarded int) {
	openings := findOpenings(calls)
	for _, call := range calls {
		if len(call.windows) == 0 || call.kindOf(callerEnd) != nodeEnd || call.atService {
			continue
		}
		if call.doubtful = call.takeOpening(openings, call.key.dst()); call.doubtful {
			doubted++
		} else if call.doubtful = call.takeOpening(openings, end{protocol: call.key.protocol}); call.doubtful {
			doubted, forwarded, call.forwarded = doubted+1, forwarded+1, true
		}
	}
	return doubted, forwarded
}

// findOpenings returns, in order of time, those of the calls that are not seen to go on or arrive.
func findOpenings(calls []directed) map[junction][]opening {
	openings := map[junction][]opening{}
	for _, call := range calls {
		callee := call.key.dst()
		if call.atService && call.served || call.kindOf(calleeEnd) == nodeEnd && callee.port >= firstNodePort {
			callee = end{protocol: callee.protocol}
		} else if call.kindOf(callerEnd) != podEnd {
			continue
		}
		if call.kindOf(callerEnd) == nodeEnd || call.maskOf(callerEnd) != (wire.Addr{}) || call.masqueraded ||
			slices.ContainsFunc(call.windows, func(a activity) bool { return a.signs&sawDelivery != 0 }) {
			continue
		}
		for i, a := range call.windows {
			if i > 0 && a.signs&sawSYN == 0 { // A caller may use its port again.
				continue
			}
			o, byPort := opening{a.first, call, new(bool)}, junction{"", call.key.SrcPort, callee, call.beginsIn(a)}
			for _, node := range call.reporters {
				at := junction{node.Value(), 0, callee, call.beginsIn(a)}
				openings[at] = append(openings[at], o)
			}
			openings[byPort] = append(openings[byPort], o)
		}
	}
	for _, all := range openings {
		slices.SortStableFunc(all, func(a, b opening) int { return cmp.Compare(a.at, b.at) })
	}
	return openings
}

func (d directed) beginsIn(a activity) bool { return d.key.protocol != tcp || a.signs&sawSYN != 0 }

// takeOpening reports whether d may go on from one. The views of an open connection are sampled up to a window apart.
func (d directed) takeOpening(openings map[junction][]opening, callee end) bool {
	first := d.windows[0]
	from, to := first.first-nodeDelay, first.first
	if !d.beginsIn(first) {
		from, to = first.first-reportEvery, first.first+reportEvery
	}
	take := func(at junction, from, to int64) bool {
		all := openings[at]
		i, _ := slices.BinarySearchFunc(all, from, func(o opening, t int64) int { return cmp.Compare(o.at, t) })
		for ; i < len(all) && all[i].at <= to; i++ {
			if !*all[i].taken && (at.port == 0 || d.mayGoOnUnseenFrom(all[i].of)) {
				*all[i].taken = true
				return true
			}
		}
		return false
	}
	mayBeBackend := callee.port != 0 || d.kindOf(calleeEnd) == podEnd // With no port in common, any call of a node would do.
	for _, node := range d.reporters {
		if mayBeBackend && take(junction{node.Value(), 0, callee, d.beginsIn(first)}, from, to) {
			return true
		}
	}
	return take(junction{"", d.key.SrcPort, callee, d.beginsIn(first)}, min(from, first.first-translationDelay), max(to, first.first+translationDelay))
}

// mayGoOnUnseenFrom reports whether d may be of a call that only other nodes report. A node that reports
// d as its own can have passed that on only if it went to a node, and not to one of those that report it.
func (d directed) mayGoOnUnseenFrom(call directed) bool {
	return !call.sharesReporter(d) && (!d.onHost[d.place(callerEnd)] || call.kindOf(calleeEnd) == nodeEnd && !call.onHost[call.place(calleeEnd)])
}
