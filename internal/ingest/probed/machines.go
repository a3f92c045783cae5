package probed

import (
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/wire"
)

// A machineIndex has the machines' own addresses. One whose probe is only quiet is in neither part: the machine
// may be dead, and its address a guest's, or it may yet send its flows.
type machineIndex struct {
	// running ascends. It leaves out an address that several machines have, as that of Docker's bridge.
	running []netRange
	owners  map[netRange][]*Probe
	stopped map[netRange]interval
}

func newMachineIndex(probes []Probe) machineIndex {
	index := machineIndex{owners: byOwnAddress(probes), stopped: map[netRange]interval{}}
	for at, owners := range index.owners {
		switch {
		case len(owners) != 1:
		case owners[0].Stopped:
			index.stopped[at] = interval{owners[0].Since, max(owners[0].Since, owners[0].Reached)}
		case owners[0].speaks():
			index.running = append(index.running, at)
		}
	}
	slices.SortFunc(index.running, netRange.compare)
	return index
}

// guestsOf lists the first running machines whose addresses are in the ranges of a machine's guests.
func (index machineIndex) guestsOf(m wire.Machine) (list []netRange) {
	for r := range m.Ranges() {
		if isGuestRange(r) && len(list) < wire.MaxMachineRanges {
			list = append(list, rangeOf(m, r).among(index.running)...)
		}
	}
	return list
}

func isGuestRange(r wire.MachineRange) bool { return !r.Own && !r.Passing && r.Until == 0 }

// nested lists the first running machines among a query's guests. If the query wants that, it also lists
// their own guests' ranges, and goes on to the machines in those.
func (index machineIndex) nested(q *wire.ProbedQuery) (machines []api.ProbedAddress, ranges []api.NestedRange) {
	isAsker := func(at netRange) bool { return index.owners[at][0].Source == q.Source }
	listed, entered := map[netRange]bool{}, map[*Probe]bool{}
	for queue := index.guestsOf(q.Machine); len(queue) > 0 && len(machines) < wire.MaxMachineRanges; queue = queue[1:] {
		at, p := queue[0], index.owners[queue[0]][0]
		if listed[at] || isAsker(at) {
			continue
		}
		listed[at], machines = true, append(machines, interval{p.Since, hop.Forever}.of(at.prefix.Addr()))
		if !q.WantsNested || entered[p] {
			continue
		}
		entered[p] = true
		further := index.guestsOf(p.Machine)
		if slices.ContainsFunc(further, isAsker) { // Each would leave its calls to the other.
			continue
		}
		queue = append(queue, further...)
		for r := range p.Machine.Ranges() {
			if isGuestRange(r) && len(ranges) < wire.MaxMachineRanges {
				ranges = append(ranges, api.NestedRange{Range: r.Prefix, Machine: at.prefix.Addr(), Unstated: r.Routed})
			}
		}
	}
	return machines, ranges
}

// stoppedAmong lists the first addresses that are a machine's whose probe has stopped.
func (index machineIndex) stoppedAmong(addresses wire.Addresses, scope api.Scope) (list []api.ProbedAddress) {
	if len(index.stopped) == 0 {
		return nil
	}
	for a := range addresses.All() {
		if s, found := index.stopped[netRange{scope.NetworkOf(api.Range(a)), api.Range(a)}]; found && len(list) < api.MaxProbedExceptions {
			list = append(list, s.of(a))
		}
	}
	return list
}
