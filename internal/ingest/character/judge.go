package character

import (
	"encoding/binary"
	"slices"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

const (
	// maxPairs bounds the pairs at about 200 MB. A Kestrel redeploy has a third as many.
	// Further ones get no label.
	maxPairs = 2_000_000
	// With over restlessPercent of the flows astray, no pair is called a ghost. A Kestrel redeploy has 5%.
	restlessPercent = 40
	// forgetAtOnce is how many intervals go in one sweep of the pairs.
	forgetAtOnce = 8
)

// Leases is the part of a lease.Table that a Judge reads.
type Leases interface {
	Spans(dst []lease.Span, a address.Address, v lease.Position, from, to hop.Time) ([]lease.Span, error)
	Horizon() hop.Time
	Routes(hop.Window) *lease.Routes
}

// A Judge sums the notes of all flow logs, which may come in any order, and says which
// pairs are likely real and which likely ghosts. It belongs to one lane.
type Judge struct {
	ledger
	leases   Leases
	position lease.Position
	settled  interval

	usual *Usual
	// established says which services have a usual hop, and so a character.
	established hop.PerService[bool]
	// forwarding leads through middleboxes, by routes and by the proxies' usual hops.
	forwarding collapse.Forwarding
	routes     *lease.Routes

	callees hop.PerService[*callers]
	pairs   int
	// latest is the newest interval, and totals has the fleet's flows in those that are kept.
	latest interval
	totals [keptIntervals]total
	// round counts the changes of the evidence. A verdict lasts for one.
	round uint32

	// The rest is memory that calls reuse.
	due   []tenantID
	spans []lease.Span
}

type total struct {
	at                   interval
	usualEnds, strayEnds int
}

// restless reports whether strays have lately been so common that an address with many may
// well have kept its owner.
func (j *Judge) restless() bool {
	var usual, strays int
	for _, t := range j.totals {
		if t.at+conductIntervals >= j.latest {
			usual, strays = usual+t.usualEnds, strays+t.strayEnds
		}
	}
	return strays*100 > (usual+strays)*restlessPercent
}

// callers has the pairs into one callee, in order of caller.
type callers struct {
	services []hop.ServiceID
	pairs    []*pair
}

// NewJudge returns a Judge with no evidence. It must Learn and Seek before it takes notes.
func NewJudge() *Judge { return &Judge{ledger: newLedger()} }

// Learn makes u, which has these hops, the measure of what is usual.
func (j *Judge) Learn(u *Usual, hops []hop.Key) {
	j.usual, j.established = u, hop.PerService[bool]{}
	var byProxies []hop.Key
	for _, k := range hops {
		*j.established.At(k.Caller().Service()), *j.established.At(k.Callee().Service()) = true, true
		if k.Evidence() {
			byProxies = append(byProxies, k)
		}
	}
	*j.established.At(hop.Unattributed) = true
	j.forwarding.Evidence = collapse.NewEvidence(byProxies)
}

// Seek gives the judge the leases as of a position, and the settled time.
func (j *Judge) Seek(leases Leases, v lease.Position, settled hop.Time) {
	j.leases, j.position, j.settled = leases, v, intervalOf(settled)
}

// Take adds a page to the evidence.
func (j *Judge) Take(p *Page) {
	i := p.Interval
	if i >= j.first+keptIntervals {
		j.forget(i + forgetAtOnce - keptIntervals)
	}
	if i < max(j.first, j.settled) {
		return
	}
	sum := &j.totals[i%keptIntervals]
	if sum.at != i {
		*sum = total{at: i}
	}
	j.latest, sum.usualEnds = max(j.latest, i), sum.usualEnds+len(p.Usual)/8*p.UsualWeight
	for keys := p.Usual; len(keys) >= 8; keys = keys[8:] {
		if id := j.enter(tenantKey(binary.LittleEndian.Uint64(keys)), i); id != untracked {
			raise(&j.at(id, i).usual, p.UsualWeight)
		}
	}
	if routes := j.leases.Routes(i.start().Window()); routes != j.routes || j.forwarding.Routes == nil {
		j.routes, j.forwarding.Routes = routes, collapse.NewRoutes(routes.All(), routes.Role)
	}
	for s := range p.strays() {
		j.takeStray(s, i, p.StrayWeight)
		sum.strayEnds += 2 * p.StrayWeight
	}
	for _, id := range j.due {
		j.review(id)
	}
	j.due = j.due[:0]
	j.round++
}

func (j *Judge) takeStray(s *stray, i interval, weight int) {
	w := witness{at: i, ends: [2]tenantID{j.tenantOf(&s.ends[0], s.hop.Caller(), i), j.tenantOf(&s.ends[1], s.hop.Callee(), i)}}
	for e, id := range w.ends {
		// A suspect's flows are no fault of the addresses that it talks to.
		t := &j.tenants[id]
		if id < firstTenant || j.tenants[w.ends[1-e]].suspectIn(i) && !t.suspectIn(i) {
			continue
		}
		c := j.at(id, i)
		if raise(&c.strays, weight); t.varies(s.hop) {
			raise(&c.variety, weight)
		}
		if !t.due {
			t.due, j.due = true, append(j.due, id)
		}
	}
	if s.hop.Caller().Middlebox() {
		return // A relay is no edge.
	}
	callee := s.hop.Callee().Service()
	if s.hop.Callee().Middlebox() {
		callee = j.forwarding.Follow(s.hop).Callee
	}
	if p := j.pairOf(s.hop.Caller().Service(), callee); p != nil {
		j.add(p, w, weight)
	}
}

func (j *Judge) tenantOf(e *End, owner hop.Party, i interval) tenantID {
	switch {
	case e.Unlisted && owner != 0:
		return inRange
	case e.Unlisted:
		return untracked
	}
	id := j.enter(keyOf(&e.Address, owner), i)
	if id != untracked {
		j.tenants[id].address, j.tenants[id].owner = e.Address, owner
	}
	return id
}

// pairOf returns nil if a new pair does not fit.
func (j *Judge) pairOf(caller, callee hop.ServiceID) *pair {
	place := j.callees.At(callee)
	if *place == nil {
		*place = new(callers)
	}
	c := *place
	at, found := slices.BinarySearch(c.services, caller)
	if !found {
		if j.pairs == maxPairs {
			return nil
		}
		j.pairs++
		c.services, c.pairs = slices.Insert(c.services, at, caller), slices.Insert(c.pairs, at, new(pair))
	}
	return c.pairs[at]
}

// forget drops the counts before an interval, and the pairs whose flows have all settled.
func (j *Judge) forget(first interval) {
	for callee, c := range j.callees.All() {
		if c == nil {
			continue
		}
		kept := 0
		for i, p := range c.pairs {
			if p.last >= j.settled {
				j.conclude(p, first)
				c.services[kept], c.pairs[kept] = c.services[i], p
				kept++
			}
		}
		j.pairs -= len(c.pairs) - kept
		clear(c.pairs[kept:])
		if c.services, c.pairs = c.services[:kept], c.pairs[:kept]; kept == 0 {
			*j.callees.At(callee) = nil
		}
	}
	j.ledger.forget(first)
}
