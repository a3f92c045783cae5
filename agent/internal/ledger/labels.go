package ledger

import (
	"cmp"
	"context"
	"slices"

	"github.com/leasemap/leasemap/api"
)

// labelsOf returns the team and tier of each service that has a holder to go by. That is the newest, and one that runs if any does.
func labelsOf(holders []*Holder) map[string]api.Labels {
	newest := map[string]*Holder{}
	runs := func(h *Holder) bool { return h.Finished == 0 && !h.Deleted }
	for _, h := range holders {
		if !h.Tags.Value().Speaks || h.Unsure || h.Service == api.Unattributed {
			continue
		}
		other := newest[h.Service]
		if other == nil || runs(h) && !runs(other) || runs(h) == runs(other) && cmp.Or(cmp.Compare(h.Created, other.Created), cmp.Compare(h.Workload, other.Workload)) > 0 {
			newest[h.Service] = h
		}
	}
	labels := make(map[string]api.Labels, len(newest))
	for service, h := range newest {
		labels[service] = h.Tags.Value().Service
	}
	return labels
}

// sendLabels tells the map of the labels that are new to the epoch. A service that has lost all its holders
// keeps its last, since that is when its team is wanted. Leases go on if the map has no room for labels.
func (s *source) sendLabels(ctx context.Context) error {
	labels := s.state.labels
	var news []api.ServiceLabels
	for service, l := range labels {
		if sent, has := s.labelled[service]; !has || sent != l {
			news = append(news, api.ServiceLabels{Service: s.state.prefixed(service), Labels: l})
		}
	}
	defer func() { s.sender.Services = nil }()
	for s.sender.Services = range slices.Chunk(news, keysPerSend) {
		if err := s.sendPart(ctx, s.sender, nil, nil, 0); api.CodeOf(err) == api.CodeInvalid {
			s.Log.Warn("the map refuses the services' teams and tiers", "reason", err)
			break
		} else if err != nil {
			s.labelled = nil // Any of them may have been taken.
			return err
		}
	}
	s.labelled = labels
	return nil
}
