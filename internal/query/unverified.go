package query

import (
	"fmt"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/control"
)

// ofUnverified warns if a service that the answer may concern had leases or routes in [from, to) that a restore may have outdated.
func (w *warnings) ofUnverified(view *control.View, from, to hop.Time, names func(service string) bool) {
	var first control.Unverified
	services := map[string]bool{}
	for _, u := range view.Unvouched {
		if u.From < to && from < u.To && names(u.Service) {
			if services[u.Service] = true; len(services) == 1 {
				first = u
			}
		}
	}
	if len(services) == 0 {
		return
	}
	more := ""
	if len(services) > 1 {
		more = fmt.Sprintf(" The same goes for %d more of these services.", len(services)-1)
	}
	w.add(api.WarningCode(control.Restored), "The service %q has leases or routes from %s that nobody had sent again since the cluster was restored or a source lost its state, so their flows are "+
		"unattributed or unresolved.%s Import or send those that still hold again, and release the others.", first.Service, first.Source, more)
}

// naming returns a test for the services that were asked about or read. An unattributed end may be any.
func (r *reading) naming() func(service string) bool {
	var named map[hop.ServiceID]bool
	return func(service string) bool {
		if named == nil {
			named = r.servicesRead()
		}
		id, known := r.table.Service(service)
		return named[hop.Unattributed] || known && named[id]
	}
}

func (r *reading) servicesRead() map[hop.ServiceID]bool {
	read := map[hop.ServiceID]bool{r.question.Caller: true}
	for _, callee := range r.callees() {
		read[callee] = true
	}
	delete(read, hop.Unattributed)
	add := func(caller, callee hop.ServiceID, via collapse.Via) {
		read[caller], read[callee] = true, true
		for i := range via.Len() {
			read[via.At(i)] = true
		}
	}
	for i := range r.parts {
		p := &r.parts[i]
		for _, edges := range [][]shard.Edge{p.Edges, p.Through, p.Relays, p.Late} {
			for _, e := range edges {
				add(e.Pair.Caller(), e.Pair.Callee(), e.Via)
			}
		}
		for _, h := range slices.Concat(p.Hops, p.LateHops) {
			add(h.Key.Caller().Service(), h.Key.Callee().Service(), h.Via)
		}
		for _, link := range p.Links {
			add(link.Caller, link.Callee, "")
		}
	}
	return read
}

// ofHolders is ofUnverified for an answer about an address.
func (w *warnings) ofHolders(view *control.View, from, to hop.Time, networks []api.NetworkHistory) {
	held, contested := map[string]bool{}, false
	for _, n := range networks {
		for _, h := range n.Holders {
			held[h.Service], contested = true, contested || h.Reason == api.TwoClaims || h.Reason == api.Unsure
		}
	}
	w.ofUnverified(view, from, to, func(service string) bool { return contested || held[service] })
}
