package control

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// maxLeaseSources bounds the work of each entry, which looks at them all. At the
// bound a new source takes the place of one that has ended, or is refused.
const maxLeaseSources = 4096

// A leaseSource is a named sender of lease events.
type leaseSource struct {
	Name  string
	State api.SourceState
	// Stated is its greatest complete_before, or 0 if it has never stated progress.
	Stated hop.Time
	// Newest is the greatest time that it has sent, in an event or as now.
	Newest   hop.Time
	Progress hop.Time
	// AdvancedAt is state.Served as Progress last rose.
	AdvancedAt time.Duration
}

func (s *leaseSource) holds() bool {
	return s.State == api.SourceActive || s.State == api.SourceDeclared
}

func (c *core) findSource(name string) (int, bool) {
	return slices.BinarySearchFunc(c.Sources, name, func(s leaseSource, name string) int { return cmp.Compare(s.Name, name) })
}

// oldestIdleSource returns the ended or retired source that has mattered least
// recently, or -1.
func (c *core) oldestIdleSource() int {
	oldest := -1
	for i, s := range c.Sources {
		if !s.holds() && (oldest < 0 || s.AdvancedAt < c.Sources[oldest].AdvancedAt) {
			oldest = i
		}
	}
	return oldest
}

func (c *core) checkRoom(name string) *api.Error {
	if _, known := c.findSource(name); known || len(c.Sources) < maxLeaseSources || c.oldestIdleSource() >= 0 {
		return nil
	}
	return api.Errorf(api.CodeInvalid, "source %q is one more than the %d lease sources that a cluster takes; retire some", name, maxLeaseSources)
}

// source returns the named source, newly declared if need be. There must be room.
func (c *core) source(name string) *leaseSource {
	c.sourceList = nil
	i, known := c.findSource(name)
	if !known {
		if len(c.Sources) >= maxLeaseSources {
			idle := c.oldestIdleSource()
			c.Sources = slices.Delete(c.Sources, idle, idle+1)
			i, _ = c.findSource(name)
		}
		c.Sources = slices.Insert(c.Sources, i, leaseSource{Name: name, State: api.SourceDeclared, AdvancedAt: c.Served})
	}
	return &c.Sources[i]
}

func (c *core) changeSource(change api.SourceChange) *api.Error {
	if change.Action == api.Retire {
		if _, known := c.findSource(change.Name); !known {
			return api.Errorf(api.CodeNotFound, "no lease source is named %q", change.Name)
		}
		c.source(change.Name).State = api.SourceRetired
		return nil
	}
	if refusal := c.checkRoom(change.Name); refusal != nil {
		return refusal
	}
	if s := c.source(change.Name); !s.holds() {
		*s = leaseSource{Name: s.Name, State: api.SourceDeclared, AdvancedAt: c.Served}
	}
	return nil
}

// leases applies a request. Its events go in before its progress counts.
func (c *core) leases(r *leaseRequest) result {
	newest, refusal := c.checkTimes(r)
	if refusal = cmp.Or(refusal, c.checkRoom(r.Source)); refusal != nil {
		return result{Refusal: refusal}
	}
	outcome, refusal := c.table.Apply(c.Position, r.Batch, c.FixedBefore)
	if refusal != nil {
		return result{Refusal: refusal}
	}
	c.Overdue = c.Overdue || r.Arrived > c.Clock.Add(outageGap)
	c.Churn.add(max(c.Clock, r.Arrived), outcome)
	c.noteLeases(r, outcome)

	c.noteProgress(c.source(r.Source), r, newest)
	return result{TooLate: outcome.TooLate}
}

// noteProgress records what a request, whose newest time is given, says of its source.
func (c *core) noteProgress(s *leaseSource, r *leaseRequest, newest hop.Time) {
	// A source that had left is back only if it has got further, or a stray repeat of
	// an old request would hold the watermarks for ever. One that was retired for
	// stating no progress must state some.
	further := r.CompleteBefore > s.Stated || newest > s.Newest && (s.Stated == 0 || s.State == api.SourceEnded)
	if further || s.State == api.SourceDeclared {
		s.State = api.SourceActive
	}
	if s.Stated == 0 && r.CompleteBefore > 0 {
		s.Progress = 0 // What was inferred no longer counts.
	}
	s.Stated, s.Newest = max(s.Stated, r.CompleteBefore), max(s.Newest, newest)
	c.raise(s, s.Stated)
	if r.Last && s.State != api.SourceRetired {
		s.State = api.SourceEnded
		if s.Newest > 0 {
			c.raise(s, s.Newest.Window().End())
		}
	}
}

// checkTimes returns the newest time that the request sends, or its refusal.
func (c *core) checkTimes(r *leaseRequest) (hop.Time, *api.Error) {
	limit, newest := r.Arrived.Add(c.Settings.FutureLimit), r.Now
	refuse := func(field string, t hop.Time) *api.Error {
		return api.Errorf(api.CodeFutureTime, "%s %s is over %v ahead of the cluster's clock, which reads %s",
			field, t.UTC().Format(time.RFC3339), c.Settings.FutureLimit, r.Arrived.UTC().Format(time.RFC3339))
	}
	for i := range r.Batch.Events {
		if newest = max(newest, r.Batch.Events[i].Time); r.Batch.Events[i].Time > limit {
			return 0, refuse(fmt.Sprintf("events[%d]: time", i), r.Batch.Events[i].Time)
		}
	}
	switch {
	case r.Now > limit:
		return 0, refuse("now", r.Now)
	case r.CompleteBefore > limit:
		return 0, refuse("complete_before", r.CompleteBefore)
	}
	return newest, nil
}

// noteLeases puts notices on the windows that the request casts doubt on.
func (c *core) noteLeases(r *leaseRequest, o lease.Outcome) {
	if o.Added > 0 {
		c.Notices = c.Notices.with(Notice{Code: LeaseTooLate, Source: r.Source, From: o.Oldest, To: c.FixedBefore})
	}
	if r.Clock == 0 || time.Duration(r.Clock-r.Arrived).Abs() <= c.Settings.ClockTolerance {
		return
	}
	skew := Notice{Code: ClockSkew, Source: r.Source, From: o.Oldest, To: o.Newest + 1}
	if len(r.Batch.Events) == 0 {
		skew.From, skew.To = r.Arrived, r.Arrived+1
	}
	c.Notices = c.Notices.with(skew)
}

func (c *core) raise(s *leaseSource, progress hop.Time) {
	if progress > s.Progress {
		s.Progress, s.AdvancedAt, c.sourceList = progress, c.Served, nil
	}
}

// leasesCompleteBefore infers the sources' progress, unless told not to, and returns
// how far the lease events are complete. Furthest is the furthest flow source.
func (c *core) leasesCompleteBefore(infer bool, furthest hop.Time) hop.Time {
	held, ended := hop.Forever, hop.Time(-1)
	for i := range c.Sources {
		s := &c.Sources[i]
		if infer && s.State == api.SourceActive && s.Stated == 0 {
			c.raise(s, min(s.Newest, c.Clock).Add(-c.Settings.Slack))
		}
		if s.holds() {
			held = min(held, s.Progress)
		} else if s.State == api.SourceEnded {
			ended = max(ended, s.Progress)
		}
	}
	switch {
	case held != hop.Forever:
		return held
	case ended >= 0:
		return max(ended, furthest)
	}
	return 0
}

func (c *core) describeSources() []api.Source {
	list := make([]api.Source, len(c.Sources))
	for i, s := range c.Sources {
		list[i] = api.Source{
			Name: s.Name, Kind: api.LeaseSource, State: s.State, Progress: s.Progress.UTC(),
			Stated: s.Stated != 0, IdleSeconds: (c.Served - s.AdvancedAt).Seconds(),
		}
	}
	return list
}
