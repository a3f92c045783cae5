package lease

import (
	"bytes"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// These are about what each thing takes in memory, with its indexes. Entries are refused by them, so they are part of the log's format.
const (
	leaseBytes      = 120 // With its workload's name and its labels on top.
	routeBytes      = 250
	routeClaimBytes = 450
	portBytes       = 450
	statementBytes  = 70
)

// A Weight is a number of bytes in memory. It follows from the log alone.
type Weight struct {
	All int64
	// Lasting is the part that stays for the whole retention: changes and claims of routes, and readiness.
	Lasting int64
}

func (w *Weight) add(bytes int, lasting bool) {
	w.All, w.Lasting = w.All+int64(bytes), w.Lasting+int64(bytes)*int64(bit(lasting))
}

// Weight returns the table's. It is for the writer.
func (t *Table) Weight() Weight {
	routes, readiness := t.routes.weights, t.readiness.weights
	w := Weight{routes.All + readiness.All, routes.Lasting + readiness.Lasting}
	w.add(len(t.store.events)*leaseBytes+t.store.text.bytes, false)
	return w
}

// MostWeight is no less than what Weigh returns, and needs no look-up.
func (b *Batch) MostWeight() int64 {
	most := (len(b.Events) + len(b.Claims)) * (routeClaimBytes + portBytes)
	for i := range b.Events {
		most += len(b.Events[i].Workload) + len(b.Events[i].Labels)
	}
	for i := range b.Claims {
		c := &b.Claims[i]
		most += len(c.Subject.Workload) + len(c.Subject.Labels) + len(c.Terms.ID)
	}
	return int64(most)
}

// Weigh returns about what Apply would add, which is nothing for a batch that it has had. What ends
// a route does not count as lasting, since only that lets the route expire. It is for the writer.
func (t *Table) Weigh(b *Batch, fixedBefore hop.Time) Weight {
	w := weighing{table: t, batch: b, ended: map[routeClaimName]bool{}, spoken: map[speaker]bool{}}
	for i := range b.Events {
		w.addEvent(&b.Events[i], fixedBefore)
	}
	for i := range b.Claims {
		w.addClaim(&b.Claims[i])
	}
	return w.Weight
}

type weighing struct {
	Weight
	table  *Table
	batch  *Batch
	walk   pass
	ended  map[routeClaimName]bool
	spoken map[speaker]bool
}

func (w *weighing) addEvent(e *Event, fixedBefore hop.Time) {
	switch t, b := w.table, w.batch; e.Kind {
	case acquire, release:
		r := t.record(b, e)
		if _, repeat := repeated(&r, w.walk.appendCopies(nil, &t.store, &r)); !repeat && !e.Archived {
			w.add(leaseBytes+r.textBytes(), false)
		}
	case route:
		r := routeRecord{routeCopy: t.routeCopy(b, e), From: max(e.Time, t.fixedFor(b, e, fixedBefore))}
		if _, repeat := t.routes.verdict(r.routeCopy); !repeat && !t.isMoot(b, e) {
			last := t.routes.last(r.Event.port())
			ends := r.saysNothing() && last != nil && !last.saysNothing() && w.isFirstEnd(routeClaimName{route: r.Event.Route})
			w.add(routeBytes, !ends && !t.routes.restates(&r))
			w.addPort(r.Event.Route, r.Source)
		}
	case unready, ready:
		if !t.readiness.has(t.statementBy(t.sources.lookup(b.Source), b, e)) {
			w.add(statementBytes, true)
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
			w.add(leaseBytes+r.textBytes(), false)
		}
		return
	}
	claim := t.routeClaim(w.batch, c)
	if before := t.routes.newestRevision(claim); !before.repeats(claim.Terms) {
		ends := before.Possible.Until == hop.Forever && c.Terms.Possible.Until != hop.Forever && w.isFirstEnd(claim.name())
		w.add(routeClaimBytes+len(c.Terms.ID), !ends)
		w.addPort(claim.Route, claim.Source)
	}
}

func (w *weighing) addPort(r Route, source sourceID) {
	if who := (speaker{newPort(r.Service, r.Port), source}); !w.table.routes.speakers[who] && !w.spoken[who] {
		w.spoken[who] = r.Service != noService
		w.add(portBytes, true)
	}
}

func (w *weighing) isFirstEnd(of routeClaimName) bool {
	again := w.ended[of]
	w.ended[of] = true
	return !again
}
