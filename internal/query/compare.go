package query

import (
	"math"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
)

const (
	// minChangedFlows keeps chance out of the changed list: one flow against three is not news.
	minChangedFlows = 20
	// minExpectedFlows is how many flows a pair must have been due in a range that was only
	// partly watched, for their absence to mean something. Chance then hides 5% of such pairs.
	minExpectedFlows = 3
)

// A stretch is the watched time that some flows are spread over.
type stretch struct {
	seconds float64
	// margin is how many of the seconds may lack flows, as probes were starting or stopping.
	// It is zero if all of the range was watched.
	margin float64
}

func stretchOf(r *reading) stretch {
	q := r.question
	s := stretch{seconds: r.watchedSeconds(q.From, q.To)}
	if s.seconds < time.Duration(min(q.To.Start(), r.reach())-q.From.Start()).Seconds() {
		s.margin = time.Duration(hop.Window(1).Start()).Seconds()
	}
	return s
}

func (s stretch) rate(flows int64) float64 { return float64(flows) / max(s.seconds, 1) }

// A tally is a graph's flows into one callee at a time.
type tally struct {
	*graph
	stretch
	byCaller []shard.Link
}

func newTally(g *graph, services int) tally {
	return tally{g, stretchOf(&g.reading), make([]shard.Link, services)}
}

// turnTo replaces the edges into the callee before with those into this one.
func (t *tally) turnTo(callee hop.ServiceID) {
	if callee > 0 {
		for _, l := range t.into(callee - 1) {
			t.byCaller[l.Caller] = shard.Link{}
		}
	}
	for _, l := range t.into(callee) {
		if isEdge(l) {
			t.byCaller[l.Caller] = l
		}
	}
}

// A side is one range of a comparison: all of it, and its settled windows alone.
type side struct{ all, settled tally }

// open reports whether a pair may yet gain flows on this side.
func (s *side) open() bool { return s.settled.seconds < s.all.seconds }

// A verdict says how far to trust a change.
type verdict uint8

const (
	unchanged verdict = iota
	inOpenWindows
	inSettledWindowsToo
	certain
)

// judge says whether a pair is much busier in one range than in the other.
//
// Late leases can take any flow out of an open window, and put any number into it. So a
// change is certain only if the busier side's settled flows are enough for it, and the
// other side has no open windows. Failed flows never make a side the busier: they are
// the retries of a caller that is a victim.
func judge(more, less *side, caller hop.ServiceID, factor float64) verdict {
	high, settledHigh, low := more.all.byCaller[caller], more.settled.byCaller[caller], less.all.byCaller[caller].Flows
	var settled, proven bool
	switch {
	case low == 0:
		due := less.all.margin == 0 || more.all.rate(settledHigh.Flows)*(less.all.seconds-less.all.margin) >= minExpectedFlows
		proven = due && settledHigh.Flows > 0
		settled = proven && less.settled.seconds > 0
	case exceeds(high, more.all.stretch, low, less.all.stretch, factor):
		settled = exceeds(settledHigh, more.settled.stretch, less.settled.byCaller[caller].Flows, less.settled.stretch, factor)
		proven = exceeds(settledHigh, more.all.stretch, low, less.all.stretch, factor)
	default:
		return unchanged
	}
	switch {
	case proven && !less.open():
		return certain
	case settled:
		return inSettledWindowsToo
	}
	return inOpenWindows
}

// exceeds reports whether a link's good flows come factor times as fast as some others,
// and not by chance.
func exceeds(high shard.Link, highIn stretch, low int64, lowIn stretch, factor float64) bool {
	rate, lowSeconds := highIn.rate(high.Flows-high.Failed), lowIn.seconds-lowIn.margin
	return lowSeconds > 0 && rate*lowSeconds >= factor*float64(low) && rate*min(highIn.seconds, lowIn.seconds) >= minChangedFlows
}

// A difference is one pair in both ranges. It has no flows in a range that lacks it.
type difference struct {
	pair                                 shard.Pair
	flows, baseFlows, failed, baseFailed int64
	provisional, confirmed, inSettled    bool
}

// differences are the pairs that are new, vanished or sharply changed.
type differences struct{ added, vanished, changed []difference }

// A comparison sorts the pairs of two ranges.
type comparison struct {
	was, is        side
	factor         float64
	sure, doubtful differences
}

// run finds no differences unless both ranges were watched.
func (c *comparison) run() {
	was, is := &c.was.all, &c.is.all
	if was.seconds == 0 || is.seconds == 0 {
		return
	}
	for callee := range hop.ServiceID(len(is.byCaller)) {
		for _, t := range [...]*tally{was, is, &c.was.settled, &c.is.settled} {
			t.turnTo(callee)
		}
		for _, l := range is.into(callee) {
			if isEdge(l) {
				c.sort(l.Caller, callee)
			}
		}
		for _, l := range was.into(callee) {
			if isEdge(l) && is.byCaller[l.Caller].Flows == 0 {
				c.sort(l.Caller, callee)
			}
		}
	}
}

func (c *comparison) sort(caller, callee hop.ServiceID) {
	r, was, is := c.is.all.graph, c.was.all.byCaller[caller], c.is.all.byCaller[caller]
	more, less := &c.is, &c.was
	if c.is.all.rate(is.Flows) < c.was.all.rate(was.Flows) {
		more, less = less, more
	}
	v := judge(more, less, caller, c.factor)
	if v == unchanged {
		return
	}
	marks := was.Marks | is.Marks
	d := difference{
		pair: shard.NewPair(caller, callee), flows: is.Flows, baseFlows: was.Flows, failed: is.Failed, baseFailed: was.Failed,
		provisional: marks&shard.Provisional != 0 || r.missing != nil, confirmed: marks&shard.Confirmed != 0, inSettled: v >= inSettledWindowsToo,
	}
	lists := &c.doubtful
	if v == certain && r.missing == nil {
		lists = &c.sure
	}
	switch {
	case was.Flows == 0:
		lists.added = append(lists.added, d)
	case is.Flows == 0:
		d.provisional = d.provisional || r.final() < r.question.To // Its flows may yet come.
		lists.vanished = append(lists.vanished, d)
	default:
		lists.changed = append(lists.changed, d)
	}
}

// listChanges ranks by the difference in rate. Those that settled windows show come first,
// so that a redeploy's ghosts can't push them past the limit.
func (r *reading) listChanges(ds []difference, was, is stretch, limit int) []api.Change {
	settled := 0
	for i := range ds {
		if ds[i].inSettled {
			ds[i], ds[settled] = ds[settled], ds[i]
			settled++
		}
	}
	return head(append(r.rankChanges(ds[:settled], was, is, limit), r.rankChanges(ds[settled:], was, is, limit)...), limit)
}

func (r *reading) rankChanges(ds []difference, was, is stretch, limit int) []api.Change {
	ranks := heaviest(len(ds), limit, func(i int) int64 {
		return int64(math.Abs(is.rate(ds[i].flows)-was.rate(ds[i].baseFlows)) * 1e9) // Fine enough for one flow in 30 days.
	}, func(i, j int) int { return r.comparePairs(ds[i].pair, ds[j].pair) })
	list := make([]api.Change, len(ranks))
	for i, rank := range ranks {
		d := &ds[rank.row]
		list[i] = api.Change{
			Caller: r.names[d.pair.Caller()], Callee: r.names[d.pair.Callee()],
			Flows: d.flows, BaseFlows: d.baseFlows, Failed: d.failed, BaseFailed: d.baseFailed, Rate: is.rate(d.flows), BaseRate: was.rate(d.baseFlows),
			Provisional: d.provisional, Confirmed: d.confirmed, InSettled: d.inSettled,
		}
	}
	return list
}
