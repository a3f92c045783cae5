package query

import (
	"net/netip"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// A network's leases are not copied between regions, so the holders of an IP in every network are asked of each.

// HoldersWanted asks a region who held an IP in [From, To).
type HoldersWanted struct {
	IP       netip.Addr
	From, To hop.Time
}

// farHolders are an IP's in the networks of other regions.
type farHolders struct {
	networks []api.NetworkHistory
	// settled is the least of the regions' that were reached, or 0 if one was not.
	settled  hop.Time
	stale    bool
	warnings warnings
}

// FleetWhois answers GET /v1/whois, for the fleet if this is a region.
func (e *Engine) FleetWhois(asked Address, at time.Time, done func(*api.WhoisAnswer, *api.Error)) {
	if at.IsZero() {
		at, _ = e.now()
	}
	t := min(hop.At(at), lastTime)
	e.readFarHolders(asked, t, t+1, func(far farHolders) {
		a, refusal := e.Whois(asked, at, far.networks...)
		if refusal == nil {
			a.Settled, a.Stale, a.Warnings = a.Settled && t < far.settled, a.Stale || far.stale, slices.Insert(a.Warnings, 0, far.warnings...)
		}
		done(a, refusal)
	})
}

// FleetHistory answers GET /v1/whois/history, for the fleet if this is a region.
func (e *Engine) FleetHistory(asked Address, r Range, done func(*api.HistoryAnswer, *api.Error)) {
	now, _ := e.now()
	from, to, refusal := r.Resolve(now, DefaultHistory)
	if refusal != nil {
		done(nil, refusal)
		return
	}
	e.readFarHolders(asked, from, to, func(far farHolders) {
		a, refusal := e.History(asked, Range{From: from.UTC(), To: to.UTC()}, far.networks...)
		if refusal == nil {
			a.SettledBefore, a.Stale = min(hop.At(a.SettledBefore), far.settled).UTC(), a.Stale || far.stale
			a.Warnings = slices.Insert(a.Warnings, 0, far.warnings...)
		}
		done(a, refusal)
	})
}

// readFarHolders asks no region about a named network, which is this region's, or about an IP in some region's ranges, which no network has.
func (e *Engine) readFarHolders(asked Address, from, to hop.Time, done func(farHolders)) {
	far := farHolders{settled: hop.Forever}
	view, _ := e.state()
	if !isRegional(view) || asked.Network != "" || holds(view.Regions.Ranges, asked.IP) || peerHolding(&view.Regions, asked.IP) != nil {
		done(far)
		return
	}
	p, _ := e.plan(shard.Hops, Filter{Range: Range{From: from.UTC(), To: to.UTC()}}) // The range is in order.
	if p.fleet == nil {
		done(far)
		return
	}
	e.askRegions(&p, &Request{Holders: &HoldersWanted{asked.IP, from, to}}, func(replies []reply) {
		replies = replies[1:]
		for i, reply := range replies {
			if reply.share == nil || reply.share.Holders == nil {
				replies[i].share = nil
				continue
			}
			a := reply.share.Holders
			a.Networks = slices.DeleteFunc(a.Networks, func(n api.NetworkHistory) bool { return n.Network == "" || len(n.Holders) == 0 })
			a.Warnings = slices.DeleteFunc(a.Warnings, func(w api.Warning) bool {
				return w.Code == api.WarnSeveralNetworks || len(a.Networks) == 0 && w.Code != api.WarnStale
			})
			far.networks, far.settled, far.stale = append(far.networks, a.Networks...), min(far.settled, hop.At(a.SettledBefore)), far.stale || a.Stale
		}
		if err := lacking(replies); err != nil {
			far.settled, far.stale = 0, true
			far.warnings.add(api.WarnPartial, "The holders in some networks may be missing: %v.", err)
		}
		far.warnings = append(far.warnings, regionalWarnings(replies, func(s *Share) []api.Warning { return s.Holders.Warnings })...)
		done(far)
	})
}

func (e *Engine) shareHolders(wanted *HoldersWanted) (*Share, error) {
	a, refusal := e.History(Address{IP: wanted.IP}, Range{From: wanted.From.UTC(), To: wanted.To.UTC()})
	if refusal != nil {
		return nil, refusal
	}
	a.Holders = nil
	return &Share{Holders: a}, nil
}
