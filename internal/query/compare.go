package query

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
)

const (
	// minChangedFlows keeps the least out of the changed lists: one flow against three is not news.
	minChangedFlows = 20
	// minExpectedFlows is how many flows a pair must have been due in a range that was only
	// partly watched, for their absence to mean something. Chance then hides 5% of such pairs.
	minExpectedFlows = 3
)

// A side is what one range of a comparison can show.
type side struct {
	// seconds were watched, and settledSeconds of them are in settled windows.
	seconds, settledSeconds float64
	// margin is how many of the seconds may lack flows, as probes were starting or stopping.
	// It is zero if the whole range was watched.
	margin float64
	// open means that a pair may yet gain flows here.
	open bool
	// blind means that a lack of flows shows nothing: some could not be read, or the data stops before a window is over.
	blind bool
}

func sideOf(r *reading) side { return sideIn(r, r.question.From, r.question.To) }

// sideIn returns the side of a reading's windows [from, to).
func sideIn(r *reading, from, to hop.Window) side {
	s := side{seconds: r.watchedSeconds(from, to), settledSeconds: r.watchedSeconds(from, min(to, r.question.FixedBefore()))}
	s.open = r.watchedSeconds(from, min(to, r.complete())) < s.seconds || r.missing != nil
	if s.seconds < time.Duration(min(to.Start(), r.reach())-from.Start()).Seconds() {
		s.margin = hop.WindowLength.Seconds()
	}
	known := max(r.asOf, r.final().Start())
	s.blind = r.missing != nil && !r.comparable || known < min(to.Start(), from.End(), r.now.Add(-staleAfter))
	return s
}

func (s side) rate(flows int64) float64 { return float64(flows) / max(s.seconds, 1) }

func (s side) settled() side { return side{seconds: s.settledSeconds, margin: s.margin} }

// A tally is a pair's flows on one side.
type tally struct {
	shard.Link
	side
}

func (t *tally) settledFlows() int64 { return t.Flows - t.Open }

// settledGood is the least that can have gone through in settled windows.
func (t *tally) settledGood() int64 { return max(0, t.settledFlows()-t.Failed) }

func busier(was, is *tally) (more, less *tally) {
	if is.rate(is.Flows) < was.rate(was.Flows) {
		return was, is
	}
	return is, was
}

// A verdict says how far to trust a change.
type verdict uint8

const (
	unchanged verdict = iota
	inOpenWindows
	inSettledWindowsToo
	certain
)

// judgeChange says whether a pair is much busier in one range than in the other.
//
// Late leases can take any flow out of an open window, and put any number into it. So a
// change is certain only if the busier side's settled flows are enough for it, and the
// other side has no open windows. Failed flows never make a side the busier: they are
// the retries of a caller that is a victim.
func judgeChange(more, less *tally, factor float64) verdict {
	var settled, proven bool
	switch {
	case less.blind:
		return unchanged
	case less.Flows == 0:
		due := less.margin == 0 || more.rate(more.Flows)*(less.seconds-less.margin) >= minExpectedFlows
		proven = due && more.settledFlows() > 0
		settled = proven && less.settledSeconds > 0
	case exceeds(more.Flows-more.Failed, more.side, less.Flows, less.side, factor):
		good := more.settledGood()
		settled = exceeds(good, more.settled(), less.settledFlows(), less.settled(), factor)
		proven = exceeds(good, more.side, less.Flows, less.side, factor) && beyondChance(good, more.seconds, less.Flows, less.seconds)
	default:
		return unchanged
	}
	switch {
	case proven && !less.open:
		return certain
	case settled:
		return inSettledWindowsToo
	}
	return inOpenWindows
}

// exceeds reports whether one count's rate is factor times another's, and is worth a mention.
func exceeds(high int64, highSide side, low int64, lowSide side, factor float64) bool {
	rate, lowSeconds := highSide.rate(high), lowSide.seconds-lowSide.margin
	return lowSeconds > 0 && rate*lowSeconds >= factor*float64(low) && rate*min(highSide.seconds, lowSide.seconds) >= minChangedFlows
}

// beyondChance reports whether two counts are unlikely to come of one rate.
func beyondChance(more int64, moreSeconds float64, less int64, lessSeconds float64) bool {
	return deviations(more, more+less, moreSeconds/(moreSeconds+lessSeconds)) >= conclusive
}

// A difference is one pair in both ranges. It has no flows in a range that lacks it.
type difference struct {
	pair                                 shard.Pair
	flows, baseFlows, failed, baseFailed int64
	provisional, confirmed, inSettled    bool
	likely                               api.Likely
	rate, baseRate                       float64
	endRate                              *float64
	// byRequests says that its counts and rates are of those.
	byRequests bool
	// settled is how many of the flows of both ranges no late lease can move.
	settled int64
}

// pairs yields the edges of each pair in both graphs, and the relays that both compare.
// One that lacks the pair gives a zero.
func pairs(base, r *graph) iter.Seq2[shard.Link, shard.Link] {
	return func(yield func(was, is shard.Link) bool) {
		var earlier, later linkSums
		counts := func(l shard.Link) bool {
			pair := shard.NewPair(l.Caller, l.Callee)
			return isEdge(l) || r.compares(pair) && base.compares(pair)
		}
		for before, now := base.links, r.links; len(before)+len(now) > 0; {
			callee := min(firstCallee(before), firstCallee(now))
			were, are := base.into(callee), r.into(callee)
			before, now = before[len(were):], now[len(are):]
			earlier.add(were, counts)
			later.add(are, counts)
			for _, links := range [...][]shard.Link{are, were} {
				for i := range links {
					if was, is := earlier.take(links[i].Caller), later.take(links[i].Caller); was.Flows+is.Flows > 0 && !yield(was, is) {
						return
					}
				}
			}
		}
	}
}

// linkSums has the links into one callee by caller, who has two if only some of its workloads are gateways.
type linkSums struct{ hop.PerService[shard.Link] }

func (s *linkSums) add(links []shard.Link, counts func(shard.Link) bool) {
	for _, l := range links {
		if sum := s.At(l.Caller); counts(l) {
			l.Count, l.Open, l.Marks = l.Plus(sum.Count), l.Open+sum.Open, l.Marks|sum.Marks
			*sum = l
		}
	}
}

func (s *linkSums) take(caller hop.ServiceID) (l shard.Link) {
	at := s.At(caller)
	l, *at = *at, l
	return l
}

func firstCallee(links []shard.Link) hop.ServiceID {
	if len(links) == 0 {
		return hop.MaxServices
	}
	return links[0].Callee
}

// differences are the pairs that are new, vanished or sharply changed.
type differences struct{ added, vanished, changed []difference }

func (ds *differences) lists() [3]*[]difference {
	return [...]*[]difference{&ds.added, &ds.vanished, &ds.changed}
}

// doubt moves those that are unsure to the doubtful ones, or all if r lacks some data.
func (ds *differences) doubt(doubtful *differences, r *reading, unsure func(*difference) bool) {
	for i, from := range ds.lists() {
		to := doubtful.lists()[i]
		*from = slices.DeleteFunc(*from, func(d difference) bool {
			moves := r.missing != nil || unsure(&d)
			if d.provisional = d.provisional || r.missing != nil; moves {
				*to = append(*to, d)
			}
			return moves
		})
	}
}

// busierOf returns a function that orders two ranges by the rates of a difference.
func busierOf(base, r *graph) func(*difference) (more, less *graph) {
	return func(d *difference) (more, less *graph) {
		if *cmp.Or(d.endRate, &d.rate) < d.baseRate {
			return base, r
		}
		return r, base
	}
}

// compare returns the certain differences and the others. It finds none unless both
// ranges were watched. Passed is from readPassed.
func compare(base, r *graph, passed map[hop.ServiceID]passed, factor float64) (sure, doubtful differences) {
	was, is := tally{side: sideOf(&base.reading)}, tally{side: sideOf(&r.reading)}
	if was.seconds == 0 || is.seconds == 0 {
		return sure, doubtful
	}
	m, ends := r.matcher(), newEndComparer(&base.reading, &r.reading, factor)
	for was.Link, is.Link = range pairs(base, r) {
		more, less := busier(&was, &is)
		v := judgeChange(more, less, factor)
		var endRate *float64
		if atEnd, rate := ends.judge(&was, &is); atEnd == certain || atEnd != unchanged && v != certain {
			v, endRate = max(v, atEnd), new(rate)
		}
		if v == unchanged || !m.path(shard.NewPair(more.Caller, more.Callee), "") {
			continue
		}
		marks := was.Marks | is.Marks
		d := difference{
			pair:  shard.NewPair(more.Caller, more.Callee),
			flows: is.Flows, baseFlows: was.Flows, failed: is.Failed, baseFailed: was.Failed, endRate: endRate, settled: was.settledFlows() + is.settledFlows(),
			rate: is.rate(is.Flows), baseRate: was.rate(was.Flows), byRequests: r.question.Records.Logged(),
			provisional: marks&shard.Provisional != 0 || r.missing != nil, confirmed: marks&shard.Confirmed != 0, inSettled: v >= inSettledWindowsToo,
		}
		lists := &doubtful
		if v == certain && r.missing == nil {
			lists = &sure
		}
		switch {
		case was.Flows == 0 && is.Callee == r.question.Callee && callsAsBefore(passed[is.Caller], was.side, is, factor):
		case was.Flows == 0:
			lists.added = append(lists.added, d)
		case is.Flows == 0:
			d.provisional = d.provisional || r.final() < r.question.To // Its flows may yet come.
			lists.vanished = append(lists.vanished, d)
		default:
			lists.changed = append(lists.changed, d)
		}
	}
	return sure, doubtful
}

// A changeList lays out differences. It has the graphs of the earlier range and of the later.
type changeList struct {
	flows, requests [2]*graph
	end             *ending
	limit           int
}

// list ranks by tier, and then by the difference in rate.
func (l *changeList) list(ds []difference) (list []api.Change) {
	for tier := 0; tier < tiers && (l.limit == 0 || len(list) < l.limit); tier++ {
		n := 0
		for i := range ds {
			if ds[i].tier() == tier {
				ds[i], ds[n] = ds[n], ds[i]
				n++
			}
		}
		list, ds = append(list, l.rank(ds[:n])...), ds[n:]
	}
	return head(list, l.limit)
}

func (l *changeList) rank(ds []difference) []api.Change {
	r := l.flows[1]
	ranks := heaviest(len(ds), l.limit, func(i int) int64 {
		return int64(math.Abs(*cmp.Or(ds[i].endRate, &ds[i].rate)-ds[i].baseRate) * 1e9) // Fine enough for one flow in 30 days.
	}, func(i, j int) int { return r.comparePairs(ds[i].pair, ds[j].pair) })
	list := make([]api.Change, len(ranks))
	for i, rank := range ranks {
		d, c := &ds[rank.row], &list[i]
		was, is := l.requests[0].countOf(d.pair), l.requests[1].countOf(d.pair)
		*c = api.Change{
			Caller: r.names.Name(d.pair.Caller()), Callee: r.names.Name(d.pair.Callee()),
			Flows: d.flows, BaseFlows: d.baseFlows, Failed: d.failed, BaseFailed: d.baseFailed,
			Logged: loggedOf(is), BaseRequests: was.Flows, BaseErrors: was.Failed, ByRequests: d.byRequests, Rate: d.rate, BaseRate: d.baseRate,
			Provisional: d.provisional, Confirmed: d.confirmed, Likely: d.likely, InSettled: d.inSettled, EndRate: d.endRate,
		}
		if !d.byRequests {
			c.Latest = l.end.ofPair(d.pair, d.rate, r)
			continue
		}
		was, is = l.flows[0].countOf(d.pair), r.countOf(d.pair)
		if c.Flows, c.BaseFlows, c.Failed, c.BaseFailed = is.Flows, was.Flows, is.Failed, was.Failed; l.end != nil {
			c.Latest = l.end.requests.ofPair(d.pair, d.rate, l.requests[1])
		}
	}
	return list
}

// conclusive is in standard deviations. Chance gives five to under one pair in a million.
const conclusive = 5

// deviations returns how far some of all trials are from the share p of them, in standard
// deviations, by a G-test. It is negative if they are fewer.
func deviations(some, all int64, p float64) float64 {
	term := func(n int64, share float64) float64 {
		if n <= 0 {
			return 0
		}
		return float64(n) * math.Log(float64(n)/(share*float64(all)))
	}
	g := 2 * (term(some, p) + term(all-some, 1-p))
	return math.Copysign(math.Sqrt(max(g, 0)), float64(some)-p*float64(all))
}
