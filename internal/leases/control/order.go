package control

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
)

// An order is what tells a lease source's delayed requests from those that it has sent since.
// A delayed "last" must not end a source that is back, and a delayed heartbeat must not bring
// back one that has ended.
type order struct {
	// Now is the greatest "now" that the source has sent.
	Now hop.Time `cbor:",omitempty"`
	// Unstated says that its last "last" stated no progress, so that an earlier request may state more.
	Unstated bool `cbor:",omitempty"`
	// Runs has the last few, in the order in which they were first heard. Snapshots share it.
	Runs []leaseRun `cbor:",omitempty"`
	// Forgotten is the latest end of those before them.
	Forgotten hop.Time `cbor:",omitempty"`
	// HasEnded says that some "last" has ended it. EndsAt, unless zero, is the uptime at which one
	// that stated less than it had is believed, if nothing else has come by then.
	HasEnded bool          `cbor:",omitempty"`
	EndsAt   time.Duration `cbor:",omitempty"`
	// Clock is the greatest that the source has sent, and EndedClock what that was as it last ended.
	Clock, EndedClock hop.Time `cbor:",omitempty"`
}

// checkOrder refuses a request that would end a source that is back, or bring back one that has ended, if
// nothing tells it from a delayed copy of one from before that end. Nobody awaits the answer to such a copy.
func (s *leaseSource) checkOrder(r *leaseRequest, newest hop.Time, added int) *api.Error {
	var what string
	switch {
	case !s.Order.HasEnded || s.stale() || r.Run != "" || r.inEpoch() || r.EventsOnly || s.isImport():
	case added > 0 || newest > s.Newest || r.CompleteBefore > s.Stated || r.Clock > max(s.Order.EndedClock, hop.At(HeldUpClock)):
	case r.Relist && s.State == api.SourceEnded && (!r.Last || !s.Unlisted): // That one does not bring it back.
		what = "relist, or another cluster's cluster_id,"
	case r.Last && !s.Stopped() && r.CompleteBefore == 0 && r.Now == 0:
		what = "last"
	}
	switch {
	case what == "":
		return nil
	case r.Clock == hop.At(HeldUpClock):
		return api.Errorf(api.CodeUnavailable, "this request was held up on its way; send it again")
	}
	return api.Errorf(api.CodeInvalid, "source %q has ended before, and this %s can't be told from a delayed request of that time; "+
		"name a new run in each request from when the sender starts, or send its clock", s.Name, what)
}

func (o *order) readClock(r *leaseRequest) {
	if r.Clock == hop.At(HeldUpClock) {
		o.Clock = max(o.Clock, r.Arrived)
	}
	o.Clock = max(o.Clock, r.Clock)
}

// knows reports whether a request's run can be placed. One that goes no further than the forgotten runs may be of those.
func (o *order) knows(run string, reach hop.Time) bool {
	return run != "" && (reach == 0 || reach > o.Forgotten || slices.ContainsFunc(o.Runs, func(r leaseRun) bool { return r.Name == run }))
}

// isOver reports whether a request goes no further than its run's end, and so is a delayed one.
func (o *order) isOver(run string, reach hop.Time) bool {
	return slices.ContainsFunc(o.Runs, func(r leaseRun) bool { return r.Name == run && r.EndedAt != 0 && reach <= r.EndedAt })
}

// keptRuns bounds the runs that a source is remembered by.
const keptRuns = 16

// A leaseRun is one life of a sender.
type leaseRun struct {
	Name string
	// EndedAt is the time up to which its "last", or a later run's, made it complete, or 0 before that.
	EndedAt hop.Time `cbor:",omitempty"`
	// LateAt is when it was last heard, if every request of it had a clock that was behind.
	LateAt hop.Time `cbor:",omitempty"`
}

// diedBefore reports whether the run came before one that sent a request at a time, though that one was heard
// first. All that came of this run was delayed, and the other has been at work since.
func (r leaseRun) diedBefore(sentAt hop.Time) bool { return r.LateAt != 0 && r.LateAt <= sentAt }

// hear learns from a request whose newest time is given.
func (c *core) hear(s *leaseSource, r *leaseRequest, newest hop.Time) {
	request := progress.Request{CompleteBefore: r.CompleteBefore, Newest: newest, Unbroken: newest, Last: r.Last}
	if c.replaying() {
		s.HearAsBefore(request, c.Uptime)
		return
	}
	if s.Order.knows(r.Run, max(r.CompleteBefore, newest)) {
		s.placeByRun(&request, r, c.Settings.ClockTolerance)
	} else {
		s.placeByTimes(&request, r, c.Settings.ClockTolerance)
	}
	if s.Order.EndsAt = 0; r.Last && !request.Last && r.Run == "" && !s.Order.HasEnded && s.State == api.SourceActive {
		s.Order.EndsAt = c.Uptime + instanceHold
	}
	former := s.reached()
	if s.Hear(request, c.Uptime); s.Progress == 0 {
		s.Former = former
	}
	s.Order.Now = max(s.Order.Now, r.Now)
	if request.Last && request.Novelty != progress.Repeat {
		s.Order.Unstated, s.Order.HasEnded, s.Order.EndedClock = r.CompleteBefore == 0, true, s.Order.Clock
	}
}

// endQuietSources believes each doubtful "last" that no request has followed.
func (c *core) endQuietSources() {
	for i := range c.Sources {
		if s := &c.Sources[i]; s.Order.EndsAt != 0 && c.Uptime >= s.Order.EndsAt && c.Paused == 0 {
			if s.Order.EndsAt, c.sourceList = 0, nil; s.State == api.SourceActive && !s.stale() {
				s.Hear(progress.Request{Last: true}, c.Uptime)
				s.Order.HasEnded, s.Order.EndedClock = true, s.Order.Clock
			}
		}
	}
}

// placeByTimes says whether a request with no known run is a delayed one, as far as its times show.
func (s *leaseSource) placeByTimes(request *progress.Request, r *leaseRequest, tolerance time.Duration) {
	request.Last = r.Last && !s.Overtaken(r.CompleteBefore) && (r.Now == 0 || r.Now >= s.Order.Now)
	justSent := r.Clock >= r.Arrived.Add(-tolerance)
	if s.State == api.SourceEnded && s.Order.Unstated && !justSent && max(r.CompleteBefore, request.Newest) <= s.Newest {
		request.Novelty = progress.Repeat
	}
}

// placeByRun says whether a request of a run is a delayed one, or the sender's return.
func (s *leaseSource) placeByRun(request *progress.Request, r *leaseRequest, tolerance time.Duration) {
	name, runs, last := r.Run, s.Order.Runs, request.Last
	i := slices.IndexFunc(runs, func(r leaseRun) bool { return r.Name == name })
	var lateAt, sentAt hop.Time
	if offset := time.Duration(r.Clock - r.Arrived); r.Clock != 0 && offset < -tolerance && (i < 0 || runs[i].LateAt != 0) {
		lateAt = r.Arrived
	} else if offset.Abs() <= tolerance && !s.Overtaken(r.CompleteBefore) {
		sentAt = r.Clock
	}
	switch {
	case i < 0:
		if len(runs) == keptRuns {
			s.Order.Forgotten, runs = max(s.Order.Forgotten, runs[0].EndedAt), runs[1:]
		}
		runs = slices.Concat(runs, []leaseRun{{Name: name}})
		i, request.Last = len(runs)-1, last && !s.Overtaken(request.CompleteBefore)
		if last && !request.Last && s.Stopped() {
			request.Novelty = progress.Repeat
		} else if s.State == api.SourceEnded || s.State == api.SourceRetired && strings.HasPrefix(s.Name, api.ImportPrefix) {
			request.Novelty = progress.FirstCopy
		}
	case s.Order.isOver(name, max(request.CompleteBefore, request.Newest)):
		request.Novelty = progress.Repeat
		return
	default:
		request.Last = last && !slices.ContainsFunc(runs[i+1:], func(later leaseRun) bool { return later.EndedAt == 0 && !later.diedBefore(sentAt) })
	}
	var endedAt hop.Time
	if last {
		endedAt = max(s.Stated, request.CompleteBefore, max(s.Newest, request.Newest).Window().End())
	}
	if runs[i].EndedAt != endedAt || runs[i].LateAt != lateAt {
		runs = slices.Clone(runs)
		runs[i].EndedAt, runs[i].LateAt = endedAt, lateAt
		for j := 0; request.Last && j < len(runs); j++ { // Those that died end with it.
			runs[j].EndedAt = cmp.Or(runs[j].EndedAt, endedAt)
		}
	}
	s.Order.Runs = runs
}
