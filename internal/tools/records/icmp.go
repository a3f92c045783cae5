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
}

// onceEach returns the errors in order. Several points may see one error, so between two addresses only the point that saw most counts.
func onceEach(all []icmpError) (errors []wire.Flow) {
	type way [2]wire.Addr
	seen := map[way]map[uint64][]wire.Flow{}
	for _, e := range all {
		w := way{e.Src, e.Dst}
		if seen[w] == nil {
			seen[w] = map[uint64][]wire.Flow{}
		}
		seen[w][e.point] = append(seen[w][e.point], e.Flow)
	}
	for _, byPoint := range seen {
		errors = append(errors, byPoint[slices.MaxFunc(slices.Collect(maps.Keys(byPoint)), func(a, b uint64) int {
			return cmp.Or(cmp.Compare(len(byPoint[a]), len(byPoint[b])), cmp.Compare(a, b))
		})]...)
	}
	slices.SortFunc(errors, compareFlows)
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
	for _, e := range onceEach(c.errors) {
		calls := byCaller[e.Dst]
		end, _ := slices.BinarySearchFunc(calls, e.Time+1, func(w waiting, t int64) int { return cmp.Compare(w.at, t) })
		var refused *waiting
		for i := end - 1; i >= max(0, end-maxCandidates) && e.Time-calls[i].at <= errorDelay; i-- {
			if w := &calls[i]; w.signs&(sawRefusal|sawDrop) != 0 {
				continue
			} else if w.call.Dst == e.Src {
				refused = w
				break
			} else if refused == nil && w.call.protocol == tcp {
				refused = w
			}
		}
		if refused != nil && refused.call.protocol == udp {
			refused.signs |= sawDrop
		} else if refused != nil {
			refused.signs |= sawRefusal
		}
	}
	c.errors = nil
}

// maxCandidates bounds the calls that one error is compared with. It comes within a round trip of its own.
const maxCandidates = 256
