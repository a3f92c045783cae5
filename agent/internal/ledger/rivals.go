package ledger

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"strings"
	"time"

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
	return t.lasts() && (t.Machine && t.Basis != Presumed || t.Doubtful && !t.Machine)
}

// toAskAbout returns the addresses to ask about in this round.
func (b *book) toAskAbout() (asked []netip.Prefix) {
	for address, ts := range b.addresses {
		due := b.rounds%askEvery == 0 || b.unsure[address]
		asks := func(t *tenancy) bool {
			return due && t.mayReturn() || t.mayBeReplaced() && (due || t.Doubtful)
		}
		if len(asked) < api.MaxEvents && slices.ContainsFunc(ts, asks) {
			asked = append(asked, address)
		}
	}
	return asked
}

// heartbeat returns a request that states nothing, and asks about some addresses if the map is known.
func (s *source) heartbeat(asked []netip.Prefix) api.LeaseRequest {
	request := api.LeaseRequest{Source: s.Source, Instance: s.book.Instance, Clock: time.Now()}
	if s.changed() || s.book.ClusterID == "" { // A cluster of an earlier release would refuse the fields.
		return request
	}
	request.ClusterID, request.Scope = s.book.ClusterID, s.Scope
	for _, address := range asked {
		if address.IsSingleIP() {
			request.AskVacant = append(request.AskVacant, address.Addr())
		} else {
			request.AskRanges = append(request.AskRanges, address)
		}
	}
	return request
}

func rangeOf(v api.Vacancy) netip.Prefix {
	return api.Event{Address: v.Address, Prefix: v.Prefix}.Range()
}

// rivalries holds other sources' acquires by address.
type rivalries map[netip.Prefix][]api.Event

func rivalriesOf(answer api.LeaseResponse) rivalries {
	found := rivalries{}
	for _, e := range answer.Rivals {
		found[e.Range()] = append(found[e.Range()], e)
	}
	return found
}

// since returns when the first rival of a workload came to an address, or 0. What the
// source has said of it under an earlier name, its blanks included, is no rival.
func (r rivalries) since(address netip.Prefix, workload string) (first hop.Time) {
	for _, e := range r[address] {
		if at := hop.At(e.Time); e.Workload != workload && !strings.HasPrefix(e.Workload, workload+"/") {
			first = min(at, cmp.Or(first, at))
		}
	}
	return first
}

// noteRivals records which of the addresses that were asked about another source claims too. A tenancy
// that has given way does not come back when its successor has left, but only when its machine reports again.
func (b *book) noteRivals(asked []netip.Prefix, answer api.LeaseResponse) {
	rivals, contested := rivalriesOf(answer), map[netip.Prefix]hop.Time{}
	ownerless := map[netip.Prefix]bool{}
	for _, v := range answer.Vacant {
		if ownerless[rangeOf(v)] = true; v.Contested {
			contested[rangeOf(v)] = hop.At(v.Since)
		}
	}
	for _, address := range asked {
		ts := b.addresses[address]
		for _, t := range ts {
			b.noteDisplaced(placed{address, t}, rivals, ownerless[address])
			if !t.mayBeReplaced() {
				continue
			}
			was, since := t.Rivalled, rivals.since(address, t.Workload)
			if at := contested[address]; since == 0 && at != 0 && slices.Equal(ts.leased(max(at, b.Complete, b.Floor)), tenancies{t}) {
				since = at
			}
			if since != 0 {
				t.Rivalled = min(since, cmp.Or(was, since))
			} else if !t.Doubtful || slices.Contains(ts.leased(hop.Forever), t) {
				t.Rivalled = 0
			}
			if t.Rivalled != was {
				b.unsaved.addresses[address] = true
			}
		}
	}
}

// noteDisplaced records whether another source has ended t's lease, and t has yet to have it back.
func (b *book) noteDisplaced(t placed, rivals rivalries, ownerless bool) {
	if !t.mayReturn() || len(t.Acquires) == 0 {
		return
	}
	since := rivals.since(t.address, t.Workload)
	if displaced := since > slices.Max(t.Acquires) || t.Displaced && (since != 0 || ownerless); displaced != t.Displaced {
		t.Displaced, b.unsaved.addresses[t.address] = displaced, true
	}
}

// askFirst asks about the addresses for which a snapshot may bring acquires that stand for a doubt, as those would end
// a rival's lease: of a holder that is unreachable when first seen, or has gone at an unknown time. The
// snapshot must be taken in even if there is no answer.
func (s *source) askFirst(ctx context.Context, holders []*Holder) rivalries {
	var asked []netip.Prefix
	for _, h := range holders {
		silent, gone := h.Unreachable && h.Finished == 0 && !h.Wait, h.Deleted || h.Undated
		for i := 0; (silent || gone) && i < len(h.Addresses) && len(asked) < api.MaxEvents; i++ {
			address := h.Addresses[i].Range
			if t := s.book.addresses[address].listed(h.Workload); t == nil && silent || t != nil && gone && t.lasts() {
				asked = append(asked, address)
			}
		}
	}
	request := s.heartbeat(asked)
	if len(asked) == 0 || request.ClusterID == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, watchedWithin/2)
	defer cancel()
	answer, err := s.Client.SendLeases(ctx, request)
	if err != nil {
		return nil
	}
	return rivalriesOf(answer)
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

// takeBack acquires again an address that another source has held and left. It dates that as
// early as it may, from a time on, so that a further tenant ends the lease however late that is reported.
func (b *book) takeBack(address netip.Prefix, since, from hop.Time) {
	ts, at := b.addresses[address], max(since, from, b.Floor)
	for _, t := range ts {
		at = max(at, t.yielded+1) // That release would end an acquire at the same instant.
		if t.Displaced && t.lasts() && len(t.Acquires) > 0 {
			at = max(at, slices.Max(t.Acquires)+1) // That one may not have been sent.
		}
	}
	held := ts.leased(at)
	stays := func(t *tenancy) bool {
		last := slices.Max(t.Acquires)
		return !t.mayReturn() || last >= since && last > t.yielded && !t.Displaced
	}
	if at > b.Known || ts.next(at) != hop.Forever || slices.ContainsFunc(held, stays) {
		return
	}
	for _, t := range held {
		t.tookBack, t.Displaced, b.unsure[address] = at, false, true
	}
	b.acquire(address, held, at)
}

// heed acts on what the map has said of other sources' leases.
func (s *source) heed(standing api.LeaseResponse) {
	b, from := s.book, s.book.Complete
	if b.noteRivals(s.asked, standing); s.Renew {
		// Such a source's progress does not trail, so it hears of a vacancy only after it has passed it.
		from = min(from, hop.At(standing.SettledBefore))
		b.second(standing.Rivals)
	}
	b.unsure = map[netip.Prefix]bool{}
	for _, v := range standing.Vacant {
		switch address, since := rangeOf(v), hop.At(v.Since); {
		case v.Contested:
			b.giveWay(address, max(since, from, b.Floor), s.Renew)
		case v.Unsure && (s.Renew || since > from.Add(askEvery*s.Interval)): // Any other source must act before its progress passes.
			b.unsure[address] = true
		default:
			b.takeBack(address, since, from)
		}
	}
}

// second sends a copy of each acquire with which another source has ended a lease of the book by saying
// the same, as two files with one line do. The lease then goes on if either source is retired.
func (b *book) second(rivals []api.Event) {
	for _, e := range rivals {
		ts, at := b.addresses[e.Range()], hop.At(e.Time)
		held := ts.leased(at)
		if len(held) != 1 || at < b.Floor || ts.next(at) != hop.Forever {
			continue
		}
		if t := held[0]; t.mayReturn() && t.Workload == e.Workload && b.prefixed(t.Service) == e.Service && t.Role == e.Role {
			b.acquire(e.Range(), held, at)
		}
	}
}

// giveWay releases an address that was taken back after another source's next tenant had begun, as that
// one's acquire then ends nothing. The book goes on as it does when another source has ended its lease.
// A renewal does not give way: a rival that came before it may be the one that is out of date.
func (b *book) giveWay(address netip.Prefix, at hop.Time, renews bool) {
	held := b.addresses[address].leased(at)
	if len(held) != 1 || !held[0].mayReturn() || len(held[0].Acquires) < 2 {
		return
	}
	if t, acquired := held[0], slices.Max(held[0].Acquires); t.yielded < acquired && (!renews || t.tookBack == acquired) {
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
