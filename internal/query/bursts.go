package query

import (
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

// doubtBursts moves the sure changes that bursts could have given to the doubtful ones.
func (e *Engine) doubtBursts(base, r *reading, sure, doubtful *differences, done func()) {
	var plans []plan
	points := max(base.overTime().question.Points(), r.overTime().question.Points(), 1)
	chunks := slices.Collect(slices.Chunk(sure.changed, max(1, shard.MaxSeriesCells/2/points)))
	for _, ds := range chunks {
		var at ends
		var pairs []shard.Pair
		var relays []shard.Way // A gateway's own calls.
		for _, d := range ds {
			at.add(d.pair)
			pairs, relays = append(pairs, d.pair), append(relays, shard.Way{Pair: d.pair, Relay: true})
		}
		slices.Sort(pairs)
		slices.SortFunc(relays, shard.Way.Compare)
		for _, side := range [...]*reading{base, r} {
			p := side.between(at).during(stretch{side.question.From, max(side.question.From, side.question.Settled)}).overTime() // Late leases must not undo it.
			p.question.Pairs, p.question.Ways = pairs, relays
			plans = append(plans, p)
		}
	}
	was, is, all := sideOf(base).settled(), sideOf(r).settled(), make([]*reading, len(plans))
	e.gather(len(plans), func(i int, finish func()) {
		e.readSeries(plans[i], plans[i].question.Pairs, func(series *reading) {
			all[i] = series
			finish()
		})
	}, func() {
		for _, series := range all {
			r.miss(series.missing)
		}
		sure.changed = nil
		for i, ds := range chunks {
			earlier, later := all[2*i], all[2*i+1]
			for _, d := range ds {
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
				if d.provisional = d.provisional || r.missing != nil; r.missing != nil || v.burst() > maxSteadyBurst && apart < conclusive*math.Sqrt(v.burst()) {
					doubtful.changed = append(doubtful.changed, d)
				} else {
					sure.changed = append(sure.changed, d)
				}
			}
		}
		done()
	})
}

// maxSteadyBurst is the most that a series of independent flows often measures.
const maxSteadyBurst = 1.5

// callSeries returns the flows of a pair's edges, and of its relays.
func (r *reading) callSeries(pair shard.Pair) []int64 {
	flows, _ := r.pairSeries(pair, 1)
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
