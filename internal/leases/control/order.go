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
	// OverlapsUntil is the uptime until which its runs are taken to be at work together.
	OverlapsUntil time.Duration `cbor:",omitempty"`
	// DoubtedLast is when a "last" that stated less than it had first came, if no other request has come since.
	DoubtedLast hop.Time `cbor:",omitempty"`
}

// followRun records how far a request's run has got by itself, and whether it came after a later run's.
func (c *core) followRun(s *leaseSource, r *leaseRequest, newest hop.Time) {
	i := slices.IndexFunc(s.Order.Runs, func(run leaseRun) bool { return run.Name == r.Run })
	if i < 0 || c.firstClaims() {
		return
	}
	s.Order.Runs = slices.Clone(s.Order.Runs)
	run := &s.Order.Runs[i]
	run.Stated, run.Newest, run.AwaitedUntil = max(run.Stated, r.CompleteBefore), max(run.Newest, newest), c.Uptime+instanceHold
	run.SaidLast = run.SaidLast || r.Last
	if i < len(s.Order.Runs)-1 {
		s.Order.OverlapsUntil = run.AwaitedUntil
	}
}

// owedFrom returns the time from which a run may still owe events whatever its source's progress, or hop.Forever.
//
// Invariant: while a source's runs overlap, none speaks for another. Each holds settling at its own
// progress until it says "last", or has been quiet for instanceHold, as a dead one is.
func (c *core) owedFrom(s *leaseSource) hop.Time {
	from := hop.Forever
	for i := 0; c.Uptime < s.Order.OverlapsUntil && s.State != api.SourceRetired && i < len(s.Order.Runs); i++ {
		if run := &s.Order.Runs[i]; !run.SaidLast && c.Uptime < run.AwaitedUntil {
			from = min(from, cmp.Or(run.Stated, max(0, run.Newest.Add(-c.Settings.Slack))))
		}
	}
	return from
}

// provenAfter is how long after its first request a run must be heard again to count as alive. The requests that
// a dead run has left on their way come together.
const provenAfter = 3 * time.Second

// checkProven refuses a request of a run that may be dead. Such a run is first heard beside another that is at work,
// and with a clock that is behind. A successor whose clock is slow looks the same, but only that sends again.
// So does only the sender of a doubtful "last" that is still there.
//
// Invariant: no "last" ends a run that was first heard after its own, once a request of that run is acknowledged.
func (c *core) checkProven(s *leaseSource, r *leaseRequest) *api.Error {
	if r.Last && r.Run == "" && s.Order.DoubtedLast != 0 && s.Order.EndsAt == 0 && !r.inEpoch() && !r.EventsOnly && !s.stale() {
		return api.Errorf(api.CodeUnavailable, "this last states less than source %q has, so it may be a delayed request; "+
			"send it again in %v, or repeat the latest complete_before in it", s.Name, provenAfter)
	}
	i := slices.IndexFunc(s.Order.Runs, func(run leaseRun) bool { return run.Name == r.Run })
	if i < 0 || c.lateAt(s.Order.Runs, i, r) == 0 || c.firstClaims() || r.inEpoch() || r.EventsOnly || s.stale() {
		return nil
	}
	s.Order.Runs = slices.Clone(s.Order.Runs)
	s.Order.Runs[i].noteRefused(r)
	return api.Errorf(api.CodeUnavailable, "run %q is new and its clock is behind, so this may be a delayed request of a run "+
		"that has died; send it again in %v, or with clock_slow", r.Run, provenAfter)
}

// lateAt returns the LateAt of the run at index i, or of a new one if that is negative, after a request.
func (c *core) lateAt(runs []leaseRun, i int, r *leaseRequest) hop.Time {
	switch {
	case r.Clock == 0 || r.Clock >= r.Arrived.Add(-c.Settings.ClockTolerance) || r.ClockSlow && !c.firstClaims() || i >= 0 && runs[i].LateAt == 0:
	case c.firstClaims(), i < 0 && slices.ContainsFunc(runs, func(other leaseRun) bool { return other.EndedAt == 0 }):
		return r.Arrived
	case i >= 0 && (r.Arrived < runs[i].LateAt.Add(provenAfter) || !runs[i].hasLivedOn(r)):
		return runs[i].LateAt
	}
	return 0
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
	// LateAt is when it was first heard, until it is proven; see checkProven. Release 0.5.0 proved no run, and kept the last time.
	LateAt hop.Time `cbor:",omitempty"`
	// FirstClock and LastClock are those of the first and the last of its requests that were refused meanwhile,
	// and FirstStated and LastStated what those stated. One that was held up has lost its clock, and gives way as the first.
	FirstClock, LastClock   hop.Time `cbor:",omitempty"`
	FirstStated, LastStated hop.Time `cbor:",omitempty"`
	// The rest is from its own requests alone. AwaitedUntil is an uptime.
	Stated, Newest hop.Time      `cbor:",omitempty"`
	SaidLast       bool          `cbor:",omitempty"`
	AwaitedUntil   time.Duration `cbor:",omitempty"`
}

// hasLivedOn reports whether a request's clock allows that the run outlived its refusal, since delays alone can set arrivals apart.
// A retry with its clock unchanged shows nothing either way, and must get through in the end. So must a run at a node that has stalled.
func (r leaseRun) hasLivedOn(req *leaseRequest) bool {
	repeats := func(clock, stated hop.Time) bool {
		return (req.CompleteBefore == stated || clock == hop.At(HeldUpClock)) && time.Duration(req.Clock-clock).Abs() <= readingJitter
	}
	movedOn := r.FirstClock != hop.At(HeldUpClock) && req.Clock >= r.FirstClock.Add(provenAfter)
	return movedOn || repeats(r.FirstClock, r.FirstStated) || repeats(r.LastClock, r.LastStated)
}

func (r *leaseRun) noteRefused(req *leaseRequest) {
	if r.LastClock, r.LastStated = req.Clock, req.CompleteBefore; r.FirstClock <= hop.At(HeldUpClock) {
		r.FirstClock, r.FirstStated = req.Clock, req.CompleteBefore
	}
}

// readingJitter is how far apart two copies of one clock may be, since a node moves each on by the time that its request took to read.
const readingJitter = 100 * time.Millisecond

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
	defer c.followRun(s, r, newest)
	if s.Order.knows(r.Run, max(r.CompleteBefore, newest)) {
		c.placeByRun(s, &request, r)
	} else {
		s.placeByTimes(&request, r, c.Settings.ClockTolerance)
	}
	c.followDoubtfulLast(s, r, r.Last && !request.Last && r.Run == "" && !s.Order.HasEnded && s.State == api.SourceActive)
	former := s.reached()
	if s.Hear(request, c.Uptime); s.Progress == 0 {
		s.Former = former
	}
	s.Order.Now = max(s.Order.Now, r.Now)
	if request.Last && request.Novelty != progress.Repeat {
		s.Order.Unstated, s.Order.HasEnded, s.Order.EndedClock = r.CompleteBefore == 0, true, s.Order.Clock
	}
}

// followDoubtfulLast starts the wait after a "last" that may be a delayed one, once its clock or its being sent again shows that its sender is there.
func (c *core) followDoubtfulLast(s *leaseSource, r *leaseRequest, doubtful bool) {
	o := &s.Order
	switch o.EndsAt = 0; {
	case !doubtful:
		o.DoubtedLast = 0
	case c.firstClaims(), time.Duration(r.Clock-r.Arrived).Abs() <= c.Settings.ClockTolerance, o.DoubtedLast != 0 && r.Arrived >= o.DoubtedLast.Add(provenAfter):
		o.EndsAt = c.Uptime + instanceHold
	default:
		o.DoubtedLast = cmp.Or(o.DoubtedLast, r.Arrived)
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
func (c *core) placeByRun(s *leaseSource, request *progress.Request, r *leaseRequest) {
	name, runs := r.Run, s.Order.Runs
	i := slices.IndexFunc(runs, func(r leaseRun) bool { return r.Name == name })
	lateAt, sentAt := c.lateAt(runs, i, r), hop.Time(0)
	last := request.Last && (lateAt == 0 || c.firstClaims())
	if time.Duration(r.Clock-r.Arrived).Abs() <= c.Settings.ClockTolerance && !s.Overtaken(r.CompleteBefore) {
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
	case lateAt == 0 && !c.firstClaims() && !last && runs[i].EndedAt != 0 && runs[i].LateAt != 0: // It was taken for a dead run, and only its clock was behind.
		request.Novelty = progress.FirstCopy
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
