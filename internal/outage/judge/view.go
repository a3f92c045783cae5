// Package judge is stage 4: it runs the outage judge in a cluster, and keeps its records.
//
// One replicated group stores the results of the final windows. Its leader logs them, and no replica works anything out
// as it applies an entry, so nodes agree on a final outage whatever their release or their floating point. Each node with
// a replica judges the later windows by itself, and the other nodes copy a View from one of those. Where windows are very
// large, only the leader judges for as long as it keeps up.
package judge

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/outage"
	"github.com/leasemap/leasemap/internal/outage/observe"
)

// A View has every outage within retention: the final ones from the store, and the rest from the
// latest pass over the later windows. It is immutable, and so are its records' victims.
// Its methods give records in order of their start and service, and a nil View has none.
type View struct {
	header
	// volumes has the final records, and recent all others.
	volumes []*volume
	recent  []outage.Record
	// pass is the number of the whole pass of this node that made it, or 0.
	pass uint64
}

// A header is what a View says of itself.
type header struct {
	// AsOf is how new the counts were that the newest windows were judged from, and WholeAsOf how new all were.
	AsOf, WholeAsOf hop.Time
	// The windows before Settled were judged as settled, and those before Final as final, but for any that it Lacks.
	Settled, Final hop.Window
	// Stored is the end of the group's newest checkpoint, and Based that of the one whose outages the view has.
	// Unsaved is the first final window to have shown an end since, or 0.
	Stored, Based, Unsaved hop.Window
	// Start is where retention starts, and the outages that ended before Dropped were deleted to bound the store.
	Start, Dropped hop.Window
	// The windows [GapFrom, GapTo) are a backlog: they have yet to be judged, or to be judged again.
	GapFrom, GapTo hop.Window
	// Skipped means that the later windows were judged without the gap, so they may lack outages that began in it.
	Skipped bool
	// Prompt means that whole passes are quick unless the node is starved, so that one should follow each move of a watermark at once.
	Prompt bool
	// Reopened means that windows which had shown paths were judged as open again, while a returning source's leases are applied to them.
	Reopened bool
	// Rows is the most that one of its windows has.
	Rows int `cbor:",omitempty"`
	// Lost has the stretches that were rolled up before they could be judged apart. Withheld has what was judged as open, and may be an outage.
	Lost     [][2]hop.Window    `cbor:",omitempty"`
	Withheld []observe.Withheld `cbor:",omitempty"`
	// Doubted has the services whose callers were summed, or that met a bug.
	Doubted []observe.Doubted `cbor:",omitempty"`
	// Trouble says why the judge's last attempt failed, or is empty.
	Trouble string
	// Serial names the recent records.
	Serial uint64
}

// A Need says how new a view should be.
type Need struct {
	AsOf           hop.Time
	Settled, Final hop.Window
}

// NewView returns a view of some records, for a caller that has judged them by itself.
func NewView(at Need, records []outage.Record) *View {
	return &View{header: header{AsOf: at.AsOf, WholeAsOf: at.AsOf, Settled: at.Settled, Final: at.Final}, recent: records}
}

// Meets reports whether the view is as new as that.
func (v *View) Meets(need Need) bool {
	return v != nil && v.AsOf >= need.AsOf && v.Settled >= need.Settled && v.Final >= need.Final
}

// satisfies reports whether waiting could give nothing better.
func (v *View) satisfies(need Need) bool {
	return v.Meets(need) && v.WholeAsOf >= need.AsOf && v.GapTo == 0 && (v.Unsaved == 0 || v.Unsaved >= need.Final)
}

// lacksFirstMarks reports whether a new cluster has got a watermark since the view was made. That takes one short pass, and makes answers stale until then.
func (v *View) lacksFirstMarks(need Need) bool {
	return v != nil && v.GapTo == 0 && (v.Settled <= v.Start && need.Settled > v.Start || v.Final <= v.Start && need.Final > v.Start)
}

// Lacks reports whether outages may be missing from the windows [from, to), however new the view is: they are
// in a backlog, or their records were deleted to bound the store.
func (v *View) Lacks(from, to hop.Window) bool {
	return v == nil || max(from, v.Start) < min(to, v.Dropped) || v.InBacklog(from, to) || v.HasLost(from, to)
}

// HasLost reports whether some of the windows [from, to) can never be judged.
func (v *View) HasLost(from, to hop.Window) bool {
	return slices.ContainsFunc(v.Lost, func(lost [2]hop.Window) bool { return max(from, v.Start, lost[0]) < min(to, lost[1]) })
}

// InBacklog reports whether some of the windows [from, to) are in the gap.
func (v *View) InBacklog(from, to hop.Window) bool {
	return max(from, v.Start, v.GapFrom) < min(to, v.GapTo)
}

// Backlog returns how much of the gap has not been stored.
func (v *View) Backlog() time.Duration {
	return time.Duration(max(0, v.GapTo-max(v.GapFrom, v.Start, v.Stored))) * hop.WindowLength
}

// During returns the outages that overlap the windows [from, to), ongoing ones too.
func (v *View) During(from, to hop.Window) []outage.Record {
	return v.Select(from, to, func(*outage.Record) bool { return true })
}

// Of is During for one service.
func (v *View) Of(service string, from, to hop.Window) []outage.Record {
	return v.Select(from, to, func(r *outage.Record) bool { return r.Service == service })
}

// Ongoing returns the outages that have not ended.
func (v *View) Ongoing() []outage.Record {
	return v.During(hop.Forever.Window(), hop.Forever.Window())
}

// Select is During for the outages that are wanted. It copies and sorts no others.
func (v *View) Select(from, to hop.Window, wanted func(*outage.Record) bool) (found []outage.Record) {
	if v == nil {
		return nil
	}
	from = max(from, v.Start)
	add := func(records []outage.Record) {
		for i := range records {
			if r := &records[i]; r.Since < to && (r.Until == 0 || r.Until > from) && wanted(r) {
				found = append(found, *r)
			}
		}
	}
	for _, volume := range after(v.volumes, from) {
		add(volume.records)
	}
	add(v.recent)
	slices.SortStableFunc(found, func(a, b outage.Record) int {
		return cmp.Or(cmp.Compare(a.Since, b.Since), cmp.Compare(a.Service, b.Service), cmp.Compare(a.Region, b.Region), cmp.Compare(a.Kind, b.Kind))
	})
	return found
}

// Stuck says which service a bug has kept from being judged in the last minute, or is empty.
func (v *View) Stuck() string {
	for _, s := range v.Doubted {
		if last := s.Doubts[len(s.Doubts)-1]; last.Bug && last.To.Start().Add(time.Minute) > v.AsOf {
			return fmt.Sprintf("%v, and passes over %q", errBug, s.Name.Service)
		}
	}
	return ""
}
