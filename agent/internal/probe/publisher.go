package probe

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/renameio/v2/maybe"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

const (
	// skew is how far two machines' times for one packet may differ, before the cluster says that a clock is off.
	skew = time.Second
	// arriveWithin is how far apart two machines may date a handshake whose SYN is sent again.
	arriveWithin = handshakeWait + skew
	// maxSightings is about what a statement has room for, at 5 bytes each. One whose mark masquerade changes takes 9.
	maxSightings = 12_000
	// minSightings is what it keeps even when the cluster is short of room.
	minSightings = 500
	// maxDirect bounds the sockets whose direct calls are kept in case they come to be forwarded.
	maxDirect = 4096
	// tellWithin is how soon the cluster must hear of a port, for the calls that did not wait to be checked.
	tellWithin = holdFor * 3 / 4
	// saveWithin is how long a probe that is stopping waits for its disk.
	saveWithin = 2 * time.Second
)

// A publisher keeps where this machine's own ports led each call of other probed machines. Their
// probes report those calls, and need to know. It is safe for concurrent use.
type publisher struct {
	scope api.Scope
	sweep time.Duration
	write func(file string, data []byte, perm fs.FileMode) error
	// withoutOnward means that the cluster may have nodes of release 0.6.0, which refuse those marks.
	withoutOnward atomic.Bool

	mu sync.Mutex
	// ports has the sockets that have been forwarded, and direct the calls to others.
	ports  map[listener]*publishedPort
	direct map[listener]interval
	// The ports have so many forwards and sightings, and a statement may have room sightings.
	forwards, sightings, room int
	// The first of unseen is all the time that it has forgotten.
	unseen []wire.Unseen
	// All calls before complete have been noted, and the cluster is told so of through. newest is the time of the last call that a probe waits for.
	complete, through, newest int64
	// unstated has the calls that were noted since the last statement, and stating those in one that is under way.
	unstated, stating interval
	// lagging says that progress waits for the audit. A caller's first direct call to a socket then gets a statement, as its probe waits to hear.
	lagging bool
	callers memory[ends]
}

type listener struct {
	socket   netip.AddrPort
	protocol uint8
}

type publishedPort struct {
	backends map[netip.AddrPort]*backend
	// untold has its calls until the cluster has heard of it. telling says that a statement has had it.
	untold        interval
	telling, told bool
}

// A backend has the calls that a port led to one socket.
type backend struct {
	sightings []wire.Sighting
	// unmarked has those whose marks found no room.
	unmarked interval
	// failed is the time of the last call that failed. Only its mark shows that such a call got here.
	failed int64
}

func newPublisher(cfg Config, since time.Time) *publisher {
	return &publisher{
		scope: cfg.Scope, sweep: cfg.Sweep, write: maybe.WriteFile, ports: map[listener]*publishedPort{}, direct: map[listener]interval{},
		room: maxSightings, unseen: []wire.Unseen{{Until: since.UnixNano()}},
	}
}

// note takes a call that ended on this machine, or that it forwarded.
func (p *publisher) note(c *call) {
	p.mu.Lock()
	defer p.mu.Unlock()
	at, when := listener{c.dialled, c.protocol}, interval{c.nanos, c.nanos}
	if p.ports[at] == nil && c.callee == c.dialled {
		if earlier, found := p.direct[at]; found || len(p.direct) < maxDirect {
			p.direct[at] = earlier.with(when)
		}
		if caller := (ends{c.protocol, withAnyPort(c.opener), c.dialled}); p.lagging && !p.callers.has(caller) {
			p.callers.add(caller)
			p.newest = max(p.newest, c.nanos)
		}
		return
	}
	b := p.backend(at, c.callee)
	if len(b.sightings) == 0 {
		p.forwards++
	}
	b.sightings, p.sightings = append(b.sightings, wire.Sighting{Mark: c.markFrom(c.opener), Onward: c.onwardMark(), Time: c.nanos}), p.sightings+1
	if c.failed {
		b.failed = max(b.failed, c.nanos)
	}
	if port := p.ports[at]; !port.told {
		port.untold = port.untold.with(when)
	}
	if earlier, found := p.direct[at]; found {
		p.backend(at, c.dialled).unmarked, p.forwards = earlier, p.forwards+1
		delete(p.direct, at)
	}
	if p.forwards > 2*wire.MaxForwards || p.sightings > 2*maxSightings {
		p.fit()
	}
	p.unstated, p.newest = p.unstated.with(when), max(p.newest, c.nanos)
}

func (p *publisher) setLagging(lagging bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lagging = lagging
	p.callers.age(time.Now(), rememberFor/2)
}

func (p *publisher) backend(at listener, socket netip.AddrPort) *backend {
	if p.ports[at] == nil {
		p.ports[at] = &publishedPort{backends: map[netip.AddrPort]*backend{}}
	}
	backends := p.ports[at].backends
	if backends[socket] == nil {
		backends[socket] = &backend{}
	}
	return backends[socket]
}

func (p *publisher) list() (all []wire.Forward) {
	for _, at := range slices.SortedFunc(maps.Keys(p.ports), func(a, b listener) int {
		return cmp.Or(a.socket.Compare(b.socket), cmp.Compare(a.protocol, b.protocol))
	}) {
		backends := p.ports[at].backends
		for _, socket := range slices.SortedFunc(maps.Keys(backends), netip.AddrPort.Compare) {
			b := backends[socket]
			w := wire.Forward{Socket: at.socket, Protocol: at.protocol, Backend: socket, Local: p.scope.NetworkOf(api.Range(socket.Addr())) != ""}
			if w.First, w.Last = b.unmarked.first, b.unmarked.last; b.unmarked != (interval{}) {
				all = append(all, w)
			}
			if n := len(b.sightings); n > 0 {
				slices.SortStableFunc(b.sightings, func(a, b wire.Sighting) int { return cmp.Compare(a.Time, b.Time) })
				w.First, w.Last = b.sightings[0].Time, b.sightings[n-1].Time
				if w.Sightings = wire.PackSightings(b.sightings); !p.withoutOnward.Load() {
					w.Onward = wire.PackOnward(b.sightings)
				}
				all = append(all, w)
			}
		}
	}
	return all
}

// fit gives up the least that it can for a statement to hold the rest, which it returns.
func (p *publisher) fit() wire.Forwarding {
	for {
		said := wire.Forwarding{Through: p.through, Unseen: slices.Clone(p.unseen), Forwards: p.list(), Sweep: p.sweep}
		switch {
		case len(said.Forwards) > wire.MaxForwards:
			slices.SortFunc(said.Forwards, func(a, b wire.Forward) int { return cmp.Compare(a.Last, b.Last) })
			p.forget(said.Forwards[len(said.Forwards)-wire.MaxForwards*3/4].Last + 1)
		case p.sightings > p.room:
			p.unmark(p.sightings - p.room)
		case len(said.Append(nil)) > wire.MaxForwardingBytes:
			p.unmark(p.sightings/8 + 1)
		default:
			return said
		}
	}
}

// unmark drops some of the oldest marks, of lists that are in order. It takes those of ports with one backend and
// no failure first, as their calls can do without, and then those of the busiest port.
func (p *publisher) unmark(count int) {
	var (
		from, busiest []*backend
		most          int
		times         []int64
	)
	for _, port := range p.ports {
		marks := 0
		for _, b := range port.backends {
			if marks += len(b.sightings); len(b.sightings) > 0 && len(port.backends) == 1 && b.failed < b.sightings[0].Time {
				from = append(from, b)
			}
		}
		if marks > most {
			busiest, most = slices.Collect(maps.Values(port.backends)), marks
		}
	}
	if len(from) == 0 {
		from, count = busiest, min(count, most/2+1)
	}
	for _, b := range from {
		for _, s := range b.sightings {
			times = append(times, s.Time)
		}
	}
	slices.Sort(times)
	last := times[min(count, len(times))-1]
	for _, b := range from {
		b.sightings = slices.DeleteFunc(b.sightings, func(s wire.Sighting) bool {
			if s.Time <= last {
				b.unmarked = b.unmarked.with(interval{s.Time, s.Time})
			}
			return s.Time <= last
		})
	}
	p.forget(0)
}

// forget drops the calls before a time, and the sockets that have only been called directly since.
func (p *publisher) forget(before int64) {
	isOld := func(last int64) bool {
		if last < before {
			p.unseen[0].Until = max(p.unseen[0].Until, last+1)
		}
		return last < before
	}
	p.forwards, p.sightings = 0, 0
	for at, port := range p.ports {
		for socket, b := range port.backends {
			b.sightings = slices.DeleteFunc(b.sightings, func(s wire.Sighting) bool { return isOld(s.Time) })
			if isOld(b.unmarked.last) {
				b.unmarked = interval{}
			}
			if len(b.sightings) == 0 && b.unmarked == (interval{}) {
				delete(port.backends, socket)
			}
		}
		if len(port.backends) == 0 || len(port.backends) == 1 && port.backends[at.socket] != nil {
			delete(p.ports, at)
			continue
		}
		for _, b := range port.backends {
			p.forwards, p.sightings = p.forwards+1, p.sightings+len(b.sightings)
		}
	}
	maps.DeleteFunc(p.direct, func(_ listener, calls interval) bool { return calls.last < before })
	for len(p.unseen) > 1 && (p.unseen[1].Until < before || len(p.unseen) >= wire.MaxUnseen) {
		p.unseen[1] = wire.Unseen{Until: max(p.unseen[0].Until, p.unseen[1].Until)}
		p.unseen = p.unseen[1:]
	}
}

// advance notes that all calls before complete have been noted. It returns how far progress may
// go, since others take that to mean that the cluster has those forwards.
func (p *publisher) advance(complete time.Time) time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.complete = complete.UnixNano()
	for _, calls := range []interval{p.unstated, p.stating} {
		if calls != (interval{}) {
			complete = earlier(complete, time.Unix(0, calls.first))
		}
	}
	return complete
}

// isAwaited reports whether another probe may be waiting for a statement.
func (p *publisher) isAwaited() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.unstated != interval{} || p.owesThrough()
}

func (p *publisher) owesThrough() bool {
	return p.newest != 0 && p.through < p.newest+int64(arriveWithin+skew)
}

// statement returns what to tell the cluster, without the forwards that ended before a time. It
// changes, and so is stored, only if there is news or this probe's progress is waiting for others.
func (p *publisher) statement(before int64, waiting bool) wire.Forwarding {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.forget(max(0, before-2*int64(p.sweep)))
	if waiting || p.owesThrough() {
		p.through = p.complete
	}
	if p.unstated != (interval{}) {
		p.stating, p.unstated = p.stating.with(p.unstated), interval{}
	}
	for _, port := range p.ports {
		port.telling = true
	}
	return p.fit()
}

// stored notes that the cluster has the last statement. It returns the calls to ports of which
// that came too late for their probes to check them.
func (p *publisher) stored(now time.Time) (late interval) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.stating, p.room = interval{}, min(p.room+minSightings, maxSightings)
	for _, port := range p.ports {
		if !port.telling {
			continue
		}
		if port.untold != (interval{}) && port.untold.first < now.Add(-tellWithin).UnixNano() {
			late = late.with(port.untold)
		}
		port.untold, port.told = interval{}, true
	}
	return late
}

// refused notes that the cluster had no room for the last statement.
func (p *publisher) refused() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.sightings > minSightings {
		p.room = max(p.sightings/2, minSightings)
	}
}

// stop ends the watch, and saves the forwards in a file if one is named. Others may ask about
// them after the next run has replaced this one's statement.
func (p *publisher) stop(until time.Time, file string) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.unseen, p.through = append(p.unseen, wire.Unseen{From: until.UnixNano(), Until: wire.Forever}), until.UnixNano()
	if file == "" {
		return nil
	}
	saved, done := p.fit(), make(chan error, 1)
	data := saved.Append([]byte{savedVersion})
	go func() { done <- p.write(file, data, 0o600) }()
	select {
	case err := <-done:
		return err
	case <-time.After(saveWithin): // The next run then says that it did not see this one's calls.
		return errors.New("the disk does not answer")
	}
}

const savedVersion = 1

// resume takes up what the last run that stopped has saved.
func (p *publisher) resume(file string) error {
	data, err := os.ReadFile(file)
	if file == "" || errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	saved, err := wire.ParseForwarding(data[min(1, len(data)):])
	if n := len(saved.Unseen); err != nil || n < 2 || saved.Sweep == 0 || data[0] != savedVersion || saved.Unseen[n-1].From > p.unseen[0].Until {
		return errors.New(file + " is damaged, or from another release")
	}
	saved.Unseen[len(saved.Unseen)-1].Until = p.unseen[0].Until
	p.unseen = saved.Unseen
	for _, w := range saved.Forwards {
		b := p.backend(listener{w.Socket, w.Protocol}, w.Backend)
		if b.sightings = slices.AppendSeq(b.sightings, w.Calls()); w.Sightings == "" {
			b.unmarked = interval{w.First, w.Last}
		}
	}
	p.forget(0)
	return nil
}
