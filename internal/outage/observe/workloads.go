package observe

import (
	"slices"
	"sync"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/outage"
)

func hitOf(p *collapse.Path, r shard.WindowRow) outage.Hit {
	if p.Kind == hop.FailedAt {
		return outage.Hit{Kind: outage.FailedFlows, IP: r.Caller.IPHash(), Port: p.Port, Bad: r.Flows}
	}
	return outage.Hit{Kind: outage.Errors, IP: r.Caller.IPHash(), Bad: r.Flows}
}

// finishHits gives the input the rows by IP of the listed parties, as they are. Their labels are looked up only if the service has an outage.
func (b *builder) finishHits(places *hop.PerService[index]) {
	b.byIP = slices.DeleteFunc(b.byIP, func(own run) bool { return !b.named.Get(own.path.Callee) })
	runs, hits := b.byIP, 0
	for _, own := range runs {
		hits += len(own.rows)
	}
	b.hits = make([]outage.Hit, 0, hits)
	byParty := group(&b.order[0], len(runs), len(b.parties), func(i int) index { return places.Get(runs[i].path.Callee) })
	for party := range b.parties {
		for _, i := range byParty.of(party) {
			for _, r := range runs[i].rows {
				if r.Flows > 0 {
					b.hits = append(b.hits, hitOf(runs[i].path, r))
				}
			}
		}
		b.starts[party+1].hits = uint32(len(b.hits))
	}
}

// A directory has the leases of all regions.
type directory struct {
	table   Leases
	regions control.Regions
}

// A roster has the workloads of one service, as the leases stand when it is asked.
type roster struct {
	*Input
	name Name
}

// A placeKey names a place, and a kind of the calls to it.
type placeKey struct {
	region, name string
	level        outage.Level
	kind         outage.Kind
}

// Well is asked only of the input's own window, and by every service that fails in a place.
func (r roster) Well(at hop.Window, kind outage.Kind, l outage.Level, name string) int {
	count, _ := r.well.LoadOrStore(placeKey{r.name.Region, name, l, kind}, sync.OnceValue(func() int {
		return outage.CountWell(func(yield func(outage.Count, func() []outage.Workload) bool) {
			for i := range r.parties {
				other := roster{r.Input, r.parties[i].Name}
				if other.name.Region == r.name.Region && !yield(other.calls(index(i), kind), func() []outage.Workload { return other.Workloads(at.Start(), at.End(), false) }) {
					return
				}
			}
		}, l, name)
	}))
	return count.(func() int)()
}

// calls sums those of a kind to the service, which is a party.
func (r roster) calls(service index, kind outage.Kind) (c outage.Count) {
	for row := range r.rowsOf(service).all {
		if kind == outage.FailedFlows && row.signal == flows || kind != outage.FailedFlows && row.signal == requests && row.port == ownRequests {
			c.Calls, c.Bad = c.Calls+row.Calls, c.Bad+row.Bad
		}
	}
	return c
}

func (r roster) id(region string) (hop.ServiceID, bool) {
	return r.directory.table.Service(r.directory.regions.StoredName(region, r.name.Service))
}

func (r roster) otherRegions() []string {
	regions := []string{r.directory.regions.Name}
	for _, peer := range r.directory.regions.Peers {
		regions = append(regions, peer.Name)
	}
	return slices.DeleteFunc(regions, func(region string) bool { return region == r.name.Region })
}

func (r roster) Workloads(from, to hop.Time, elsewhere bool) (all []outage.Workload) {
	regions := []string{r.name.Region}
	if elsewhere {
		regions = r.otherRegions()
	}
	for _, region := range regions {
		id, known := r.id(region)
		if !known {
			continue
		}
		held := r.directory.table.Workloads(id, from)
		all = slices.Grow(all, len(held))
		for i := range held {
			if w := &held[i]; w.From < to && w.Until > from {
				all = append(all, outage.Workload{Site: outage.NewSite(w.Node, w.Zone, region, w.Version), IP: hop.HashIP(w.IP)})
			}
		}
	}
	return all
}

func (r roster) HasMany(level outage.Level) bool {
	nodes, zones := r.directory.table.Spread()
	return [...]bool{outage.Node: nodes, outage.Zone: zones, outage.Region: len(r.directory.regions.Peers) > 0}[level]
}
