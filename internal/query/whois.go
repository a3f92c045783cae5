package query

import (
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// DefaultHistory is the range of a History that gives none.
const DefaultHistory = 24 * time.Hour

// maxHolders bounds one network's holders in an answer, at about 35 MB of JSON.
const maxHolders = 100_000

var errManyHolders = api.Errorf(api.CodeInvalid, "the address has had over %d holders in that range; ask about a shorter one", maxHolders)

// An Address is an IP in a network, which may be api.SharedNetwork. Without a network it
// stands for the IP in each one that has leased it.
type Address struct {
	IP      netip.Addr
	Network string
}

// Whois is FleetWhois from this cluster's leases, and the holders that other regions have given. A zero at means now.
func (e *Engine) Whois(asked Address, at time.Time, elsewhere ...api.NetworkHistory) (*api.WhoisAnswer, *api.Error) {
	view, table := e.state()
	if view == nil { // "Nobody" would be a guess.
		return nil, e.NotReady()
	}
	if at.IsZero() {
		at, _ = e.now()
	}
	t := min(hop.At(at), lastTime)
	found, refusal := findHolders(table, asked, t, t+1, elsewhere)
	if refusal != nil {
		return nil, refusal
	}
	found.locate(&view.Regions, asked.IP, t)
	if t >= view.ExpiredBefore() {
		found.doubtUnrecorded(view, t+1)
	}
	a := &api.WhoisAnswer{Address: asked.IP, At: t.UTC(), Holder: found.main[0], Awaited: awaited(view)}
	a.Settled = t < view.SettledBefore && !inDoubt(view, table, asked.IP, found.networks, t)
	for _, n := range found.networks {
		a.Networks = append(a.Networks, n.Holders[0])
	}
	unsettled := t + 1
	if a.Settled {
		unsettled = 0
	}
	a.Warnings, a.Stale = e.leaseWarnings(view, unsettled)
	if t < view.ExpiredBefore() {
		a.Warnings, a.Settled = append(a.Warnings, expired(view)), false
		a.Holder = forgotten(a.Holder)
		for i := range a.Networks {
			a.Networks[i] = forgotten(a.Networks[i])
		}
	}
	found.warnings.ofHolders(view, t, t+1, found.networks)
	a.Warnings = append(append(a.Warnings, found.warnings...), leaseNotices(view, asked.IP, t, t+1)...)
	return a, nil
}

// forgotten is for a time before retention. Its leases may be gone, so nothing shows that it had none.
func forgotten(h api.Holder) api.Holder {
	if h.Reason == api.NeverLeased || h.Reason == api.BetweenTenants {
		h.Reason = api.Forgotten
	}
	return h
}

// History is FleetHistory from this cluster's leases, and the holders that other regions have given.
func (e *Engine) History(asked Address, r Range, elsewhere ...api.NetworkHistory) (*api.HistoryAnswer, *api.Error) {
	view, table := e.state()
	if view == nil {
		return nil, e.NotReady()
	}
	now, _ := e.now()
	from, to, refusal := r.Resolve(now, DefaultHistory)
	if refusal != nil {
		return nil, refusal
	}
	a := &api.HistoryAnswer{Address: asked.IP, To: to.UTC(), SettledBefore: view.PublishedSettled().UTC(), Awaited: awaited(view)}
	a.Warnings, a.Stale = e.leaseWarnings(view, to)
	if from < view.ExpiredBefore() {
		a.Warnings, from = append(a.Warnings, expired(view)), min(to, view.ExpiredBefore())
	}
	found, refusal := findHolders(table, asked, from, to, elsewhere)
	if refusal != nil {
		return nil, refusal
	}
	found.locate(&view.Regions, asked.IP, from)
	found.doubtUnrecorded(view, to)
	a.From, a.Holders, a.Networks = from.UTC(), found.main, found.networks
	found.warnings.ofHolders(view, from, to, found.networks)
	a.Warnings = append(append(a.Warnings, found.warnings...), leaseNotices(view, asked.IP, from, to)...)
	return a, nil
}

// holders are an address's, over some time.
type holders struct {
	networks []api.NetworkHistory
	// main are those that a reader who knows of no networks is given.
	main     []api.Holder
	warnings warnings
}

// doubtUnrecorded is for a time that ends at to. Sources report no lease that ended before they began, so
// nothing shows that an address had none before the cluster's record.
func (found *holders) doubtUnrecorded(view *control.View, to hop.Time) {
	watched := view.Watched(0, hop.Forever)
	if len(watched) == 0 || to > watched[0].From || !slices.ContainsFunc(found.main, func(h api.Holder) bool { return h.Reason == api.NeverLeased }) {
		return
	}
	for _, n := range append(slices.Clip(found.networks), api.NetworkHistory{Holders: found.main}) {
		for i := range n.Holders {
			if n.Holders[i].Reason == api.NeverLeased {
				n.Holders[i].Reason = api.Unsure
			}
		}
	}
	found.warnings.add(api.WarnNotObserved, "The cluster's record begins at %s, so it may lack the leases of that time.", stamp(watched[0].From))
}

func findHolders(table *lease.Table, asked Address, from, to hop.Time, elsewhere []api.NetworkHistory) (holders, *api.Error) {
	found, err := readHolders(table, asked, from, to, elsewhere)
	if errors.Is(err, errManyHolders) {
		return found, errManyHolders
	}
	if err != nil {
		return found, api.Errorf(api.CodeUnavailable, "read the lease history: %v", err)
	}
	return found, nil
}

func readHolders(table *lease.Table, asked Address, from, to hop.Time, elsewhere []api.NetworkHistory) (found holders, err error) {
	names := []string{asked.Network}
	switch {
	case asked.Network == api.SharedNetwork:
		names = nil
	case asked.Network == "":
		names, err = table.NetworksOf(asked.IP, from)
	case table.Network(asked.Network) == address.Unleased:
		found.warnings.add(api.WarnUnknownNetwork, "No lease names the network %q.", asked.Network)
	}
	if err != nil {
		return found, err
	}
	if len(names) == 0 {
		names = []string{""}
	}
	for _, name := range names {
		list, err := holdersIn(table, Address{asked.IP, name}, from, to)
		if err != nil {
			return found, err
		}
		found.networks = append(found.networks, api.NetworkHistory{Network: name, Holders: list})
	}
	found.networks = append(found.networks, elsewhere...)
	leasing := found.networks
	if len(leasing) > 1 && leasing[0].Network == "" && !slices.ContainsFunc(leasing[0].Holders, isOwnLease) {
		leasing = leasing[1:] // A range such as 0.0.0.0/0 covers every network's IPs, and means none of them.
	}
	if len(leasing) == 1 {
		found.main = leasing[0].Holders
		return found, nil
	}
	found.warnings.add(api.WarnSeveralNetworks, "%d networks have leased this IP, and each has its own holders.", len(leasing))
	found.main, err = holdersIn(table, Address{IP: asked.IP}, from, to)
	return found, err
}

func isOwnLease(h api.Holder) bool { return !h.Range.IsValid() && h.Reason != api.NeverLeased }

// holdersIn takes the shared network's name as the table has it, which is empty.
func holdersIn(table *lease.Table, a Address, from, to hop.Time) ([]api.Holder, error) {
	spans, err := table.Holders(a.in(table), from, to)
	if len(spans) > maxHolders {
		return nil, errManyHolders
	}
	list := make([]api.Holder, len(spans))
	for i, h := range spans {
		list[i] = describeHolder(h, a.Network)
	}
	return list, err
}

func (a Address) in(table *lease.Table) address.Address {
	return address.From(table.Network(a.Network), a.IP)
}

// leaseWarnings are for an answer from the lease table alone, about times before to.
func (e *Engine) leaseWarnings(view *control.View, to hop.Time) (list []api.Warning, stale bool) {
	w := warnings{}
	why := e.whyStale(view, hop.Forever)
	if why != "" {
		w.add(api.WarnStale, "%s", why)
	}
	if view != nil && to > view.PublishedSettled() {
		now, _ := e.now()
		w.ofLeaseSources(view, to, min(hop.At(now), view.Clock))
	}
	return w, why != ""
}

func expired(view *control.View) api.Warning {
	return api.Warning{Code: api.WarnOutsideRetention, Message: "Leases that ended before " + stamp(view.ExpiredBefore()) + " are no longer kept."}
}

// leaseNotices are those that bear on who held an address.
func leaseNotices(view *control.View, ip netip.Addr, from, to hop.Time) []api.Warning {
	notices := view.NoticesIn(from, to)
	if p := peerHolding(&view.Regions, ip); p != nil {
		notices = append(notices, view.LeaseNoticesIn(p.Name, from, to)...)
	}
	return summarize(slices.DeleteFunc(notices, func(n control.Notice) bool { return !n.IsAboutLeases() }))
}

var reasons = map[lease.Reason]api.Reason{
	lease.NeverLeased: api.NeverLeased, lease.BetweenTenants: api.BetweenTenants, lease.TwoClaims: api.TwoClaims, lease.Reserved: api.Reserved,
	lease.Unsure: api.Unsure, lease.Forgotten: api.Forgotten,
}

func describeHolder(h lease.Holder, network string) api.Holder {
	holder := api.Holder{
		Service: h.Service, Workload: h.Workload, Reason: reasons[h.Reason], Network: network, Range: h.Prefix, Name: h.Name, Node: h.Node,
		Zone: h.Zone, Version: h.Version,
	}
	if h.Reason == lease.Owned {
		holder.Role, holder.Acquired = roleNames[h.Role], h.Acquired.UTC()
	}
	if h.From != 0 {
		holder.From = h.From.UTC()
	}
	if h.Until != hop.Forever {
		holder.Until = h.Until.UTC()
	}
	return holder
}
