package allclear

import (
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/leases/control"
)

// applying is how long an acknowledged lease may take to move its flows, with no warning.
const applying = 5 * time.Second

const (
	flowsLost  = api.WarningCode(control.FlowsLost)
	probeBlind = api.WarningCode(control.ProbeBlind)
)

// A delivery is what became of a batch or a lease event.
type delivery struct {
	acknowledged time.Time
	// late means that its window had closed. Dropped means that its probe restarted before sending
	// it, and then it counts as acknowledged with the next run's first batch, which tells of that.
	late, dropped bool
}

func (d *delivery) inBy(t time.Time) bool {
	return !d.acknowledged.IsZero() && d.acknowledged.Before(t)
}

// A fate has all that could keep one call out of an answer.
type fate struct {
	// batch has the call, or tells of missing it. It is nil if no probe was there yet.
	batch *delivery
	// missed is the warning for why its probe did not see it.
	missed api.WarningCode
	leases [2]*delivery
}

// moving reports whether a lease of one of its ends may be missing from an answer.
func (f *fate) moving(a *api.Coverage) bool {
	return !f.leases[0].inBy(a.AsOf.Add(-applying)) || !f.leases[1].inBy(a.AsOf.Add(-applying))
}

// excuses returns the warnings that are about why an answer may lack the call.
func (f *fate) excuses(a *api.Coverage) []api.WarningCode {
	codes := []api.WarningCode{api.WarnPartial}
	add := func(applies bool, more ...api.WarningCode) {
		if applies {
			codes = append(codes, more...)
		}
	}
	if f.batch == nil {
		return append(codes, api.WarnNotObserved)
	}
	add(f.missed != "", f.missed)
	add(f.batch.dropped, flowsLost)
	add(f.batch.late, api.WarnLateFlows)
	add(!f.batch.inBy(a.AsOf),
		api.WarnStale, api.WarnSourcesBehind, api.WarnSourcesSilent, api.WarnNoFlowSources, api.WarnIngestRefusing, api.WarnRecovering)
	add(f.moving(a), api.WarnStale, api.WarnLeasesPending, api.WarnLeaseSourceBehind, api.WarnNoLeaseSource, api.WarnCorrectionsQueued)
	return codes
}

func acknowledge(sent []*delivery, now time.Time) {
	for _, d := range sent {
		if d.acknowledged.IsZero() {
			d.acknowledged = now
		}
	}
}
