package query

import (
	"slices"
	"strings"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/control"
)

// A row is in the region whose lease names its service, even if the address is in another's ranges. A filter by that other region misses it.

// warnOfFarLeases names this region's own services that a request would pick, were they placed by their addresses.
func (s *sharer) warnOfFarLeases(r *reading, done func()) {
	ends := slices.DeleteFunc([]End{s.req.Callees, s.req.Callers}, func(end End) bool { return !s.req.Resolve || s.regions.Peer(end.Region) == nil })
	found := make([][]hop.ServiceID, len(ends))
	s.gather(len(ends), func(i int, finish func()) {
		s.readFarLeases(r, s.regions.Peer(ends[i].Region), func(ids []hop.ServiceID) { found[i] = ids; finish() })
	}, func() {
		for i, end := range ends {
			var names []string
			for _, name := range end.Names {
				if len(found[i]) == 0 {
					break
				}
				named, _ := s.servicesNamed(&r.plan, name)
				for _, id := range named {
					if slices.Contains(found[i], id) && r.hasLabels(r.names.Name(id), end.Labels) {
						names = append(names, r.names.Name(id))
					}
				}
			}
			if names = union([][]string{names}); len(names) > namedBackends {
				names = append(names[:namedBackends], "others")
			}
			if len(names) > 0 {
				s.warnings.add(api.WarnCountedElsewhere, "This region's own leases name addresses of %s, as %s. Their calls count as this region's, so the filter may miss them. "+
					"Ask about those by name, or lease them in %[1]s.", end.Region, strings.Join(names, ", "))
			}
		}
		done()
	})
}

// readFarLeases passes on the services that this region's sources lease in a peer's ranges. That takes a pass over the table, so questions share it.
func (s *sharer) readFarLeases(r *reading, peer *control.Peer, done func([]hop.ServiceID)) {
	id, _ := r.idOf(peer.Source())
	now, _ := s.now()
	s.farLeases.getFor(r.budget, shard.Question{Callee: id, Epoch: r.question.Epoch}, now, func(loaded func([]hop.ServiceID, bool)) {
		addresses, _, _ := r.table.Size()
		loaded(r.table.OwnServicesWithin(peer.Ranges), id != hop.Unattributed && addresses >= keepFromAddresses)
	}, done)
}

// keepFromAddresses is how large a table must be for that pass to be kept. A smaller one is cheap, and better fresh.
const keepFromAddresses = 10_000
