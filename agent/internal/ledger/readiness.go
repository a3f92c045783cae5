package ledger

import (
	"cmp"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// Readiness says whether a workload takes calls.
type Readiness uint8

// A service is as ready as its readiest workload.
const (
	// NotServing is for a workload that is not there to be called, such as a job.
	NotServing Readiness = iota
	Unready
	Ready
)

// A status is a service's readiness.
type status struct {
	Readiness Readiness `json:"readiness"`
	Since     hop.Time  `json:"since"`
}

// A statusChange is what the map is told of a service's readiness.
type statusChange struct {
	Service string `json:"service"`
	status
}

const (
	// keepUnready is the map's default retention.
	keepUnready = 30 * 24 * time.Hour
	// maxVanished bounds the services that are kept so, at about 150 bytes each. Each pod that has no
	// controller is a service. Past the bound, the older half is forgotten.
	maxVanished = 20_000
)

// setStatuses adds a change for each service whose readiness is new or has changed. One
// that is not in statuses has no workloads, so it is unready, and is listed as that for keepUnready.
func (b *state) setStatuses(statuses map[string]status, now hop.Time) {
	var vanished []statusChange
	for service, was := range b.statuses {
		if _, stays := statuses[service]; stays {
			continue
		}
		if was.Readiness == Ready {
			statuses[service] = status{Readiness: Unready}
		} else {
			vanished = append(vanished, statusChange{service, was})
		}
	}
	b.forgetVanished(vanished, now)
	for service, s := range statuses {
		was, known := b.statuses[service]
		if was.Readiness == s.Readiness {
			continue
		}
		at := now
		// An older time is that of a workload that outlasted the last ready one.
		if s.Readiness == Unready && s.Since != 0 && (!known || s.Since >= b.Known) {
			at = min(now, max(s.Since, b.Complete, b.Floor))
		}
		s.Since = max(at, was.Since+1)
		b.pending = append(b.pending, statusChange{service, s})
		b.statuses[service], b.unsaved.services[service] = s, true
	}
}

func (b *state) forgetVanished(vanished []statusChange, now hop.Time) {
	oldest := now.Add(-keepUnready)
	if len(vanished) > maxVanished {
		slices.SortFunc(vanished, func(a, b statusChange) int { return cmp.Compare(a.Since, b.Since) })
		oldest = max(oldest, vanished[len(vanished)/2].Since+1)
	}
	for _, c := range vanished {
		if c.Since < oldest {
			delete(b.statuses, c.Service)
			b.unsaved.services[c.Service] = true
		}
	}
}

func (v view) readiness(changes []statusChange) []api.Event {
	events := make([]api.Event, len(changes))
	for i, c := range changes {
		events[i] = api.Event{Kind: api.Ready, Time: c.Since.UTC(), Service: v.prefixed(c.Service)}
		if c.Readiness == Unready {
			events[i].Kind = api.Unready
		}
	}
	return events
}
