package query

import (
	"reflect"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/outage"
	"github.com/leasemap/leasemap/internal/outage/judge"
)

// A question lays out only the records that may bear on it. Invariant: its answer is the same as with all of them.
// The outage of a plain service, whose victims all called it directly, bears only on questions about that service or those callers.

// mayBearOn returns the test of the records that a plan needs. It passes all of a service or none, since they are joined in incidents.
func (p *plan) mayBearOn(view *judge.View) func(*outage.Record) bool {
	q := &p.question
	if p.selection != nil || q.AllCallers() && q.AllCallees() {
		return func(*outage.Record) bool { return true }
	}
	services, callers := p.recordedNames(q.Callee, q.Callees), map[string]bool{}
	if q.AllCallees() {
		callers = p.recordedNames(q.Caller, q.Callers)
	}
	roles := p.table.MiddleboxRoutes(q.To - 1)
	isMiddlebox := func(o *outage.Record) bool {
		id, known := p.idOf(p.view.Regions.StoredName(o.Region, o.Service))
		return known && roles.Role(id) != hop.Plain
	}
	view.Select(q.From, q.To, func(o *outage.Record) bool {
		if !services[o.Service] && (isMiddlebox(o) || hasVictimAsideOrAmong(o, callers)) {
			services[o.Service] = true
		}
		return false
	})
	return func(o *outage.Record) bool { return services[o.Service] }
}

// hasVictimAsideOrAmong reports whether some victim has a middlebox or a virtual IP on its way, is a middlebox, or is one of some callers.
func hasVictimAsideOrAmong(o *outage.Record, callers map[string]bool) bool {
	for i := range o.Victims {
		if v := &o.Victims[i]; v.Relay || v.Via != "" || v.RejectedAt != "" || len(callers) > 0 && callers[v.Caller] {
			return true
		}
	}
	return false
}

// recordedNames returns those that records have for one end of a question. It has none if that is all services.
func (p *plan) recordedNames(id hop.ServiceID, group collapse.Group) map[string]bool {
	ids, names := group.Members(), map[string]bool{}
	if id != shard.Any {
		ids = append(ids, id)
	}
	for _, id := range ids {
		_, name := p.view.Regions.Locate(p.names.Name(id))
		names[name] = true
	}
	return names
}

// hasSameRecords reports whether a reading of the whole graph drew on the records that r's range has now.
func (r *reading) hasSameRecords(whole *reading) bool {
	if q := &r.question; r.fleet == nil {
		return r.judgedBy == whole.judgedBy || reflect.DeepEqual(r.judgedBy.During(q.From, q.To), whole.judgedBy.During(q.From, q.To))
	}
	return reflect.DeepEqual(r.outages, whole.outages)
}

// relayClients has, for each record that it has been asked about, the victims that are behind each middlebox.
type relayClients map[*outage.Ranked]map[string][]*outage.Victim

// behind returns the victims of a record that are behind one of its relays.
func (c relayClients) behind(o *outage.Ranked, relay *outage.Victim) []*outage.Victim {
	if !relay.Relay || relay.Behind {
		return nil
	}
	if c[o] == nil {
		c[o] = map[string][]*outage.Victim{}
		for i := range o.Victims {
			c.add(o, &o.Victims[i])
		}
	}
	return slices.DeleteFunc(slices.Clone(c[o][relay.Caller]), func(v *outage.Victim) bool {
		return !overlaps(v.Since, v.Until, relay.Since, relay.Until) || relay.RelayPort != 0 && v.RelayPort != relay.RelayPort
	})
}

// add takes in a new victim of a record.
func (c relayClients) add(o *outage.Ranked, v *outage.Victim) {
	if last := v.Via[strings.LastIndexByte(v.Via, '\n')+1:]; v.Behind && c[o] != nil {
		c[o][last] = append(c[o][last], v)
	}
}
