package ledger

import (
	"net/netip"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// This file has what a source does because others may speak of its addresses and listeners.

// askEvery is how many rounds pass between two questions about vacant addresses.
const askEvery = 5

// mayReturn reports whether t gives way to another source's lease, and takes its address back
// afterwards. A machine that has stopped reporting does not: it was most likely replaced.
func (t *tenancy) mayReturn() bool { return t.Basis == Heard && !t.Machine && t.lasts() }

// mayBeReplaced reports whether t is a machine's, or that of a pod on an unreachable one. Its address may go
// to another source's tenant long before the scheduler says that it has gone.
func (t *tenancy) mayBeReplaced() bool {
	return t.lasts() && (t.Machine && t.Basis == Assigned || t.Doubtful && !t.Machine)
}

// toAskAbout returns the addresses to ask about in this round.
func (b *book) toAskAbout() (ips []netip.Addr) {
	due := b.rounds%askEvery == 0
	asks := func(t *tenancy) bool {
		return due && t.mayReturn() || t.mayBeReplaced() && (due || t.Doubtful)
	}
	for address, ts := range b.addresses {
		if address.IsSingleIP() && len(ips) < api.MaxEvents && slices.ContainsFunc(ts, asks) {
			ips = append(ips, address.Addr())
		}
	}
	return ips
}

// noteRivals records which of the addresses that were asked about another source claims too.
func (b *book) noteRivals(asked []netip.Addr, vacant []api.Vacancy) {
	for _, ip := range asked {
		for _, t := range b.addresses[api.Range(ip)] {
			if t.lasts() {
				t.Rivalled = 0
			}
		}
	}
	for _, v := range vacant {
		since := max(hop.At(v.Since), b.Complete, b.Floor)
		if held := b.addresses[api.Range(v.Address)].leased(since); v.Contested && len(held) == 1 && held[0].mayBeReplaced() {
			held[0].Rivalled = since
		}
	}
}

// loosen has a machine that has stopped reporting give way to other sources. An acquire that is not until
// released does that, but ends their earlier leases. So it is dated early, or left out if one is known of.
func (r *round) loosen(t placed) {
	ts, at := r.addresses[t.address], max(r.Complete, r.Floor)
	for _, acquired := range t.Acquires {
		at = max(at, acquired+1)
	}
	switch held := ts.leased(at); {
	case t.Rivalled != 0:
		r.end(t, t.Rivalled, t.Rivalled)
	case at < r.now && slices.Equal(held, tenancies{t.tenancy}) && ts.next(at) == hop.Forever:
		r.acquire(t.address, held, at)
	default:
		r.renew[t.address] = true
	}
}

// takeBack acquires again the addresses that another source has held and left. It dates that as
// early as it may, from a time on, so that a further tenant ends the lease however late that is reported.
func (b *book) takeBack(vacant []api.Vacancy, from hop.Time) {
	for _, v := range vacant {
		address, since := api.Range(v.Address), hop.At(v.Since)
		ts, at := b.addresses[address], max(since, from, b.Floor)
		held := ts.leased(at)
		if v.Contested {
			b.giveWay(address, held, at)
			continue
		}
		stays := func(t *tenancy) bool { return !t.mayReturn() || slices.Max(t.Acquires) >= since }
		if at <= b.Known && ts.next(at) == hop.Forever && !slices.ContainsFunc(held, stays) {
			b.acquire(address, held, at)
		}
	}
}

// heed acts on what the map has said of other sources' leases.
func (s *source) heed(standing api.LeaseResponse) {
	b := s.book
	if !s.Renew {
		b.noteRivals(s.asked, standing.Vacant)
		b.takeBack(standing.Vacant, b.Complete)
		return
	}
	// Such a source's progress does not trail, so it hears of a vacancy only after it has passed it. And it never
	// gives way: a rival that came before its renewal may be the one that is out of date.
	vacant := slices.DeleteFunc(standing.Vacant, func(v api.Vacancy) bool { return v.Contested })
	b.takeBack(vacant, min(b.Complete, hop.At(standing.SettledBefore)))
}

// giveWay releases an address that was taken back after another source's next tenant had begun, as that
// one's acquire then ends nothing. The book goes on as it does when another source has ended its lease.
func (b *book) giveWay(address netip.Prefix, held tenancies, at hop.Time) {
	if len(held) != 1 || !held[0].mayReturn() || len(held[0].Acquires) < 2 {
		return
	}
	if t, acquired := held[0], slices.Max(held[0].Acquires); t.yielded < acquired {
		t.yielded = max(at, acquired)
		b.emitLease(address, t.yielded, t.release())
	}
}

// middleboxes returns the tenancies of proxies and gateways by service. A front forwards nothing itself.
func (b *book) middleboxes() map[string]tenancies {
	found := map[string]tenancies{}
	for _, ts := range b.addresses {
		for _, t := range ts {
			if t.Version == 0 && !t.isBlank() && (t.Role == api.RoleProxy || t.Role == api.RoleGateway) {
				found[t.Service] = append(found[t.Service], t)
			}
		}
	}
	return found
}

// reviewVetoes keeps other sources' routes from the calls of this fleet's middleboxes, which may send
// them elsewhere. While one of those holds an address, each port of its service that the book or a
// holder knows of has a route or a veto. Once none does, the vetoes are lifted.
func (r *round) reviewVetoes() {
	for l := range r.routes {
		r.listeners[l] = true
	}
	if len(r.listeners) == 0 {
		return
	}
	middleboxes := r.middleboxes()
	for l := range r.listeners {
		forwards := false
		for _, t := range middleboxes[l.Service] {
			r.veto(l, max(t.From, r.Complete), r.lastsUntil(t), func(c routeChange) bool { return c.Silent })
			forwards = forwards || t.Latest > r.now
		}
		switch last := r.lastChange(l); {
		case !forwards && !last.routed() && !last.Silent && last.At < r.now:
			r.changeRoute(l, routeChange{At: r.now, Silent: true})
		case last.Silent && last.At < r.stated() && middleboxes[l.Service] == nil: // A listing has no lease to go with it.
			delete(r.routes, l)
		case len(r.routes[l]) > 1:
			r.routes[l] = since(r.routes[l], r.stated())
		}
	}
}

// giveUpRoutes leaves nothing standing under the book's identity from now on.
func (b *book) giveUpRoutes(now hop.Time) {
	for l := range b.routes {
		b.endRoute(l)
		if last := b.lastChange(l); !last.Silent {
			b.changeRoute(l, routeChange{At: max(now, last.At+1), Silent: true})
		}
	}
}

// restate says again, after a retirement, what that has taken back besides the leases. A repeat
// would revive nothing, so each event has a new time.
func (b *book) restate(retiredAt hop.Time) {
	b.renewRoutes(retiredAt)
	for service, s := range b.statuses {
		s.Since = max(retiredAt, s.Since) + 1
		b.statuses[service], b.unsaved.services[service] = s, true
		b.emitStatus(service, s)
	}
}
