package region

import (
	"context"
	"maps"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/leases/control"
)

// ownLabels returns all that the view's own sources say of teams and tiers, if that may have changed since a request's cursor.
func ownLabels(view *control.View, request *LeasesRequest) (all []api.ServiceLabels, changed bool) {
	if seen := request.Seen.Read; seen != 0 && view.Catalogue.OwnAt <= seen {
		return nil, false
	}
	for source, labels := range view.Catalogue.All() {
		if !view.Regions.Copies(source) && (len(all) == 0 || all[len(all)-1] != labels) {
			all = append(all, labels)
		}
	}
	return all, true
}

// copyLabels makes the source's labels those of a page, if that has any. If the catalogue is full, the leases go on without them.
func (r *round) copyLabels(ctx context.Context, page *LeasesPage) error {
	if !page.HasLabels {
		return nil
	}
	view, refusal := await(ctx, r.node.CatchUp)
	if refusal != nil {
		return refusal
	}
	have, want := map[string][]api.ServiceLabels{}, map[string][]api.ServiceLabels{}
	for _, labels := range page.Labels {
		want[labels.Service] = append(want[labels.Service], labels)
	}
	for _, labels := range view.Catalogue.SaidBy(r.source) {
		if have[labels.Service] = append(have[labels.Service], labels); want[labels.Service] == nil {
			want[labels.Service] = []api.ServiceLabels{{Service: labels.Service}}
		}
	}
	maps.DeleteFunc(want, func(service string, labels []api.ServiceLabels) bool { return slices.Equal(have[service], labels) })
	for services := range slices.Chunk(slices.Collect(maps.Values(want)), requestClaims) {
		if _, err := r.submit(ctx, api.LeaseRequest{Services: slices.Concat(services...)}, nil); api.CodeOf(err) != api.CodeInvalid && err != nil {
			return err
		}
	}
	return nil
}
