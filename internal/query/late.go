package query

import (
	"fmt"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// Late flows are in no total, since a final window never changes. Invariant: every answer that
// a late flow would have changed names that flow's caller, or counts it among those left unnamed.

// namedLateCallers is how many callers a warning names.
const namedLateCallers = 10

func (r *reading) lateEdges() []shard.Edge {
	return slices.Concat(collect(r.parts, func(p *shard.Part) []shard.Edge { return p.Late })...)
}

// withLateCallers adds the callers of late flows to lists of callers by callee.
func (r *reading) withLateCallers(callers map[hop.ServiceID][]hop.ServiceID) map[hop.ServiceID][]hop.ServiceID {
	for _, e := range r.lateEdges() {
		callers[e.Pair.Callee()] = append(callers[e.Pair.Callee()], e.Pair.Caller())
	}
	return callers
}

// allLateCallers returns the callers of the late flows that bear on the answer, each once.
func (r *reading) allLateCallers() []hop.ServiceID {
	callers := slices.Clone(r.late)
	for i := range r.parts {
		for _, e := range r.parts[i].Late {
			callers = append(callers, e.Pair.Caller())
		}
		for _, h := range r.parts[i].LateHops {
			callers = append(callers, h.Key.Caller().Service())
		}
	}
	slices.Sort(callers)
	return slices.Compact(callers)
}

// lateCalls returns the late flows as the first calls of a blast radius.
func (r *reading) lateCalls() (first []call) {
	for _, caller := range r.allLateCallers() {
		first = append(first, call{caller: caller, callee: r.question.Callee, doubt: possible})
	}
	return first
}

func (r *reading) warnOfLateFlows(w *warnings) {
	callers := r.allLateCallers()
	if len(callers) == 0 {
		return
	}
	names, table := make([]string, len(callers)), r.names.Again() // Some callers were read later.
	for i, caller := range callers {
		names[i] = table.Name(caller)
	}
	slices.Sort(names)
	list := strings.Join(head(names, namedLateCallers), ", ")
	if more := len(names) - namedLateCallers; more > 0 {
		list += fmt.Sprintf(" and %d more", more)
	}
	w.add(api.WarnLateFlows, "Flows from %s came after their windows closed, and are in no total. The edges of each such caller list them under late.", list)
}

// lateCallers returns the callers whose late flows lead into a radius.
func (b *blast) lateCallers(radius *hop.PerService[*trail]) (callers []hop.ServiceID) {
	leads := map[hop.ServiceID]bool{}
	var mark func(hop.ServiceID)
	mark = func(s hop.ServiceID) {
		if leads[s] {
			return
		}
		leads[s] = true
		for _, l := range b.into(s) {
			if !isEdge(l) {
				mark(l.Caller)
			}
		}
	}
	late := b.lateEdges()
	if len(late) == 0 {
		return nil
	}
	for s, t := range radius.All() {
		if t != nil && t.depth < b.depth && b.endAt(s) == "" {
			mark(s)
		}
	}
	for i := range late {
		if leads[late[i].Pair.Callee()] {
			callers = append(callers, late[i].Pair.Caller())
		}
	}
	return callers
}
