package records

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// joinCaptures makes one capture of those that reach into each other's windows. Several nodes
// report one connection, and each sees only a part of how it went.
func joinCaptures(collectors []*collector) {
	type spanned struct {
		*collector
		first, last int64
	}
	all := make([]spanned, len(collectors))
	for i, c := range collectors {
		all[i].collector = c
		all[i].first, all[i].last = c.capture.windows()
	}
	slices.SortStableFunc(all, func(a, b spanned) int { return cmp.Compare(a.first, b.first) })
	for len(all) > 0 {
		into := all[0]
		for all = all[1:]; len(all) > 0 && all[0].first <= into.last; all = all[1:] {
			into.capture.merge(&all[0].capture)
			into.last = max(into.last, all[0].last)
			all[0].capture, all[0].file.JoinedTo = capture{}, into.file.Name
		}
	}
}

func (c *capture) empty() bool { return len(c.connections)+len(c.sockets) == 0 }

// windows returns the numbers of the first and last windows that have an event.
func (c *capture) windows() (first, last int64) {
	first = math.MaxInt64
	for _, conn := range c.connections {
		first, last = min(first, conn.windows[0].first), max(last, conn.windows[len(conn.windows)-1].first)
	}
	for _, e := range c.sockets {
		first, last = min(first, e.Time), max(last, e.Time)
	}
	return first / reportEvery, last / reportEvery
}

func (c *capture) merge(other *capture) {
	c.count(other.Events, other.Lost, other.Skipped)
	for key, conn := range other.connections {
		c.connection(key).merge(conn)
	}
	have := make(map[socketEvent]bool, len(c.sockets))
	for _, e := range c.sockets {
		have[e] = true
	}
	c.sockets = append(c.sockets, slices.DeleteFunc(other.sockets, func(e socketEvent) bool { return have[e] })...)
}

// checkRequests refuses a request body that is in two files. Leaving it out of one would make that
// file's ID depend on the other, and so count its flows twice if it were also imported alone.
func checkRequests(files []*File) error {
	holder := map[batchName]*File{}
	for _, f := range files {
		for name := range f.requests {
			if earlier := holder[name]; earlier != nil && name.seq != 0 && f.SameAs == "" {
				return fmt.Errorf("%s and %s both have the batch of source %q, run %q and seq %d; join them into one file, in which it counts once",
					earlier.Name, f.Name, name.source, name.run, name.seq)
			}
			holder[name] = f
		}
		f.requests = nil
	}
	return nil
}
