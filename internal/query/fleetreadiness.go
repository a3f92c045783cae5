package query

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/outage"
)

// Readiness is not copied, so a region's judge can't tell that a proxy refuses calls because its backend in another region is not ready.
// The regions are asked about just those records before they are ranked.

// ReadinessWanted asks about a service in the windows [Since, Until).
type ReadinessWanted struct {
	_            struct{} `cbor:",toarray"`
	Service      string
	Since, Until hop.Window
}

// Readiness is what a region's own sources say of that.
type Readiness struct {
	_      struct{} `cbor:",toarray"`
	Leased bool
	// Ready counts the windows in which it had a ready workload throughout, and EndsUnready says that the last was none of those.
	Ready       hop.Window
	EndsUnready bool
}

// shareReadiness answers Request.Readiness.
func (e *Engine) shareReadiness(wanted []ReadinessWanted) (*Share, error) {
	view, table := e.state()
	if view == nil {
		return nil, e.NotReady()
	}
	share := &Share{Readiness: make([]Readiness, len(wanted))}
	for i, w := range wanted {
		id, known := table.Service(w.Service)
		found := &share.Readiness[i]
		found.Leased = known && table.HasLeased(id)
		for at, end := max(0, w.Since), min(w.Until, lastTime.Window()); found.Leased && at < end; {
			unready, next := table.UnreadyIn(id, at)
			if found.EndsUnready = unready; !unready {
				found.Ready += min(next, end) - at
			}
			at = next
		}
	}
	return share, nil
}

// readFarReadiness finds which of a reading's refused services were not ready in any region that the calls may have been for.
func (e *Engine) readFarReadiness(r *reading, done func(use func())) {
	var wanted []ReadinessWanted
	var places []int
	for i := 0; r.merged != nil && len(r.merged.replies) > 1 && r.fleet.version >= compat.Second && i < len(r.outages); i++ {
		if o := &r.outages[i]; o.Kind == outage.Refused && !o.Unready {
			wanted, places = append(wanted, ReadinessWanted{Service: o.Service, Since: o.Since, Until: endOfRefusals(o)}), append(places, i)
		}
	}
	if len(wanted) == 0 {
		done(func() {})
		return
	}
	p := r.plan
	e.askRegions(&p, &Request{Question: p.request().Question, Readiness: wanted}, func(replies []reply) {
		done(func() {
			r.miss(lacking(replies))
			r.outages = slices.Clone(r.outages)
			for n, i := range places {
				takeReadiness(&r.outages[i], wanted[n], replies, n)
			}
		})
	})
}

// endOfRefusals returns the window after a record's last bad call.
func endOfRefusals(o *outage.Ranked) hop.Window {
	last := o.Since
	for i := range o.Victims {
		last = max(last, o.Victims[i].LastBad)
	}
	return cmp.Or(o.Until, last+1)
}

// takeReadiness goes by the region of a record's service if its calls were followed there, and otherwise by all that have the service.
func takeReadiness(o *outage.Ranked, wanted ReadinessWanted, replies []reply, n int) {
	all := Readiness{EndsUnready: true}
	for _, reply := range replies {
		if reply.share == nil || n >= len(reply.share.Readiness) || o.Region != o.CountedBy && reply.Name != o.Region {
			continue
		}
		if own := reply.share.Readiness[n]; own.Leased {
			all = Readiness{Leased: true, Ready: max(all.Ready, own.Ready), EndsUnready: all.EndsUnready && own.EndsUnready}
		}
	}
	if all.Leased && all.Ready < wanted.Until-wanted.Since {
		o.Unready, o.UnreadyNow, o.RefusedReady = true, all.EndsUnready && o.Until == 0, int(all.Ready)
	}
}
