// Package probed knows which addresses have a probe. Probes decide alone which calls they
// report, from a list of ranges. They check that against a Table afterwards, so that a
// wrong list gives a warning and not a silent miss.
package probed

import (
	"errors"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/packed"
	"github.com/leasemap/leasemap/wire"
)

// A Probe is a flow source that has described its machine.
type Probe struct {
	Source  string
	Machine wire.Machine
	// It has watched from Since, and is complete to Reached. The gaps between its runs
	// have notices of their own, and so has its silence.
	Since, Reached hop.Time
	// Stopped says that it has ended or was retired, and Quiet that it makes no progress.
	Stopped, Quiet bool
	// CheckLag is that of its last wire.ProbedQuery.
	CheckLag time.Duration
}

// OverheadBytes is the most that Append adds to a probe's name and machine.
const OverheadBytes = 27

// Append appends the probe to a list that goes from a flow log to a node.
func (p Probe) Append(list []byte) []byte {
	list = packed.Append(packed.AppendString(list, p.Source), uint64(len(p.Machine)))
	return packed.Append(append(list, p.Machine...), uint64(p.Since), uint64(p.Reached), packed.Bit(p.Stopped), packed.Bit(p.Quiet), uint64(p.CheckLag/time.Second))
}

// AppendList appends the probes in a list to dst. They share its memory.
func AppendList(dst []Probe, list []byte) ([]Probe, error) {
	r := packed.Reader{Rest: list}
	for len(r.Rest) > 0 {
		dst = append(dst, Probe{r.Text(), r.Bytes(r.Count(1)), hop.Time(r.Uint()), hop.Time(r.Uint()), r.Uint() != 0, r.Uint() != 0, time.Duration(r.Uint()) * time.Second})
	}
	if r.Failed {
		return nil, errors.New("the list of probes is malformed")
	}
	return dst, nil
}

// ExcuseWaiting takes Quiet from the probes that still say where their ports lead. Their progress only waits for another probe.
func ExcuseWaiting(probes []Probe, clock hop.Time) {
	for i := range probes {
		p := &probes[i]
		p.Quiet = p.Quiet && hop.Time(p.Machine.Forwarding().Through) < clock.Add(-Slack)
	}
}
