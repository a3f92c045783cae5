package query

import (
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// eachGrade passes on the sorted rows by grade that are parts of e.
func eachGrade(rows []shard.Edge, e *shard.Edge, use func(hop.Grade, *shard.Counts)) {
	ways := waysOf(rows, e.Pair)
	for i := range ways {
		if part := &ways[i]; part.Via == e.Via && part.Relay == e.Relay && part.Unresolved == e.Unresolved {
			use(part.Target.Grade(), &part.Counts)
		}
	}
}

// logged describes the requests on an edge or a relay, which have those counts.
func (l *logs) logged(e *shard.Edge, c shard.Counts) api.Logged {
	row := loggedOf(c.Count)
	if c.Flows != 0 {
		row.Sampled = c.Flows - l.lines(e, c).Flows
	}
	return row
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
