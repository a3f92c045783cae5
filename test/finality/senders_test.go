package finality

import (
	"fmt"
	"net/netip"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

// A sender is a probe or a scheduler that sends to one node, at regular times.
type sender struct {
	*cluster
	name, run string
	seq       uint64
	node      int
	// infers makes it state no progress, and stopped send nothing.
	infers, stopped bool
	// clockError is added to the clock that it sends, and delay to each request's way.
	clockError, delay time.Duration
	restoredAt        time.Time
}

func (c *cluster) sender(name string) *sender { return &sender{cluster: c, name: name, run: "first"} }

// every calls send now and after each period, while the sender is not stopped.
func (s *sender) every(period time.Duration, send func()) *sender {
	if !s.stopped {
		send()
		s.After(period, func() { s.every(period, send) })
	}
	return s
}

func (s *sender) deliver(request func()) {
	s.After(s.delay, func() {
		if s.hosts[s.node].Up() {
			s.endpoints[s.node].Do(request)
		}
	})
}

func flowAt(t time.Time) wire.Flow {
	return wire.FlowFrom(api.Flow{Time: t, Src: netip.MustParseAddrPort("10.0.0.1:40000"), Dst: netip.MustParseAddrPort("10.0.0.2:80")})
}

// next returns the header of the sender's next batch.
func (s *sender) next() wire.Header {
	s.seq++
	h := wire.Header{Source: s.name, Run: s.run, Seq: s.seq, Clock: s.Now().Add(s.clockError).UnixNano()}
	if !s.infers {
		h.CompleteBefore = s.Now().UnixNano()
	}
	return h
}

// send sends a batch until it is stored, and gives the reply to done.
func (s *sender) send(h wire.Header, flows []wire.Flow, done func(wire.Reply)) {
	data, stored := new(wire.Encoder).Append(nil, h, flows), false
	s.deliver(func() {
		s.nodes[s.node].Ingest(data, func(r wire.Reply) {
			if r.Err == nil {
				stored = true
				done(r)
			}
		})
	})
	s.After(s.delay+10*time.Second, func() {
		if !stored {
			h.Clock = s.Now().Add(s.clockError).UnixNano()
			s.send(h, flows, done)
		}
	})
}

func (s *sender) sendFlow() { s.send(s.next(), []wire.Flow{flowAt(s.Now())}, func(wire.Reply) {}) }

// ask sends a batch and waits for its reply.
func (s *sender) ask(h wire.Header, flows ...wire.Flow) (reply wire.Reply) {
	s.send(h, flows, func(r wire.Reply) { reply = r })
	s.RunUntil(time.Minute, func() bool { return reply.Status != "" })
	return reply
}

func (s *sender) sendLeases(req api.LeaseRequest, done func(api.LeaseResponse, *api.Error)) {
	req.Source, req.Clock, req.CompleteBefore = s.name, s.Now().Add(s.clockError), s.Now()
	s.deliver(func() { s.nodes[s.node].SubmitLeases(req, done) })
}

func (s *sender) stateLeases() {
	// It has no leases, so each of its requests is a whole listing.
	s.sendLeases(api.LeaseRequest{Listed: s.restoredAt}, func(answer api.LeaseResponse, _ *api.Error) { s.restoredAt = answer.RestoredAt })
}

// scheduler starts a lease source that is always up to date.
func (c *cluster) scheduler() *sender {
	s := c.sender("scheduler")
	return s.every(2*time.Second, s.stateLeases)
}

// probes starts so many, which each send a flow every two seconds.
func (c *cluster) probes(n int, infer bool) (all []*sender) {
	for i := range n {
		p := c.sender(fmt.Sprint("probe-", i))
		p.infers = infer
		all = append(all, p.every(2*time.Second, p.sendFlow))
	}
	return all
}
