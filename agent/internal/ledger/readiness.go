package ledger

import (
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

// setStatuses adds a change for each service whose readiness is new or has changed. One
// that is not in statuses has no workloads, so it is unready, and is then forgotten.
func (b *book) setStatuses(statuses map[string]status, now hop.Time) {
	for service, was := range b.statuses {
		if _, stays := statuses[service]; stays {
			continue
		}
		if was.Readiness == Ready {
			b.pending = append(b.pending, statusChange{service, status{Unready, max(now, was.Since+1)}})
		}
		delete(b.statuses, service)
		b.unsaved.services[service] = true
	}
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
