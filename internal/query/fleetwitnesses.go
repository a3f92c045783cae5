package query

import (
	"maps"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// No probe follows a call through another region's published port. The call is counted as far as the machine, whose own
// probe witnesses the rest. So a witness between regions is no sign of a missing probe, if its caller has flows into that region.

// A foreignCaller is a service of one region, as it calls another.
type foreignCaller struct {
	service  hop.ServiceID
	from, to string
}

// witnesses has the callers of each witnessed call.
type witnesses map[uncountedCall][]foreignCaller

func (w witnesses) add(rows []shard.Edge, t *translation) {
	to := shard.Renaming(t.id)
	for _, e := range rows {
		by := foreignCaller{t.id(e.Pair.Caller()), t.regions.Get(e.Pair.Caller()), t.regions.Get(entryOf(&e))}
		e.Pair, e.Via = to.Pair(e.Pair), to.Via(e.Via)
		c := callOf(&e, api.Witnessed)
		w[c] = append(w[c], by)
	}
}

// readFarWitnesses finds which callers of the unmatched witnesses between regions are counted on their way into those.
func (e *Engine) readFarWitnesses(r *reading, done func(use func())) {
	var callers ends
	for c := range r.uncounted(nil) {
		for _, by := range r.merged.witnesses[c] {
			if by.from != by.to && by.service != hop.Unattributed {
				callers.callers = append(callers.callers, by.service)
			}
		}
	}
	if len(callers.callers) == 0 {
		done(func() {})
		return
	}
	p := r.unfiltered().between(callers)
	p.question.Kind = shard.Hops
	e.read(p, func(more *reading) {
		done(func() { // If a region is missing, a warning stays. No row depends on this reading.
			r.merged.entering = map[foreignCaller]bool{}
			for _, in := range more.merged.cells {
				for i := 0; i < len(in.Hops) && in.caller != in.callee && in.callee != api.UnknownRegion; i++ {
					r.merged.entering[foreignCaller{in.Hops[i].Key.Caller().Service(), in.caller, in.callee}] = true
				}
			}
		})
	})
}

// unexplained returns the calls less those that another region's published port may account for.
func (m *merger) unexplained(calls uncountedCalls) uncountedCalls {
	if m == nil || len(m.entering) == 0 {
		return calls
	}
	calls = maps.Clone(calls)
	maps.DeleteFunc(calls, func(c uncountedCall, _ hop.Total) bool {
		for _, by := range m.witnesses[c] {
			if !m.entering[by] {
				return false
			}
		}
		return len(m.witnesses[c]) > 0
	})
	return calls
}
