package query

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/internal/outage"
)

// cause returns what the records of an incident's leading kind say of it.
func (in *incident) cause(lead outage.Kind) (c api.Cause) {
	leading := slices.DeleteFunc(slices.Clone(in.records), func(o *outage.Ranked) bool { return o.Kind != lead })
	first := slices.MaxFunc(leading, func(a, b *outage.Ranked) int { return cmp.Compare(a.Bad, b.Bad) })
	shared := first.Shared
	if slices.ContainsFunc(leading, func(o *outage.Ranked) bool { return o.Region != first.Region }) {
		shared = outage.Shared{}
	}
	// Invariant: it pages with a group only if each of its records that pages is in that one.
	paging := slices.DeleteFunc(slices.Clone(in.records), func(o *outage.Ranked) bool { return !o.Pages() })
	if len(paging) > 0 && !slices.ContainsFunc(paging, func(o *outage.Ranked) bool {
		return !o.Shared.Together || o.Shared.Site != paging[0].Shared.Site || o.Region != paging[0].Region
	}) {
		shared = paging[0].Shared
		place := placeOf(shared.Site)
		place.Region = paging[0].Region
		c.PagesAs = "(" + place.String() + ")"
	}
	if place := placeOf(shared.Site); place != (api.Place{}) {
		c.Shared, c.SharedBy = &place, shared.Services
	}
	c.Deploy = deployOf(append([]*outage.Ranked{first}, leading...))
	return c
}

func placeOf(s outage.Site) api.Place {
	return api.Place{Node: s[outage.Node], Zone: s[outage.Zone], Region: s[outage.Region]}
}

// deployOf returns the first deploy among some records, with the counts of all that have that version.
func deployOf(records []*outage.Ranked) (deploy *api.OutageDeploy) {
	var versions []outage.VersionCount
	for _, o := range distinct(records) {
		if o.Deploy != nil && deploy == nil {
			deploy = &api.OutageDeploy{Version: o.Deploy.Version, Since: o.Deploy.Since.UTC(), Confined: true, Versions: []api.VersionFailures{}}
		}
		if o.Deploy != nil && o.Deploy.Version == deploy.Version {
			versions = outage.AddVersions(versions, o.Deploy.Versions)
		}
	}
	if deploy == nil {
		return nil
	}
	deploy.Confined = !slices.ContainsFunc(records, func(o *outage.Ranked) bool {
		return o.Deploy == nil || o.Deploy.Version != deploy.Version || !o.Deploy.Confined
	})
	slices.SortStableFunc(versions, func(a, b outage.VersionCount) int { return cmp.Compare(b.Bad, a.Bad) })
	for _, v := range versions {
		deploy.Versions = append(deploy.Versions, api.VersionFailures{Version: v.Version, Failed: v.Bad, Workloads: v.Workloads})
	}
	return deploy
}

// maxDeploys bounds those of an answer.
const maxDeploys = 100

// deploys returns those of a plan's range, of the services that a filter names. Each region has all regions' leases.
func (e *Engine) deploys(p *plan, f *Filter) (all api.Deploys) {
	view, table := e.state()
	if view == nil || p.view == nil {
		return all
	}
	named, services := p.namedBy(f), []hop.ServiceID(nil)
	if id, known := table.Service(cmp.Or(f.Callee, f.Caller)); known && !isRegional(view) && (f.Callee == "" || f.Caller == "") && len(p.patterns) == 0 {
		services = append(services, id)
	} else {
		services = table.Versioned()
	}
	for _, id := range services {
		region, service := "", table.Name(id)
		if view.Regions.Name != "" {
			region, service = view.Regions.Locate(service)
		}
		if !named(service, region) {
			continue
		}
		for _, d := range table.Deploys(id) {
			if p.question.From.Start() <= d.Since && d.Since < p.question.To.Start() {
				all.Latest = append(all.Latest, api.Deploy{Service: service, Region: region, Version: d.Version, Previous: d.Previous, Since: d.Since.UTC()})
			}
		}
	}
	slices.SortStableFunc(all.Latest, func(a, b api.Deploy) int {
		return cmp.Or(b.Since.Compare(a.Since), cmp.Compare(a.Service, b.Service), cmp.Compare(a.Region, b.Region))
	})
	all.Latest, all.TotalDeploys = head(all.Latest, maxDeploys), len(all.Latest)
	return all
}

// namedBy returns a test of whether a filter names a service at either end, or names none.
func (p *plan) namedBy(f *Filter) func(service, region string) bool {
	var ends []func(service, region string) bool
	add := func(name, in string, labels api.Labels) {
		if pattern := lease.NewPattern(cmp.Or(name, api.Wildcard)); name+in != "" || labels != (api.Labels{}) {
			ends = append(ends, func(service, region string) bool {
				return pattern.Matches(service) && cmp.Or(in, region) == region && p.hasLabels(service, labels)
			})
		}
	}
	add(f.Caller, f.CallerRegion, f.CallerLabels)
	add(f.Callee, f.CalleeRegion, f.CalleeLabels)
	return func(service, region string) bool {
		return len(ends) == 0 || slices.ContainsFunc(ends, func(has func(string, string) bool) bool { return has(service, region) })
	}
}
