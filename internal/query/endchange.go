package query

import (
	"math/bits"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// An endComparer finds the pairs whose rate has changed by the end of a range. An average hides that
// until half of the range has the new rate.
type endComparer struct {
	base, r *reading
	factor  float64
	// ends has the side of the range from each window on, and baseEnd that of the earlier range's recent windows.
	ends    map[hop.Window]side
	baseEnd side
}

func newEndComparer(base, r *reading, factor float64) *endComparer {
	return &endComparer{base, r, factor, map[hop.Window]side{}, endOf(base, base.question.Recent)}
}

// endOf returns the side of a reading from a window to the last that can have flows.
func endOf(r *reading, from hop.Window) side {
	q := &r.question
	if from < shard.RetentionOf(r.view).Fine {
		return sideIn(r, from, q.To)
	}
	return sideIn(r, from, min(q.To, q.Recent+recentWindows))
}

// judge compares a pair's earlier rate with that of its last 30 s, or of all the time since its
// last flow. The difference must be beyond chance, and unlike the pair's own bursts and pauses.
func (c *endComparer) judge(was, is *tally) (v verdict, rate float64) {
	from := c.r.question.Recent
	if was.Flows == 0 || is.Flows == 0 || from <= c.r.question.From {
		return unchanged, 0
	}
	if windows, known := windowsOf(&is.Link, &c.r.question); known {
		from = min(from, c.r.question.From+hop.Window(bits.Len32(windows)))
	}
	if _, has := c.ends[from]; !has {
		c.ends[from] = endOf(c.r, from)
	}
	end, baseEnd := tally{side: c.ends[from]}, tally{side: c.baseEnd}
	if end.Count, baseEnd.Count = is.Recent, was.Recent; end.open {
		end.Open = min(end.Flows, is.Open)
	}
	more, less := busier(was, &end)
	good := more.Flows - more.Failed
	if !exceeds(good, more.side, less.Flows, less.side, c.factor) || !beyondChance(good, more.seconds, less.Flows, less.seconds) {
		return unchanged, 0
	}
	// A pair that calls in bursts ended the earlier range in the same way, or has had such a pause.
	rate, before := end.rate(end.Flows), baseEnd.rate(baseEnd.Flows)
	pause, known := c.longestPause(&was.Link, &is.Link)
	switch v = judgeChange(more, less, c.factor); {
	case before == 0 && !known, max(rate, before) < c.factor*min(rate, before), known && pause >= c.r.question.Recent+recentWindows-from:
		return unchanged, 0
	case !known:
		return min(v, inSettledWindowsToo), rate
	}
	return v, rate
}

// windowsOf returns a bit for each window of a question in which a link has flows, unless the range is too long.
func windowsOf(l *shard.Link, q *shard.Question) (windows uint32, known bool) {
	return l.Edge().Windows[0].From(q.From), q.To-q.From <= hop.WindowSetSpan
}

// longestPause returns the most watched windows in a row without flows, up to a pair's last flow in both ranges.
func (c *endComparer) longestPause(was, is *shard.Link) (longest hop.Window, known bool) {
	q := &c.base.question
	earlier, baseKnown := windowsOf(was, q)
	later, known := windowsOf(is, &c.r.question)
	windows := uint64(later)<<(q.To-q.From) | uint64(earlier)
	if gaps := c.base.unwatched(q.From, q.To); len(gaps) > 0 && gaps[0].from == q.From {
		windows >>= gaps[0].to - q.From
	}
	for ; windows != 0; windows >>= bits.TrailingZeros64(windows) + 1 {
		longest = max(longest, hop.Window(bits.TrailingZeros64(windows)))
	}
	return longest, known && baseKnown
}
