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
	stopped map[netRange]span
}

func newMachineIndex(probes []Probe) machineIndex {
	index := machineIndex{owners: byOwnAddress(probes), stopped: map[netRange]span{}}
	for at, owners := range index.owners {
		switch {
		case len(owners) != 1:
		case owners[0].Stopped:
			index.stopped[at] = span{owners[0].Since, max(owners[0].Since, owners[0].Reached)}
		case owners[0].speaks():
			index.running = append(index.running, at)
		}
	}
	slices.SortFunc(index.running, netRange.compare)
	return index
}

// nested lists the first running machines whose addresses are in the ranges of a query's guests.
func (index machineIndex) nested(q *wire.ProbedQuery) (list []api.ProbedAddress) {
	for r := range q.Machine.Ranges() {
		if r.Own || r.Passing || r.Until != 0 {
			continue
		}
		for _, at := range rangeOf(q.Machine, r).among(index.running) {
			if p := index.owners[at][0]; p.Source != q.Source {
				list = append(list, span{p.Since, hop.Forever}.of(at.prefix.Addr()))
			}
			if len(list) == wire.MaxMachineRanges {
				return list
			}
		}
	}
	return list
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
