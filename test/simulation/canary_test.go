package simulation

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/query"
	"github.com/leasemap/leasemap/wire"
)

const (
	canaryEvery   = 250 * time.Millisecond
	canarySources = 8                      // So that most logs have one.
	hedgeAfter    = 500 * time.Millisecond // Then a canary's sender tries the next node too.
	lookEvery     = 100 * time.Millisecond
	perch         = "perch"
)

var perchAddress = netip.MustParseAddr("192.0.2.2")

// Canaries time new edges. Each is one flow to a port of its own on a gateway.
type canaries struct {
	*schedule
	flying bool
	// excused is the node that need not show those which are sent now.
	excused *member
	batches []*batch
	awaited map[sighting]time.Duration // Since when.
	waits   []time.Duration
}

type sighting struct {
	by   *member
	port uint16
}

// newCanaries must come before the fleet's leases are sent.
func newCanaries(s *schedule) *canaries {
	s.fleet.fixtures = append(s.fleet.fixtures, event{Event: api.Event{
		Kind: api.Acquire, Time: s.fleet.fixtures[0].Time, Address: perchAddress, Workload: perch, Service: perch, Role: api.RoleGateway,
	}})
	return &canaries{schedule: s, awaited: map[sighting]time.Duration{}}
}

// fly sends canaries during play, and returns how long each node took to show each, in order.
func (c *canaries) fly(play func()) []time.Duration {
	c.flying = true
	c.send()
	c.look()
	play()
	c.flying = false
	c.await(0, func() string { return unless(len(c.awaited) == 0, "canaries are missing") })
	return slices.Sorted(slices.Values(c.waits))
}

func (c *canaries) send() {
	n := len(c.batches)
	if !c.flying && n%canarySources == 0 {
		for range canarySources {
			c.deliver(nil)
		}
		return
	}
	c.After(canaryEvery, c.send)
	port := uint16(1 + n)
	c.deliver([]api.Flow{{Time: c.eventTime(), Src: netip.AddrPortFrom(anchorFrom, 1), Dst: netip.AddrPortFrom(perchAddress, port)}})
	for _, m := range c.members {
		if c.flying && m != c.excused {
			c.awaited[sighting{m, port}] = c.Elapsed()
		}
	}
}

// deliver sends a batch to one node after another, until one acknowledges it. An empty one is its source's last.
func (c *canaries) deliver(flows []api.Flow) {
	n := len(c.batches)
	header := wire.Header{Source: fmt.Sprint("canary-", n%canarySources), Run: "r", Seq: uint64(1 + n/canarySources), Last: flows == nil}
	b := &batch{header: header, site: sites[0], flows: flows}
	c.batches, c.record.batches = append(c.batches, b), append(c.record.batches, b)
	var try func()
	try = func() {
		if b.verdict != "" {
			return
		}
		n++
		m, tried := c.members[n%len(c.members)], n
		next := func() {
			if n == tried {
				try()
			}
		}
		if c.After(hedgeAfter, next); !m.Up() {
			c.After(lookEvery, next)
			return
		}
		m.clients.Do(func() {
			b.inDoubt++
			m.node.Ingest(encode(header, flows), func(r wire.Reply) {
				c.sawReply(b, r)
				c.After(lookEvery, next)
			})
		})
	}
	try()
}

func (c *canaries) look() {
	if c.flying || len(c.awaited) > 0 {
		c.After(lookEvery, c.look)
	}
	f := query.Filter{Callee: perch, Range: query.Range{From: c.fleet.start, To: c.eventTime()}}
	for _, m := range c.running() {
		m.clients.Do(func() {
			c.ask(m, f, true, func(a answer) {
				for _, row := range a.hops.Hops {
					if since, ok := c.awaited[sighting{m, row.Port}]; ok {
						c.waits = append(c.waits, c.Elapsed()-since)
						delete(c.awaited, sighting{m, row.Port})
					}
				}
			})
		})
	}
}

// excuse stops waiting for a node that has just failed, or for none if it is nil.
func (c *canaries) excuse(m *member) {
	c.excused = m
	for s := range c.awaited {
		if s.by == m {
			delete(c.awaited, s)
		}
	}
}
