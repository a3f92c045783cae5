package lease

import (
	"bytes"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// lockedEvents is how many events are handled under one hold of the lock. At
// under a microsecond each, nobody waits a millisecond.
const lockedEvents = 512

// An Outcome is what came of a batch.
type Outcome struct {
	// TooLate lists the events, repeats included, that count from after their time.
	TooLate []Verdict
	// TooLateClaims lists the claims that say something new of fixed time.
	TooLateClaims []Verdict
	// Added counts the new events that can change an owner or a route. Their times lie
	// in [Oldest, Newest].
	Added          int
	Oldest, Newest hop.Time
	// Altered has the fixed times that the other claims which are too late would have changed.
	Altered period
	// Statements counts the new ones on readiness.
	Statements int
	// Handovers counts the new acquires of an address whose previous event named
	// another workload.
	Handovers int
	// MissedFrom and MissedUntil bound the fixed time that the new events would have changed. It is empty if none.
	MissedFrom, MissedUntil hop.Time
	// fixed is the time from which the event that is being added counts at the earliest.
	fixed hop.Time
}

func (o *Outcome) add(at hop.Time) {
	o.Added, o.Oldest, o.Newest = o.Added+1, min(o.Oldest, at), max(o.Newest, at)
	if at < o.fixed {
		o.MissedFrom, o.MissedUntil = min(o.MissedFrom, at), max(o.MissedUntil, o.fixed)
	}
}

// A Verdict says that the batch's event Index counts only for flows from From on.
type Verdict struct {
	_     struct{} `cbor:",toarray"`
	Index int
	From  hop.Time
}

// Apply adds a batch at a position later than all before it. New events from before
// fixedBefore count only from then on, or from their source's own fixed time if they are in its scope. A refusal changes nothing.
func (t *Table) Apply(at Position, b Batch, fixedBefore hop.Time) (Outcome, *api.Error) {
	var named namings
	if refusal := t.admit(&b, &named); refusal != nil {
		return Outcome{}, refusal
	}
	alters, refusal := t.try(&b, fixedBefore)
	if refusal != nil {
		return Outcome{}, refusal
	}
	t.name(&named)
	t.restate(&b, fixedBefore)
	before := t.Extent()
	out, ports := Outcome{Oldest: hop.Forever, MissedFrom: hop.Forever}, map[port]hop.Time{}
	var (
		walk pass
		said []statement
	)
	t.mu.Lock()
	for i := range b.Events {
		t.pause(i)
		e := &b.Events[i]
		verdict := e.Time
		out.fixed = t.fixedFor(&b, e, fixedBefore)
		switch e.Kind {
		case acquire, release:
			verdict = t.addLease(&walk, &b, e, at, max(e.Time, out.fixed), &out)
		case route:
			verdict = t.addRoute(&b, e, max(e.Time, out.fixed), ports, &out)
		case unready, ready:
			said = append(said, t.statement(&b, e))
		}
		if verdict > e.Time {
			out.TooLate = append(out.TooLate, Verdict{Index: i, From: verdict})
		}
	}
	for i := range b.Claims {
		t.pause(i)
		c := &b.Claims[i]
		out.fixed = t.fixedFor(&b, &c.Subject, fixedBefore)
		if from, late := t.addClaim(&b, c, arrival{at, out.fixed, b.VouchedBefore, alters[i], c.Subject.Retracts}, ports, &out); late {
			out.TooLateClaims = append(out.TooLateClaims, Verdict{Index: i, From: from})
		}
	}
	out.Statements = t.readiness.add(said)
	t.mu.Unlock()
	t.resolveRoutes(ports)
	t.derive(before)
	t.widen(&b, fixedBefore)
	return out, nil
}

// pause lets the readers that are waiting go first, once in lockedEvents steps.
func (t *Table) pause(step int) {
	if step%lockedEvents == lockedEvents-1 {
		t.mu.Unlock()
		t.mu.Lock()
	}
}

// admit returns why the batch is refused, or nil. It lists in named
// the changes that the batch makes to the names.
func (t *Table) admit(b *Batch, named *namings) *api.Error {
	var copies []record
	var walk pass
	for i := range b.Events {
		e := &b.Events[i]
		// A lease that still runs, or a service that is still unready, may be of any age.
		repeat, mayBeOld := false, true
		switch e.Kind {
		case acquire, release:
			r := t.record(b, e)
			copies = copies[:0]
			if e.Time < max(t.horizon, t.expired) { // Being a repeat saves a later one from no refusal.
				copies = walk.appendCopies(copies, &t.store, &r)
			}
			_, repeat = repeated(&r, copies)
			mayBeOld = len(copies) > 0
			if !repeat && t.needsArchive(&r, copies) && t.wasCutSince(b, r.addr) && (mayBeOld || e.Time >= t.expired) {
				return errArchivedMeanwhile
			}
		case route:
			c := t.routeCopy(b, e)
			_, repeat = t.routes.verdict(c)
			repeat = repeat || t.isMoot(b, e)
			_, mayBeOld = t.routes.firstVerdict[c.Event]
		case unready, ready:
		}
		if repeat {
			continue
		}
		if e.Time < t.expired && !mayBeOld {
			return api.Errorf(api.CodeExpired, "events[%d]: time %s is older than all history, which starts at %s",
				i, e.Time.UTC().Format(time.RFC3339), t.expired.UTC().Format(time.RFC3339))
		}
		if refusal := t.admitNames(b, e, named, "events", i); refusal != nil {
			return refusal
		}
	}
	for i := range b.Claims {
		c := &b.Claims[i]
		if t.claimNeedsArchive(b, c) && t.wasCutSince(b, t.addressOf(b, &c.Subject)) {
			return errArchivedMeanwhile
		}
		if refusal := t.admitNames(b, &c.Subject, named, "claims", i); refusal != nil {
			return refusal
		}
	}
	return nil
}

// wasCutSince reports whether some of an address's events may have moved to the archive since a batch was prepared.
func (t *Table) wasCutSince(b *Batch, a address.Address) bool { return t.store.of(a).cutAt > b.Cuts }

var errArchivedMeanwhile = api.Errorf(api.CodeOverloaded, "old leases were archived while this request was on its way; send it again")

// admitNames lists the names of the ith item of a batch's list. It refuses the item for good if
// they are too many, unless some ids are about to be free.
func (t *Table) admitNames(b *Batch, e *Event, named *namings, list string, i int) *api.Error {
	named.add(&t.services, e.Service, e.Kind == acquire)
	named.add(&t.services, e.Backend, false)
	switch {
	case e.Local && t.networks.count() >= t.maxNetworks && t.networks.lookup(b.Network) == address.Unleased:
		return api.Errorf(api.CodeInvalid, "network %q is one more than the %d that a cluster holds", b.Network, t.maxNetworks)
	case t.services.count()+named.fresh <= t.maxServices:
		return nil
	case t.unsurveyed || len(t.services.freed) > 0 || t.ReclaimIsDue(t.expired):
		return api.Errorf(api.CodeOverloaded, "the names of services that are past retention are being freed; send it again")
	}
	return api.Errorf(api.CodeInvalid, "%s[%d]: a cluster holds at most %d service names within its retention; "+
		"if no workload's id is being sent as its service, lower the setting retention", list, i, t.maxServices-1)
}

// addLease adds an acquire or a release, unless it is a repeat, and returns its verdict.
func (t *Table) addLease(walk *pass, b *Batch, e *Event, at Position, from hop.Time, out *Outcome) hop.Time {
	if e.Kind == acquire {
		t.sources.intern(b.Source)
	}
	if e.Local {
		t.networks.intern(b.Network)
	}
	r := t.record(b, e)
	copies := walk.appendCopies(make([]record, 0, 2), &t.store, &r)
	if verdict, repeat := repeated(&r, copies); repeat && (e.Kind != release || verdict <= from) {
		return verdict
	} else if repeat { // It was too late from another source, and is in time from this one.
		copies = nil
	}
	if e.Archived {
		return e.From
	}
	r.from, r.verdict = from, from
	inMemory := len(copies)
	copies, _ = parseRecords(copies, e.Copies) // Check has read them.
	differs := termDiffers(&r, copies)
	if len(copies) == 0 {
		t.noteHandover(&r, out)
		t.noteOwner(&r)
	} else if verdict, ok := walk.needlessEnd(t.store.of(r.addr), &r, copies, e.Lapsed); ok {
		r.flags, r.verdict = r.flags|harmless, verdict
	} else if verdict, ok := t.inheritedVerdict(walk, &r, copies); ok && verdict < from && differs >= from {
		r.flags, r.verdict = r.flags|harmless, verdict
	}
	if r.flags&(hasEnd|sighted) == hasEnd && termOf(copies).cap < r.end() {
		r.flags, r.verdict = r.flags|harmless, r.end() // Its sender is told that none of it counts.
	}
	if !r.is(harmless) {
		out.add(r.time)
	}
	walk.add(&t.store, &r, at)
	for i := inMemory; i < len(copies) && !r.is(ended); i++ {
		old := &copies[i]
		same := func(c record) bool {
			return c.source == old.source && c.flags&copyFlags == old.flags&copyFlags && c.end() == old.end() && c.from <= from
		}
		if !slices.ContainsFunc(copies[:i], same) {
			old.flags, old.from, old.workload = old.flags&copyFlags|recalled, from, r.workload
			walk.add(&t.store, old, at)
		}
	}
	return r.verdict
}

func (t *Table) noteHandover(r *record, out *Outcome) {
	s := t.store.of(r.addr)
	if last := s.last(r.addr); last != 0 && !r.is(isRelease) && !bytes.Equal(s.record(last).workload, r.workload) {
		out.Handovers++
	}
}

// noteOwner records the size of r's range, its service's role, and whether it is a copy.
func (t *Table) noteOwner(r *record) {
	t.noteCopy(r, r.yields())
	t.widths = t.widths.with(r.addr)
	t.noteRole(r.party, r.from)
}

// inheritedVerdict returns the verdict of an earlier copy, if a new copy of that acquire
// would have changed no owner by coming with it. When in doubt it returns false.
//
// A copy adds a source, and perhaps a promise. Either changes the acquire's own lease only
// if that is until released and has a later acquire or a retirement. The source also ends
// its earlier leases, which matters only if one of those is until released.
func (t *Table) inheritedVerdict(walk *pass, r *record, copies []record) (verdict hop.Time, ok bool) {
	verdict, all := hop.Forever, r.flags
	for i := range copies {
		c := &copies[i]
		if c.isSentAs(r) {
			return c.verdict, true
		}
		if !c.is(recalled | withdrawn) {
			verdict = min(verdict, c.verdict)
		}
		all |= c.flags
	}
	isPromised := all&promised != 0
	if r.from == r.time || all&(withdrawn|contested) != 0 || isPromised && all&(superseded|ended) != 0 {
		return 0, false
	}
	if h := t.store.of(r.addr).histories[r.addr]; !isPromised && h != nil && !h.promises {
		return verdict, true
	}
	if a := walk.acquiresAt(t.store.of(r.addr), r); max(a.firstPromise, a.firstOwn) < r.time || isPromised && a.latest > r.time {
		return 0, false
	}
	return verdict, true
}

// derive brings the roles, the checkpoints and the conflicts up to date with the events since an extent.
func (t *Table) derive(since Extent) {
	t.reviewRoles()
	touched := map[address.Address]hop.Time{}
	for _, run := range t.store.addedSince(since) {
		for i, s := run.first, run.store; i < run.end; i++ {
			e := &s.events[i]
			if e.previous == 0 || s.depths[i] < longHistory && (!s.mayConflict() || s.hasOneSource(e) && t.conflicts[e.addr] == nil) {
				continue
			}
			if from, ok := touched[e.addr]; !ok || e.from < from {
				touched[e.addr] = e.from
			}
			if len(touched) == derivedAddresses {
				t.deriveAddresses(touched)
			}
		}
	}
	t.deriveAddresses(touched)
}

// derivedAddresses bounds the list that derive keeps, to about 4 MB.
const derivedAddresses = 1 << 16

// deriveAddresses empties the list, which has the time from which each has changed.
func (t *Table) deriveAddresses(touched map[address.Address]hop.Time) {
	for a, from := range touched {
		s := t.store.of(a)
		if _, started := s.histories[a]; started {
			t.mu.Lock()
			s.mendHistory(a)
			t.mu.Unlock()
		}
		t.findConflicts(a, from)
	}
	clear(touched)
}

// addRoute adds a route event, unless it is a repeat, and returns its verdict. It notes in
// changed from when its port must be resolved again.
func (t *Table) addRoute(b *Batch, e *Event, from hop.Time, changed map[port]hop.Time, out *Outcome) hop.Time {
	if _, known := t.routes.firstVerdict[t.routeCopy(b, e).Event]; !known && e.Time < t.expired && !t.FirstClaims {
		return e.Time // It was admitted as moot.
	}
	if !t.Replaying {
		t.sources.intern(b.Source)
	}
	r := routeRecord{routeCopy: t.routeCopy(b, e), From: from}
	if verdict, repeat := t.routes.verdict(r.routeCopy); repeat {
		return verdict
	}
	if verdict, ok := t.routes.harmless(r.routeCopy); ok {
		r.Earlier = max(0, from-verdict)
	} else {
		out.add(e.Time)
	}
	if e.Restated {
		t.routes.keepOverride(r)
	}
	t.routes.add(r)
	noteChange(changed, r.Event.port(), from)
	return r.verdict()
}
