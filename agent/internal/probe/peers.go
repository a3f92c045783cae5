package probe

import (
	"net/netip"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
)

const (
	// announceWithin is how long another probe needs to notice a change and announce it.
	announceWithin = time.Second
	// longHold is how long a call waits for the cluster's news: several times what a change
	// of leader takes. After that it is judged by what was last heard, so that flows still
	// reach the spool while the cluster is away. A call from this machine needs news only
	// about forwards, so unless it goes to another probed machine it waits shortHold.
	longHold  = 30 * time.Second
	shortHold = 3 * time.Second
	// maxHeld bounds the calls that wait, at about 8 MB. Further ones are judged at once.
	maxHeld = 1 << 16
	// forgetEvery is the time between passes over all announcements.
	forgetEvery = 10 * time.Second
)

// peers decides which calls are this probe's to report. Of the probes that see a call,
// that is the first of:
//
//  1. the one on the opener's machine, which alone sees it before any masquerade;
//  2. one that masquerades it, as later ones take it for that machine's own, and leave it;
//  3. the one on the callee's machine;
//  4. any.
//
// Every probe applies this to the same announcements, as they were at the call's time.
// It is not safe for concurrent use.
type peers struct {
	announcer
	source  string
	machine *machine
	lookup  lookup

	theirs directory
	cursor api.AnnounceCursor
	// posted is the version of this probe's announcements that the cluster has.
	posted uint64
	// heard is a time up to which theirs has all that was announced. It starts at zero.
	heard  time.Time
	forgot time.Time

	held []heldCall
}

type heldCall struct {
	call
	// from is the time, in Unix nanoseconds, whose announcements the call needs.
	from  int64
	brief bool
}

func newPeers(cfg Config, m *machine, l lookup, began time.Time) *peers {
	ps := &peers{announcer: newAnnouncer(cfg.Scope, began), source: cfg.Source, lookup: l, theirs: newDirectory()}
	ps.setMachine(m, began)
	return ps
}

func (ps *peers) setMachine(m *machine, now time.Time) {
	ps.machine = m
	ps.announcer.setMachine(m, now)
}

func (ps *peers) request() api.AnnounceRequest {
	r := api.AnnounceRequest{Source: ps.source, Network: ps.scope.Network, Cursor: ps.cursor}
	if ps.posted != ps.version {
		r.Version, r.Announcements = ps.version, ps.list()
	}
	return r
}

// hear takes the answer to a request that was sent at asked.
func (ps *peers) hear(answer api.AnnounceResponse, asked time.Time) {
	if answer.Restarted {
		// The cluster has yet to hear again from the probes that are cut off from it.
		ps.theirs.endBy(asked.Add(api.AnnouncementLife))
	}
	for _, a := range answer.Announcements {
		// The same IP in another network is another address, and can't be reported from here.
		backend := a.Forward.Backend
		if ps.scope.NetworkOf(a.Range) == a.Network && (!backend.IsValid() || ps.scope.NetworkOf(api.Range(backend.Addr())) == a.Forward.Network) {
			ps.theirs.put(a)
		}
	}
	ps.cursor, ps.posted = answer.Cursor, answer.Version
	if !answer.More && !answer.Gathering {
		ps.heard = asked
	}
}

// outOfTouch reports whether this probe and the others may be going by different
// announcements: it has news that they lack, or its calls are about to stop waiting for theirs.
func (ps *peers) outOfTouch(now time.Time) bool {
	unheard := min(now.Sub(ps.heard), now.Sub(ps.began))
	return ps.posted != ps.version && unheard > shortHold || len(ps.theirs.ranges) > 0 && unheard > longHold-shortHold
}

// forget drops the announcements that no call from complete on needs.
func (ps *peers) forget(complete, now time.Time) {
	if now.Sub(ps.forgot) < forgetEvery {
		return
	}
	ps.forgot = now
	ps.expire(now)
	ps.mine.forget(complete)
	ps.theirs.forget(complete)
}

// A side says whose probe reports an address's calls.
type side int

const (
	unprobed side = iota
	here
	elsewhere
)

// sideOf lets a machine's own address beat a range that holds it. A range that this machine
// is attached to as well is no other's guests: it is a shared link, or one like docker0's,
// which every machine has to itself.
func (ps *peers) sideOf(address netip.AddrPort, nanos int64) side {
	switch ip := address.Addr(); {
	case ps.mine.owns(ip, nanos):
		return here
	case ps.theirs.owns(ip, nanos):
		return elsewhere
	case ps.mine.hosts(ip, nanos, nil):
		return here
	case ps.theirs.hosts(ip, nanos, ps.machine.attached):
		return elsewhere
	}
	return unprobed
}

// hold takes a call that was concluded at now, to be judged once the others have been heard.
func (ps *peers) hold(c call, now time.Time) {
	if ps.machine.wraps(&c) {
		return
	}
	opener := ps.sideOf(c.opener, c.nanos)
	if ps.mine.owns(c.dialled.Addr(), c.nanos) {
		ps.noteForward(&c, opener == elsewhere)
	}
	h := heldCall{call: c, from: c.nanos, brief: opener == here}
	if ps.sideOf(c.callee, c.nanos) == elsewhere && ps.theirs.owns(c.callee.Addr(), c.nanos) {
		h.from, h.brief = now.UnixNano(), false // That machine may be announcing a forward just now.
	}
	ps.held = append(ps.held, h)
}

// release appends the flows of the calls that can be judged now, and are this probe's.
// It also returns how many calls it gave up on, and the time before which none is held.
//
// Until the cluster has been heard once, only calls from this machine can be judged.
// The rest wait while there is room, unless this is the last release.
func (ps *peers) release(dst []api.Flow, now time.Time, last bool) (flows []api.Flow, lost uint64, complete time.Time) {
	complete, excess := now, len(ps.held)-maxHeld
	ps.held = slices.DeleteFunc(ps.held, func(h heldCall) bool {
		from, forced := time.Unix(0, h.from), last || excess > 0
		due := forced || ps.heard.Sub(from) >= announceWithin || now.Sub(from) >= longHold || h.brief && now.Sub(from) >= shortHold
		switch {
		case due && (!ps.heard.IsZero() || ps.sideOf(h.opener, h.nanos) == here):
			if ps.reports(&h.call) {
				dst = append(dst, ps.flowOf(&h.call))
			}
		case forced:
			lost++
		default:
			complete = earlier(complete, h.time())
			return false
		}
		excess--
		return true
	})
	return dst, lost, complete
}

func (ps *peers) reports(c *call) bool {
	if opener := ps.sideOf(c.opener, c.nanos); opener != unprobed {
		return opener == here
	}
	if ps.sideOf(c.callee, c.nanos) != elsewhere {
		return true
	}
	// With no entry the call may have been stopped here, and then no other probe saw it.
	e, found := ps.lookup(ends{c.protocol, c.opener, c.dialled})
	return !found || e.reply.dst.Addr() != c.opener.Addr()
}

// flowOf follows a call through a port that another machine forwards.
func (ps *peers) flowOf(c *call) api.Flow {
	flow := c.flow()
	if backend, found := ps.theirs.backend(port{c.protocol, c.callee}, c.nanos); found && !ps.mine.owns(c.callee.Addr(), c.nanos) {
		flow.Dst = backend
	}
	return flow
}
