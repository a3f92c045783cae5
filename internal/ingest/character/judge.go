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
	// No pair is called a ghost while over restlessPercent of the flows are strays, and as many of
	// the addresses have some. A Kestrel redeploy has 5% of the flows, or 40% if the gateway moves.
	restlessPercent = 25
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
	// The evidence lacks some flows from before missedBefore. One of those may be a pair's only real flow.
	missedBefore interval

	usual *Usual
	// established says which services have a usual hop, and so a character.
	established hop.PerService[bool]
	// forwarding leads through middleboxes, by routes and by the proxies' usual hops.
	forwarding collapse.Forwarding
	routes     *lease.Routes

	callees hop.PerService[*callers]
	pairs   int
	// shortcuts is a cache of callees, by a hash of the pair. Its length is a power of two.
	shortcuts []shortcut
	// latest is the newest interval, and totals has the fleet's flows in those that are kept.
	latest interval
	totals [keptIntervals]total
	// round counts the changes of the evidence. A verdict lasts for one.
	round uint32

	// The rest is memory that calls reuse.
	due    []tenantID
	strays []stray
	// fetched sums what was read only to bring it into the cache.
	fetched uint32
	spans   []lease.Span
}

type shortcut struct {
	first  firstHop
	callee hop.ServiceID
	pair   *pair
}

// A firstHop is a caller and then the service that it sent to: the callee, or a middlebox. Each is
// judged apart, since a service that calls through a proxy may have a ghost that calls directly.
type firstHop uint64

func newFirstHop(caller, entry hop.ServiceID) firstHop { return firstHop(caller)<<32 | firstHop(entry) }

func (f firstHop) caller() hop.ServiceID { return hop.ServiceID(f >> 32) }

func firstHopOf(k hop.Key) firstHop { return newFirstHop(k.Caller().Service(), k.Callee().Service()) }

func (j *Judge) shortcut(first firstHop) *shortcut {
	return &j.shortcuts[mix(uint64(first))&uint64(len(j.shortcuts)-1)]
}

type total struct {
	at                   interval
	usualEnds, strayEnds int
	// straying counts the tenants with strays that their other ends don't explain.
	straying int
}

// restless reports whether strays have lately been so common that an address with many may
// well have kept its owner.
func (j *Judge) restless() bool {
	var usual, strays, straying, tenants int
	for _, t := range j.totals {
		if t.at+conductIntervals >= j.latest {
			usual, strays = usual+t.usualEnds, strays+t.strayEnds
			straying, tenants = straying+t.straying, tenants+len(j.tenants)-len(j.free)
		}
	}
	return strays*100 > (usual+strays)*restlessPercent && straying*100 > tenants*restlessPercent
}

// callers has the pairs into one callee, in order of first hop.
type callers struct {
	firsts []firstHop
	pairs  []*pair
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

// Miss says that some flows from before a time will be in no notes.
func (j *Judge) Miss(before hop.Time) {
	if before > 0 {
		j.miss(intervalOf(before - 1))
	}
}

func (j *Judge) miss(i interval) { j.missedBefore = max(j.missedBefore, i+1) }

// Take adds a page to the evidence.
func (j *Judge) Take(p *Page) {
	i := p.Interval
	if i >= j.first+keptIntervals {
		j.forget(i + forgetAtOnce - keptIntervals)
	}
	if i < j.first || p.StrayWeight > 1 {
		j.miss(i)
	}
	if i < max(j.first, j.settled) {
		return
	}
	sum := &j.totals[i%keptIntervals]
	if sum.at != i {
		*sum = total{at: i}
	}
	j.latest, sum.usualEnds = max(j.latest, i), sum.usualEnds+len(p.Usual)/8*p.UsualWeight
	for keys := range slices.Chunk(p.Usual, 8*chunk) {
		j.takeUsual(keys, i, p.UsualWeight)
	}
	if routes := j.leases.Routes(i.start().Window()); routes != j.routes || j.forwarding.Routes == nil {
		j.routes, j.forwarding.Routes = routes, collapse.NewRoutes(routes.All(), routes.Role)
	}
	for s := range p.strays() {
		if j.strays = append(j.strays, *s); len(j.strays) == chunk {
			j.takeStrays(i, p.StrayWeight)
		}
		sum.strayEnds += 2 * p.StrayWeight
	}
	j.takeStrays(i, p.StrayWeight)
	for _, id := range j.due {
		j.review(id)
	}
	j.due = j.due[:0]
	j.round++
}

// chunk is how many notes are worked on at a time. Each step on them is a loop of its own, so
// that their cache misses overlap.
const chunk = 64

func (j *Judge) takeUsual(data []byte, i interval, weight int) {
	var keys [chunk]tenantKey
	var ids [chunk]tenantID
	n := len(data) / 8
	for k := range n {
		keys[k] = tenantKey(binary.LittleEndian.Uint64(data[8*k:]))
		j.fetched += j.fetch(keys[k])
	}
	for k := range n {
		ids[k] = j.enter(keys[k], i)
	}
	for _, id := range ids[:n] {
		raise(&j.at(id, i).usual, weight)
	}
}

// takeStrays takes those in j.strays, and empties it.
func (j *Judge) takeStrays(i interval, weight int) {
	var keys [chunk][2]tenantKey
	var witnesses [chunk]witness
	var pairs [chunk]*pair
	strays := j.strays
	j.strays = strays[:0]
	if len(j.shortcuts) <= j.pairs {
		j.shortcuts = make([]shortcut, max(64, 2*len(j.shortcuts)))
	}
	for k := range strays {
		s := &strays[k]
		j.fetched += uint32(j.shortcut(firstHopOf(s.hop)).callee)
		keys[k] = [2]tenantKey{keyOf(&s.ends[0].Address, s.hop.Caller()), keyOf(&s.ends[1].Address, s.hop.Callee())}
		j.fetched += j.fetch(keys[k][0]) + j.fetch(keys[k][1])
	}
	for k := range strays {
		s := &strays[k]
		witnesses[k] = witness{i, [2]tenantID{j.tenantOf(&s.ends[0], keys[k][0], i), j.tenantOf(&s.ends[1], keys[k][1], i)}}
		pairs[k] = j.pairFor(s.hop, i)
	}
	for k, w := range witnesses[:len(strays)] {
		for _, id := range w.ends {
			j.fetched += uint32(j.tenants[id].suspectFrom) + uint32(j.get(id, i).usual)
		}
		if pairs[k] != nil {
			j.fetched += pairs[k].explained
		}
	}
	for k := range strays {
		if j.blame(&strays[k], witnesses[k], weight); pairs[k] != nil {
			j.add(pairs[k], witnesses[k], weight)
		}
	}
}

// blame counts a stray against its ends.
func (j *Judge) blame(s *stray, w witness, weight int) {
	for e, id := range w.ends {
		if id < firstTenant {
			continue
		}
		t := &j.tenants[id]
		t.address, t.owner = s.ends[e].Address, [...]hop.Party{s.hop.Caller(), s.hop.Callee()}[e]
		// A suspect's flows are no fault of the addresses that it talks to.
		if j.tenants[w.ends[1-e]].suspectIn(w.at) && !t.suspectIn(w.at) {
			continue
		}
		c := j.at(id, w.at)
		// A suspect is reviewed once an interval, in case it has been wronged.
		due := c.strays == 0 || !t.suspectIn(w.at)
		if c.strays == 0 {
			j.totals[w.at%keptIntervals].straying++
		}
		if raise(&c.strays, weight); t.varies(s.hop) {
			raise(&c.variety, weight)
		}
		if due && !t.due {
			t.due, j.due = true, append(j.due, id)
		}
	}
}

// pairFor returns the pair that a hop leads to, or nil for a relay, which is no edge.
func (j *Judge) pairFor(k hop.Key, i interval) *pair {
	switch {
	case k.Caller().Middlebox():
		return nil
	case k.Callee().Middlebox():
		return j.pairOf(firstHopOf(k), j.forwarding.Follow(k).Callee, i)
	}
	return j.pairOf(firstHopOf(k), k.Callee().Service(), i)
}

func (j *Judge) tenantOf(e *End, key tenantKey, i interval) tenantID {
	switch {
	case !e.Unlisted:
		return j.enter(key, i)
	case key.service() != hop.Unattributed:
		return inRange
	}
	return untracked
}

// pairOf returns nil if a new pair does not fit.
func (j *Judge) pairOf(first firstHop, callee hop.ServiceID, i interval) *pair {
	short := j.shortcut(first)
	if short.pair != nil && short.first == first && short.callee == callee {
		return short.pair
	}
	place := j.callees.At(callee)
	if *place == nil {
		*place = new(callers)
	}
	c := *place
	at, found := slices.BinarySearch(c.firsts, first)
	if !found {
		if j.pairs == maxPairs {
			j.miss(i)
			return nil
		}
		j.pairs++
		c.firsts, c.pairs = slices.Insert(c.firsts, at, first), slices.Insert(c.pairs, at, new(pair))
	}
	*short = shortcut{first, callee, c.pairs[at]}
	return short.pair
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
				c.firsts[kept], c.pairs[kept] = c.firsts[i], p
				kept++
			}
		}
		j.pairs -= len(c.pairs) - kept
		clear(c.pairs[kept:])
		if c.firsts, c.pairs = c.firsts[:kept], c.pairs[:kept]; kept == 0 {
			*j.callees.At(callee) = nil
		}
	}
	clear(j.shortcuts)
	j.ledger.forget(first)
}
