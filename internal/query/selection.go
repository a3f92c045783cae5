package query

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/outage"
	"github.com/leasemap/leasemap/internal/outage/judge"
)

// A Selection asks for records in place of rows: those that overlap the windows [From, To), and more of some services.
type Selection struct {
	From, To hop.Window
	// Services are in order. Starts has those of some records of each, and asks only for the ones that may be joined to these. Without it, all are asked for.
	Services []string                `cbor:",omitempty"`
	Starts   map[string][]hop.Window `cbor:",omitempty"`
}

// A region also sends the records that began within joinReach of a start, since another region's may join them to it.
const joinReach = 3 * joinWithin

// around returns the selection with all that may be joined to some records.
func (s Selection) around(records []outage.Ranked, wanted func(*outage.Ranked) bool) *Selection {
	s.Starts = map[string][]hop.Window{}
	for i := range records {
		if o := &records[i]; wanted(o) {
			s.Services, s.Starts[o.Service] = append(s.Services, o.Service), append(s.Starts[o.Service], o.Since)
		}
	}
	s.Services = union([][]string{s.Services})
	return &s
}

// at returns the selection as it is sent at a cluster version.
func (s *Selection) at(v compat.Version) *Selection {
	if s == nil || v >= compat.Second {
		return s
	}
	return &Selection{From: s.From, To: s.To, Services: s.Services}
}

// pick returns a view's records. It copies no others, and goes through them twice at most, however many services there are.
func (s *Selection) pick(view *judge.View, inRange func(*outage.Record) bool) []outage.Record {
	if len(s.Services) == 0 {
		return view.Select(s.From, s.To, inRange)
	}
	byService := make(map[string]*[]*outage.Record, len(s.Services))
	for _, service := range s.Services {
		byService[service] = new([]*outage.Record)
	}
	view.Select(0, lastTime.Window(), func(o *outage.Record) bool {
		if own := byService[o.Service]; own != nil {
			*own = append(*own, o)
		}
		return false
	})
	more := map[*outage.Record]bool{}
	for service, own := range byService {
		markJoinable(*own, s.Starts[service], more)
	}
	return view.Select(0, lastTime.Window(), func(o *outage.Record) bool {
		return more[o] || o.Since < s.To && (o.Until == 0 || o.Until > s.From) && inRange(o)
	})
}

// markJoinable marks those of one service's records that began near some starts, and all that a chain of joins may lead to. With no starts it marks all.
func markJoinable(records []*outage.Record, starts []hop.Window, marked map[*outage.Record]bool) {
	slices.SortFunc(records, func(a, b *outage.Record) int { return cmp.Compare(a.Since, b.Since) })
	near := func(w, reach hop.Window) []*outage.Record {
		bySince := func(o *outage.Record, w hop.Window) int { return cmp.Compare(o.Since, w) }
		from, _ := slices.BinarySearchFunc(records, w-reach, bySince)
		n, _ := slices.BinarySearchFunc(records[from:], w+reach+1, bySince)
		return records[from : from+n]
	}
	var due []*outage.Record
	mark := func(o *outage.Record) {
		if !marked[o] {
			marked[o], due = true, append(due, o)
		}
	}
	for i := 0; len(starts) == 0 && i < len(records); i++ {
		marked[records[i]] = true
	}
	for _, start := range starts {
		for _, o := range near(start, joinReach) {
			mark(o)
		}
	}
	for ; len(due) > 0; due = due[1:] {
		for _, o := range near(due[0].Since, joinWithin) {
			if overlaps(o.Since, o.Until, due[0].Since, due[0].Until) {
				mark(o)
			}
		}
	}
}
