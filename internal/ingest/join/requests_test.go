package join

import (
	"fmt"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/wire"
)

// Requests add up to a plain join too, in blocks that have flows beside them. Some began before
// the settled mark, and some before the archive's horizon.
func TestRequestsAddUpToAPlainJoin(t *testing.T) {
	slowtest.SkipIfShort(t)
	var seen coverage
	for seed := range uint64(150) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c := newTrial(t, seed, &seen)
			c.logs = true
			c.run(1, 3)
		})
	}
	if min(seen.indexed, seen.scanned, seen.oldTable, seen.wholeBlock, seen.ranges) < 25 {
		t.Errorf("some kind of move is too rare: %+v", seen)
	}
}

// No other line of their blocks then has the address that they dialled as its middlebox.
func TestSidecarsRequestsAloneAddUpToAPlainJoin(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(50) {
		c := newTrial(t, seed, new(coverage))
		c.logs, c.sidecars = true, true
		c.run(1, 3)
	}
}

// asLog turns a batch's flows into requests.
func (c *trial) asLog(b *sent) {
	middleboxes := [...]wire.Addr{c.ip(), wire.Addr4(10<<24 | 1<<20)} // The second is seldom leased.
	middlebox := middleboxes[c.IntN(2)]
	for _, f := range b.flows {
		r := wire.Request{
			Time: f.Time, Src: f.Src, Dst: middlebox, DstPort: 80, Backend: f.Dst, BackendPort: f.DstPort,
			Status: [...]uint16{200, 200, 499, 500, 0}[c.IntN(5)], Upstream: c.Uint32N(3) << 30, Sidecar: c.IntN(8) == 0 || c.sidecars,
			Duration:  [...]int64{0, 1, int64(c.grain), c.Int64N(3e10), int64(api.MaxRequestSpan)}[c.IntN(5)],
			Precision: [...]int64{0, 0, 1, int64(c.grain)}[c.IntN(4)],
		}
		switch c.IntN(12) {
		case 0, 1:
			r.Backend, r.BackendPort = wire.Addr{}, 0
		case 2:
			r.Stalled = true
		case 3, 4, 5:
			r.SilentSeconds = [...]uint32{1, 1 + c.Uint32N(60), 1 + c.Uint32N(3600), 1 << 16}[c.IntN(4)]
		}
		b.requests = append(b.requests, r)
	}
	b.flows = nil
}

func (m *model) placed(scope api.Scope, ip wire.Addr) address.Address {
	return address.From(m.Network(scope.NetworkOf(api.Range(ip.Netip()))), ip.Netip())
}

// spanOf returns the times of a request from some seconds before its start, and whether their leases are known.
func spanOf(r wire.Request, seconds uint32) (from, until hop.Time, known bool) {
	ended := hop.Time(r.Time)
	from = (ended - hop.Time(r.Duration+r.Precision)).Add(-time.Duration(seconds) * time.Second)
	return from, min(ended+hop.Time(r.Precision)+1, ended.Window().End()), time.Duration(ended-from) <= api.MaxRequestSpan
}

func (m *model) ownerSince(scope api.Scope, ip wire.Addr, r wire.Request, seconds uint32) hop.Party {
	from, until, known := spanOf(r, seconds)
	a, v := m.placed(scope, ip), m.position()
	party := m.owner(a, v, from).Party
	for _, place := range covering(a) {
		own := m.byAddress[place]
		for _, e := range own[firstAfter(own, from):firstAfter(own, until-1)] {
			if !known || m.owner(a, v, e.From).Party != party {
				return 0
			}
		}
	}
	return party * hop.Party(oneIf(known))
}

// backendOf returns the owner of a request's backend, unless that is silent and has changed hands.
func (m *model) backendOf(scope api.Scope, r wire.Request) (_ hop.Party, changed bool) {
	plain := m.ownerSince(scope, r.Backend, r, 0)
	if _, _, known := spanOf(r, 0); r.SilentSeconds == 0 || !known {
		return plain, false
	}
	since, until, knownThen := spanOf(r, r.SilentSeconds)
	if !knownThen {
		since = (until - 1).Add(-api.MaxRequestSpan)
	}
	a, v := m.placed(scope, r.Backend), m.position()
	first := m.owner(a, v, since).Party
	seen := map[hop.Party]bool{0: true, first: true}
	for _, place := range covering(a) {
		own := m.byAddress[place]
		for _, e := range own[firstAfter(own, since):firstAfter(own, until-1)] {
			seen[m.owner(a, v, e.From).Party] = true
		}
	}
	if first == 0 || !knownThen || r.Upstream == 0 {
		return plain, len(seen) > 2
	}
	own := m.byAddress[a]
	if m.holder(a, v, since).Party == first { // Then no range's time counts.
		seen = map[hop.Party]bool{0: true, first: true}
		for _, e := range own[firstAfter(own, since):firstAfter(own, until-1)] {
			seen[m.holder(a, v, e.From).Party] = true
		}
	}
	return first, len(seen) > 2
}

// joinRequests adds the batch's requests to t, one by one, at the newest position.
func (m *model) joinRequests(t totals, b sent, late bool) {
	scope := b.scope.Normal()
	for _, r := range b.requests {
		ended := hop.Time(r.Time)
		if !b.period.has(ended) {
			continue
		}
		owner := func(ip wire.Addr) hop.Party { return m.ownerSince(scope, ip, r, 0) }
		backend, changed := m.backendOf(scope, r)
		placed := r.Sidecar && r.Upstream != 0 && ended >= m.ipsFrom
		if placed {
			r.Upstream = upstreamAt(r.Upstream, address.IP(r.Dst)) * uint32(oneIf(r.Backend != r.Dst || changed))
		}
		if changed {
			r.Backend, r.DstPort, backend = wire.Addr{}, 0, 0
		}
		add := func(kind hop.Kind, via hop.Party, key hop.Key, failed bool) {
			t.add(row{deltaKey{window: ended.Window(), late: late, kind: kind, via: via}, key}, hop.Count{Flows: 1, Failed: int64(oneIf(failed))})
		}
		client, via, failed := owner(r.Src), hop.NewParty(owner(r.Dst).Service(), hop.Plain), r.Status == 0 || r.Status >= 500
		if r.Stalled {
			if client.Service() != hop.Unattributed && backend.Service() != hop.Unattributed {
				add(hop.Witness, 0, hop.NewKey(client, backend, r.BackendPort), true)
			}
			continue
		}
		if r.Sidecar && (!placed || r.Backend != wire.Addr{}) {
			via = hop.NoMiddlebox
		}
		if r.Backend == (wire.Addr{}) {
			if add(hop.Request, hop.NoMiddlebox, hop.NewKey(client, owner(r.Dst), r.DstPort), failed); failed && r.Upstream != 0 {
				add(hop.Unserved, via, hop.UpstreamKey(client, r.Upstream), true)
			}
			continue
		}
		t.addByIP(&r, backend, failed && ended >= m.ipsFrom, late)
		if add(hop.Request, via, hop.NewKey(client, backend, r.BackendPort), failed); r.Upstream != 0 && backend.Service() != hop.Unattributed {
			add(hop.Served, via, hop.UpstreamKey(backend, r.Upstream), false)
		}
	}
}

func (t totals) addByIP(r *wire.Request, backend hop.Party, failed, late bool) {
	if !late && failed && backend.Service() != hop.Unattributed && backend.Role() != hop.VirtualIP {
		key := hop.IPKey(hop.HashIP(r.Backend), backend, 0)
		t.add(row{deltaKey{window: hop.Time(r.Time).Window(), kind: hop.ErredAt}, key}, hop.Count{Flows: 1})
	}
}
