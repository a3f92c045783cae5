package control

import (
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// SettledBefore and FinalBefore move on without the lease sources that are passed over, and the flow logs park what
// those can still change. What is published keeps the meanings that the two have when nobody is:
//
//  1. A window is settled once no source's own fixed time is before its end, and no log has a record of it parked.
//  2. A log takes a flow as late only if its window is published as settled, as well as closed. A window is final once
//     every log says that of it, in a step that all shards have.
//  3. Whatever holds closing holds that too, though the windows have closed inside. So a sender that comes during a
//     silence is awaited as it would have been had nobody been passed over.

// Unless it is set, the budget is parkShare of the room that the disks have for flows. The rest is for those that have yet to settle, and for history.
const parkShare = 0.75

// firstParkBudget is that of a cluster that release 0.6.0 or an earlier one founded, until it is set.
const firstParkBudget = 20e9

// An Overflow says what happens once the park budget is used up.
type Overflow int64

const (
	// Refuse has ingest take no more flows.
	Refuse Overflow = iota + 1
	// Unattribute gives up the oldest ends that are in doubt.
	Unattribute
)

// Parked is the size of one copy of some logs' ledgers.
type Parked struct {
	_            struct{} `cbor:",toarray"`
	Flows, Bytes int64
}

// publish follows a move of the watermarks, given what was published before it.
func (c *core) publish(wasSettled, wasFinal hop.Time) {
	f := &c.Fleet
	caps := f.Caps.And(hop.Caps{Settled: hop.CapAt(c.table.Doubts().Oldest())})
	settled, final := caps.On(min(f.Settled, c.SettledBefore).Floor(), min(f.Closed, c.FinalBefore).Floor())
	c.setPublished(max(wasSettled, settled), max(wasFinal, final))
}

func (s *state) setPublished(settled, final hop.Time) {
	s.Caps = hop.Caps{Settled: hop.CapBelow(s.SettledBefore, settled), Closed: hop.CapBelow(s.FinalBefore, final)}
}

func (s *state) published() (settled, final hop.Time) {
	return s.Caps.On(s.SettledBefore, s.FinalBefore)
}

func (s *state) publishedFinal() hop.Time {
	_, final := s.published()
	return final
}

// lateCap goes with CloseBefore. Release 0.6.0 held lateness only for the lease sources.
func (s *state) lateCap() hop.Cap {
	if s.beforeTurns() {
		return s.Caps.Settled
	}
	return s.LateCap
}

// lateBefore returns the time before which the logs may take flows as late.
func (s *state) lateBefore() hop.Time { return s.LateCap.On(s.CloseBefore) }

// allowClosing lets the windows before a time close, and those that are published as settled take no more flows.
func (s *state) allowClosing(before hop.Time) {
	settled, _ := s.published()
	late := max(s.lateBefore(), min(before, settled))
	if s.CloseBefore = max(s.CloseBefore, before); !s.beforeTurns() {
		s.LateCap = hop.CapBelow(s.CloseBefore, late)
	}
}

// LateBefore returns the time before which the logs may take flows as late.
func (v *View) LateBefore() hop.Time { return v.LateCap.On(v.CloseBefore) }

// Published returns the watermarks that answers give. They never retreat.
func (v *View) Published() (settled, final hop.Time) {
	return v.Caps.On(v.SettledBefore, v.FinalBefore)
}

// PublishedSettled returns the first of those.
func (v *View) PublishedSettled() hop.Time { return v.Caps.Settled.On(v.SettledBefore) }

// PublishedFinal returns the second.
func (v *View) PublishedFinal() hop.Time {
	_, final := v.Published()
	return final
}

// ParkBytes returns the most that one copy of all parked flows may take.
func (v *View) ParkBytes() int64 {
	switch f := &v.Fleet; {
	case v.Settings.ParkBudget > 0:
		return v.Settings.ParkBudget
	case f.ParkRoom == 0:
		return noBudget
	default:
		return max(1, int64(parkShare*float64(f.Parked.Bytes+f.ParkRoom)))
	}
}

// ParkBudgetUsed reports whether the parked flows take that much.
func (v *View) ParkBudgetUsed() bool { return v.Fleet.Parked.Bytes >= v.ParkBytes() }

// ParkBudgetLasts returns how long the rest of the budget will do, at the rate since the first flow
// that is parked. It is false unless flows are being parked.
func (v *View) ParkBudgetLasts() (time.Duration, bool) {
	settled, _ := v.Published()
	used := v.Fleet.Parked.Bytes
	if used == 0 || v.Doubts == nil || settled >= v.SettledBefore {
		return 0, false
	}
	lasts := float64(v.SettledBefore-settled) * float64(max(0, v.ParkBytes()-used)) / float64(used)
	return time.Duration(min(lasts, float64(longestSetting))), true
}

// ExplainParkBudget says why the budget is used up, and what can be done.
func (v *View) ExplainParkBudget() string {
	var names []string
	for _, source := range v.Doubts.Sources() {
		names = append(names, source.Name)
	}
	used := fmt.Sprintf("parked flows have used up the %s of %s", humanize.Bytes(uint64(v.ParkBytes())), ParkBudgetSetting)
	if len(names) == 0 {
		return used + "; their lease sources are back, and they are being counted again"
	}
	return fmt.Sprintf("%s, while lease source %s is passed over; bring it back or retire it, or else grow the disks, raise %s or set %s to unattribute",
		used, strings.Join(names[:min(len(names), namedBehind)], ", "), ParkBudgetSetting, ParkOverflowSetting)
}
