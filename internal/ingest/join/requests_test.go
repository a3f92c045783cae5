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

// asLog turns a batch's flows into requests.
func (c *trial) asLog(b *sent) {
	middleboxes := [...]wire.Addr{c.ip(), wire.Addr4(10<<24 | 1<<20)} // The second is seldom leased.
	middlebox := middleboxes[c.IntN(2)]
	for _, f := range b.flows {
		r := wire.Request{
			Time: f.Time, Src: f.Src, Dst: middlebox, DstPort: 80, Backend: f.Dst, BackendPort: f.DstPort,
			Status: [...]uint16{200, 200, 499, 500, 0}[c.IntN(5)], Upstream: c.Uint32N(3) << 30, Sidecar: c.IntN(8) == 0,
			Duration:  [...]int64{0, 1, int64(c.grain), c.Int64N(3e10), int64(api.MaxRequestSpan)}[c.IntN(5)],
			Precision: [...]int64{0, 0, 1, int64(c.grain)}[c.IntN(4)],
		}
		if c.IntN(6) == 0 {
			r.Backend, r.BackendPort = wire.Addr{}, 0
		}
		b.requests = append(b.requests, r)
	}
	b.flows = nil
}

// joinRequests adds the batch's requests to t, one by one, at the newest position.
func (m *model) joinRequests(t totals, b sent, late bool) {
	scope, v := b.scope.Normal(), m.position()
	for _, r := range b.requests {
		ended := hop.Time(r.Time)
		if !b.period.has(ended) {
			continue
		}
		owner := func(ip wire.Addr) hop.Party {
			a := address.From(m.Network(scope.NetworkOf(api.Range(ip.Netip()))), ip.Netip())
			from, until := ended-hop.Time(r.Duration+r.Precision), min(ended+hop.Time(r.Precision)+1, ended.Window().End())
			party := m.owner(a, v, from).Party
			for _, place := range covering(a) {
				own := m.byAddress[place]
				for _, e := range own[firstAfter(own, from):firstAfter(own, until-1)] {
					if time.Duration(ended-from) > api.MaxRequestSpan || m.owner(a, v, e.From).Party != party {
						return 0
					}
				}
			}
			return party * hop.Party(oneIf(time.Duration(ended-from) <= api.MaxRequestSpan))
		}
		add := func(kind hop.Kind, via hop.Party, key hop.Key, failed bool) {
			t.add(row{deltaKey{window: ended.Window(), late: late, kind: kind, via: via}, key}, hop.Count{Flows: 1, Failed: int64(oneIf(failed))})
		}
		client, via, failed := owner(r.Src), hop.NewParty(owner(r.Dst).Service(), hop.Plain), r.Status == 0 || r.Status >= 500
		if r.Sidecar {
			via = hop.NoMiddlebox
		}
		if r.Backend == (wire.Addr{}) {
			if add(hop.Request, hop.NoMiddlebox, hop.NewKey(client, owner(r.Dst), r.DstPort), failed); failed && r.Upstream != 0 {
				add(hop.Unserved, via, hop.UpstreamKey(client, r.Upstream), true)
			}
			continue
		}
		backend := owner(r.Backend)
		if add(hop.Request, via, hop.NewKey(client, backend, r.BackendPort), failed); r.Upstream != 0 && backend.Service() != hop.Unattributed {
			add(hop.Served, via, hop.UpstreamKey(backend, r.Upstream), false)
		}
	}
}
