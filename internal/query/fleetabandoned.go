package query

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/history"
	"github.com/leasemap/leasemap/internal/outage"
)

// After a failover, a region's judge sees no more calls to the service that failed, and so never sees it recover. Another region's may.

// abandonedAfter is how long such callers must have had no bad call. One that only backs off, as a crashing pod does for up to 5 minutes, keeps its page.
const abandonedAfter = 6 * history.Minute

// endAbandoned ends those of a reading's records whose victims have left, if another region has since seen the same service recover.
func (r *reading) endAbandoned() {
	recovered := map[Place][]*outage.Ranked{}
	for i := range r.outages {
		if o := &r.outages[i]; o.Ending == outage.Recovered {
			recovered[Place{o.Region, o.Service}] = append(recovered[Place{o.Region, o.Service}], o)
		}
	}
	for i := 0; i < len(r.outages) && len(recovered) > 0; i++ {
		o := &r.outages[i]
		until, known := endOfBadCalls(o)
		if known && until+abandonedAfter <= r.question.Settled-r.judgeLag && slices.ContainsFunc(recovered[Place{o.Region, o.Service}], func(other *outage.Ranked) bool {
			return other.CountedBy != o.CountedBy && other.Kind == o.Kind && until <= other.Until && overlaps(o.Since, until, other.Since, other.Until) && hasPortsOf(other, o)
		}) {
			abandon(o, until)
		}
	}
}

// hasPortsOf reports whether a record had bad calls at each port at which another's have yet to be seen to recover.
func hasPortsOf(recovered, o *outage.Ranked) bool {
	var ports []uint16
	for i := range recovered.Victims {
		ports = append(ports, recovered.Victims[i].Ports...)
	}
	return !slices.ContainsFunc(o.Victims, func(v outage.Victim) bool {
		return v.Until == 0 && (len(v.Ports) == 0 && len(ports) > 0 || slices.ContainsFunc(v.Ports, func(port uint16) bool { return !slices.Contains(ports, port) }))
	})
}

func abandon(o *outage.Ranked, until hop.Window) {
	o.Until, o.Ending, o.Grave, o.Held, o.Victims = until, outage.NotSeenToRecover, false, false, slices.Clone(o.Victims)
	for i := range o.Victims {
		o.Victims[i].Until = cmp.Or(o.Victims[i].Until, until)
	}
}

// takeEnds gives a reading's records, which may lack victims, the ends that the whole records have been given.
func (r *reading) takeEnds(whole []outage.Ranked) {
	ends := map[recordKey]hop.Window{}
	for i := range whole {
		for n := 0; whole[i].Until != 0 && whole[i].Closed == 0 && n < len(whole[i].Victims); n++ {
			ends[keyOfRecord(&whole[i], &whole[i].Victims[n])] = whole[i].Until
		}
	}
	if len(ends) == 0 {
		return
	}
	var kept []outage.Ranked // A graph's are shared with other questions.
	for _, o := range r.outages {
		if o.Until == 0 && len(o.Victims) > 0 {
			if until, has := ends[keyOfRecord(&o, &o.Victims[0])]; has && until <= r.question.From {
				continue
			} else if has {
				abandon(&o, until)
			}
		}
		kept = append(kept, o)
	}
	r.outages = kept
}

// endOfBadCalls returns the window after the last bad call of a record that goes on, if its sources have been watching since.
func endOfBadCalls(o *outage.Ranked) (until hop.Window, known bool) {
	if o.Until != 0 || o.UnwatchedSince != 0 || o.Kind == outage.Unrelayed {
		return 0, false
	}
	for i := range o.Victims {
		switch v := &o.Victims[i]; {
		case v.Until != 0:
			until = max(until, v.Until)
		case v.LastBad == 0:
			return 0, false
		default:
			until = max(until, v.LastBad+1)
		}
	}
	return until, until != 0
}
