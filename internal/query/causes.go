package query

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/api"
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
	return c
}

func placeOf(s outage.Site) api.Place {
	return api.Place{Node: s[outage.Node], Zone: s[outage.Zone], Region: s[outage.Region]}
}
