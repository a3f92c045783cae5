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
	// A pair that calls in bursts had such a pause before, or ended the earlier range in the same way.
	rate, before := end.rate(end.Flows), baseEnd.rate(baseEnd.Flows)
	windows, known := windowsOf(&was.Link, &c.base.question)
	if max(rate, before) < c.factor*min(rate, before) || !known && before == 0 || known && c.pauses(windows, c.r.question.Recent+recentWindows-from) {
		return unchanged, 0
	}
	return judge(more, less, c.factor), rate
}

// windowsOf returns a bit for each window of a question in which a link has flows, unless the range is too long.
func windowsOf(l *shard.Link, q *shard.Question) (windows uint32, known bool) {
	return l.Edge().Windows[0].From(q.From), q.To-q.From <= hop.WindowSetSpan
}

// pauses reports whether a pair, once it had begun, had no flows for so many windows of the earlier range.
func (c *endComparer) pauses(windows uint32, length hop.Window) bool {
	q, idle := &c.base.question, hop.Window(0)
	for i := bits.TrailingZeros32(windows); i < int(q.To-q.From) && idle < length; i++ {
		if idle++; windows>>i&1 != 0 {
			idle = 0
		}
	}
	return idle == length
}
