package join

import (
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/wire"
)

// Bad calls are counted again by the callee's IP, and not by its lease's labels. So such a row
// moves only when the callee does, and a late or changed label needs no correction.

// CountIPsFrom is CountPortsFrom for rows by IP, and for the address that is part of a sidecar's upstream.
func (j *Joiner) CountIPsFrom(from hop.Time) { j.mover.ipsFrom = from }

// A failedAt is a failed flow with its row of hop.FailedAt.
type failedAt struct {
	window hop.Window
	key    hop.Key
}

// isFailure reports whether a flow with these marks is counted, and failed.
func isFailure(marks uint32) bool {
	return marks&(wire.MarkFailed|wire.MarksUncounted) == wire.MarkFailed
}

// hasIP reports whether bad calls to a party are counted by IP. A virtual IP says nothing of a workload.
func hasIP(callee hop.Party) bool {
	return callee.Role() != hop.VirtualIP && callee.Service() != hop.Unattributed
}

// appendFailedAt appends a flow that has been found, if it has a row with this callee.
func (m *mover) appendFailedAt(dst []failedAt, f *flow, callee hop.Party) []failedAt {
	t := m.book[f.code()]
	if !isFailure(t.marks()) || f.time < max(m.portsFrom, m.ipsFrom) || !hasIP(callee) {
		return dst
	}
	var spare address.Address
	return append(dst, failedAt{f.time.Window(), hop.IPKey(hop.HashIP(m.owners.addressOf(f.ends[destination], m.wide, &spare).IP), callee, t.port())})
}

// addFailedAt adds n for each.
func (t *Tally) addFailedAt(all []failedAt, n int64) {
	for len(all) > 0 {
		w, keys := all[0].window, t.keys[:0]
		for ; len(all) > 0 && all[0].window == w && len(keys) < chunkFlows; all = all[1:] {
			keys = append(keys, all[0].key)
		}
		t.counters(deltaKey{window: w, kind: hop.FailedAt})[0].add(keys, n)
	}
}
