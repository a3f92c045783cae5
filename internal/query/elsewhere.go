package query

import (
	"fmt"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// ofVirtualIPs warns of the services asked about whose routes in the range lead to names that are not asked
// about. Only rejected calls end at a virtual IP, so its having no callers says nothing.
func (w *warnings) ofVirtualIPs(r *reading) {
	if r.view == nil || r.empty {
		return
	}
	q := &r.question
	asked := slices.Concat(r.callees(), q.Callers.Members())
	if q.Caller != shard.Any {
		asked = append(asked, q.Caller)
	}
	slices.Sort(asked)
	asked = slices.Compact(asked)
	warned := 0
	for _, s := range asked {
		var names []string
		for _, backend := range r.table.Backends(s, q.From.Start(), q.To.Start()) {
			if _, covered := slices.BinarySearch(asked, backend); !covered && r.roleOf(s) == hop.Plain {
				names = append(names, fmt.Sprintf("%q", r.names.Name(backend)))
			}
		}
		// A pattern stands for machines that open a port, and those have calls of their own.
		if len(names) == 0 || strings.Contains(r.names.Name(s), api.Wildcard) {
			continue
		}
		if warned++; warned > namedSources {
			w.add(api.WarnCountedElsewhere, "More of these services have calls that are counted under other names. Ask about each by itself to see where.")
			return
		}
		if slices.Sort(names); len(names) > namedBackends {
			names = append(names[:namedBackends], "others")
		}
		w.add(api.WarnCountedElsewhere, "The service %q stands in front of other addresses, or shares them, so its calls that get through are counted under %s. Ask there too.",
			r.names.Name(s), strings.Join(names, ", "))
	}
}

// backendsOfVirtualIPs returns, in order, the other services that the callees' ports lead to as the range ends, if those are virtual IPs.
func (r *reading) backendsOfVirtualIPs() (names []string) {
	if r.view == nil || r.empty {
		return nil
	}
	if r.merged != nil {
		return r.merged.backends
	}
	for _, s := range r.callees() {
		if r.roleOf(s) != hop.Plain || !slices.Contains(r.table.RouteOwners(s), s) {
			continue
		}
		routes, _ := r.table.RoutesIn(s, 0, r.question.To-1)
		for _, route := range routes {
			if route.Service == s && !r.question.AsksCallee(route.Backend) {
				_, name := r.view.Regions.Locate(r.names.Again().Name(route.Backend))
				names = append(names, name)
			}
		}
	}
	return union([][]string{names})
}

// namedBackends is how many of a virtual IP's backends a warning names.
const namedBackends = 8
