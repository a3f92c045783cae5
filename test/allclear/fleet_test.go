package allclear

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

const (
	// services call each other so seldom that most ranges have one call of a pair, or none.
	services = 30
	// tick is how often a sender reports.
	tick = 2 * time.Second
	// chatter is the flows in each batch between two services that nobody asks about. They
	// keep inferred progress moving, and the unattributed share too low for a warning.
	chatter     = 20
	maxLateness = 90 * time.Second
)

// A call really happened, whether or not a probe reported it.
type call struct {
	caller, callee string
	at             time.Time
	*fate
}

// A fleet knows who holds each address, and every call.
type fleet struct {
	*cluster
	// owners has the service at each address. The two addresses after those chatter.
	owners    [2 * services]string
	leases    [2 * services]*delivery
	workloads int
	// suspects are the calls that a trouble touched.
	calls, suspects []call

	scheduler scheduler
	probes    []*probe
}

func serviceName(i int) string { return fmt.Sprint("service-", i) }

func address(i int) netip.Addr { return netip.AddrFrom4([4]byte{10, 0, 0, byte(i + 1)}) }

func flow(from, to int, at time.Time) wire.Flow {
	return wire.FlowFrom(api.Flow{Time: at, Src: netip.AddrPortFrom(address(from), 40000), Dst: netip.AddrPortFrom(address(to), 80)})
}

// startFleet starts all senders at the next window. The services have been calling each
// other for an hour by then.
func startFleet(c *cluster, probes int) *fleet {
	c.Run(c.Now().Truncate(10 * time.Second).Add(10 * time.Second).Sub(c.Now()))
	f := &fleet{cluster: c, scheduler: scheduler{outbox: outbox{cluster: c}, states: c.Chance(0.5)}}
	for i := range len(f.owners) + 2 {
		f.acquire(i, serviceName(min(i/2, services)), c.Now().Add(-2*time.Hour), 0)
	}
	for range 100 {
		f.call(c.Now().Add(-c.Between(time.Millisecond, time.Hour)))
	}
	f.scheduler.report()
	for i := range probes {
		p := &probe{outbox: outbox{cluster: c}, fleet: f, name: fmt.Sprint("probe-", i), states: c.Chance(0.6), since: c.Now(), next: new(delivery)}
		f.probes = append(f.probes, p)
		p.report()
	}
	return f
}

func (f *fleet) acquire(i int, service string, at time.Time, lateness time.Duration) {
	lease := new(delivery)
	if i < len(f.owners) {
		f.owners[i], f.leases[i] = service, lease
	}
	f.workloads++
	event := api.Event{Kind: api.Acquire, Time: at, Address: address(i), Workload: fmt.Sprint("workload-", f.workloads), Service: service}
	f.scheduler.inTransit = append(f.scheduler.inTransit, delayed{event, f.Now().Add(lateness), lease})
}

// handOver gives an address to another service. The scheduler hears of it late.
func (f *fleet) handOver() {
	i := f.Rand.IntN(len(f.owners))
	f.acquire(i, serviceName(f.Rand.IntN(services)), f.Now().Add(1), f.Between(0, maxLateness))
	for _, ends := range [][2]int{{i, f.Rand.IntN(len(f.owners))}, {f.Rand.IntN(len(f.owners)), i}} {
		f.After(f.Between(2, 5*time.Second), func() {
			f.anyProbe().see(f.callBetween(ends[0], ends[1], f.Now()))
			f.suspectLast()
		})
	}
}

func (f *fleet) suspectLast() { f.suspects = append(f.suspects, f.calls[len(f.calls)-1]) }

// call makes one between two random addresses, and returns its flow.
func (f *fleet) call(at time.Time) wire.Flow {
	return f.callBetween(f.Rand.IntN(len(f.owners)), f.Rand.IntN(len(f.owners)), at)
}

func (f *fleet) callBetween(from, to int, at time.Time) wire.Flow {
	f.calls = append(f.calls, call{f.owners[from], f.owners[to], at, &fate{leases: [2]*delivery{f.leases[from], f.leases[to]}}})
	return flow(from, to, at)
}

type delayed struct {
	api.Event
	arrives time.Time
	lease   *delivery
}

type scheduler struct {
	outbox
	states    bool
	inTransit []delayed
}

func (s *scheduler) report() {
	s.After(tick, s.report)
	req := api.LeaseRequest{Source: "scheduler", Now: s.Now()}
	var leases []*delivery
	s.inTransit = slices.DeleteFunc(s.inTransit, func(d delayed) bool {
		arrived := !d.arrives.After(s.Now())
		if arrived {
			req.Events, leases = append(req.Events, d.Event), append(leases, d.lease)
		}
		return arrived
	})
	if s.states { // It knows only that no event is later than the fleet's worst.
		req.CompleteBefore = s.Now().Add(-maxLateness)
	}
	s.add(func(m *member, acknowledged func()) {
		m.node.SubmitLeases(req, func(_ api.LeaseResponse, refusal *api.Error) {
			if refusal == nil {
				acknowledge(leases, s.Now())
				acknowledged()
			}
		})
	})
}

// A probe has no spool, so a restart loses what it had not sent.
type probe struct {
	outbox
	fleet  *fleet
	name   string
	states bool
	// silent leaves out the chatter.
	silent bool

	run, seq uint64
	since    time.Time
	seen     []wire.Flow
	lost     uint64
	// next is the batch that it is filling, and unsent those that are not acknowledged.
	next   *delivery
	unsent []*delivery

	downUntil, overflowUntil, blindUntil time.Time
}

// see is given each call on the probe's machine.
func (p *probe) see(f wire.Flow) {
	c := p.fleet.calls[len(p.fleet.calls)-1]
	c.batch = p.next
	switch now := p.Now(); {
	case now.Before(p.downUntil):
		c.missed = flowsLost
	case now.Before(p.blindUntil):
		c.missed = probeBlind
	case now.Before(p.overflowUntil):
		c.missed = flowsLost
		p.lost++
	default:
		p.seen = append(p.seen, f)
		return
	}
	p.fleet.suspectLast()
}

func (p *probe) restart(pause time.Duration) {
	if !p.Now().Before(p.downUntil) {
		p.unsent, p.next = append(p.unsent, p.next), new(delivery)
		for _, batch := range p.unsent {
			batch.dropped = true
		}
		p.queue, p.seen, p.lost, p.run, p.seq = nil, nil, 0, p.run+1, 0
		p.downUntil, p.since = p.Now().Add(pause), p.Now().Add(pause)
	}
}

func (p *probe) report() {
	p.After(tick, p.report)
	if p.Now().Before(p.downUntil) {
		return
	}
	p.seq++
	h := wire.Header{Source: p.name, Run: fmt.Sprint("run-", p.run), Seq: p.seq, Lost: p.lost, WatchingSince: p.since.UnixNano()}
	if p.states {
		h.CompleteBefore = p.Now().UnixNano()
	}
	if p.Now().Before(p.blindUntil.Add(tick)) {
		h.Blind = "connection tracking is off"
	}
	if !p.silent {
		owners := len(p.fleet.owners)
		p.seen = append(p.seen, slices.Repeat([]wire.Flow{flow(owners, owners+1, p.Now())}, chatter)...)
	}
	data := new(wire.Encoder).Append(nil, h, p.seen)
	batch := p.next
	p.seen, p.lost, p.unsent, p.next = nil, 0, append(p.unsent, batch), new(delivery)
	p.add(func(m *member, acknowledged func()) {
		m.node.Ingest(data, func(r wire.Reply) {
			if r.Err == nil {
				sent := slices.Index(p.unsent, batch) + 1
				acknowledge(p.unsent[:sent], p.Now())
				p.unsent, batch.late = p.unsent[sent:], batch.late || r.Status == api.Late
				acknowledged()
			}
		})
	})
}
