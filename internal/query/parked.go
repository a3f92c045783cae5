package query

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/control"
)

// LastKnown stands in for a label in an EdgeFilter, and picks the edges that are last known.
const LastKnown api.Likely = "last_known"

// parking says what is in doubt in the reading's range, and warns of it. It is nil if nothing can be parked there.
func (r *reading) parking(w *warnings) *api.Parking {
	q := &r.question
	if r.view == nil || q.To <= q.Settled || q.Fixed <= q.Settled && !slices.ContainsFunc(r.parts, hasParkedRows) {
		return nil
	}
	p := &api.Parking{Sources: r.passedOver(), FixedBefore: q.FixedBefore().Start().UTC()}
	whose, since := "of "+strings.Join(head(p.Sources, namedSources), ", "), stamp(q.Settled.Start())
	switch {
	case len(p.Sources) == 0:
		whose = "of lease sources that have just come back"
	case len(p.Sources) > namedSources:
		whose += " and others"
	}
	w.add(api.WarnFlowsParked, "Since %s, flows at the addresses %s are parked: they are counted under their last known owners, and confirm nothing. "+
		"Lists of callers and callees mark the rows that have some. All other flows confirm their calls as usual.", since, whose)
	return p
}

// passedOver names the lease sources that are passed over, and may still change flows in the reading's range.
func (r *reading) passedOver() []string {
	names := []string{}
	for _, source := range r.view.Doubts.Sources() {
		if source.Fixed < r.question.To.Start() {
			names = append(names, source.Name)
		}
	}
	return names
}

// hasParkedRows can be true while the watermarks show no parking, since they follow the rows by a moment.
func hasParkedRows(p shard.Part) bool {
	for _, edges := range [...][]shard.Edge{p.Edges, p.Through, p.Relays} {
		for i := range edges {
			if edges[i].Parked > 0 {
				return true
			}
		}
	}
	return slices.ContainsFunc(p.Links, func(l shard.Link) bool { return l.Marks&shard.Parked != 0 })
}

// joinParking returns what is in doubt in either of two regions, whose sources have the same names in both.
func joinParking(a, b *api.Parking) *api.Parking {
	if a == nil || b == nil {
		return cmp.Or(a, b)
	}
	return &api.Parking{Sources: union([][]string{a.Sources, b.Sources}), FixedBefore: slices.MinFunc([]time.Time{a.FixedBefore, b.FixedBefore}, time.Time.Compare)}
}

func parkedFlows(view *control.View) *api.ParkedFlows {
	size := view.Fleet.Parked
	if size.Bytes == 0 && view.Doubts == nil {
		return nil
	}
	overflow, _ := control.FindSetting(control.ParkOverflowSetting)
	p := &api.ParkedFlows{Flows: size.Flows, Bytes: size.Bytes, BudgetBytes: view.ParkBytes(), Overflow: overflow.Format(int64(view.Settings.ParkOverflow))}
	if lasts, growing := view.ParkBudgetLasts(); growing {
		p.LastsSeconds = new(lasts.Truncate(time.Second).Seconds())
	}
	return p
}

func isLastKnown(e *shard.Edge) bool { return e.LastKnown && !e.Confirmed }

// classOf returns what an EdgeFilter knows an unconfirmed edge by.
func (r *reading) classOf(e *shard.Edge) api.Likely {
	if isLastKnown(e) {
		return LastKnown
	}
	return r.likelyEdge(e)
}

// doubtOfUnconfirmed returns that of a call with none of its ways confirmed.
func doubtOfUnconfirmed(ways []shard.Edge) doubt {
	if slices.ContainsFunc(ways, func(e shard.Edge) bool { return e.LastKnown }) {
		return lastKnown
	}
	return unconfirmed
}
