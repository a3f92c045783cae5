package recompute

import (
	"slices"
	"time"
)

// RetirePassedOver is Retire for a source that settling had passed over, with its progress. That ends all
// its leases then, or as they begin if that is later, unless another source has sent their workload too, and has not been retired so since.
func (m *Map) RetirePassedOver(source string, progress time.Time) {
	m.Retire(source, progress, progress)
	for _, h := range m.leases {
		for i := range h.events {
			h.events[i].abandoned = h.events[i].abandoned || h.events[i].source == source
		}
		for _, e := range slices.Clone(h.events) {
			shared := slices.ContainsFunc(h.events, func(o leaseEvent) bool { return !o.release && !o.abandoned && o.Workload == e.Workload })
			if !e.release && e.source == source && !shared {
				end := max(progress.UnixNano(), e.from)
				h.events = append(h.events, leaseEvent{Claim: Claim{Workload: e.Workload}, release: true, time: end, from: end, retired: never, end: never})
			}
		}
	}
}
