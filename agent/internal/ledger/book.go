package ledger

import (
	"net/netip"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
)

type leaseState string

const (
	held      leaseState = "held"
	suspended leaseState = "suspended" // Not held now, but it may be taken again.
	ended     leaseState = "ended"     // Never to be taken again, whatever the scheduler still says.
)

// A lease is what has been said about one workload and one address.
type lease struct {
	Owner
	Address netip.Addr `json:"address"`
	State   leaseState `json:"state"`
	Since   time.Time  `json:"since,omitzero"`
}

// progress is how far the snapshots have got.
type progress struct {
	// Known is that of the last snapshot.
	Known time.Time `json:"known"`
	// Complete is the time before which the source has promised no more events.
	Complete time.Time `json:"complete_before"`
}

// A book holds the leases and routes that have been claimed. It does no I/O.
type book struct {
	progress
	// leases lists them by workload, for as long as the snapshots name it.
	leases map[string][]lease
	routes map[Listener]Backend
	// pending holds the events that the cluster has not acknowledged.
	pending []api.Event
	// changed is true if leases, routes or pending have gained something to save.
	changed bool
}

// A round is the comparison of one snapshot with the book.
type round struct {
	*book
	now       time.Time
	claimants map[netip.Addr][]*Holder
	// vacated gives the start of each lease that ended in this round.
	vacated map[netip.Addr]time.Time
}

// update adds the events that bring the book to s. It then promises no more events
// from before delay ago, which is how late the scheduler may learn of a change.
func (b *book) update(s Snapshot, delay time.Duration) {
	r := round{book: b, now: s.Taken, claimants: map[netip.Addr][]*Holder{}, vacated: map[netip.Addr]time.Time{}}
	present := make(map[string]*Holder, len(s.Holders))
	for i := range s.Holders {
		h := &s.Holders[i]
		present[h.Workload] = h
		for _, a := range h.Addresses {
			r.claimants[a] = append(r.claimants[a], h)
		}
		if leases := b.leases[h.Workload]; h.Unsure && len(leases) > 0 {
			h.Owner = leases[len(leases)-1].Owner
		}
	}
	for workload, leases := range b.leases {
		for i := range leases {
			r.review(workload, &leases[i], present[workload])
		}
		if present[workload] == nil {
			delete(b.leases, workload)
			b.changed = true
		}
	}
	for i := range s.Holders {
		if h := &s.Holders[i]; !h.Wait {
			r.claim(h)
		}
	}
	r.route(s.Routes)
	b.Known = later(b.Known, s.Known)
	b.Complete = later(b.Complete, s.Known.Add(-delay))
}

// standing says whether h's claim to an address can be believed. A scheduler goes on
// listing an address for a workload whose machine has stopped reporting.
func (r *round) standing(h *Holder, address netip.Addr) leaseState {
	state := held
	for _, rival := range r.claimants[address] {
		dated := !h.From.IsZero() && !rival.From.IsZero() && !rival.From.Equal(h.From)
		switch {
		case rival == h:
		case dated && rival.From.After(h.From):
			return ended
		case !dated && rival.Until.IsZero() && !r.hasEnded(rival.Workload, address):
			state = suspended
		}
	}
	return state
}

func (b *book) hasEnded(workload string, address netip.Addr) bool {
	return slices.ContainsFunc(b.leases[workload], func(l lease) bool { return l.Address == address && l.State == ended })
}

// review releases l unless h, which is nil if the workload is gone, still bears it out.
func (r *round) review(workload string, l *lease, h *Holder) {
	if l.State != held {
		return
	}
	// Where nothing says when an address was lost, the lease is cut back as far as
	// the promised progress allows.
	at, state := r.Complete, suspended
	switch {
	case h == nil:
		at = r.Known
	case !h.Until.IsZero():
		at, state = earlier(h.Until, r.now), ended
	case !slices.Contains(h.Addresses, l.Address):
	case r.standing(h, l.Address) != held:
		state = r.standing(h, l.Address)
	case h.Owner != l.Owner:
		at = r.Known
	default:
		return
	}
	if r.overtaken(workload, l, at) {
		at = earlier(at, r.Complete)
	}
	r.vacated[l.Address] = l.Since
	r.release(workload, l, at, state)
}

// overtaken reports whether another workload may have had l's address before at.
// A Holder's From is rounded up, by a second at most.
func (r *round) overtaken(workload string, l *lease, at time.Time) bool {
	return slices.ContainsFunc(r.claimants[l.Address], func(rival *Holder) bool {
		return rival.Workload != workload && rival.From.After(l.Since) && rival.From.Add(-time.Second).Before(at)
	})
}

// claim acquires those of h's addresses that are surely its own, and not yet leased.
func (r *round) claim(h *Holder) {
	first := len(r.leases[h.Workload]) == 0
	for _, address := range h.Addresses {
		leases := r.leases[h.Workload]
		i := slices.IndexFunc(leases, func(l lease) bool { return l.Address == address })
		if i >= 0 && leases[i].State != suspended {
			continue
		}
		// From is evidence only about the first addresses that a workload had.
		at := r.now
		if first && !h.From.IsZero() {
			at = earlier(h.From, r.now)
		}
		l := r.open(h, address, at)
		if i < 0 {
			r.leases[h.Workload], r.changed = append(leases, l), true
		} else if l.State != suspended {
			leases[i], r.changed = l, true
		}
	}
}

func (r *round) open(h *Holder, address netip.Addr, at time.Time) lease {
	l := lease{Owner: h.Owner, Address: address, State: ended}
	if h.Until.IsZero() {
		if l.State = r.standing(h, address); l.State != held {
			return l
		}
		if previous, ok := r.vacated[address]; ok {
			at = later(at, previous.Add(time.Nanosecond)) // Or that acquire would end this lease.
		}
	} else if h.From.IsZero() || !at.Before(h.Until) {
		return l
	}
	l.Since = at
	r.emit(api.Event{Kind: api.Acquire, Time: at, Address: address, Workload: h.Workload, Service: h.Service, Role: h.Role})
	if !h.Until.IsZero() {
		r.release(h.Workload, &l, earlier(h.Until, r.now), ended)
	}
	return l
}

// release ends l. One that is released at its start was never held.
func (b *book) release(workload string, l *lease, at time.Time, state leaseState) {
	l.State = state
	b.emit(api.Event{Kind: api.Release, Time: later(at, l.Since), Address: l.Address, Workload: workload})
}

// route sets and removes routes.
func (r *round) route(routes map[Listener]Backend) {
	set := func(l Listener, to Backend) {
		r.emit(api.Event{Kind: api.Route, Time: r.now, Service: l.Service, Port: l.Port, Backend: to.Service, BackendPort: to.Port})
	}
	for l, was := range r.routes {
		if routes[l] == was {
			continue
		}
		// The old route is sure only up to the last snapshot.
		if r.Known.Before(r.now) {
			r.emit(api.Event{Kind: api.Route, Time: r.Known, Service: l.Service, Port: l.Port})
		}
		if _, stays := routes[l]; !stays {
			set(l, Backend{}) // The route may have been set after Known.
		}
	}
	for l, to := range routes {
		if r.routes[l] != to {
			set(l, to)
		}
	}
	r.routes = routes
}

// postpone moves the oldest pending events halfway to the promised progress. The
// cluster refuses what is older than its history, and a pod may be older than that.
func (b *book) postpone() {
	oldest := b.Complete
	for _, e := range b.pending {
		oldest = earlier(oldest, e.Time)
	}
	cutoff := oldest.Add(b.Complete.Sub(oldest) / 2).UTC()
	for i, e := range b.pending {
		b.pending[i].Time, b.changed = later(e.Time, cutoff), true
		for j, l := range b.leases[e.Workload] {
			b.leases[e.Workload][j].Since = later(l.Since, cutoff)
		}
	}
}

func (b *book) emit(e api.Event) {
	e.Time = e.Time.UTC()
	b.pending, b.changed = append(b.pending, e), true
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
