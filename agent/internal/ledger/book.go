package ledger

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// An identity is what a source's events are sent as. The book's claims were all made
// under one, so they are withdrawn before it changes.
type identity struct {
	Source string `json:"source"`
	// Cluster is the fleet's name when Source was chosen.
	Cluster string `json:"cluster,omitempty"`
	api.Scope
	ServicePrefix string `json:"service_prefix,omitempty"`
}

// A formerIdentity is one under which the leases before a time were claimed.
type formerIdentity struct {
	identity
	Until hop.Time `json:"until"`
}

// A summary is the small part of a book, which changes in every round.
type summary struct {
	identity
	Instance string `json:"instance"`
	// Known is that of the last snapshot.
	Known hop.Time `json:"known"`
	// Complete is the time before which the source has promised no more events.
	Complete hop.Time `json:"complete_before"`
	// Stated is what Complete was before the rounds that the cluster has been told nothing of, if there are any.
	Stated hop.Time `json:"stated,omitempty"`
	// Floor is the time before which it makes no event at all, as that time had settled
	// before the book was begun. Complete may be earlier: progress that stood still at
	// Floor would look stuck.
	Floor hop.Time `json:"floor,omitempty"`
	// Withdrawn is a time from which all leases were released, and are yet to be
	// acquired again. It is zero otherwise.
	Withdrawn hop.Time `json:"withdrawn,omitempty"`
	// RetiredAt is the last api.LeaseResponse.RetiredAt that has been acted on.
	RetiredAt hop.Time `json:"retired_at,omitempty"`
	// RestoredAt is the last api.LeaseResponse.RestoredAt for which the book has been listed.
	RestoredAt hop.Time `json:"restored_at,omitempty"`
	// ClusterID is that of the map that has the book's events, or is being sent their listing.
	ClusterID string `json:"cluster_id,omitempty"`
	// Former has the identities before this one, oldest first.
	Former []formerIdentity `json:"former,omitempty"`
	// Cursor is that of the last snapshot.
	Cursor Cursor `json:"cursor,omitempty"`
	// RoutesSince is when any route last changed, in a directory of release 0.4.0 or earlier.
	RoutesSince hop.Time `json:"routes_since,omitempty"`
	// Unplaced is how long before Known a workload may have run at an address that was yet to be reported.
	Unplaced time.Duration `json:"unplaced,omitempty"`
	// Strays are the book's, unless they are many. Strayed holds the times of all, and then stands in for them after a restart.
	Strays  []stray `json:"strays,omitempty"`
	Strayed Span    `json:"strayed,omitzero"`
	// Kept holds the owners of the workloads that are Kept, which may have no tenancy for a while.
	Kept map[string]Owner `json:"kept,omitempty"`
}

// A book holds what a source knows and has claimed. It does no I/O.
type book struct {
	summary
	addresses map[netip.Prefix]tenancies
	// routes holds each listener's changes, oldest first, from the one that holds at the stated progress.
	routes   map[Listener][]routeChange
	statuses map[string]status
	// pending holds the events that the cluster has not acknowledged.
	pending []api.Event
	unsaved changes
	rounds  uint32
	strays  []stray
	// resolved is when the last snapshot was taken, if it was Stale.
	resolved hop.Time
	// blind has the next snapshot count as Missed.
	blind bool
	// stays has the tenancies by workload. It is made when needed, and dropped by each round.
	stays map[string]tenancies
	// renewAll has the next round acquire every lease once more.
	renewAll bool
	// unsure has the addresses to ask about again at once: their vacancy is unsure, or they have just been taken back.
	unsure map[netip.Prefix]bool
	// rivals is what the map has said for the next round.
	rivals rivalries
}

// changes lists the parts of a book that differ from what is stored.
type changes struct {
	addresses map[netip.Prefix]bool
	services  map[string]bool
	routes    bool
}

func noChanges() changes {
	return changes{addresses: map[netip.Prefix]bool{}, services: map[string]bool{}}
}

func newBook() *book {
	return &book{addresses: map[netip.Prefix]tenancies{}, routes: map[Listener][]routeChange{}, statuses: map[string]status{}, unsaved: noChanges()}
}

// stated returns the greatest progress that the cluster may have been told.
func (b *book) stated() hop.Time { return cmp.Or(b.Stated, b.Complete) }

// amend adds the events that make the cluster's claims to an address, from a time on,
// those that claims returns. An event can't be taken back, so it goes through the
// times at which either may change, and adds events wherever the two differ.
// It returns the time of its first acquire, or hop.Forever.
func (b *book) amend(address netip.Prefix, from hop.Time, claims func(tenancies, hop.Time) tenancies) (acquired hop.Time) {
	acquired = hop.Forever
	for at := max(from, b.Floor); at != hop.Forever; {
		want := claims(b.addresses[address], at) // It may add blanks.
		ts := b.addresses[address]
		next, have := ts.next(at), ts.leased(at)
		for _, t := range have {
			if !slices.Contains(want, t) {
				b.release(address, t, at)
			}
		}
		switch {
		case !slices.ContainsFunc(want, func(t *tenancy) bool { return !slices.Contains(have, t) }):
		case slices.ContainsFunc(want, func(t *tenancy) bool { return ts.released(t.Workload, at, at) }):
			next = at + 1 // That release would end an acquire at the same instant.
			for _, t := range ts.leased(at) {
				b.release(address, t, at)
			}
		default:
			b.acquire(address, want, at)
			acquired = min(acquired, at)
		}
		at = next
	}
	return acquired
}

// acquire makes the claims at one instant, since a later acquire would end the others.
func (b *book) acquire(address netip.Prefix, claims tenancies, at hop.Time) {
	displaced := !slices.ContainsFunc(claims, func(t *tenancy) bool { return !t.Displaced || t.Basis != Heard })
	for _, t := range claims {
		if slices.Contains(t.Acquires, at) {
			continue
		}
		t.Acquires, t.Displaced, b.unsaved.addresses[address] = append(t.Acquires, at), displaced, true
		if !displaced {
			b.emitLease(address, at, t.acquire())
		}
	}
}

func (b *book) release(address netip.Prefix, t *tenancy, at hop.Time) {
	t.Releases = append(t.Releases, at)
	b.emitLease(address, at, t.release())
}

func (b *book) emitLease(address netip.Prefix, at hop.Time, e api.Event) {
	b.emit(at, About(address, e))
	b.unsaved.addresses[address] = true
}

// About returns e, which has no address, as an event about one address or a range.
func About(address netip.Prefix, e api.Event) api.Event {
	if address.IsSingleIP() {
		e.Address = address.Addr()
	} else {
		e.Prefix = address
	}
	return e
}

func (b *book) emit(at hop.Time, e api.Event) { b.emitAs(b.identity, at, e) }

func (id identity) prefixed(service string) string {
	if service == "" || service == api.Unattributed {
		return service
	}
	return id.ServicePrefix + service
}

// emitAs is the one place where services get their prefix.
func (b *book) emitAs(id identity, at hop.Time, e api.Event) {
	e.Time, e.Service, e.Backend = at.UTC(), id.prefixed(e.Service), id.prefixed(e.Backend)
	b.pending = append(b.pending, e)
}

// withdraw releases every lease from a time on. The next update acquires them again.
func (b *book) withdraw(from hop.Time) {
	for address := range b.addresses {
		b.amend(address, from, func(tenancies, hop.Time) tenancies { return nil })
	}
	if b.Withdrawn == 0 || from < b.Withdrawn {
		b.Withdrawn = max(from, 1)
	}
}

// listAgain replaces the pending events by all that the book says of the time from a given
// one on, for a cluster that has lost what came after that. It leaves out the tenancies that
// the book has forgotten, so their time goes to nobody.
//
// A new acquire or route would end what another source has said since the first. So that one is
// repeated if the cluster has it, or if it is one that gives way. But a source that has just been started
// at a map that does not know it is as a new one there.
func (b *book) listAgain(from hop.Time, known, started, renews bool) {
	from, b.pending = max(from, b.Floor), make([]api.Event, 0, len(b.addresses))
	takesOver := started && renews && from > b.Floor // Its renewal ends the others' leases anyway.
	var was formerIdentity
	if known {
		was = b.formerAt(from)
	}
	for address, ts := range b.addresses {
		for _, t := range ts.leased(from) {
			switch {
			case slices.Contains(t.Acquires, from):
			case known || t.Basis == Heard && !takesOver:
				earlier := slices.DeleteFunc(slices.Clone(t.Acquires), func(at hop.Time) bool { return at > from })
				b.repeatAcquire(address, t, max(slices.Max(earlier), b.Floor), was)
			default:
				t.Acquires = append(t.Acquires, from)
			}
		}
	}
	b.repeatLeases(from, was)
	if started && !known || b.ClusterID == "" { // No map has the events of an earlier release as this source's.
		b.repeatRoutes(from, from)
	} else {
		b.repeatRoutes(from, 0)
	}
	for service, s := range b.statuses {
		b.emitStatus(service, s)
	}
}

// formerAt returns the identity that the book had at a time, unless that is the present one.
func (b *book) formerAt(at hop.Time) formerIdentity {
	if i := slices.IndexFunc(b.Former, func(f formerIdentity) bool { return at < f.Until }); i >= 0 {
		return b.Former[i]
	}
	return formerIdentity{}
}

// repeatAcquire adds an acquire as it was made, for a map that last knew the source as was. Under another
// name it would be a second claim. One of another network can't be sent, so its time goes to nobody.
func (b *book) repeatAcquire(address netip.Prefix, t *tenancy, at hop.Time, was formerIdentity) {
	if at >= was.Until {
		b.emitLease(address, at, t.acquire())
	} else if was.NetworkOf(address) == b.NetworkOf(address) {
		b.emitAs(was.identity, at, About(address, t.acquire()))
	}
}

// repeatLeases adds once more the lease events that were made for the time from a given one on.
func (b *book) repeatLeases(from hop.Time, was formerIdentity) {
	for address, ts := range b.addresses {
		for _, t := range ts {
			for _, at := range t.Acquires {
				if at >= from {
					b.repeatAcquire(address, t, at, was)
				}
			}
			for _, at := range t.Releases {
				if at >= from {
					b.emitLease(address, at, t.release())
				}
			}
		}
	}
}

// shield gives no owner, from Complete until a time, to the addresses that are about to leave their network.
// Their flows of that time were sent in it, and would go to another fleet that has the same addresses. Their
// own leases can't stay, as late news would no longer correct them. It takes two claims to have no owner.
func (b *book) shield(next api.Scope, until hop.Time) {
	from, workloads := max(b.Complete, b.Floor), []string{b.Instance + "/moved-1", b.Instance + "/moved-2"}
	for address, ts := range b.addresses {
		if from >= until || b.NetworkOf(address) == next.NetworkOf(address) {
			continue
		}
		starts := []hop.Time{from}
		for _, t := range ts {
			starts = append(starts, t.Acquires...) // Each ends the claims before it.
		}
		starts = slices.DeleteFunc(starts, func(at hop.Time) bool { return at < from || at >= until })
		for _, workload := range workloads {
			blank := tenancy{Workload: workload, Owner: ts[0].Owner}
			for _, at := range starts {
				b.emit(at, About(address, blank.acquire()))
			}
			b.emit(until, About(address, blank.release()))
		}
	}
}

// oldestPending returns the progress that may be stated before any pending event is sent.
func (b *book) oldestPending() hop.Time {
	oldest := b.Complete
	for _, e := range b.pending {
		oldest = min(oldest, hop.At(e.Time))
	}
	return oldest
}

// postpone moves the oldest pending events halfway to the promised progress. The
// cluster refuses what is older than its history, and a pod may be older than that.
func (b *book) postpone() {
	oldest := b.oldestPending()
	b.Floor = max(b.Floor, oldest+(b.Complete-oldest)/2)
	for i, e := range b.pending {
		b.pending[i].Time = max(hop.At(e.Time), b.Floor).UTC()
	}
}
