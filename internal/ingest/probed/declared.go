package probed

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

// A declaration is a range of callers that a router's probe has asked to count for since a time.
type declaration struct {
	netRange
	source  string
	since   int64
	bridged bool
}

// grant returns the declarations that hold: the oldest first, and none that overlaps an earlier one of another probe.
// So a probe that starts never takes a range from one that has it, and every node grants the same.
// None holds while a probe of an earlier release runs, since that counts what it passes on whatever is declared.
func grant(probes []Probe) (granted []declaration) {
	var asked []declaration
	for _, p := range probes {
		for r := range p.Machine.Ranges() {
			if r.Own && !r.Heeds && !p.Stopped && len(p.Machine.Forwarding().Unseen) > 0 { // One that is only announced has said nothing of ports.
				return nil
			} else if r.DeclaredAt != 0 && !p.Stopped {
				asked = append(asked, declaration{rangeOf(p.Machine, r), p.Source, r.DeclaredAt, r.Bridged})
			}
		}
	}
	slices.SortStableFunc(asked, func(a, b declaration) int {
		return cmp.Or(cmp.Compare(a.since, b.since), cmp.Compare(a.source, b.source))
	})
	for _, d := range asked {
		if len(granted) < wire.MaxMachineRanges && !slices.ContainsFunc(granted, d.conflicts) {
			granted = append(granted, d)
		}
	}
	return granted
}

// conflicts takes a shared range to reach into every network, since the probes there are told of it.
func (d declaration) conflicts(o declaration) bool {
	return d.source != o.source && (d.network == o.network || d.network == "" || o.network == "") && d.prefix.Overlaps(o.prefix)
}

// declared lists the granted ranges that are shared, or in the asker's network. It leaves out those of the asker's other runs.
func (t *Table) declared(q *wire.ProbedQuery) (list []api.DeclaredRange) {
	if !q.WantsDeclared {
		return nil
	}
	for _, d := range t.granted() {
		if own := d.source == q.Source; (!own || d.since == q.WatchingSince) && (d.network == "" || d.network == q.Machine.Network()) {
			list = append(list, api.DeclaredRange{Range: d.prefix, Own: own, Bridged: d.bridged})
		}
	}
	return list
}
