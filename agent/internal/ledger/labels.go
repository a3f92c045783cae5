package ledger

import (
	"cmp"
	"context"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// A speaker is the holder whose labels a service has.
type speaker struct {
	workload string
	// ranAt is the last time at which any of the service's holders was seen to run.
	ranAt hop.Time
}

// setLabels takes the team and tier of each service that has a holder to go by. That is the newest, and one that runs if any does.
//
// Invariant: a holder that had finished while another ran never speaks again. After a restart, that goes for all that have finished long before.
func (b *state) setLabels(holders []*Holder, known hop.Time) {
	newest, speakers, ended := map[string]*Holder{}, map[string]speaker{}, b.Complete
	if b.lost {
		ended = b.Floor
	}
	runs := func(h *Holder) bool { return h.Finished == 0 && !h.Deleted }
	for _, h := range holders {
		if !h.Tags.Value().Speaks || h.Unsure || h.Service == api.Unattributed {
			continue
		}
		last, spoke := b.speakers[h.Service]
		if !spoke {
			last.ranAt = ended
		}
		if speakers[h.Service] = last; h.Finished != 0 && h.Finished < last.ranAt && h.Workload != last.workload {
			continue
		}
		other := newest[h.Service]
		if other == nil || runs(h) && !runs(other) || runs(h) == runs(other) && cmp.Or(cmp.Compare(h.Created, other.Created), cmp.Compare(h.Workload, other.Workload)) > 0 {
			newest[h.Service] = h
		}
	}
	b.labels, b.speakers = make(map[string]api.Labels, len(newest)), speakers
	for service, h := range newest {
		ranAt := max(speakers[service].ranAt, h.Finished)
		if h.Finished == 0 {
			ranAt = known
		}
		b.labels[service], speakers[service] = h.Tags.Value().Service, speaker{h.Workload, ranAt}
	}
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
