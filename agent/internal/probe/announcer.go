package probe

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
)

const (
	// noticeWithin is how long a new route may have been in use before the probe reads it.
	noticeWithin = 2 * time.Second
	// repeatEndFor is how long an ended announcement is still sent, in case it was not heard.
	repeatEndFor = 30 * time.Second
	// forwardLead is how much earlier than this machine the opener's may have timed a call.
	forwardLead = 250 * time.Millisecond
	// A forward changes its backend at most once in forwardSteadyFor, as a Service's node
	// port would at every call. It ends when it has had no call for forwardIdle.
	forwardSteadyFor = time.Second
	forwardIdle      = time.Minute
	// restartWithin is how long the addresses of a machine with guests stay announced after
	// its probe stops. Otherwise, at each upgrade, the others would report the guests'
	// masqueraded calls as the machine's own.
	restartWithin = time.Minute
)

// An announcer keeps this probe's own announcements.
type announcer struct {
	scope api.Scope
	// began is when the probe began to watch.
	began time.Time
	// mine has them all, for look-ups.
	mine     directory
	ranges   map[ownRange]api.Announcement
	forwards map[port]*forward
	ended    []api.Announcement
	// version changes whenever any of them does. It starts where no earlier run's did.
	version uint64
	stopped bool
}

type ownRange struct {
	prefix netip.Prefix
	own    bool
}

type forward struct {
	api.Announcement
	used time.Time
}

func newAnnouncer(scope api.Scope, began time.Time) announcer {
	return announcer{
		scope: scope, began: began, mine: newDirectory(), version: uint64(began.UnixMicro()),
		ranges: map[ownRange]api.Announcement{}, forwards: map[port]*forward{},
	}
}

// list returns the announcements to send. Those past the limit are left out, so their
// calls may be reported twice.
func (an *announcer) list() []api.Announcement {
	list := slices.Collect(maps.Values(an.ranges))
	for _, f := range an.forwards {
		list = append(list, f.Announcement)
	}
	list = append(list, an.ended...)
	return list[:min(len(list), api.MaxAnnouncements)]
}

func (an *announcer) start(a api.Announcement) api.Announcement {
	a.Network = an.scope.NetworkOf(a.Range)
	an.mine.put(a)
	an.version++
	return a
}

func (an *announcer) end(a api.Announcement, at time.Time) {
	a.Until = at
	an.mine.put(a)
	an.ended = append(an.ended, a)
	an.version++
}

// setMachine announces the machine's addresses and its guests', and ends all others.
func (an *announcer) setMachine(m *machine, now time.Time) {
	if an.stopped {
		return
	}
	current := map[ownRange]bool{}
	for _, p := range m.own {
		current[ownRange{p, true}] = true
	}
	for _, p := range m.guests {
		current[ownRange{p, false}] = true
	}
	for r, a := range an.ranges {
		if !current[r] {
			an.end(a, now)
			delete(an.ranges, r)
		}
	}
	since := now.Add(-min(noticeWithin, now.Sub(an.began)))
	for r := range current {
		if _, announced := an.ranges[r]; !announced {
			an.ranges[r] = an.start(api.Announcement{Range: r.prefix, Own: r.own, Since: since})
		}
	}
}

// noteForward takes a call to one of the machine's own addresses. If another probe reports
// it, that one needs to know where NAT sent it.
func (an *announcer) noteForward(c *call, reportedElsewhere bool) {
	p, at := port{c.protocol, c.dialled}, c.time().Add(-forwardLead)
	f := an.forwards[p]
	switch {
	case an.stopped, f == nil && (!reportedElsewhere || c.callee == c.dialled):
		return
	case f != nil && (f.Forward.Backend == c.callee || at.Sub(f.Since) < forwardSteadyFor):
		f.used = c.time()
		return
	case f != nil:
		an.end(f.Announcement, at)
	}
	an.forwards[p] = &forward{used: c.time(), Announcement: an.start(api.Announcement{
		Range: api.Range(c.dialled.Addr()), Since: at,
		Forward: api.PortForward{Protocol: c.protocol, Port: c.dialled.Port(), Backend: c.callee, Network: an.scope.NetworkOf(api.Range(c.callee.Addr()))},
	})}
}

func (an *announcer) expire(now time.Time) {
	for p, f := range an.forwards {
		if now.Sub(f.used) > forwardIdle {
			an.end(f.Announcement, now)
			delete(an.forwards, p)
		}
	}
	an.ended = slices.DeleteFunc(an.ended, func(a api.Announcement) bool { return now.Sub(a.Until) > repeatEndFor })
}

// stop hands the calls from now on to the other probes.
func (an *announcer) stop(now time.Time) {
	hasGuests := slices.ContainsFunc(slices.Collect(maps.Keys(an.ranges)), func(r ownRange) bool { return !r.own })
	for r, a := range an.ranges {
		if r.own && hasGuests {
			an.end(a, now.Add(restartWithin))
		} else {
			an.end(a, now)
		}
	}
	for _, f := range an.forwards {
		an.end(f.Announcement, now)
	}
	clear(an.ranges)
	clear(an.forwards)
	an.stopped = true
}
