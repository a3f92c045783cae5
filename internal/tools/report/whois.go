package report

import (
	"github.com/leasemap/leasemap/api"
)

// Whois prints who held an address at one instant.
func (p *Page) Whois(a *api.WhoisAnswer) {
	p.Warnings(a.Warnings)
	p.heading(strong, "%s at %s", a.Address, exact(a.At))
	p.line(plain, "%s", tenure(a.Holder))
	if a.Settled {
		p.line(faint, "Settled: no late lease can change this.")
	} else {
		p.line(notice, "Not settled: a late lease may still change this.")
	}
}

// History prints who held an address over time, newest first.
func (p *Page) History(a *api.HistoryAnswer) {
	p.Warnings(a.Warnings)
	p.heading(strong, "Holders of %s, %s", a.Address, span(a.From, a.To))
	t := table{headers: []string{"FROM", "UNTIL", "SERVICE", "WORKLOAD", "ROLE", "STATE"}, total: len(a.Holders)}
	for i := range a.Holders {
		h := a.Holders[len(a.Holders)-1-i]
		workload, state := h.Workload, "may change"
		if h.Reason != "" {
			workload = reason(h.Reason)
		}
		if !h.Until.IsZero() && !h.Until.After(a.SettledBefore) {
			state = "settled"
		} else if h.From.Before(a.SettledBefore) && isSet(a.SettledBefore) {
			state = "settled to " + clock(a.SettledBefore, a.To)
		}
		t.rows = append(t.rows, []string{exact(h.From), exact(h.Until), h.Service, workload, middleboxRole(h.Role), state})
	}
	p.table(t)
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
	case api.NeverLeased:
		return "never leased"
	case api.BetweenTenants:
		return "between tenants"
	case api.TwoClaims:
		return "two workloads claimed it at once"
	}
	return string(r)
}
