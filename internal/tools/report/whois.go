package report

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/api"
)

// Whois prints who held an address at one instant.
func (p *Page) Whois(a *api.WhoisAnswer) {
	p.doubts(a.Warnings, a.Awaited)
	p.heading(strong, "%s at %s", a.Address, exact(a.At))
	holders := a.Networks
	if len(holders) < 2 {
		holders = []api.Holder{a.Holder}
	}
	for _, h := range holders {
		if len(holders) > 1 {
			h.Network = cmp.Or(h.Network, api.SharedNetwork)
		}
		p.line(plain, "%s", tenure(h))
	}
	if a.Settled {
		p.line(faint, "Settled: no late lease can change this.")
	} else if !slices.ContainsFunc(a.Warnings, func(w api.Warning) bool { return w.Code == api.WarnOutsideRetention }) {
		p.line(notice, "Not settled: a late lease may still change this.")
	}
}

// History prints who held an address over time, newest first.
func (p *Page) History(a *api.HistoryAnswer) {
	p.doubts(a.Warnings, a.Awaited)
	networks := a.Networks
	if len(networks) == 0 {
		networks = []api.NetworkHistory{{Holders: a.Holders}}
	}
	for _, n := range networks {
		var where string
		if n.Network != "" || len(networks) > 1 {
			where = " in network " + cmp.Or(n.Network, api.SharedNetwork)
		}
		if n.Network != "" && len(n.Holders) > 0 && n.Holders[0].Region != "" {
			where += " of region " + n.Holders[0].Region
		}
		p.heading(strong, "Holders of %s%s, %s", a.Address, where, span(a.From, a.To))
		p.holders(n.Holders, a)
	}
}

func (p *Page) holders(holders []api.Holder, a *api.HistoryAnswer) {
	t := table{headers: []string{"FROM", "UNTIL", "SERVICE", "WORKLOAD", "NAME", "NODE", "RANGE", "ROLE", "STATE"}, total: len(holders)}
	for _, h := range slices.Backward(holders) {
		workload, state := h.Workload, "may change"
		if h.Reason != "" {
			workload = reason(h.Reason)
		}
		if !h.Until.IsZero() && !h.Until.After(a.SettledBefore) {
			state = "settled"
		} else if h.From.Before(a.SettledBefore) && isSet(a.SettledBefore) {
			state = "settled to " + clock(a.SettledBefore, a.To)
		}
		t.rows = append(t.rows, []string{exact(h.From), exact(h.Until), h.Service, workload, h.Name, h.Node, leasedRange(h), middleboxRole(h.Role), state})
	}
	p.table(t)
}

func leasedRange(h api.Holder) string {
	if !h.Range.IsValid() {
		return ""
	}
	return h.Range.String()
}

func middleboxRole(role api.Role) string {
	if role == api.RoleService {
		return ""
	}
	return string(role)
}

// tenure describes a lease, or a gap between leases, in a line.
func tenure(h api.Holder) string {
	text := h.Service
	if role := middleboxRole(h.Role); role != "" {
		text += " (" + role + ")"
	}
	if h.Reason != "" {
		text += ": " + reason(h.Reason)
	} else {
		text += ", workload " + h.Workload
	}
	for _, label := range [...][2]string{{"named", h.Name}, {"on node", h.Node}, {"in zone", h.Zone}, {"at version", h.Version}, {"by the range", leasedRange(h)}, {"in network", h.Network}, {"in region", h.Region}} {
		if label[1] != "" {
			text += ", " + label[0] + " " + label[1]
		}
	}
	if !h.From.IsZero() {
		text += ", since " + exact(h.From)
	}
	if !h.Until.IsZero() {
		text += ", until " + exact(h.Until)
	}
	return text
}

func reason(r api.Reason) string {
	switch r {
	case api.NoOwnerInRegion:
		return "it has no owner in its own region, which can say why"
	case api.NeverLeased:
		return "never leased"
	case api.BetweenTenants:
		return "between tenants"
	case api.TwoClaims:
		return "two workloads claimed it at once"
	case api.Unsure:
		return "a workload may have had it, but no source is sure"
	case api.Forgotten:
		return "older than all history"
	case api.Reserved:
		return "no lease of its own, and its range is kept unnamed"
	}
	return string(r)
}
