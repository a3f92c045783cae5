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

// An addrPair is a sender and a receiver.
type addrPair [2]wire.Addr

// onceEach returns the errors in order. Several points may see one error, so between two addresses only the point that saw most counts.
func onceEach(all []icmpError) (errors []icmpError) {
	seen := map[addrPair]map[uint64][]icmpError{}
	for _, e := range all {
		w := addrPair{e.Src, e.Dst}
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

// A waiting call had no answer in a window. It was last tried at a time.
type waiting struct {
	*activity
	call connectionKey
	at   int64
}

// hop returns what an answer keeps of a call: its callee and its window.
func (w *waiting) hop() wire.Flow {
	return wire.Flow{Time: w.first / reportEvery, Dst: w.call.Dst, DstPort: w.call.DstPort}
}

// suspects has the calls that some errors between two addresses may have refused, and how many of those errors surely differ.
type suspects struct {
	calls  []*waiting
	errors int
	last   int64
}

// convict fails a hop's latest calls, one for each error that all the other hops' calls can't account for.
func (s *suspects) convict() {
	ofHop := map[wire.Flow]int{}
	for _, w := range s.calls {
		ofHop[w.hop()]++
	}
	for i := len(s.calls) - 1; i >= 0; i-- {
		if w := s.calls[i]; s.errors > len(s.calls)-ofHop[w.hop()] {
			w.signs |= signOfRefusal(w.call.protocol)
			s.calls, s.errors = slices.Delete(s.calls, i, i+1), s.errors-1
			ofHop[w.hop()]--
		}
	}
}

// tieErrors has ICMP errors refuse calls. Hubble gives an error no ports, so it fits each unanswered call that its receiver has
// just begun to its sender or, if there is none, each such handshake, since a router may refuse too. A hop gets
// as many failures as it has however the errors are dealt out. Every other call that one fits gets a failed witness.
func (c *capture) tieErrors() {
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
	byWay := map[addrPair]suspects{}
	for _, e := range onceEach(c.errors) {
		s, fitting := byWay[addrPair{e.Src, e.Dst}], e.fitting(byCaller[e.Dst])
		if len(s.calls) > maxCandidates || !slices.ContainsFunc(fitting, func(w *waiting) bool { return slices.Contains(s.calls, w) }) {
			s.calls, s.errors = nil, 0
		}
		if e.placed || e.Time-s.last > nodeDelay { // Otherwise it may be the last one again.
			s.errors++
		}
		for _, w := range slices.Backward(fitting) {
			if w.signs |= sawUntiedError; !slices.Contains(s.calls, w) {
				s.calls = append(s.calls, w)
			}
		}
		s.convict()
		byWay[addrPair{e.Src, e.Dst}] = suspects{s.calls, s.errors, e.Time}
	}
	c.errors = nil
}

// fitting returns those of its receiver's calls, which are sorted, that an error may refuse.
func (e *icmpError) fitting(calls []waiting) []*waiting {
	var toSender, handshakes []*waiting
	end, _ := slices.BinarySearchFunc(calls, e.Time+1, func(w waiting, t int64) int { return cmp.Compare(w.at, t) })
	for i := end - 1; i >= max(0, end-maxCandidates) && calls[i].at >= e.Time-errorDelay; i-- {
		switch w := &calls[i]; {
		case w.call.Dst == e.Src:
			toSender = append(toSender, w)
		case w.call.protocol == tcp:
			handshakes = append(handshakes, w)
		}
	}
	if len(toSender) == 0 {
		toSender = handshakes
	}
	return slices.DeleteFunc(toSender, func(w *waiting) bool { return w.signs&(sawRefusal|sawDrop) != 0 })
}

func signOfRefusal(protocol uint8) signs {
	if protocol == udp {
		return sawDrop
	}
	return sawRefusal
}

// maxCandidates bounds the calls that one error is compared with. It comes within a round trip of its own.
const maxCandidates = 256
