package probe

import (
	"cmp"
	"context"
	"encoding/binary"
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
	// maxHeld bounds the calls that wait, at about 16 MB. They wait some 10 s. Further ones are abandoned.
	maxHeld = 1 << 17
	// holdFor is how long a call waits for another probe, while the cluster answers.
	holdFor = time.Minute
	// maxSockets bounds those whose calls may yet be checked, at about 5 MB. One whose call must wait may exceed it.
	maxSockets = 1 << 16
	// rememberFor is how much longer than other sockets a port, or a machine's socket, is known after its last call.
	rememberFor = 15 * time.Minute
)

const tooManyHeld = "too many calls wait to learn where it leads"

// A follower finds where a call led that this machine made to another's published port. Only this
// machine knows who is behind its masquerade, and only that one knows the backend, so its
// publisher tells the cluster, and the call waits here until the cluster can say.
//
// Few calls wait. None does whose socket is known not to be forwarded. Of the rest, those wait whose
// port number is new to this probe or is forwarded on some machine, and those that leave as this
// machine's own. One query frees those whose address is no machine's. If a call that did not wait for
// a machine turns out to have been forwarded, its window gets a notice. It is safe for concurrent use.
type follower struct {
	scope api.Scope
	// reach is how much earlier than this machine another may have sampled a busy connection.
	reach time.Duration
	since time.Time
	// woken has a token while there is cause to ask.
	woken chan struct{}

	mu      sync.Mutex
	ports   map[uint16]*port
	sockets map[socketKey]callee
	opened  connections
	// held has the calls that wait. Those that have been released count in heldFrom, which
	// is the earliest time, until they are taken.
	held     []call
	heldFrom int64
	released []followedCall
	// behindOthers says that calls may be waiting for other probes, and not only for time to pass.
	behindOthers bool
	// digest is that of the fleet's published ports in the last answer, and every the time between an audit's queries.
	digest uint32
	every  time.Duration
	// failed says that the last query had no answer, and away that the one before had none either.
	// returned is when such a spell last ended.
	failed, away bool
	returned     time.Time
	// renewed is when the node that answered last will have read the machines again.
	renewed time.Time
	// heard is when the audit last had an answer. Other probes may have forgotten the calls in unheard, when it had none.
	heard   time.Time
	unheard interval
	hidden  hidden
}

// A followedCall went on from its callee to a backend. That is the callee itself if it did not, or if nobody can say.
type followedCall struct {
	call
	backend netip.AddrPort
}

type port struct {
	// called is its last call's time, and unchecked has the calls for which sockets had no room.
	called    int64
	unchecked interval
	// published stays set, since a port is no longer forwarded while its service has no pods.
	known, published bool
	// stale says that the cluster has not been asked about it since the fleet's published ports last changed.
	stale bool
}

type socketKey struct {
	key
	port     uint16
	protocol uint8
}

func socketKeyOf(c *call) socketKey {
	return socketKey{keyOf(c.callee.Addr()), c.callee.Port(), c.protocol}
}

func (k socketKey) socket() netip.AddrPort { return netip.AddrPortFrom(k.addr(), k.port) }

type callee struct {
	// called is its last call's time, and unchecked has the calls that were reported as dialled.
	called    int64
	unchecked interval
	// waits says that a call to it is held, and direct that one got through and was not forwarded.
	waits, direct, forwarded bool
	// likely says that it is probably a machine's. Those are few, and last, where pods come and go.
	likely bool
	// unheard says that its calls have yet to be checked for the follower's unheard time.
	unheard bool
}

func newFollower(cfg Config, since time.Time) *follower {
	return &follower{
		scope: cfg.Scope, reach: cfg.Sweep + skew, since: since, heard: since, woken: make(chan struct{}, 1), every: probed.MinEvery,
		ports: map[uint16]*port{}, sockets: map[socketKey]callee{},
	}
}

// hold takes a call to another probed machine or its guests, and reports whether it has taken that over.
// Likely says that the callee is probably a machine.
func (f *follower) hold(c *call, likely bool) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	p, at := f.ports[c.callee.Port()], socketKeyOf(c)
	if p == nil {
		p = &port{stale: true}
		f.ports[c.callee.Port()] = p
	}
	s, found := f.sockets[at]
	p.called, s.called = max(p.called, c.nanos), max(s.called, c.nanos)
	s.likely = s.likely || !found && likely
	waits := !p.known || s.forwarded || !s.direct && (p.published || s.likely || s.waits)
	switch {
	case found || len(f.sockets) < maxSockets:
	case !waits:
		p.unchecked = p.unchecked.with(interval{c.nanos, c.nanos})
		return false
	case len(f.sockets) >= maxSockets+maxHeld:
		f.abandon(c, tooManyHeld)
		return true
	}
	if waits && c.opens {
		f.opened.begin(c)
	}
	switch {
	case !waits:
		s.unchecked = s.unchecked.with(interval{c.nanos, c.nanos})
	case len(f.held) >= maxHeld:
		f.abandon(c, tooManyHeld)
	default:
		if len(f.held) == 0 {
			signal(f.woken)
		}
		if !c.opens && c.ports == 0 {
			c.mark = c.markFrom(c.exit)
		}
		s.waits, f.held, f.heldFrom = true, append(f.held, *c), min(c.nanos, cmp.Or(f.heldFrom, c.nanos))
	}
	f.sockets[at] = s
	return waits
}

// abandon reports a call as it was dialled, and says why.
func (f *follower) abandon(c *call, why string) {
	f.hidden.note(c.callee, why)
	f.released = append(f.released, followedCall{*c, c.callee})
}

// take returns the calls that have been released, and how far progress may then go towards limit.
func (f *follower) take(limit time.Time) (released []followedCall, _ time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.released) > 0 {
		released, f.released, f.heldFrom = f.released, nil, 0
		for i := range f.held {
			f.heldFrom = min(f.held[i].nanos, cmp.Or(f.heldFrom, math.MaxInt64))
		}
	}
	if f.heldFrom != 0 {
		limit = earlier(limit, time.Unix(0, f.heldFrom))
	}
	return released, limit
}

// waiting reports whether calls are held, and whether the cluster answers.
func (f *follower) waiting() (held, answered bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.heldFrom != 0, !f.failed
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
		f.abandon(&f.held[i], "this probe stopped before it could learn where that port leads")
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
	now := time.Now()
	if now.Sub(f.heard) > every+tellWithin {
		f.unheard = f.unheard.with(interval{f.heard.Add(-every).UnixNano(), now.UnixNano()})
		for at, s := range f.sockets {
			s.unheard = !s.direct && s.unchecked != interval{}
			f.sockets[at] = s
		}
	}
	f.every, f.heard = every, now
	f.setDigest(digest)
	due := f.hasStalePort()
	if due || f.failed {
		forgetBefore = 0
	} else {
		maps.DeleteFunc(f.ports, func(_ uint16, p *port) bool {
			if p.unchecked.last < forgetBefore {
				p.unchecked = interval{}
			}
			return len(f.held) == 0 && p.called < forgetBefore-int64(rememberFor)
		})
	}
	crowded := len(f.sockets) > maxSockets*3/4
	for at, s := range f.sockets {
		p, before := f.ports[at.port], forgetBefore
		if s.likely || s.forwarded {
			before -= int64(rememberFor)
		}
		switch {
		case p == nil || !s.waits && !s.unheard && s.called < before:
			delete(f.sockets, at)
		case crowded && !s.waits && !s.unheard && !s.forwarded && s.unchecked == interval{}: // Its next call only waits again.
			delete(f.sockets, at)
		case f.needsCheck(p, s):
			due = true
		}
	}
	if due {
		signal(f.woken)
	}
}

func (f *follower) setDigest(digest uint32) {
	if digest != f.digest {
		for _, p := range f.ports {
			p.stale = true
		}
	}
	f.digest = digest
}

func (f *follower) hasStalePort() bool {
	for _, p := range f.ports {
		if p.stale {
			return true
		}
	}
	return false
}

func (f *follower) needsCheck(p *port, s callee) bool {
	return s.unheard || s.unchecked != interval{} && (p.published || !p.known || s.forwarded)
}

// run asks whenever there is cause, until ctx ends. It tells missed of the calls that were reported wrongly.
func (f *follower) run(ctx context.Context, cluster Cluster, log *slog.Logger, missed func(interval, string)) {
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
		if !wait.For(ctx, f.pause()) {
			return
		}
		unsignal(f.woken)
		failing := err != nil
		if again, err = f.ask(ctx, cluster, missed); err != nil && !failing && ctx.Err() == nil {
			log.Warn("can't ask where published ports lead, so their calls wait", "reason", err)
		}
	}
}

// pause returns the time until the next query, of which there is one for each of a node's readings.
// Probes that start together, or that find the cluster in trouble, must not add to that.
func (f *follower) pause() time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.away || time.Since(f.returned) < returnWithin && !f.behindOthers {
		return probed.MinEvery/2 + rand.N(probed.MinEvery)
	}
	switch round, left := probed.Round(f.every), time.Until(f.renewed); {
	case f.every > probed.MinEvery || f.renewed.IsZero() && time.Since(f.since) < stateWithin:
		return max(left, 0) + rand.N(round)
	case left > 0:
		return left + round/30 + rand.N(round/6)
	default:
		return round/12 + rand.N(round/4)
	}
}

// ask makes one query, and reports whether another must follow.
func (f *follower) ask(ctx context.Context, cluster Cluster, missed func(interval, string)) (again bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	began := time.Now()
	q, asked := f.query(began)
	answer, err := cluster.Forwards(ctx, q)
	if err == nil && answer.Stale {
		err = errors.New("the nodes can't read what the probes have said")
	}

	f.mu.Lock()
	defer f.mu.Unlock()
	if f.away {
		f.returned = began
	}
	if f.away, f.failed = err != nil && f.failed, err != nil; f.failed {
		return true, err
	}
	known := began.Add(-seconds(answer.AgeSeconds))
	round := probed.Round(f.every)
	if f.renewed = known.Add(round); f.renewed.Before(began) { // A node that is behind is not pressed.
		f.renewed = began.Add(round / 3)
	}
	f.setDigest(answer.PublishedDigest)
	for _, number := range q.Ports {
		if p := f.ports[number]; p != nil {
			p.stale = false
		}
	}
	for _, number := range answer.Published {
		if p := f.ports[number]; p != nil {
			again, p.published = again || !p.published, true
			if p.unchecked != (interval{}) {
				missed(p.unchecked, fmt.Sprintf("it called more sockets than it could check, and port %d is forwarded on some machine", number))
				p.unchecked = interval{}
			}
		}
	}
	// A machine that had begun by then, or had begun again, would be in the answer.
	described := known.Add(-stateWithin)
	if began.Sub(f.returned) < returnWithin {
		described = time.Time{}
	}
	heard := make(map[netip.AddrPort]*testimony, len(q.Sockets))
	for _, socket := range q.Sockets {
		heard[socket] = &testimony{}
	}
	for _, s := range answer.Sockets {
		if slices.ContainsFunc(s.Unseen, func(u api.Unseen) bool { return u.Until.IsZero() }) && s.Through.Before(described) {
			s.Through = described
		}
		if t := heard[s.Socket]; t != nil {
			t.add(s)
		}
	}
	for _, at := range asked {
		f.check(at, heard[at.socket()], known, missed)
	}
	f.release(heard, len(q.Marks)/api.MarkBytes, known, began)
	f.behindOthers = len(f.held) > 0 && len(answer.Sockets) > 0
	return again || len(f.held) > 0 || f.hasStalePort(), nil
}

// query asks about as much as fits, with the marks of the first calls that are held. It reports
// which sockets those are.
func (f *follower) query(now time.Time) (q *api.ForwardsQuery, asked []socketKey) {
	f.mu.Lock()
	defer f.mu.Unlock()
	q = &api.ForwardsQuery{Scope: f.scope, Ports: f.portsToAsk()}
	since := min(cmp.Or(f.heldFrom, math.MaxInt64), now.UnixNano())
	unheard := false
	for _, waits := range []bool{true, false} {
		for at, s := range f.sockets {
			if unheard = unheard || s.unheard; len(asked) < api.MaxForwardsAsked && s.waits == waits && (waits || f.needsCheck(f.ports[at.port], s)) {
				asked, since = append(asked, at), min(since, cmp.Or(s.unchecked.first, since))
			}
		}
	}
	listed := map[netip.AddrPort]bool{} // An answer covers both protocols.
	for _, at := range asked {
		if socket := at.socket(); !listed[socket] {
			q.Sockets, listed[socket] = append(q.Sockets, socket), true
		}
	}
	if !unheard {
		f.unheard = interval{}
	}
	q.Since = time.Unix(0, since).Add(-max(f.reach, arriveWithin))
	for i := range min(len(f.held), api.MaxMarksAsked) {
		q.Marks = binary.LittleEndian.AppendUint32(q.Marks, f.held[i].mark)
	}
	return q, asked
}

// portsToAsk returns as many as fit. First come the stale ones, and the published ones that have unchecked calls.
func (f *follower) portsToAsk() (numbers []uint16) {
	for _, urgent := range []bool{true, false} {
		for number, p := range f.ports {
			if len(numbers) < api.MaxForwardsAsked && urgent == (p.stale || p.published && p.unchecked != interval{}) {
				numbers = append(numbers, number)
			}
		}
	}
	return numbers
}

// check judges the calls to a socket that were reported as dialled, by what the cluster knew at a time.
func (f *follower) check(at socketKey, t *testimony, known time.Time, missed func(interval, string)) {
	socket := at.socket()
	s, found := f.sockets[at]
	if !found {
		return
	}
	// Its machine's probe may be late. If it is later than this, it gives the notice itself.
	through := known.Add(-holdFor)
	if len(t.machines) > 0 {
		through = t.through().Add(-arriveWithin)
	}
	for _, m := range t.machines {
		for _, w := range m.Forwards {
			if w.Backend == socket || w.Protocol != at.protocol {
				continue
			}
			s.forwarded, f.ports[at.port].published = true, true
			if wrong, some := s.unchecked.within(w.First.Add(-arriveWithin), w.Last.Add(arriveWithin)); some {
				missed(wrong, fmt.Sprintf("some calls to %s show as ending there, since this probe learned too late that the port is forwarded", socket))
			}
		}
		for _, u := range m.Unseen {
			doubtful, some := s.unchecked.within(time.Unix(0, max(u.From.UnixNano(), f.unheard.first)), earlier(cmp.Or(u.Until, known), time.Unix(0, f.unheard.last)))
			if some && s.unheard {
				missed(doubtful, fmt.Sprintf("it was cut off for too long to check whether %s was forwarded", socket))
			}
		}
	}
	if through.After(time.Unix(0, s.unchecked.last)) {
		s.unchecked = interval{}
	} else if through.After(time.Unix(0, s.unchecked.first)) {
		s.unchecked.first = through.UnixNano()
	}
	s.waits, s.unheard = false, false // It waits again if release keeps a call.
	f.sockets[at] = s
}

// within returns the part of p between two times, if it has any.
func (p interval) within(from, to time.Time) (_ interval, some bool) {
	part := interval{max(p.first, from.UnixNano()), min(p.last, to.UnixNano())}
	return part, p != interval{} && part.first <= part.last
}

// release concludes the calls whose way is known, and those that have waited too long. The
// cluster was asked about the first few, and had read the machines at the time known.
func (f *follower) release(heard map[netip.AddrPort]*testimony, asked int, known, now time.Time) {
	f.held = slices.DeleteFunc(f.held, func(c call) bool {
		at, t := socketKeyOf(&c), heard[c.callee]
		s, p := f.sockets[at], f.ports[at.port]
		var (
			found finding
			// unchecked says that some machine may yet say that it forwarded the call.
			unchecked bool
		)
		switch asked--; {
		case asked < 0 || t == nil:
		case len(t.machines) > 0:
			if found = t.follow(&c, f.opened.backend(&c)); found.way == awaited && t.isDirectAtTheRest(&c) {
				found.way, unchecked = direct, true
			}
		case f.wouldBeListed(&c, s, known, now):
			found.way, unchecked = direct, true
		}
		// People need to see soon that a machine is down. But every probe is quiet as the cluster comes back.
		down := c.failed && !c.wasAnswered() && t != nil && t.isQuiet() && (now.Sub(f.returned) >= returnWithin || now.Sub(c.time()) > lateWithin)
		overdue := now.Add(-holdFor - t.extraLag())
		waits := found.way == awaited && !down && (c.time().After(overdue) || f.returned.After(overdue))
		switch {
		case waits:
			s.waits = true
		case found.way == awaited:
			f.abandon(&c, "that machine's probe has not said where it led")
		case found.way == unknown:
			f.abandon(&c, found.why)
		case found.way == forwarded && found.backend.IsValid():
			f.opened.lead(&c, found.backend)
			c.mark = cmp.Or(found.mark, c.mark)
			f.released, p.known = append(f.released, followedCall{c, found.backend}), true
		case found.way == forwarded:
			f.abandon(&c, "it leads into a network that is not this machine's")
		case found.way == direct && s.forwarded && !c.failed: // Its address may have moved.
			s.forwarded = false
			f.abandon(&c, "it was forwarded, and now no probe says where it leads")
		default:
			if !c.failed { // One that failed may be to a port whose container has yet to start.
				s.direct, p.known = true, true
			}
			if unchecked {
				s.unchecked = s.unchecked.with(interval{c.nanos, c.nanos})
			}
			f.opened.lead(&c, c.callee)
			f.released = append(f.released, followedCall{c, c.callee})
		}
		f.sockets[at] = s
		return !waits
	})
	if len(f.held) == 0 {
		f.held = nil
	}
}

// wouldBeListed reports whether a reading of the machines is new enough to show that a call's
// address is none of theirs. Any is, for what looks like a call between pods in a fleet that has started.
func (f *follower) wouldBeListed(c *call, s callee, known, now time.Time) bool {
	if !s.likely && !s.forwarded && c.time().Sub(f.since) > stateWithin {
		return true
	}
	return known.Sub(c.time()) > askGap/2 && now.Sub(f.returned) >= returnWithin
}
