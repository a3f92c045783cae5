package main

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"
)

// A span is a kind of trouble during which waits are bounded.
type span string

const (
	slowNode   span = "slow"    // Node was slow, or dead, and is not asked.
	brokenLink span = "link"    // One of Node's links was cut. Every node must serve.
	restarted  span = "restart" // A node was started as it began, while Node was long gone.
	pair       span = "pair"    // One fault followed another. Every node must serve, unless it is Excused.
)

// An excuse is a stretch in which a node had a fault.
type excuse struct {
	Node     string
	From, To time.Time
}

// excuses reports whether a span lets a node off what it did from one time to another.
func (e *entry) excuses(node string, from, to time.Time) bool {
	return node == e.Node && e.Span != brokenLink ||
		slices.ContainsFunc(e.Excused, func(x excuse) bool { return x.Node == node && !to.Before(x.From) && !from.After(x.To) })
}

const (
	newEdgeMostly    = 2 * time.Second // At the 99th percentile.
	newEdgeAlways    = 5 * time.Second
	correctionMostly = 10 * time.Second
	backWithin       = 10 * time.Second
	finalEvery       = 3 * windowLength
)

// checkSpan holds a stretch of trouble to the bounds on waits.
func (c *checker) checkSpan(s *entry, entries []entry) {
	waits, leads := map[wait][]time.Duration{}, map[string]int{}
	var final time.Time
	var stall time.Duration
	advanced := s.Sent
	for i := range entries {
		switch e := &entries[i]; {
		case e.Sent.Before(s.Sent) || e.Sent.After(s.Done):
		case e.Led != "":
			leads[e.Led]++
		case s.excuses(e.Node, e.Sent, e.Done):
		case e.Waited != "":
			waits[e.Waited] = append(waits[e.Waited], e.Done.Sub(e.Sent))
		case e.Question != nil && e.Status == http.StatusOK:
			if stall = max(stall, e.Done.Sub(advanced)); e.Reply.FinalBefore.After(final) {
				final, advanced = e.Reply.FinalBefore, e.Done
			}
		}
	}
	edgeP99, edgeWorst := percentiles(waits[newEdge])
	correctionP99, _ := percentiles(waits[correction])
	figures := fmt.Sprintf("%s for %.0f s: %d new edges took %.2f s at p99 and %.2f s at worst, corrections %.2f s at p99, and finality stood for %.0f s",
		s.Span, s.Done.Sub(s.Sent).Seconds(), len(waits[newEdge]), edgeP99.Seconds(), edgeWorst.Seconds(), correctionP99.Seconds(), stall.Seconds())
	c.figures = append(c.figures, stamp(s.Sent)+" "+figures)

	late := edgeWorst > backWithin
	if s.Span != restarted {
		late = edgeP99 > newEdgeMostly || edgeWorst > newEdgeAlways || correctionP99 > correctionMostly || stall > finalEvery
	}
	if late || len(waits[newEdge]) == 0 || len(waits[correction]) == 0 {
		c.breach("waits", s, "%s", figures)
	}
	// A lead may leave and come back once for each fault, and again after each minute.
	faults := 1
	if s.Span == pair {
		faults = 2
	}
	for log, changes := range leads {
		if changes > 2*(faults+int(s.Done.Sub(s.Sent)/time.Minute)) {
			c.breach("no-storm", s, "the leader of %s changed %d times", log, changes)
		}
	}
	named := slices.ContainsFunc(s.Reply.Troubles, func(trouble string) bool {
		return strings.Contains(trouble, s.MustName) || s.OrName != "" && strings.Contains(trouble, s.OrName)
	})
	if s.MustName != "" && s.Done.Sub(s.Sent) >= backWithin && !named {
		c.breach("trouble-named", s, "status did not name %s: %q", s.MustName, s.Reply.Troubles)
	}
	if s.MustSpare != "" && slices.ContainsFunc(s.Reply.Troubles, func(trouble string) bool { return strings.Contains(trouble, s.MustSpare) }) {
		c.breach("trouble-named", s, "status blamed %s: %q", s.MustSpare, s.Reply.Troubles)
	}
}

func percentiles(waits []time.Duration) (p99, worst time.Duration) {
	if len(waits) == 0 {
		return 0, 0
	}
	slices.Sort(waits)
	return waits[(len(waits)*99+99)/100-1], waits[len(waits)-1]
}
