package query

import (
	"iter"
	"maps"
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

func anyCaller(string) bool { return true }

// callersThatMayBear returns the test of the callers whose victims a drawing needs. A gateway's outage bears on every question, and has thousands of victims.
// It passes all of a caller's or none, since one's row depends on the others. Any other caller has no row and causes no warning.
func (d *drawing) callersThatMayBear(incidents []*incident, stopped []*stops) func(caller string) bool {
	q := &d.question
	if q.AllCallers() && q.AllCallees() {
		return anyCaller
	}
	callers, hasAsked := map[string]bool{}, d.hasAskedCallee()
	for _, pairs := range []iter.Seq[shard.Pair]{maps.Keys(d.through[0]), maps.Keys(d.through[1]), maps.Keys(d.wentThrough), maps.Keys(d.rejectedAt)} {
		for pair := range pairs {
			callers[d.names.Name(pair.Caller())] = true
		}
	}
	for _, in := range incidents {
		if at := slices.IndexFunc(stopped, func(s *stops) bool { return d.names.Name(s.at) == in.service() }); at >= 0 {
			if in.has(func(o *outage.Ranked) bool { return o.Kind == outage.Errors || o.Role == hop.Proxy }) {
				return anyCaller
			}
			for _, id := range stopped[at].callers.ids {
				callers[d.names.Name(id)] = true
			}
		}
		for _, o := range in.records {
			asked := d.asksCallee(&o.Record, o.Service)
			for i := range o.Victims {
				if v := &o.Victims[i]; v.Relay || (asked || hasAsked(v.Via) || hasAsked(v.RejectedAt)) && d.asksCaller(v) {
					callers[v.Caller] = true
				}
			}
		}
	}
	return func(caller string) bool { return callers[caller] }
}

// hasAskedCallee returns the test of whether any of some lines names an asked callee, in any region. It looks each text up once.
func (p *plan) hasAskedCallee() func(lines string) bool {
	known, anywhere := map[string]bool{"": false}, new(outage.Record)
	return func(lines string) bool {
		asked, found := known[lines]
		if !found {
			asked = slices.ContainsFunc(strings.Split(lines, "\n"), func(name string) bool { return p.asksCallee(anywhere, name) })
			known[lines] = asked
		}
		return asked
	}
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
