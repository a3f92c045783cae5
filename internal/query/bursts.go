package query

import (
	"cmp"
	"math"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// The test of chance takes flows to be independent, and those of a burst are not. So a rise or a fall
// stays sure only if it is also beyond the pair's own variation from one point of its series to the next.

// A variation is how much some series vary. Successive differences measure it, so one lasting step adds little.
type variation struct{ squares, flows float64 }

// add takes a series from its first flow to its last.
func (v *variation) add(series []int64) {
	for len(series) > 0 && series[len(series)-1] == 0 {
		series = series[:len(series)-1]
	}
	for i := slices.IndexFunc(series, func(n int64) bool { return n > 0 }) + 1; i < len(series); i++ {
		step := float64(series[i] - series[i-1])
		v.squares, v.flows = v.squares+step*step, v.flows+float64(series[i]+series[i-1])
	}
}

// burst returns about how many flows come at a time. It is 1 for independent flows.
func (v variation) burst() float64 { return max(1, v.squares/max(1, v.flows)) }

// One round reads roundCells points of each range from every shard, and a comparison has up to maxRounds, one after the other.
const roundCells, maxRounds = shard.MaxSeriesCells / 4, 16

// doubtBursts moves the sure changes that bursts could have given to the doubtful ones. If they are too many to check, so go the smallest.
func (e *Engine) doubtBursts(base, r *reading, sure, doubtful *differences, done func()) {
	points := max(base.overTime().question.Points(), r.overTime().question.Points(), 1)
	size, unchecked := max(1, roundCells/2/points), sure.changed
	if len(unchecked) > maxRounds*size {
		slices.SortFunc(unchecked, func(a, b difference) int {
			return cmp.Or(cmp.Compare(b.flows+b.baseFlows, a.flows+a.baseFlows), r.comparePairs(a.pair, b.pair))
		})
	}
	sure.changed = nil
	var round func(left int)
	round = func(left int) {
		if len(unchecked) == 0 || left == 0 || r.missing != nil || !r.goesOn() {
			doubtful.changed = append(doubtful.changed, unchecked...)
			done()
			return
		}
		ds := head(unchecked, size)
		unchecked = unchecked[len(ds):]
		e.readCallSeries(base, r, ds, func(earlier, later *reading) {
			was, is := sideOf(base).settled(), sideOf(r).settled()
			for _, d := range ds {
				if d.provisional = d.provisional || r.missing != nil; r.missing != nil || d.mayBeBursts(earlier, later, was, is) {
					doubtful.changed = append(doubtful.changed, d)
				} else {
					sure.changed = append(sure.changed, d)
				}
			}
			round(left - 1)
		})
	}
	round(maxRounds)
}

// readCallSeries passes on the series of some pairs in the settled windows of both ranges. Late leases must not undo a sure change.
func (e *Engine) readCallSeries(base, r *reading, ds []difference, done func(earlier, later *reading)) {
	var at ends
	var pairs []shard.Pair
	var relays []shard.PairPath // A gateway's own calls.
	for _, d := range ds {
		at.add(d.pair)
		pairs, relays = append(pairs, d.pair), append(relays, shard.PairPath{Pair: d.pair, Relay: true})
	}
	slices.SortFunc(relays, shard.PairPath.Compare)
	sides := [...]*reading{base, r}
	e.gather(len(sides), func(i int, finish func()) {
		q := &sides[i].question
		p := sides[i].between(at).during(windowInterval{q.From, max(q.From, q.Settled)})
		if p.withRelays = true; p.fleet == nil {
			p.question.Ways = relays
		}
		e.readSeries(p, pairs, func(series *reading) {
			sides[i] = series
			finish()
		})
	}, func() {
		r.miss(cmp.Or(sides[0].missing, sides[1].missing))
		done(sides[0], sides[1])
	})
}

// mayBeBursts reports whether a change is within its pair's own variation, given the series and the settled sides.
func (d *difference) mayBeBursts(earlier, later *reading, was, is side) bool {
	var v variation
	before, now := earlier.callSeries(d.pair), later.callSeries(d.pair)
	flows, seconds := sumOf(now), is.seconds
	if v.add(before); d.endRate == nil {
		v.add(now)
	} else {
		seconds = max(api.RecentSpan.Seconds(), later.secondsSinceLast(d.pair))
		flows = int64(*d.endRate * seconds)
	}
	apart := math.Abs(deviations(flows, flows+sumOf(before), seconds/(seconds+was.seconds)))
	return v.burst() > maxSteadyBurst && apart < conclusive*math.Sqrt(v.burst())
}

// maxSteadyBurst is the most that a series of independent flows often measures.
const maxSteadyBurst = 1.5

// callSeries returns the flows of a pair's edges, and of its relays if the reading asked for those.
func (r *reading) callSeries(pair shard.Pair) []int64 {
	flows, _ := r.pairSeries(pair, 1)
	if len(r.question.Ways) == 0 {
		return flows
	}
	at, _ := slices.BinarySearch(r.question.Pairs, pair)
	n := r.question.Points()
	relays, _ := r.sumPoints(1, func(p *shard.Part) []hop.Count { return p.PairPoints[(len(r.question.Pairs)+at)*n:][:n] })
	for i := range flows {
		flows[i] += relays[i]
	}
	return flows
}

// secondsSinceLast returns how much of the reading's range was watched after a pair's last flow.
func (r *reading) secondsSinceLast(pair shard.Pair) float64 {
	for i, flows := range slices.Backward(r.callSeries(pair)) {
		if _, end := r.question.Point(i); flows > 0 {
			return r.watchedSeconds(end, r.question.To)
		}
	}
	return 0
}
