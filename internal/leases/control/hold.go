package control

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// A Hold keeps windows open for senders that the cluster has turned away, or may have. A source that a
// flow log knows holds its own windows, so holds are for the senders and batches that no log has stored.
//
// Invariant: CloseBefore never rises past the From of a hold that stands. Earlier windows go on closing.
//
// Control's leader decides most holds and logs them in its ticks; see filing.go. The others
// follow from facts that are logged anyway. Replicas apply no policy but the least From.
type Hold struct {
	Cause api.HoldCause
	Of    string `cbor:",omitempty"`
	// From is the earliest flow that such a sender may have, or hop.Forever.
	From hop.Time
	// Since is the clock as the cause began.
	Since hop.Time `cbor:",omitempty"`
	// CutAt, unless 0, prolongs the wait for the sources that have not advanced since then. Their silence
	// counts from the end of the hold, and they are awaited for Settings.MassSilence at most.
	CutAt hop.Time `cbor:",omitempty"`
	// FiledAt is the uptime at which it was first filed, and Until that at which it lapses unless it is filed again.
	FiledAt, Until time.Duration `cbor:",omitempty"`
	// Recent is the earliest flow of the batches refused since the uptime TurnedAt.
	Recent   hop.Time      `cbor:",omitempty"`
	TurnedAt time.Duration `cbor:",omitempty"`
}

// Holds has at most one Hold of each cause and subject. Snapshots and views share it.
type Holds []Hold

// From returns how far closing may go.
func (all Holds) From() hop.Time {
	from := hop.Forever
	for _, h := range all {
		from = min(from, h.From)
	}
	return from
}

// CutAt returns the latest of the holds' CutAt, or 0.
func (all Holds) CutAt() (at hop.Time) {
	for _, h := range all {
		at = max(at, h.CutAt)
	}
	return at
}

// Because returns the holds that have one of some causes.
func (all Holds) Because(causes ...api.HoldCause) Holds {
	return slices.DeleteFunc(slices.Clone(all), func(h Hold) bool { return !slices.Contains(causes, h.Cause) })
}

// About returns the holds that have a subject.
func (all Holds) About(of string) Holds {
	return slices.DeleteFunc(slices.Clone(all), func(h Hold) bool { return h.Of != of })
}

// LogName is the subject of the holds about a flow log.
func LogName(log uint16) string { return fmt.Sprint("flow log ", log) }

func (all *Holds) add(stands bool, h Hold) {
	if stands {
		*all = append(*all, h)
	}
}

// shutOut returns the holds for times in which any sender of any log may have been turned away unseen.
func (s *state) shutOut() (all Holds) {
	all.add(s.Overdue || s.Paused > 0, Hold{Cause: api.HoldOutage, Of: "control", From: s.CloseBefore, Until: s.Uptime + s.Paused})
	all.add(s.Crowding.Flows.holds(s.Uptime), Hold{Cause: api.HoldRefusal, Of: "request bodies", From: s.CloseBefore, Until: s.Crowding.Flows.PausedUntil})
	// Up to release 0.4.1 a flow log paused closing, but for the windows that it spared.
	all.add(!s.Filed && (s.Fleet.Paused || s.Fleet.Refusing != ""), Hold{Cause: api.HoldOutage, From: s.Fleet.Spared})
	return all
}

// holds returns all that stand. Where a cause says nothing of its senders' flows, From is CloseBefore.
func (c *core) holds() Holds {
	all := slices.Concat(c.Holds, c.shutOut())
	all.add(len(c.Moving) > 0 && c.Fenced != c.Moves, Hold{Cause: api.HoldSlotMove, From: c.CloseBefore})
	all.add(c.awaitsDeclared(), Hold{Cause: api.HoldNewCluster, Of: "declared lease sources", From: c.CloseBefore, Since: c.StartedAt})
	all.add(!c.SkipSilent && c.Fleet.Quiet > 0, Hold{Cause: api.HoldMassSilence, From: c.Fleet.HoldAll})
	for _, h := range c.Imports.Holds {
		all.add(true, Hold{Cause: api.HoldImport, Of: h.Source, From: h.At})
	}
	return all
}

var holdDetails = map[api.HoldCause]string{
	api.HoldOutage:      "senders may have backlogs from the outage",
	api.HoldRefusal:     "refused batches may be sent again",
	api.HoldCredit:      "streams wait for credit",
	api.HoldAbsentNode:  "probes that stopped as the node went may reach no other",
	api.HoldPartition:   "probes may have started beyond a partition",
	api.HoldMassSilence: "many probes stopped together",
	api.HoldNewCluster:  "the senders of the cluster that this one replaces may have yet to reach it",
	api.HoldSlotMove:    "sources are about to move to another flow log",
	api.HoldImport:      "the import has not finished",
}

// DescribeHolds returns the holds that have an effect, the earliest first.
func (v *View) DescribeHolds() []api.Hold {
	list := []api.Hold{}
	for _, h := range slices.SortedStableFunc(slices.Values(v.Holds), func(a, b Hold) int { return cmp.Compare(a.From, b.From) }) {
		d := api.Hold{Cause: h.Cause, Of: h.Of, Since: givenTime(h.Since), Detail: holdDetails[h.Cause]}
		switch {
		case h.From != hop.Forever:
			d.From = max(h.From, v.CloseBefore).Floor().UTC()
		case h.CutAt < v.Clock.Add(-v.Settings.MassSilence):
			continue
		}
		if h.Until > v.uptime {
			d.Until = v.Clock.Add(h.Until - v.uptime).UTC()
		}
		list = append(list, d)
	}
	return list
}

// Recovering reports whether ingest was lately down or refusing, so that senders may have backlogs.
func (v *View) Recovering() bool {
	return v.PausedFor > 0 || v.Fleet.Paused || len(v.Holds.Because(api.HoldRefusal)) > 0 || v.Holds.Because(api.HoldNewCluster).From() != hop.Forever
}
