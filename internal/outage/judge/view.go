// Package judge runs the outage judge in a cluster, and keeps its records.
package judge

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/outage"
)

// A View has every outage within retention: the final ones from the store, and the rest from the
// latest run over the windows that are not final. It is immutable, and so are its records' victims.
// Its methods give records in order of their start and service, and a nil View has none.
type View struct {
	// AsOf is how new the counts were that it was judged from.
	AsOf hop.Time
	// The windows before Settled were judged as settled, and those before Final as final.
	Settled, Final hop.Window

	ended, ongoing []outage.Record
}

// A Need says how new a view should be.
type Need struct {
	AsOf           hop.Time
	Settled, Final hop.Window
}

// Meets reports whether the view is as new as that.
func (v *View) Meets(need Need) bool {
	return v != nil && v.AsOf >= need.AsOf && v.Settled >= need.Settled && v.Final >= need.Final
}

// During returns the outages that overlap the windows [from, to), ongoing ones too.
func (v *View) During(from, to hop.Window) []outage.Record {
	return v.pick(from, to, func(*outage.Record) bool { return true })
}

// Of is During for one service.
func (v *View) Of(service string, from, to hop.Window) []outage.Record {
	return v.pick(from, to, func(r *outage.Record) bool { return r.Service == service })
}

// Ongoing returns the outages that have not ended.
func (v *View) Ongoing() []outage.Record {
	if v == nil {
		return nil
	}
	return inOrder(slices.Clone(v.ongoing))
}

func (v *View) pick(from, to hop.Window, wanted func(*outage.Record) bool) (found []outage.Record) {
	if v == nil {
		return nil
	}
	for _, records := range [][]outage.Record{v.ended, v.ongoing} {
		for i := range records {
			if r := &records[i]; r.Since < to && (r.Until == 0 || r.Until > from) && wanted(r) {
				found = append(found, *r)
			}
		}
	}
	return inOrder(found)
}

func inOrder(records []outage.Record) []outage.Record {
	slices.SortStableFunc(records, func(a, b outage.Record) int {
		return cmp.Or(cmp.Compare(a.Since, b.Since), cmp.Compare(a.Service, b.Service), cmp.Compare(a.Region, b.Region), cmp.Compare(a.Kind, b.Kind))
	})
	return records
}

// NewView returns a view of some records, for a caller that has judged them by itself.
func NewView(at Need, records []outage.Record) *View {
	v := &View{AsOf: at.AsOf, Settled: at.Settled, Final: at.Final}
	for _, r := range records {
		if r.Until == 0 {
			v.ongoing = append(v.ongoing, r)
		} else {
			v.ended = append(v.ended, r)
		}
	}
	return v
}
