package baseline

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

const (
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
// pairs are likely real and which likely ghosts. It belongs to one executor.
type Judge struct {
	ledger
	leases   Leases
	position lease.Position
	settled  interval
	// The evidence lacks some flows from before missedBefore. One of those may be a pair's only real flow.
	missedBefore interval

	usual *Usual
	// A stray is held against a suspect when phase wraps.
	phase uint64
	// established says which services have a usual hop, and so a character.
	established hop.PerService[bool]
	// forwarding leads through middleboxes, by routes and by the proxies' usual hops.
	forwarding collapse.Forwarding
	routes     *lease.Routes
	// followed is a cache of forwarding, by a hash of the endpoint.
	followed [1024]followed

	pairs     pairTable
	inquiries []inquiry
	// Inquiries are weighed in rounds. The next begins with the one at visiting.
	round    uint32
	visiting int
	// changed has the pairs whose records differ from those of labels.
	changed []pairKey
	labels  Labels
	// latest is the newest interval, and totals has the fleet's flows in those that are kept.
	latest interval
	totals [keptIntervals]total

	// The rest is memory that calls reuse.
	due   []tenantID
	spans []lease.Span
}

// A followed is where the flows into one port of a middlebox lead.
type followed struct {
	endpoint hop.Key
	callee   hop.ServiceID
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

// NewJudge returns a Judge with no evidence. It must Learn and Seek before it takes notes.
// Judges should differ in id.
func NewJudge(id uint64) *Judge {
	j := &Judge{ledger: newLedger(), labels: Labels{Cursor: Cursor{Judge: id}}}
	j.pairs.fit(0)
	return j
}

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
	clear(j.followed[:])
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
	if i < max(1, j.first, j.settled) {
		return
	}
	sum := &j.totals[i%keptIntervals]
	if sum.at != i {
		*sum = total{at: i}
	}
	j.latest = max(j.latest, i)
	for _, sheet := range p.Usual {
		sum.usualEnds += len(sheet) / 8 * p.UsualWeight
		for keys := range slices.Chunk(sheet, 8*chunk) {
			j.takeUsual(keys, i, p.UsualWeight)
		}
	}
	if routes := j.leases.Routes(i.start().Window()); routes != j.routes || j.forwarding.Routes == nil {
		j.routes, j.forwarding.Routes = routes, collapse.NewRoutes(routes.All(), routes.Role, routes.Declared)
		clear(j.followed[:])
	}
	var strays [chunk]unusualFlow
	for _, sheet := range p.Strays {
		for n := 0; len(sheet) > 0; sum.strayEnds += 2 * n * p.StrayWeight {
			n, sheet = decodeStrays(strays[:], sheet)
			j.takeStrays(strays[:n], i, p.StrayWeight)
		}
		for _, id := range j.due {
			j.review(id, i)
		}
		j.due = j.due[:0]
	}
}

// chunk is how many notes are worked on at a time. Each step on them is a loop of its own, which
// prefetches what the next needs, so that their cache misses overlap.
const chunk = 128

func (j *Judge) takeUsual(data []byte, i interval, weight int) {
	var homes [chunk]uint32
	var ids [chunk]tenantID
	n, key := len(data)/8, func(k int) tenantKey { return tenantKey(binary.LittleEndian.Uint64(data[8*k:])) }
	for k := range n {
		homes[k] = j.slots.home(key(k))
	}
	platform.Prefetch(j.slots, homes[:n])
	for k := range n {
		ids[k] = j.enter(key(k), i)
	}
	counts := j.countsIn(i)
	platform.Prefetch(counts, ids[:n])
	for _, id := range ids[:n] {
		raise(&counts[id].usual, weight)
	}
}

// takeStrays holds strays against their addresses, and adds them to their pairs.
func (j *Judge) takeStrays(strays []unusualFlow, i interval, weight int) {
	var pairs [chunk]pairKey
	var places [chunk]uint32
	var keys [2 * chunk]tenantKey
	var homes [2 * chunk]uint32
	j.pairs.fit(len(strays))
	for k := range strays {
		s := &strays[k]
		keys[2*k], keys[2*k+1] = keyOf(&s.ends[0].Address, s.hop.Caller()), keyOf(&s.ends[1].Address, s.hop.Callee())
		homes[2*k], homes[2*k+1] = j.suspects.home(keys[2*k]), j.suspects.home(keys[2*k+1])
		pairs[k] = j.pairKeyOf(s.hop)
		places[k] = j.pairs.home(pairs[k])
	}
	platform.Prefetch(j.suspects, homes[:2*len(strays)])
	platform.Prefetch(j.pairs.places, places[:len(strays)])

	// Nine in ten have a suspect. Only a sample of those is held against it, as of usual flows.
	var suspects [chunk]tenantID
	var blamed [chunk]uint8
	n, limit := 0, math.MaxUint64/uint64(j.usual.Every)
	for k := range strays {
		for _, key := range keys[2*k : 2*k+2] {
			if s := j.suspects.find(key); s.at-1 < i {
				suspects[k] = s.id
				break
			}
		}
		if j.phase += golden; suspects[k] == untracked || j.phase <= limit {
			blamed[n], homes[2*n], homes[2*n+1] = uint8(k), j.slots.home(keys[2*k]), j.slots.home(keys[2*k+1])
			n++
		}
	}
	platform.Prefetch(j.slots, homes[:2*n])
	var witnesses [chunk]witness
	for at, k := range blamed[:n] {
		ends := &strays[k].ends
		src, dst := j.tenantOf(&ends[0], keys[2*int(k)], i), j.tenantOf(&ends[1], keys[2*int(k)+1], i)
		witnesses[k], homes[2*at], homes[2*at+1] = witness{i, [2]tenantID{src, dst}}, uint32(src), uint32(dst)
	}
	counts := j.countsIn(i)
	platform.Prefetch(j.suspectFrom, homes[:2*n])
	platform.Prefetch(j.tenants, homes[:2*n])
	platform.Prefetch(counts, homes[:2*n])
	for _, k := range blamed[:n] {
		if suspects[k] == untracked {
			j.blame(&strays[k], witnesses[k], counts, weight)
		} else {
			j.blame(&strays[k], witnesses[k], counts, weight*j.usual.Every)
		}
	}

	for k := range strays {
		if strays[k].hop.Caller().Middlebox() { // A relay is no edge.
			continue
		}
		p := j.pairs.findFrom(places[k], pairs[k])
		if p.last == 0 {
			if j.pairs.n == maxPairs {
				j.miss(i)
				continue
			}
			*p, j.pairs.n = pair{pairKey: pairs[k], published: forgotten}, j.pairs.n+1
		}
		if p.last = max(p.last, i); suspects[k] != untracked {
			p.explain(suspects[k], weight)
		} else {
			j.hear(p, witnesses[k])
		}
		if p.inquiry == 0 {
			j.notice(p)
		}
	}
}

// blame counts a stray against its ends.
func (j *Judge) blame(s *unusualFlow, w witness, counts []counts, weight int) {
	suspect := [2]bool{j.suspectIn(w.ends[0], w.at), j.suspectIn(w.ends[1], w.at)}
	for e, id := range w.ends {
		// A suspect's flows are no fault of the addresses that it talks to.
		if id < firstTenant || suspect[1-e] && !suspect[e] {
			continue
		}
		t, c := &j.tenants[id], &counts[id]
		first := c.strays == 0
		if first {
			t.address, t.owner = s.ends[e].Address, [...]hop.Party{s.hop.Caller(), s.hop.Callee()}[e]
			j.totals[w.at%keptIntervals].straying++
		}
		raise(&c.strays, weight)
		varies := t.varies(s.hop)
		if varies {
			raise(&c.variety, weight)
		}
		// A suspect is reviewed once an interval, in case it has been wronged.
		due := first
		if !suspect[e] && t.owner != 0 {
			due = (first || varies) && c.strays > c.usual && t.lastHops[minVariety-1] != 0
		}
		if due && !t.due {
			t.due, j.due = true, append(j.due, id)
		}
	}
}

// pairKeyOf returns the pair that a hop leads to.
func (j *Judge) pairKeyOf(k hop.Key) pairKey {
	key := pairKey{callee: k.Callee().Service(), caller: k.Caller().Service(), entry: k.Callee().Service()}
	if k.Callee().Middlebox() {
		endpoint := hop.NewKey(0, k.Callee(), k.Port())
		f := &j.followed[mix(uint64(endpoint))%uint64(len(j.followed))]
		if f.endpoint != endpoint {
			*f = followed{endpoint, j.forwarding.Follow(endpoint).Callee}
		}
		key.callee = f.callee
	}
	return key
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

// forget drops the counts before an interval, and the pairs whose flows have all settled.
func (j *Judge) forget(first interval) {
	for i := len(j.inquiries) - 1; i >= 0; i-- {
		if p := j.pairs.find(j.inquiries[i].pairKey); p.last < j.settled {
			j.closeInquiry(p)
		} else {
			j.conclude(&j.inquiries[i], first)
		}
	}
	j.ledger.forget(first)
	j.pairs.sweep(func(p *pair) bool {
		if j.suspectFrom[p.suspect] == 0 { // Its id may go to another.
			p.suspect = untracked
		}
		if p.last < j.settled {
			j.changed = append(j.changed, p.pairKey)
		}
		return p.last >= j.settled
	})
	j.pairs.fit(0)
}
