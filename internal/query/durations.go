package query

import (
	"slices"
	"strings"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/outage"
)

// A row's slow requests are worked out on asking, from its durations. Invariant: a victim of a slow outage is held
// to the bar that the judge held it to, so the two agree. No other path needs the judge: its own requests are usual.

// A grading tells a reading's slow requests and spans from the rest.
type grading struct {
	*reading
	// victims has the bar of each path that a slow outage has hurt.
	victims map[namedPath]hop.Bar
}

type namedPath struct {
	pair shard.Pair
	via  string
}

func (r *reading) grading() grading {
	g := grading{reading: r}
	for i := range r.outages {
		for n, o := 0, &r.outages[i]; o.Kind == outage.Slow && n < len(o.Victims); n++ {
			if g.victims == nil {
				g.victims = map[namedPath]hop.Bar{}
			}
			g.victims[namedPath{r.pairOf(o.Victims[n].Caller, o.Service), o.Victims[n].Via}] = o.Victims[n].Bar
		}
	}
	return g
}

// eachGrade passes on the sorted rows by grade that are parts of e.
func eachGrade(rows []shard.Edge, e *shard.Edge, use func(hop.Grade, *shard.Counts)) {
	ways := waysOf(rows, e.Pair)
	for i := range ways {
		if part := &ways[i]; part.Via == e.Via && part.Relay == e.Relay && part.Unresolved == e.Unresolved {
			use(part.Target.Grade(), &part.Counts)
		}
	}
}

// durationsIn sums such rows, given that e has so many more requests of grade zero.
func durationsIn(rows []shard.Edge, e *shard.Edge, all int64) (d api.Durations) {
	eachGrade(rows, e, func(g hop.Grade, c *shard.Counts) {
		if bucket, timed := g.Bucket(); timed {
			d[bucket] += c.Flows
		}
		all -= c.Flows
	})
	d[0] += max(0, all)
	return d
}

// bar returns the one that an edge's requests, which have some durations, are held to.
func (g grading) bar(e *shard.Edge, own *api.Durations) hop.Bar {
	if bar := g.victims[namedPath{e.Pair, strings.Join(g.via(e.Via), "\n")}]; bar != 0 {
		return bar
	}
	_, service := g.view.Regions.Locate(g.names.Name(e.Pair.Callee()))
	if bar := g.view.Settings.SlowAfter.Of(service); bar != 0 {
		return bar
	}
	usual := durationsIn(g.logs.usual, e, 0)
	if usual[0]+usual.Over(0) < hop.KnownFrom {
		for bucket, n := range own {
			usual[bucket] += n
		}
	}
	return hop.UsualBar(&usual)
}

// graded is what a row has besides its counts of requests. Durations and bar are zero if all were in the first bucket.
type graded struct {
	api.Logged
	recentSlow int64
	durations  api.Durations
	bar        hop.Bar
}

// of describes the requests on an edge or a relay, which have those counts.
func (g grading) of(e *shard.Edge, c shard.Counts) graded {
	row := graded{Logged: loggedOf(c.Count)}
	if c.Flows == 0 {
		return row
	}
	if d := durationsIn(g.logs.graded, e, c.Flows); d.Over(0) > 0 {
		row.durations, row.bar = d, g.bar(e, &d)
		row.Slow = row.bar.Slow(&d)
	}
	eachGrade(g.logs.graded, e, func(grade hop.Grade, c *shard.Counts) {
		if grade.IsSampled() {
			row.Sampled += c.Flows
		}
		if bucket, timed := grade.Bucket(); timed && row.bar != 0 && bucket >= int(row.bar) {
			row.recentSlow += c.Recent.Flows
		}
	})
	return row
}

// describeSlow makes a victim's row that of a slow outage, given the range's requests on its paths.
func (g grading) describeSlow(row *api.Failing, logged []shard.Edge) {
	row.Kind, row.Slow, row.Errors, row.RecentErrors, row.Brief = api.OutageSlow, row.Errors, 0, 0, false
	for i := range logged {
		row.RecentSlow += g.of(&logged[i], logged[i].Counts).recentSlow
	}
}

// lines returns an edge's requests without its spans.
func (l *logs) lines(e *shard.Edge, c shard.Counts) shard.Counts {
	eachGrade(l.graded, e, func(grade hop.Grade, spans *shard.Counts) {
		if grade.IsSampled() {
			c.Count, c.Recent = c.Minus(spans.Count), c.Recent.Minus(spans.Recent)
			c.Provisional, c.Open, c.Parked = c.Provisional-spans.Provisional, c.Open-spans.Open, c.Parked-spans.Parked
		}
	})
	return c
}

// withoutSpans returns the edges or the relays that lines show.
func (l *logs) withoutSpans(rows []shard.Edge) []shard.Edge {
	if !slices.ContainsFunc(l.graded, func(e shard.Edge) bool { return e.Target.Grade().IsSampled() }) {
		return rows
	}
	rows = slices.Clone(rows)
	for i := range rows {
		rows[i].Counts = l.lines(&rows[i], rows[i].Counts)
	}
	return slices.DeleteFunc(rows, func(e shard.Edge) bool { return e.Flows <= 0 })
}
