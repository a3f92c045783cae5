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
	"time"

	"github.com/google/renameio/v2/maybe"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

const (
	// backendFor is the least time between two changes of a port's backend. A Service's node port
	// would change it at every call.
	backendFor = time.Second
	// skew is how far two machines' times for one packet may differ, before the cluster says that a clock is off.
	skew = time.Second
	// resendWithin is how much later than its opener's machine another may see a call that did not fail.
	resendWithin = time.Second + skew
)

// A publisher keeps where this machine's own ports led the calls of other probed machines. Their
// probes report those calls, and need to know. It is safe for concurrent use.
type publisher struct {
	scope api.Scope
	// reach is how much earlier than another machine this one may have sampled a busy connection.
	reach time.Duration

	mu       sync.Mutex
	forwards map[listener][]wire.Forward
	count    int
	// The first of unseen is all the time that it has forgotten.
	unseen []wire.Unseen
	// All calls before complete have been noted, and the cluster is told so of through. newest is the last forward's time.
	complete, through, newest int64
	// unstated has the calls that changed forwards since the last statement, and stating those in one that is under way.
	unstated, stating period
}

type listener struct {
	socket   netip.AddrPort
	protocol uint8
}

func newPublisher(cfg Config, since time.Time) *publisher {
	return &publisher{scope: cfg.Scope, reach: cfg.Sweep + skew, forwards: map[listener][]wire.Forward{}, unseen: []wire.Unseen{{Until: since.UnixNano()}}}
}

// note takes a call to one of the machine's own addresses.
func (p *publisher) note(c *call) {
	p.mu.Lock()
	defer p.mu.Unlock()
	at := listener{c.dialled, c.protocol}
	list := p.forwards[at]
	if len(list) == 0 && c.callee == c.dialled {
		return
	}
	var last *wire.Forward
	if len(list) > 0 {
		last = &list[len(list)-1]
	}
	switch {
	case last != nil && last.Backend == c.callee && c.nanos >= last.First-int64(skew) && c.nanos <= last.Last+int64(p.reach):
		last.First, last.Last = min(last.First, c.nanos), max(last.Last, c.nanos)
	case last != nil && last.Backend != c.dialled && c.callee != c.dialled && time.Duration(c.nanos-last.First).Abs() < backendFor:
		return
	default:
		p.forwards[at] = append(list, wire.Forward{
			Socket: c.dialled, Protocol: c.protocol, Backend: c.callee, Local: p.scope.NetworkOf(api.Range(c.callee.Addr())) != "", First: c.nanos, Last: c.nanos,
		})
		if p.count++; p.count > wire.MaxForwards {
			byAge := slices.SortedFunc(slices.Values(p.list()), func(a, b wire.Forward) int { return cmp.Compare(a.Last, b.Last) })
			p.forget(byAge[wire.MaxForwards/4].Last + 1)
		}
	}
	p.unstated, p.newest = p.unstated.with(period{c.nanos, c.nanos}), max(p.newest, c.nanos)
}

func (p *publisher) list() (all []wire.Forward) {
	for _, at := range slices.SortedFunc(maps.Keys(p.forwards), func(a, b listener) int {
		return cmp.Or(a.socket.Compare(b.socket), cmp.Compare(a.protocol, b.protocol))
	}) {
		all = append(all, p.forwards[at]...)
	}
	return all
}

// forget drops the forwards that ended before a time, and the sockets that have only been called directly since.
func (p *publisher) forget(before int64) {
	p.count = 0
	for at, list := range p.forwards {
		list = slices.DeleteFunc(list, func(w wire.Forward) bool {
			if w.Last < before {
				p.unseen[0].Until = max(p.unseen[0].Until, w.Last+1)
			}
			return w.Last < before
		})
		if slices.ContainsFunc(list, func(w wire.Forward) bool { return w.Backend != w.Socket }) {
			p.forwards[at], p.count = list, p.count+len(list)
		} else {
			delete(p.forwards, at)
		}
	}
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
	for _, calls := range []period{p.unstated, p.stating} {
		if calls != (period{}) {
			complete = earlier(complete, time.Unix(0, calls.first))
		}
	}
	return complete
}

// isAwaited reports whether another probe may be waiting for a statement.
func (p *publisher) isAwaited() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.unstated != period{} || p.owesThrough()
}

func (p *publisher) owesThrough() bool {
	return p.newest != 0 && p.through < p.newest+int64(resendWithin)
}

// statement returns what to tell the cluster, without the forwards that ended before a time. It
// changes, and so is stored, only if there is news or this probe's progress is waiting for others.
func (p *publisher) statement(before int64, waiting bool) wire.Forwarding {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.forget(before)
	if waiting || p.owesThrough() {
		p.through = p.complete
	}
	if p.unstated != (period{}) {
		p.stating, p.unstated = p.stating.with(p.unstated), period{}
	}
	return wire.Forwarding{Through: p.through, Unseen: slices.Clone(p.unseen), Forwards: p.list()}
}

// stored notes that the cluster has the last statement.
func (p *publisher) stored() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.stating = period{}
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
	saved := wire.Forwarding{Unseen: p.unseen, Forwards: p.list()}
	return maybe.WriteFile(file, saved.Append([]byte{savedVersion}), 0o600)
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
	if n := len(saved.Unseen); err != nil || n < 2 || data[0] != savedVersion || saved.Unseen[n-1].From > p.unseen[0].Until {
		return errors.New(file + " is damaged, or from another release")
	}
	saved.Unseen[len(saved.Unseen)-1].Until = p.unseen[0].Until
	p.unseen = saved.Unseen
	for _, w := range saved.Forwards {
		at := listener{w.Socket, w.Protocol}
		p.forwards[at] = append(p.forwards[at], w)
	}
	p.forget(0)
	return nil
}
