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

// yielding returns the addresses to ask about in this round.
func (b *book) yielding() (ips []netip.Addr) {
	if b.rounds%askEvery != 0 {
		return nil
	}
	for address, ts := range b.addresses {
		if address.IsSingleIP() && len(ips) < api.MaxEvents && slices.ContainsFunc(ts, (*tenancy).mayReturn) {
			ips = append(ips, address.Addr())
		}
	}
	return ips
}

// takeBack acquires again the addresses that another source has held and left. It dates that
// as early as it may, so that a further tenant ends the lease however late that is reported.
func (b *book) takeBack(vacant []api.Vacancy) {
	for _, v := range vacant {
		address, since := netip.PrefixFrom(v.Address, v.Address.BitLen()), hop.At(v.Since)
		ts, at := b.addresses[address], max(since, b.Complete, b.Floor)
		held := ts.leased(at)
		stays := func(t *tenancy) bool { return !t.mayReturn() || slices.Max(t.Acquires) >= since }
		if at <= b.Known && ts.next(at) == hop.Forever && !slices.ContainsFunc(held, stays) {
			b.acquire(address, held, at)
		}
	}
}

// A veto is a route's removal that still stands. It keeps other sources' routes for the listener
// from holding, since this source's workloads may send its calls elsewhere.
type veto struct {
	Listener
	At hop.Time `json:"at"`
}

// noteVetoes keeps each listener's last removal that no route has followed.
func (b *book) noteVetoes() {
	last := map[Listener]hop.Time{}
	for _, v := range b.Vetoes {
		last[v.Listener] = max(last[v.Listener], v.At)
	}
	b.Vetoes = slices.DeleteFunc(b.Vetoes, func(v veto) bool {
		_, routed := b.routes[v.Listener]
		if at, due := last[v.Listener]; routed || !due || v.At < at {
			return true
		}
		delete(last, v.Listener)
		return false
	})
}

// reviewVetoes lifts those of the services that have no middlebox in this fleet any more.
func (b *book) reviewVetoes(now hop.Time) {
	if b.noteVetoes(); len(b.Vetoes) == 0 {
		return
	}
	forwards := map[string]bool{}
	for _, ts := range b.addresses {
		for _, t := range ts {
			if t.Latest > now && (t.Role == api.RoleProxy || t.Role == api.RoleGateway) {
				forwards[t.Service] = true
			}
		}
	}
	b.Vetoes = slices.DeleteFunc(b.Vetoes, func(v veto) bool {
		if forwards[v.Service] || v.At >= now {
			return false
		}
		b.lift(v.Listener, now)
		return true
	})
}

func (b *book) lift(l Listener, at hop.Time) {
	b.emit(at, api.Event{Kind: api.Route, Service: l.Service, Port: l.Port})
}

// giveUpRoutes leaves nothing standing under the book's identity.
func (b *book) giveUpRoutes(now hop.Time) {
	b.setRoutes(nil, now)
	b.noteVetoes()
	for _, v := range b.Vetoes {
		b.lift(v.Listener, v.At+1)
	}
}

func (b *book) repeatVetoes(from hop.Time) {
	b.noteVetoes()
	for _, v := range b.Vetoes {
		b.emitRoute(max(from, v.At), v.Listener, Backend{})
	}
}

// restate says again, after a retirement, what that has taken back besides the leases. A repeat
// would revive nothing, so each event has a new time.
func (b *book) restate(retiredAt hop.Time) {
	b.repeatRoutes(max(retiredAt, b.RoutesSince+1) + 1)
	for service, s := range b.statuses {
		s.Since = max(retiredAt, s.Since) + 1
		b.statuses[service], b.unsaved.services[service] = s, true
		b.emitStatus(service, s)
	}
}
