package records

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
)

// finishCaptures makes one capture of those that reach into each other's windows, or go on with each
// other's handshakes. Several nodes report one connection, and each sees only a part of how it went.
func finishCaptures(all []shelved, opts *Options) (failures []error) {
	slices.SortStableFunc(all, func(a, b shelved) int { return cmp.Compare(a.first, b.first) })
	var left standings
	for len(all) > 0 {
		n, err := fetchGroup(all)
		if err != nil {
			return append(failures, err)
		}
		left.passTo(all[:n])
		failures = append(failures, finishGroup(all[:n], opts))
		clear(all[:n])
		all = all[n:]
	}
	return failures
}

// fetchGroup fetches the first so many captures, which are read as one. It may fetch the next group's too.
func fetchGroup(all []shelved) (n int, err error) {
	for open := (attempts{}); n == 0 || n < len(all) && open.reach(all[n].first); {
		end := n
		for last := all[n].first; end < len(all) && all[end].first/reportEvery <= last/reportEvery; end++ {
			last = max(last, all[end].last)
			if err := all[end].fetch(); err != nil {
				return 0, err
			}
		}
		if n > 0 && !slices.ContainsFunc(all[n:end], open.goOnIn) {
			break
		}
		for ; n < end; n++ {
			open.add(&all[n].capture)
		}
	}
	return n, nil
}

func finishGroup(group []shelved, opts *Options) error {
	if len(group) == 1 {
		return group[0].finish(opts)
	}
	return join(group, opts)
}

// join gives the events of all to the first. If that changes no flow, each keeps its own, and so
// the ID that it has in any company.
func join(group []shelved, opts *Options) error {
	into, apart := group[0], true
	var parts []*File
	var failures []error
	var sum uint64
	var unsure int
	into.rotations = map[int64]int64{}
	for _, c := range group {
		c.capture.noteRotation(into.rotations)
		part, err := c.alone(opts)
		parts, failures = append(parts, part.file), append(failures, err)
		sum, unsure = sum+part.captureSum, unsure+part.capture.doubtful()
		apart = apart && part.file.Flows > 0 && c.file.Flows == 0 && c.file.Missed == Missed{}
		if c != into {
			into.capture.merge(&c.capture)
			c.capture, c.file.JoinedTo = capture{}, into.file.Name
			failures = append(failures, c.finish(opts))
		}
	}
	failures = append(failures, into.finish(opts))
	if !apart || into.capture.doubtful() != unsure || into.captureSum != sum {
		return errors.Join(failures...)
	}
	lastSeen := into.file.LastSeen
	for i, p := range parts {
		f := group[i].file
		f.ID, f.Flows, f.Batches, f.Hubble, f.Missed, f.JoinedTo = p.ID, p.Flows, p.Batches, p.Hubble, p.Missed, ""
		f.Handshakes, f.Pending, f.opened = p.Handshakes, p.Pending, p.opened
		if f.FirstSeen, f.LastSeen = p.FirstSeen, p.LastSeen; p.Hubble.Forwarded > 0 {
			f.LastSeen = lastSeen // What was left out may go on in the later captures.
		}
	}
	return errors.Join(failures...)
}

// noteRotation gives the window in which the capture ends to each of its events that may date a flow,
// unless a capture that ends earlier has an event at that instant.
func (c *capture) noteRotation(rotations map[int64]int64) {
	_, last := c.span()
	note := func(t int64) { rotations[t] = min(last/reportEvery, cmp.Or(rotations[t], math.MaxInt64)) }
	for _, conn := range c.connections {
		for _, a := range conn.windows {
			note(a.first)
			note(a.firstTraffic)
		}
	}
	for _, e := range c.sockets {
		note(e.Time)
	}
}

// alone stages the flows that a capture gives by itself, and leaves it as it was.
func (c *collector) alone(opts *Options) (*collector, error) {
	part := newCollector(c.set, c.file.Name)
	part.capture.connections = map[connectionKey]*connection{}
	part.capture.merge(&c.capture)
	part.addCapture(opts)
	return part, part.seal()
}

func (c *capture) empty() bool { return len(c.connections)+len(c.sockets) == 0 }

// span returns the times of the first and last events that may date a flow.
func (c *capture) span() (first, last int64) {
	first = math.MaxInt64
	for _, conn := range c.connections {
		first, last = min(first, conn.windows[0].first), max(last, conn.windows[len(conn.windows)-1].first)
	}
	for _, e := range c.sockets {
		first, last = min(first, e.Time), max(last, e.Time)
	}
	return first, last
}

func (c *capture) merge(other *capture) {
	c.count(other.Events, other.Lost, other.Skipped)
	for key, conn := range other.connections {
		c.connection(key).merge(conn)
	}
	c.coverage.merge(&other.coverage)
	c.Denied += other.Denied
	c.sockets, c.errors = appendLacking(c.sockets, other.sockets), appendLacking(c.errors, other.errors)
}

// appendLacking appends those of more that were not in all.
func appendLacking[T comparable](all, more []T) []T {
	have := make(map[T]bool, len(all))
	for _, e := range all {
		have[e] = true
	}
	for _, e := range more {
		if !have[e] {
			all = append(all, e)
		}
	}
	return all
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
