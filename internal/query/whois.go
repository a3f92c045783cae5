package query

import (
	"net/netip"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

const defaultHistory = 24 * time.Hour

// Whois answers GET /v1/whois. A zero at means now.
func (e *Engine) Whois(address netip.Addr, at time.Time) (*api.WhoisAnswer, *api.Error) {
	view := e.View()
	if view == nil { // "Nobody" would be a guess.
		return nil, e.NotReady()
	}
	if at.IsZero() {
		at, _ = e.now()
	}
	t := min(hop.At(at), lastTime)
	holder, err := e.cfg.Node.Leases().Whois(address, t)
	if err != nil {
		return nil, api.Errorf(api.CodeUnavailable, "read the lease history: %v", err)
	}
	a := &api.WhoisAnswer{Address: address, At: t.UTC(), Holder: describeHolder(holder), Settled: t < view.SettledBefore}
	a.Networks = []api.Holder{a.Holder}
	a.Warnings, a.Stale = e.leaseWarnings(view, t+1)
	if t < view.ExpiredBefore() {
		a.Warnings, a.Settled = append(a.Warnings, expired(view)), false
	}
	a.Warnings = append(a.Warnings, tooLate(view, t, t+1)...)
	return a, nil
}

// History answers GET /v1/whois/history.
func (e *Engine) History(address netip.Addr, r Range) (*api.HistoryAnswer, *api.Error) {
	view := e.View()
	if view == nil {
		return nil, e.NotReady()
	}
	now, _ := e.now()
	from, to, refusal := r.resolve(now, defaultHistory)
	if refusal != nil {
		return nil, refusal
	}
	a := &api.HistoryAnswer{Address: address, To: to.UTC(), SettledBefore: view.SettledBefore.UTC(), Holders: []api.Holder{}}
	a.Warnings, a.Stale = e.leaseWarnings(view, to)
	if from < view.ExpiredBefore() {
		a.Warnings, from = append(a.Warnings, expired(view)), min(to, view.ExpiredBefore())
	}
	a.From, a.Warnings = from.UTC(), append(a.Warnings, tooLate(view, from, to)...)
	holders, err := e.cfg.Node.Leases().History(address, from, to)
	if err != nil {
		return nil, api.Errorf(api.CodeUnavailable, "read the lease history: %v", err)
	}
	for _, h := range holders {
		a.Holders = append(a.Holders, describeHolder(h))
	}
	a.Networks = []api.NetworkHistory{{Holders: a.Holders}}
	return a, nil
}

// leaseWarnings are for an answer from the lease table alone, about times before to.
func (e *Engine) leaseWarnings(view *control.View, to hop.Time) (list []api.Warning, stale bool) {
	w := warnings{}
	why := e.whyStale(view, hop.Forever)
	if why != "" {
		w.add(api.WarnStale, "%s", why)
	}
	if view != nil && to > view.SettledBefore {
		now, _ := e.now()
		w.ofLeaseSources(view, to, hop.At(now))
	}
	return w, why != ""
}

func expired(view *control.View) api.Warning {
	return api.Warning{Code: api.WarnOutsideRetention, Message: "Leases that ended before " + stamp(view.ExpiredBefore()) + " are no longer kept."}
}

func tooLate(view *control.View, from, to hop.Time) []api.Warning {
	var notices []control.Notice
	for _, n := range view.NoticesIn(from, to) {
		if n.Code == control.LeaseTooLate {
			notices = append(notices, n)
		}
	}
	return summarize(notices)
}

var reasons = map[lease.Reason]api.Reason{
	lease.NeverLeased: api.NeverLeased, lease.BetweenTenants: api.BetweenTenants, lease.TwoClaims: api.TwoClaims,
}

func describeHolder(h lease.Holder) api.Holder {
	holder := api.Holder{Service: h.Service, Workload: h.Workload, Reason: reasons[h.Reason]}
	if h.Reason == lease.Owned {
		holder.Role = roleNames[h.Role]
	}
	if h.From != 0 {
		holder.From = h.From.UTC()
	}
	if h.Until != hop.Forever {
		holder.Until = h.Until.UTC()
	}
	return holder
}
