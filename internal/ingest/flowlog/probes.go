package flowlog

import (
	"cmp"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
	"github.com/leasemap/leasemap/internal/ingest/probed"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/wire"
)

// quietAfter is how long a probe's progress stands still before it is quiet. A sound one
// may rest for 10 s, until it has checked its callers.
const quietAfter = 20 * time.Second

// A Description is what a probe says of its machine, and when it has found that calls were missed.
type Description struct {
	Source        string
	WatchingSince hop.Time
	Machine       wire.Machine
	Missed        progress.Span
}

type describeCommand struct{ Machines []Description }

// EncodeDescriptions returns the entry that stores them.
func EncodeDescriptions(ds []Description) []byte {
	return command{Describe: &describeCommand{ds}}.encode()
}

// describeMachines passes over a source whose slot has moved. Its probe says it again.
func (s *state) describeMachines(c *describeCommand) {
	for _, d := range c.Machines {
		if src := s.source([]byte(d.Source)); src != nil {
			src.Machine, src.ProbedSince = d.Machine, cmp.Or(src.ProbedSince, d.WatchingSince)
		}
		s.note(control.NewNotice(control.FlowsLost, d.Source, d.Missed))
	}
}

// listProbes gives a byte for each slot, which is 1 if the log has all its probes, and then the probes.
// That is megabytes in a large fleet, so it is written once and then read in place.
func (s *state) listProbes() []byte {
	size := wire.Slots
	for _, src := range s.Sources {
		if src.Machine != nil {
			size += len(src.Name) + len(src.Machine) + probed.OverheadBytes
		}
	}
	list := make([]byte, wire.Slots, size)
	for slot, listed := range s.listedSlots() {
		if listed {
			list[slot] = 1
		}
	}
	for _, src := range s.Sources {
		if src.Machine != nil {
			list = probed.Probe{
				Source: src.Name, Machine: src.Machine, Since: src.ProbedSince, Reached: src.reached(),
				Stopped: src.Stopped(), Quiet: s.Uptime-src.AdvancedAt >= quietAfter,
			}.Append(list)
		}
	}
	return list
}

// GatherProbes is as Gather, for about the expected number of probes. They share the listings' memory.
func GatherProbes(listings [][]byte, expected int) (probes []probed.Probe, whole bool) {
	var listed [wire.Slots]byte
	probes = make([]probed.Probe, 0, expected)
	for _, l := range listings {
		if len(l) < wire.Slots {
			return nil, false
		}
		var err error
		if probes, err = probed.AppendList(probes, l[wire.Slots:]); err != nil {
			return nil, false
		}
		for slot := range listed {
			listed[slot] |= l[slot]
		}
	}
	return probes, !slices.Contains(listed[:], 0)
}
