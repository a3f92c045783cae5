package lease

import (
	"bytes"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// These are about what each thing takes in memory, with its indexes. Entries are refused by them, so they are part of the log's format.
const (
	leaseBytes       = 120 // With its workload's name and its labels on top.
	routeBytes       = 250
	routeClaimBytes  = 450
	portBytes        = 450
	statementBytes   = 70
	doubtBytes       = leaseBytes + 80            // A claim for the unknown end of an acquire or, if many end at once, two flow logs' changes for it.
	claimEndingBytes = 2 * (leaseBytes + 64 + 96) // Two revisions' terms, and a flow log's changes for them.
	nameBytes        = 24                         // With twice the name on top, since questions index it.
	// poolBytesPerByte bounds the claims on pools by the size of their packed scope.
	poolBytesPerByte = 20
	// A prefix of a scope takes scopePartBytes, and at least leastPackedPart in a batch.
	scopePartBytes, leastPackedPart = 64, 9
)

// A Weight is a number of bytes in memory. It follows from the log alone.
type Weight struct {
	All int64
	// Lasting is the part that stays for the whole retention: changes and claims of routes, and readiness.
	Lasting int64
	// Names is what services' names take. They stay for the whole retention too, and are no part of All.
	Names int64
	// Need is All and Names, with the room that it takes to end every lease and route, and to rebuild the routes. An end lowers it.
	Need int64
}

func (w *Weight) add(bytes int, lasting bool) {
	w.All, w.Lasting = w.All+int64(bytes), w.Lasting+int64(bytes)*int64(bit(lasting))
}

// routeNeed is what some bytes of routes count for. Their table is built anew beside the old one as they expire.
func routeNeed(bytes int) int64 { return int64(bytes) * 3 / 2 }

// weights has that of the routes or of readiness, and each source's lasting share.
type weights struct {
	Weight
	bySource map[sourceID]int64
}

func (w *weights) addRoute(bytes, ending int, lasting bool) {
	w.add(bytes, lasting)
	w.Need += routeNeed(bytes + ending)
}

func (w *weights) charge(source sourceID, bytes, ending int) {
	if w.addRoute(bytes, ending, true); w.bySource == nil {
		w.bySource = map[sourceID]int64{}
	}
	w.bySource[source] += int64(bytes)
}

// endingBytes returns the most that ending r's lease adds, or 0 if r is itself an end. A claim gets a revision, and another
// claim for its unknown end. An acquire gets a release or a rival, and such a claim or the withdrawal of its promise.
func (r *record) endingBytes() int {
	switch {
	case r.is(isClaim):
		return max(2*(leaseBytes+r.textBytes()), claimEndingBytes) * int(bit(r.end() > r.from))
	case r.is(isRelease | withdrawn):
		return 0
	}
	return leaseBytes + len(r.workload) + max(doubtBytes, (leaseBytes+len(r.workload))*int(bit(r.is(promised))))
}

// endingAfter returns by how much a new acquire or release changes what ending all leases adds, given its address's last event.
func (s *store) endingAfter(r *record, last ref) int {
	if last != 0 && !s.event(last).is(isClaim) {
		if old := s.record(last); r.is(isRelease) && bytes.Equal(r.workload, old.workload) || !r.is(isRelease) && r.source == old.source {
			return r.endingBytes() - old.endingBytes()
		}
	}
	return r.endingBytes()
}

func routeEndingBytes(c terms) int {
	return 2 * (routeClaimBytes + len(c.ID)) * int(bit(c.Possible.Until == hop.Forever))
}

func nameWeight(names, textBytes int) int64 { return int64(names*nameBytes + 2*textBytes) }

// Weight returns the table's. It is for the writer.
func (t *Table) Weight() Weight {
	routes, readiness, leases, ending := t.routes.weights, t.readiness.weights, int64(t.store.events*leaseBytes), 0
	for _, s := range t.store.list {
		leases, ending = leases+int64(s.textBytes), ending+s.endingEvents+s.endingClaims
	}
	names := nameWeight(t.NameCount(), t.services.textBytes)
	return Weight{
		All: routes.All + readiness.All + leases, Lasting: routes.Lasting + readiness.Lasting, Names: names,
		Need: routes.Need + readiness.Need + leases + names + int64(ending),
	}
}

// LastingOf returns a source's share of the lasting weight. It is for the writer.
func (t *Table) LastingOf(source string) int64 {
	id := t.sources.lookup(source)
	return t.routes.weights.bySource[id] + t.readiness.weights.bySource[id]
}

// ScopesWeight returns what all scopes take, which is no part of Weight. It is for the writer, as the next two are.
func (t *Table) ScopesWeight() (all int64) {
	for _, s := range t.scopes {
		all += s.weight()
	}
	return all
}

// ScopeWeight returns a source's share of that.
func (t *Table) ScopeWeight(source string) int64 { return t.scopes[source].weight() }

func (s *scope) weight() int64 {
	if s == nil {
		return 0
	}
	return int64(len(s.parts)) * scopePartBytes
}

// WeighScope returns what the scope that a batch states would add.
func (t *Table) WeighScope(b *Batch) int64 { return int64(len(t.newParts(b))) * scopePartBytes }

// MostScopeWeight is no less than what WeighScope returns.
func (b *Batch) MostScopeWeight() int64 {
	return int64(len(b.Scope)) / leastPackedPart * scopePartBytes
}

// MostNeed is no less than the Need that Weigh returns.
func (b *Batch) MostNeed() int64 { return 6 * b.MostWeight() }

// MostWeight is no less than what Weigh returns, and needs no look-up.
func (b *Batch) MostWeight() int64 {
	most := (len(b.Events)+len(b.Claims))*(routeClaimBytes+portBytes) + len(b.Scope)*poolBytesPerByte
	for i := range b.Events {
		most += b.Events[i].textBytes()
	}
	for i := range b.Claims {
		c := &b.Claims[i]
		most += c.Subject.textBytes() + len(c.Terms.ID)
	}
	return int64(most)
}

func (e *Event) textBytes() int {
	return len(e.Workload) + len(e.Labels) + len(e.Service) + len(e.Backend)
}

// Weigh returns about what Apply would add, which is nothing for a batch that it has had. What ends
// a route does not count as lasting, since only that lets the route expire. It is for the writer.
func (t *Table) Weigh(b *Batch, fixedBefore hop.Time) Weight {
	w := weighing{table: t, batch: b, ended: map[routeClaimName]bool{}, spoken: map[speaker]bool{}}
	for i := range b.Events {
		w.addEvent(&b.Events[i], fixedBefore)
		w.addNames(&b.Events[i])
	}
	for i := range b.Claims {
		w.addClaim(&b.Claims[i])
		w.addNames(&b.Claims[i].Subject)
	}
	w.addPools()
	return w.Weight
}

type weighing struct {
	weights
	table  *Table
	batch  *Batch
	walk   pass
	named  namings
	ended  map[routeClaimName]bool
	spoken map[speaker]bool
}

func (w *weighing) addEvent(e *Event, fixedBefore hop.Time) {
	switch t, b := w.table, w.batch; e.Kind {
	case acquire, release:
		r := t.record(b, e)
		if _, repeat := repeated(&r, w.walk.appendCopies(nil, &t.store, &r)); !repeat && !e.Archived {
			s := t.store.of(r.addr)
			w.addLease(&r, s.endingAfter(&r, s.last(r.addr)))
		}
	case route:
		r := routeRecord{routeCopy: t.routeCopy(b, e), From: max(e.Time, t.fixedFor(b, e, fixedBefore))}
		if _, repeat := t.routes.verdict(r.routeCopy); !repeat && !t.isMoot(b, e) {
			last := t.routes.last(r.Event.port())
			ends := r.saysNothing() && last != nil && !last.saysNothing() && w.isFirstEnd(routeClaimName{route: r.Event.Route})
			w.addRoute(routeBytes, 0, !ends && !t.routes.restates(&r))
			w.addPort(r.Event.Route, r.Source)
		}
	case unready, ready:
		if !t.readiness.has(t.statementBy(t.sources.lookup(b.Source), b, e)) {
			w.addRoute(statementBytes, 0, true)
		}
	}
}

func (w *weighing) addClaim(c *Claim) {
	t := w.table
	if c.Subject.Kind != route {
		r := t.claimRecord(w.batch, c)
		old, before := t.store.newestRevision(&r)
		same := c.Terms.Possible.isEmpty() || old.party == r.party && bytes.Equal(old.labels(), r.labels())
		if !before.repeats(c.Terms) || !same {
			r.from = arrival{}.start(&c.Terms, &before.terms, same)
			w.addLease(&r, r.endingBytes()-old.endingBytes()*int(bit(old.ref != 0)))
		}
		return
	}
	claim := t.routeClaim(w.batch, c)
	if before := t.routes.newestRevision(claim); !before.repeats(claim.Terms) {
		ends := before.Possible.Until == hop.Forever && c.Terms.Possible.Until != hop.Forever && w.isFirstEnd(claim.name())
		w.addRoute(routeClaimBytes+len(c.Terms.ID), routeEndingBytes(claim.Terms)-routeEndingBytes(before.terms), !ends)
		w.addPort(claim.Route, claim.Source)
	}
}

func (w *weighing) addNames(e *Event) {
	for _, name := range [...]string{e.Service, e.Backend} {
		before := w.named.fresh
		if w.named.add(&w.table.services, name, false); w.named.fresh > before {
			w.Names, w.Need = w.Names+nameWeight(1, len(name)), w.Need+nameWeight(1, len(name))
		}
	}
}

func (w *weighing) addLease(r *record, ending int) {
	w.add(leaseBytes+r.textBytes(), false)
	w.Need += int64(leaseBytes + r.textBytes() + ending)
}

func (w *weighing) addPort(r Route, source sourceID) {
	if who := (speaker{newPort(r.Service, r.Port), source}); !w.table.routes.speakers[who] && !w.spoken[who] {
		w.spoken[who] = r.Service != noService
		w.addRoute(portBytes, routeBytes, true)
	}
}

func (w *weighing) isFirstEnd(of routeClaimName) bool {
	again := w.ended[of]
	w.ended[of] = true
	return !again
}
