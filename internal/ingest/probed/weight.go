package probed

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/wire"
)

const (
	// A probe takes probeBytes in its log and in a Table, and a range up to rangeBytes in each index.
	probeBytes = 256
	rangeBytes = 72
)

// Weight is about the memory that one copy of a source's description takes, with its index.
func Weight(source string, m wire.Machine) int64 {
	if len(m) == 0 {
		return 0
	}
	weight := probeBytes + len(source) + len(m)
	for range m.Ranges() {
		weight += rangeBytes
	}
	return int64(weight)
}

// Lightest returns as many of the probes as weigh up to limit, and the weight of all.
func Lightest(all []Probe, limit int64) (kept []Probe, weight int64) {
	for _, p := range all {
		weight += Weight(p.Source, p.Machine)
	}
	if weight <= limit {
		return all, weight
	}
	slices.SortFunc(all, func(a, b Probe) int {
		return cmp.Or(cmp.Compare(len(a.Machine), len(b.Machine)), cmp.Compare(a.Source, b.Source))
	})
	for _, p := range all {
		if limit -= Weight(p.Source, p.Machine); limit < 0 {
			break
		}
		p.Machine = slices.Clone(p.Machine) // Or it would pin the others' memory.
		kept = append(kept, p)
	}
	return kept, weight
}
