package records

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/leasemap/leasemap/wire"
)

// A hubbleICMP is the l4 of an ICMP event.
type hubbleICMP struct {
	Type hubblePort `json:"type"`
	Code hubblePort `json:"code"`
}

// saysUnreachable leaves out "fragmentation needed", which refuses nothing.
func (f *hubbleFlow) saysUnreachable() bool {
	return f.L4 != nil && (f.L4.ICMPv4 != nil && f.L4.ICMPv4.Type == 3 && f.L4.ICMPv4.Code != 4 || f.L4.ICMPv6 != nil && f.L4.ICMPv6.Type == 1)
}

// An icmpError is an "unreachable", with no ports. Its point is a hash of the node and the place where it was seen.
type icmpError struct {
	wire.Flow
	point uint64
	// placed says that its event names that place, so that no other error of its point is the same one.
	placed bool
}

// A way is a sender and a receiver.
type way [2]wire.Addr

// onceEach returns the errors in order. Several points may see one error, so between two addresses only the point that saw most counts.
func onceEach(all []icmpError) (errors []icmpError) {
	seen := map[way]map[uint64][]icmpError{}
	for _, e := range all {
		w := way{e.Src, e.Dst}
		if seen[w] == nil {
			seen[w] = map[uint64][]icmpError{}
		}
		seen[w][e.point] = append(seen[w][e.point], e)
	}
	for _, byPoint := range seen {
		errors = append(errors, byPoint[slices.MaxFunc(slices.Collect(maps.Keys(byPoint)), func(a, b uint64) int {
			return cmp.Or(cmp.Compare(len(byPoint[a]), len(byPoint[b])), cmp.Compare(a, b))
		})]...)
	}
	slices.SortFunc(errors, func(a, b icmpError) int { return compareFlows(a.Flow, b.Flow) })
	return slices.Compact(errors)
}

// errorDelay bounds the time from a SYN to the ICMP error that refuses it.
const errorDelay = int64(time.Second)

// tieErrors has each ICMP "unreachable" refuse one call. Hubble gives it no ports, so that is the unanswered call
// which its receiver last began: one to the error's sender or, since a router may refuse too, else any handshake.
func (c *capture) tieErrors() {
	type waiting struct {
		*activity
		call connectionKey
		at   int64
	}
	byCaller := map[wire.Addr][]waiting{}
	for _, e := range c.errors {
		byCaller[e.Dst] = nil
	}
	for key, conn := range c.connections {
		call, known := conn.opened(key)
		if _, told := byCaller[call.Src]; !told || !known {
			continue
		}
		for i := range conn.windows {
			if a := &conn.windows[i]; a.signs&(sawAnswer|sawTraffic|sawRefusal|sawDrop) == 0 && (key.protocol == udp || a.signs&sawSYN != 0) {
				byCaller[call.Src] = append(byCaller[call.Src], waiting{a, call, max(a.first, a.lastSYN)})
			}
		}
	}
	for _, calls := range byCaller {
		slices.SortFunc(calls, func(a, b waiting) int {
			return cmp.Or(cmp.Compare(a.at, b.at), compareFlows(a.call.Flow, b.call.Flow), cmp.Compare(a.call.protocol, b.call.protocol))
		})
	}
	type refusal struct{ at, call int64 }
	latest := map[way]refusal{}
	for _, e := range onceEach(c.errors) {
		calls, since := byCaller[e.Dst], e.Time-errorDelay
		// It may be the last one again. If it is another, their calls were as close together as they are.
		if last := latest[way{e.Src, e.Dst}]; !e.placed && e.Time-last.at <= nodeDelay {
			since = max(since, last.call-nodeDelay)
		}
		end, _ := slices.BinarySearchFunc(calls, e.Time+1, func(w waiting, t int64) int { return cmp.Compare(w.at, t) })
		var refused *waiting
		for i := end - 1; i >= max(0, end-maxCandidates) && calls[i].at >= since; i-- {
			if w := &calls[i]; w.signs&(sawRefusal|sawDrop) != 0 {
				continue
			} else if w.call.Dst == e.Src {
				refused = w
				break
			} else if refused == nil && w.call.protocol == tcp {
				refused = w
			}
		}
		if refused != nil {
			refused.signs |= signOfRefusal(refused.call.protocol)
			latest[way{e.Src, e.Dst}] = refusal{e.Time, refused.at}
		}
	}
	c.errors = nil
}

func signOfRefusal(protocol uint8) signs {
	if protocol == udp {
		return sawDrop
	}
	return sawRefusal
}

// maxCandidates bounds the calls that one error is compared with. It comes within a round trip of its own.
const maxCandidates = 256
