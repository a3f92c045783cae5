package probe

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/wait"
	"github.com/leasemap/leasemap/internal/ingest/probed"
)

const (
	// maxHeld bounds the calls that wait, at about 15 MB. They wait some 10 s. Further ones are abandoned.
	maxHeld = 1 << 17
	// holdFor is how long a call waits for another probe, while the cluster answers.
	holdFor = time.Minute
	// maxSockets bounds those whose calls may yet be checked, at about 5 MB.
	maxSockets = 1 << 16
	// rememberFor is how much longer than other sockets a port, or a machine's socket, is known after its last call.
	rememberFor = 15 * time.Minute
)

// A follower finds where a call led that this machine made to another's published port. Only this
// machine knows who is behind its masquerade, and only that one knows the backend, so its
// publisher tells the cluster, and the call waits here until the cluster can say.
//
// Few calls wait. None does whose socket is known not to be forwarded. Of the rest, those wait whose
// port number is new to this probe or is forwarded on some machine, and those that leave as this
// machine's own. If a call that did not wait turns out to have been forwarded, its window gets a
// notice. It is safe for concurrent use.
type follower struct {
	scope api.Scope
	reach time.Duration // As a publisher's.
	// woken has a token while there is cause to ask.
	woken chan struct{}

	mu      sync.Mutex
	ports   map[uint16]*port
	sockets map[socketKey]callee
	// held has the calls that wait. Those that have been released or lost count in heldFrom, which
	// is the earliest time, until they are taken.
	held     []call
	heldFrom int64
	released []api.Flow
	lost     uint64
	// behindOthers says that calls may be waiting for other probes, and not only for time to pass.
	behindOthers bool
	// digest is that of the fleet's published ports as ports last had them, and every the time between an audit's queries.
	digest uint32
	every  time.Duration
	// away says that the last query had no answer, and returned is when such a spell last ended.
	away     bool
	returned time.Time
	hidden   hidden
}

type port struct {
	// called is its last call's time, and unchecked has the calls for which sockets had no room.
	called    int64
	unchecked period
	// published stays set, since a port is no longer forwarded while its service has no pods.
	known, published bool
}

type socketKey struct {
	key
	port uint16
}

func socketKeyOf(s netip.AddrPort) socketKey { return socketKey{keyOf(s.Addr()), s.Port()} }

type callee struct {
	// called is its last call's time, and unchecked has the calls that were reported as dialled.
	called    int64
	unchecked period
	// waits says that a call to it is held, and direct that one got through and was not forwarded.
	waits, direct, forwarded bool
	// likely says that it is probably a machine's. Those are few, and last, where pods come and go.
	likely bool
}

func newFollower(cfg Config) *follower {
	return &follower{
		scope: cfg.Scope, reach: cfg.Sweep + skew, woken: make(chan struct{}, 1), every: probed.MinEvery,
		ports: map[uint16]*port{}, sockets: map[socketKey]callee{},
	}
}

// hold takes a call to another probed machine or its guests, and reports whether it has taken that over.
// It asks isLikely once for each socket.
func (f *follower) hold(c *call, isLikely func() bool) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	p, at := f.ports[c.callee.Port()], socketKeyOf(c.callee)
	if p == nil {
		p = &port{}
		f.ports[c.callee.Port()] = p
	}
	s, found := f.sockets[at]
	p.called, s.called = max(p.called, c.nanos), max(s.called, c.nanos)
	if !found && len(f.sockets) >= maxSockets {
		p.unchecked = p.unchecked.with(period{c.nanos, c.nanos})
		return false
	}
	s.likely = s.likely || !found && isLikely()
	waits := !p.known || s.forwarded || !s.direct && (p.published || s.likely || s.waits)
	switch {
	case !waits:
		s.unchecked = s.unchecked.with(period{c.nanos, c.nanos})
	case len(f.held) >= maxHeld:
		f.abandon(c, &s)
	default:
		if len(f.held) == 0 {
			signal(f.woken)
		}
		s.waits, f.held, f.heldFrom = true, append(f.held, *c), min(c.nanos, cmp.Or(f.heldFrom, c.nanos))
	}
	f.sockets[at] = s
	return waits
}

// abandon concludes a call whose way is not known. One that got through a port that has been
// forwarded is lost, since an edge to the machine would be false.
func (f *follower) abandon(c *call, s *callee) {
	if s.forwarded && !c.failed {
		f.lost++
		return
	}
	s.unchecked, f.released = s.unchecked.with(period{c.nanos, c.nanos}), append(f.released, c.flow())
}

// take appends the flows of the calls that have been released. It returns how many were lost, and
// how far progress may then go towards limit.
func (f *follower) take(dst []api.Flow, limit time.Time) (_ []api.Flow, lost uint64, _ time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if lost = f.lost; lost > 0 || len(f.released) > 0 {
		dst, f.released, f.lost, f.heldFrom = append(dst, f.released...), nil, 0, 0
		for i := range f.held {
			f.heldFrom = min(f.held[i].nanos, cmp.Or(f.heldFrom, math.MaxInt64))
		}
	}
	if f.heldFrom != 0 {
		limit = earlier(limit, time.Unix(0, f.heldFrom))
	}
	return dst, lost, limit
}

// waiting reports whether calls are held, and whether the cluster answers.
func (f *follower) waiting() (held, answered bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.heldFrom != 0, !f.away
}

// waitsForOthers reports whether this probe's progress waits for others, which may in turn be waiting for it.
func (f *follower) waitsForOthers() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.behindOthers
}

// giveUp abandons every call, with no check to come.
func (f *follower) giveUp() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for i := range f.held {
		c := &f.held[i]
		s := f.sockets[socketKeyOf(c.callee)]
		f.abandon(c, &s)
		f.hidden.note(c.callee, "this probe stopped before it could learn where that port leads")
	}
	f.held = nil
}

func (f *follower) blindness(progress time.Time) string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.hidden.at(progress)
}

// hear takes an answer to the audit, whose queries cost less. It has the follower ask if there is something to check.
func (f *follower) hear(digest uint32, every time.Duration, forgetBefore int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.every = every
	due := digest != f.digest && len(f.ports) > 0
	if due || f.away {
		forgetBefore = 0
	} else {
		maps.DeleteFunc(f.ports, func(_ uint16, p *port) bool {
			if p.unchecked.last < forgetBefore {
				p.unchecked = period{}
			}
			return len(f.held) == 0 && p.called < forgetBefore-int64(rememberFor)
		})
	}
	for at, s := range f.sockets {
		p, before := f.ports[at.port], forgetBefore
		if s.likely || s.forwarded {
			before -= int64(rememberFor)
		}
		switch {
		case p == nil || !s.waits && s.called < before:
			delete(f.sockets, at)
		case f.needsCheck(p, s):
			due = true
		}
	}
	if due {
		signal(f.woken)
	}
}

func (f *follower) needsCheck(p *port, s callee) bool {
	return s.unchecked != period{} && (p.published || !p.known || s.forwarded)
}

// run asks whenever there is cause, until ctx ends. It tells missed of the calls that were reported wrongly.
func (f *follower) run(ctx context.Context, cluster Cluster, log *slog.Logger, missed func(period, string)) {
	var (
		again bool
		err   error
	)
	for {
		if !again {
			select {
			case <-ctx.Done():
				return
			case <-f.woken:
			}
		}
		if !wait.For(ctx, f.pause(again)) {
			return
		}
		unsignal(f.woken)
		failing := err != nil
		if again, err = f.ask(ctx, cluster, missed); err != nil && !failing && ctx.Err() == nil {
			log.Warn("can't ask where published ports lead, so their calls wait", "reason", err)
		}
	}
}

// pause returns the time until the next query. The cluster knows nothing of a call for a round.
// Probes that start together, or that find the cluster in trouble, must not add to that.
func (f *follower) pause(again bool) time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch round := probed.Round(f.every); {
	case f.away || time.Since(f.returned) < returnWithin && !f.behindOthers:
		return probed.MinEvery/2 + rand.N(probed.MinEvery)
	case again:
		return round
	default:
		return round + rand.N(round)
	}
}

// ask makes one query, and reports whether another must follow.
func (f *follower) ask(ctx context.Context, cluster Cluster, missed func(period, string)) (again bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	began := time.Now()
	q, whole := f.query(began)
	answer, err := cluster.Forwards(ctx, q)
	if err == nil && answer.Stale {
		err = errors.New("the nodes can't read what the probes have said")
	}

	f.mu.Lock()
	defer f.mu.Unlock()
	if f.away {
		f.returned = began
	}
	if f.away = err != nil; f.away {
		return true, err
	}
	if whole {
		f.digest = answer.PublishedDigest
	}
	for _, number := range answer.Published {
		if p := f.ports[number]; p != nil {
			again, p.published = again || !p.published, true
			if p.unchecked != (period{}) {
				missed(p.unchecked, fmt.Sprintf("it called more sockets than it could check, and port %d is forwarded on some machine", number))
				p.unchecked = period{}
			}
		}
	}
	// A machine that had begun by then, or had begun again, would be in the answer.
	described := began.Add(-seconds(answer.AgeSeconds) - stateWithin)
	if began.Sub(f.returned) < returnWithin {
		described = time.Time{}
	}
	heard := make(map[netip.AddrPort]*api.MachineSocket, len(q.Sockets))
	for _, socket := range q.Sockets {
		heard[socket] = &api.MachineSocket{Socket: socket, Through: described.Add(resendWithin)}
	}
	for i := range answer.Sockets {
		if s := &answer.Sockets[i]; heard[s.Socket] != nil {
			if slices.ContainsFunc(s.Unseen, func(u api.Unseen) bool { return u.Until.IsZero() }) && s.Through.Before(described) {
				s.Through = described
			}
			heard[s.Socket] = s
		}
	}
	for _, h := range heard {
		f.check(h, missed)
	}
	f.release(heard, began)
	f.behindOthers = len(f.held) > 0 && len(answer.Sockets) > 0
	return again || len(f.held) > 0, nil
}

// query asks about as much as fits, and reports whether that is all the ports.
func (f *follower) query(now time.Time) (q *api.ForwardsQuery, whole bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	q = &api.ForwardsQuery{Scope: f.scope, Ports: slices.Collect(maps.Keys(f.ports))}
	q.Ports, whole = q.Ports[:min(len(q.Ports), api.MaxForwardsAsked)], len(q.Ports) <= api.MaxForwardsAsked
	since := min(cmp.Or(f.heldFrom, math.MaxInt64), now.Add(-f.reach).UnixNano())
	for at, s := range f.sockets {
		if len(q.Sockets) < api.MaxForwardsAsked && (s.waits || f.needsCheck(f.ports[at.port], s)) {
			q.Sockets, since = append(q.Sockets, netip.AddrPortFrom(at.addr(), at.port)), min(since, cmp.Or(s.unchecked.first, since))
		}
	}
	q.Since = time.Unix(0, since).Add(-f.reach)
	return q, whole
}

// check judges the calls to a socket that were reported as dialled.
func (f *follower) check(h *api.MachineSocket, missed func(period, string)) {
	at := socketKeyOf(h.Socket)
	s, found := f.sockets[at]
	if !found {
		return
	}
	for _, w := range h.Forwards {
		if w.Backend == h.Socket {
			continue
		}
		s.forwarded, f.ports[at.port].published = true, true
		if wrong := (period{max(s.unchecked.first, w.First.Add(-skew).UnixNano()), min(s.unchecked.last, w.Last.Add(skew).UnixNano())}); wrong.first <= wrong.last {
			missed(wrong, fmt.Sprintf("some calls to %s show as ending there, since this probe learned too late that the port is forwarded", h.Socket))
		}
	}
	if through := h.Through.Add(-resendWithin); through.After(time.Unix(0, s.unchecked.last)) {
		s.unchecked = period{}
	} else if through.After(time.Unix(0, s.unchecked.first)) {
		s.unchecked.first = through.UnixNano()
	}
	s.waits = false // Unless release keeps a call.
	f.sockets[at] = s
}

// release concludes the calls whose way is known, and those that have waited too long.
func (f *follower) release(heard map[netip.AddrPort]*api.MachineSocket, now time.Time) {
	overdue := now.Add(-holdFor)
	f.held = slices.DeleteFunc(f.held, func(c call) bool {
		at, h := socketKeyOf(c.callee), heard[c.callee]
		s, p := f.sockets[at], f.ports[at.port]
		backend, way := f.follow(&c, h)
		down := c.failed && h != nil && h.Quiet // People need to see that soon.
		waits := way == awaited && !down && (c.time().After(overdue) || f.returned.After(overdue))
		switch {
		case waits:
			s.waits = true
		case way == awaited:
			f.abandon(&c, &s)
		case way == unseen:
			if f.abandon(&c, &s); p.published {
				f.hidden.note(c.callee, "that machine's probe was not running, or has forgotten where it led")
			}
		case way == forwarded && backend.IsValid():
			c.callee, p.known = backend, true
			f.released = append(f.released, c.flow())
		case way == forwarded:
			f.hidden.note(c.callee, "it leads into a network that is not this machine's")
			f.released = append(f.released, c.flow())
		default:
			if !c.failed { // One that failed may be to a port whose container has yet to start.
				s.direct, p.known = true, true
			}
			f.released = append(f.released, c.flow())
		}
		f.sockets[at] = s
		return !waits
	})
	if len(f.held) == 0 {
		f.held = nil
	}
}

// A way is what is known of where a call went.
type way int

const (
	awaited way = iota
	unseen
	direct
	forwarded
)

// follow goes by the forward that is nearest in time to a call.
func (f *follower) follow(c *call, h *api.MachineSocket) (backend netip.AddrPort, _ way) {
	if h == nil {
		return backend, awaited
	}
	at, before, after := c.time(), f.reach, resendWithin
	if c.failed && c.protocol == protoTCP { // It may never have arrived.
		before, after = skew, skew
	}
	found, nearest := direct, time.Duration(math.MaxInt64)
	for _, w := range h.Forwards {
		early, late := at.Sub(w.Last), w.First.Sub(at)
		if off := max(early, late, 0); w.Protocol == c.protocol && early <= before && late <= after && off < nearest {
			backend, found, nearest = w.Backend, forwarded, off
		}
	}
	switch {
	case !h.Through.After(at.Add(min(nearest, after))):
		return backend, awaited
	case slices.ContainsFunc(h.Unseen, func(u api.Unseen) bool { return !at.Before(u.From) && (u.Until.IsZero() || at.Before(u.Until)) }):
		return backend, unseen
	case backend == c.callee:
		return backend, direct
	}
	return backend, found
}
