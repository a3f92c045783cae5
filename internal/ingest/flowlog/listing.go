package flowlog

import (
	"slices"
	"strings"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/wire"
)

// A Listing is one log's sources, and the slots that it has all the sources of.
type Listing struct {
	Sources []api.Source
	Slots   [wire.Slots]bool
}

func (s *state) list() Listing {
	l := Listing{Slots: s.listedSlots()}
	for _, src := range s.Sources {
		d := s.describe(src)
		for _, r := range src.Runs {
			if n := len(r.Stored); n > 0 {
				d.LastBatch = api.BatchName{Run: r.Name, Seq: r.Stored[n-1].Last}
			}
		}
		if strings.HasPrefix(src.Name, api.ImportPrefix) {
			d.Stored = &api.FlowTimes{From: src.beganWatching().UTC()}
			if src.Newest > 0 {
				d.Stored.Newest = src.Newest.UTC()
			}
		}
		if src.State != api.SourceActive && src.Progress == 0 {
			d.Reached = src.watchedUntil().UTC()
		}
		l.Sources = append(l.Sources, d)
	}
	return l
}

// watchedUntil returns the latest time that any of a source's runs watched, or 0. Declaring the source again does not erase that.
func (s *source) watchedUntil() hop.Time {
	latest := s.Newest
	for i := range s.Runs {
		latest = max(latest, s.Runs[i].Watch.watched().To)
	}
	for _, span := range s.Accounted {
		latest = max(latest, span.To)
	}
	return latest
}

// listedSlots includes those being given, whose sources the taker may still lack.
func (s *state) listedSlots() [wire.Slots]bool {
	slots := s.Owned
	if s.Giving != nil {
		for _, slot := range s.Giving.Slots {
			slots[slot] = true
		}
	}
	return slots
}

// Gather returns the sources of all logs, and whether those are all that there are. They
// are not if a whole slot move fell between the taker's listing and the giver's.
func Gather(listings []Listing) (sources []api.Source, whole bool) {
	for slot := range wire.Slots {
		if !slices.ContainsFunc(listings, func(l Listing) bool { return l.Slots[slot] }) {
			return nil, false
		}
	}
	for i := range listings {
		sources = append(sources, listings[i].Sources...)
	}
	return sources, true
}
