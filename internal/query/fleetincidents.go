package query

import (
	"cmp"
	"maps"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/outage"
)

// A region sends only the records that bear on a question, and an incident may have begun with another. Invariant: a row
// has the id that the list of outages gives its incident, whatever the question's range and callers.

// A recordKey tells a service's records apart, by any one of their victims. A region may have left out the others.
type recordKey struct {
	service, region, countedBy string
	kind                       outage.Kind
	since, found               hop.Window
	victim                     outage.Path
}

func keyOfRecord(o *outage.Ranked, v *outage.Victim) recordKey {
	return recordKey{o.Service, o.Region, o.CountedBy, o.Kind, o.Since, o.Found, v.Path}
}

// readFarIncidents reads all records that may be joined to those which may give the answer a row.
func (e *Engine) readFarIncidents(r *reading, done func(use func())) {
	joinable := Selection{}.around(r.outages, r.mayShow)
	if len(joinable.Services) == 0 || len(r.merged.replies) < 2 || r.question.Kind != shard.Edges {
		done(func() {})
		return
	}
	p := r.unfiltered().about(shard.Any)
	p.selection, p.ending = joinable, nil
	e.read(p, func(all *reading) {
		done(func() { // If a region is missing, an old id still finds its successor.
			r.takeEnds(all.outages)
			r.merged.incidentIDs = map[recordKey]string{}
			for _, in := range incidentsOf(all.outages) {
				id := in.id()
				for _, o := range in.records {
					for i := range o.Victims {
						r.merged.incidentIDs[keyOfRecord(o, &o.Victims[i])] = id
					}
				}
			}
		})
	})
}

// mayShow reports whether a record is about the calls that a reading of the fleet asks about, or about a relay that carries them.
func (r *reading) mayShow(o *outage.Ranked) bool {
	id, _ := r.idOf(o.Service)
	return slices.ContainsFunc(o.Victims, func(v outage.Victim) bool {
		return r.asksCaller(&v) && (r.asksCallee(&o.Record, o.Service) || r.asksCallee(&o.Record, v.RejectedAt) || r.asksOnward(&o.Record, &v))
	}) || slices.ContainsFunc(r.merged.crossings, func(c crossing) bool { return c.relay.Caller() == id || c.relay.Callee() == id })
}

// listedID returns the id of a record's incident in the list of outages, or "" if that has not been read.
func (r *reading) listedID(o *outage.Ranked) string {
	if r.merged == nil || len(o.Victims) == 0 {
		return ""
	}
	return r.merged.incidentIDs[keyOfRecord(o, &o.Victims[0])]
}

// idOfIncident returns the id of an incident of which a reading may have only some records.
func (r *reading) idOfIncident(in *incident) string {
	if id := r.listedID(in.records[0]); id != "" {
		return id
	}
	return in.id()
}

// incidentsByID joins only the records that the list of outages joins. One that the reading lacks may keep two apart.
func (r *reading) incidentsByID() (all []*incident) {
	byID := map[string][]outage.Ranked{}
	for i := range r.outages {
		id := r.listedID(&r.outages[i])
		byID[id] = append(byID[id], r.outages[i])
	}
	for _, id := range slices.Sorted(maps.Keys(byID)) {
		all = append(all, incidentsOf(byID[id])...)
	}
	slices.SortStableFunc(all, func(a, b *incident) int {
		return cmp.Or(cmp.Compare(a.service(), b.service()), cmp.Compare(a.since, b.since))
	})
	return all
}
