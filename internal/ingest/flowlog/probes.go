package flowlog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/packed"
	"github.com/leasemap/leasemap/internal/base/progress"
	"github.com/leasemap/leasemap/internal/ingest/probed"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/wire"
)

const (
	// quietAfter is how long a probe's progress stands still before it is quiet. A sound one
	// may rest for 10 s, until it has checked its callers.
	quietAfter = 20 * time.Second
	// delayedDescriptions is more than a run leaves on their way. One that sends more is at work, and its clock was set back.
	delayedDescriptions = 4
	// probesPageBytes holds 20,000 usual machines, or 40 of the largest.
	probesPageBytes = 4 << 20
)

// A Description is what a probe says of its machine, and when it has found that calls were missed.
type Description struct {
	Source        string
	WatchingSince hop.Time
	Machine       wire.Machine
	Missed        progress.Span
	// Reason, unless empty, says why they were missed.
	Reason string `cbor:",omitempty"`
	// Refused says that it is no query's, but a node's word that it refuses the source. Only Missed and Reason count.
	Refused bool `cbor:",omitempty"`
	// Number and CheckLag are those of the wire.ProbedQuery.
	Number   uint64        `cbor:",omitempty"`
	CheckLag time.Duration `cbor:",omitempty"`
}

// A revision places a description among those of one run of a probe. Invariant: a stored description is never
// replaced by an earlier one of its run, since the probe's progress vouches that its forwards are complete.
type revision struct {
	_             struct{} `cbor:",toarray"`
	WatchingSince hop.Time
	Number        uint64
}

func (r revision) supersedes(d *Description) bool {
	return r.WatchingSince == d.WatchingSince && r.Number > d.Number
}

type describeCommand struct{ Machines []Description }

// EncodeDescriptions returns the entry that stores them.
func EncodeDescriptions(ds []Description) []byte {
	return command{Describe: &describeCommand{ds}}.encode()
}

// describeMachines passes over a source whose slot has moved. Its probe says it again.
func (s *state) describeMachines(c *describeCommand) {
	for _, d := range c.Machines {
		s.describeMachine(&d)
		s.note(control.NewNotice(control.FlowsLost, d.Source, d.Missed))
		if d.Reason != "" {
			blind := control.NewNotice(control.ProbeBlind, d.Source, d.Missed)
			blind.Detail = d.Reason
			s.note(blind)
		}
	}
}

func (s *state) describeMachine(d *Description) {
	if d.Refused {
		return
	}
	src := s.source([]byte(d.Source))
	if src == nil || src.Described.supersedes(d) {
		return
	}
	if since := src.Described.WatchingSince; s.Version >= version6 && d.WatchingSince != since {
		if former := &src.Replaced; d.WatchingSince == former.WatchingSince && d.WatchingSince < since && former.Number < delayedDescriptions {
			former.Number++
			return
		}
		src.Replaced = revision{WatchingSince: since}
	}
	src.Machine, src.ProbedSince, src.CheckLag = d.Machine, cmp.Or(src.ProbedSince, d.WatchingSince), d.CheckLag
	if d.Number != 0 {
		src.Described = revision{WatchingSince: d.WatchingSince, Number: d.Number}
	}
}

// listProbes gives a page of the probes whose names come after one. It has a byte for each slot, which is 1 if the
// log has all its probes, the name to ask for next or none, and the probes. That is megabytes in a large fleet,
// so it is written once and then read in place.
func (s *state) listProbes(after string) []byte {
	var (
		probes []*source
		next   string
		size   int
	)
	for _, src := range s.Sources {
		if src.Machine != nil && src.Name > after {
			probes, size = append(probes, src), size+src.listedBytes()
		}
	}
	if size > probesPageBytes {
		slices.SortFunc(probes, func(a, b *source) int { return cmp.Compare(a.Name, b.Name) })
		for size > probesPageBytes {
			probes, size = probes[:len(probes)-1], size-probes[len(probes)-1].listedBytes()
		}
		next = probes[len(probes)-1].Name
	}
	page := make([]byte, wire.Slots, wire.Slots+binary.MaxVarintLen16+len(next)+size)
	for slot, listed := range s.listedSlots() {
		if listed {
			page[slot] = 1
		}
	}
	page = packed.AppendString(page, next)
	for _, src := range probes {
		page = probed.Probe{
			Source: src.Name, Machine: src.Machine, Since: src.ProbedSince, Reached: src.reached(),
			Stopped: src.Stopped(), Quiet: s.Uptime-src.AdvancedAt >= quietAfter, CheckLag: src.CheckLag,
		}.Append(page)
	}
	return page
}

func (s *source) listedBytes() int { return len(s.Name) + len(s.Machine) + probed.OverheadBytes }

// A ProbeListing collects the pages of one log's probes.
type ProbeListing struct {
	lists [][]byte
	// lacking has the slots that the log did not have for some page.
	lacking [wire.Slots]bool
}

// Add takes a page, and keeps it. It returns the request for the next, or nil after the last.
func (l *ProbeListing) Add(page []byte) (next []byte, _ error) {
	r := packed.Reader{Rest: page}
	slots, name := r.Bytes(wire.Slots), r.Text()
	if r.Failed {
		return nil, errors.New("a page of probes is malformed")
	}
	for slot, listed := range slots {
		l.lacking[slot] = l.lacking[slot] || listed == 0
	}
	l.lists = append(l.lists, r.Rest)
	return append(next, name...), nil
}

// GatherProbes is as Gather, for about the expected number of probes. They share the listings' memory.
func GatherProbes(listings []ProbeListing, expected int) (probes []probed.Probe, whole bool) {
	var listed [wire.Slots]bool
	probes = make([]probed.Probe, 0, expected)
	for i := range listings {
		for _, list := range listings[i].lists {
			var err error
			if probes, err = probed.AppendList(probes, list); err != nil {
				return nil, false
			}
		}
		for slot, lacking := range listings[i].lacking {
			listed[slot] = listed[slot] || !lacking
		}
	}
	return probes, !slices.Contains(listed[:], false)
}
