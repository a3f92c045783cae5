package bench

import (
	"slices"
	"sync"
	"time"
)

// A gap is a time in which two regions could not reach each other, or in which one, given twice, did not run.
type gap struct {
	a, b int
	// until is zero while it lasts.
	from, until time.Time
	// slack is how far off its ends may be.
	slack time.Duration
}

func (g *gap) joins(a, b int) bool { return g.a == a && g.b == b || g.a == b && g.b == a }

// A reachLog records an incident's gaps, so that no answer is judged by what the cluster says of itself.
type reachLog struct {
	mu   sync.Mutex
	gaps []*gap
}

// begin records a gap from now until end is called.
func (l *reachLog) begin(a, b int) (end func()) {
	g := &gap{a: a, b: b, from: time.Now()}
	l.add(g)
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		g.until = time.Now()
	}
}

func (l *reachLog) add(g *gap) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.gaps = append(l.gaps, g)
}

func (l *reachLog) has(is func(*gap) bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.ContainsFunc(l.gaps, is)
}

// reaches reports whether a region surely ran throughout a time, in reach of an asking one.
func (l *reachLog) reaches(asking, region int, from, until time.Time) bool {
	return !l.has(func(g *gap) bool {
		return (g.joins(asking, region) || g.joins(region, region)) && g.from.Add(-g.slack).Before(until) && (g.until.IsZero() || g.until.Add(g.slack).After(from))
	})
}

// cutOff reports whether the link between two regions was surely cut throughout a time.
func (l *reachLog) cutOff(asking, region int, from, until time.Time) bool {
	return asking != region && l.has(func(g *gap) bool {
		return g.joins(asking, region) && g.from.Add(g.slack).Before(from) && (g.until.IsZero() || g.until.Add(-g.slack).After(until))
	})
}
