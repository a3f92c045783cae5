package report

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
)

const likelyRealTitle = "New and likely real (%s): unconfirmed, but their addresses still act as their owners do"

// foldedNames is how many likely ghosts their line names.
const foldedNames = 3

// labelled gives a state its hint.
func labelled(state string, likely api.Likely) string {
	if likely == "" {
		return state
	}
	return state + ", likely " + string(likely)
}

// byLikely splits unconfirmed rows by their labels.
func byLikely[Row any](rows []Row, label func(Row) api.Likely) (likelyReal, unlabelled, ghosts []Row) {
	likelyReal, rest := partition(rows, func(r Row) bool { return label(r) == api.LikelyReal })
	ghosts, unlabelled = partition(rest, func(r Row) bool { return label(r) == api.LikelyGhost })
	return likelyReal, unlabelled, ghosts
}

// ghosts folds a table of likely ghosts into one line, unless all rows were asked for.
func (p *Page) ghosts(t table, name func(row []string) string) {
	if p.opts.Rows == 0 || t.total == 0 {
		p.section(t.doubted(), "Likely ghosts (%s): their addresses seem to have changed hands", count(t.total))
		return
	}
	var names []string
	for _, row := range t.rows {
		if n := name(row); len(names) == foldedNames {
			break
		} else if !slices.Contains(names, n) {
			names = append(names, n)
		}
	}
	var examples string
	if len(names) > 0 {
		examples = " (" + strings.Join(names, ", ") + ")"
		if t.total > len(names) {
			examples = " (" + strings.Join(names, ", ") + ", ...)"
		}
	}
	p.heading(faint, "? %s of previous tenants%s; --limit 0 lists them", several(t.total, "likely ghost"), examples)
}

// hint prints the evidence on an unconfirmed edge.
func (p *Page) hint(h *api.Hint, c api.Coverage) {
	if h == nil {
		return
	}
	way := "The direct path"
	if len(h.Via) > 0 {
		way = "The path through " + path(h.Via)
	}
	p.heading(unsure, "%s is unconfirmed. %s", way, h.Summary)
	if isSet(h.DecidedAt) {
		p.line(plain, "Settling will decide at about %s.", clock(h.DecidedAt, c.To))
	} else {
		p.line(plain, "Settling will decide, once the lease sources have caught up.")
	}
	p.table(tabulate(h.Addresses, []string{"ADDRESS", "NETWORK", "LEASED TO", "CONDUCT", ">USUAL FLOWS", ">OTHERS", "SINCE"}, func(w api.Witness) []string {
		return []string{w.Address.String(), w.Network, w.Service, strings.ReplaceAll(string(w.Character), "_", " "), count(w.Usual), count(w.Unusual), clock(w.Since, c.To)}
	}))
}

// breakdown prints the shares of an edge's flows, or of its requests.
func (p *Page) breakdown(b *api.Breakdown, edges []api.Edge) {
	if b == nil {
		return
	}
	unit, failed, read, all := "flow", ">FAILED", b.Flows, b.EdgeFlows
	if b.EdgeRequests > 0 {
		unit, failed, read, all = "request", ">ERRORS", b.Requests, b.EdgeRequests
	}
	if read == 0 {
		p.heading(plain, "By %s: none of the edge's %s could be read", b.By, several(all, unit))
		return
	}
	p.heading(plain, "By %s, over %s of the edge's %s (%s): the %v up to %s", b.By, count(read), several(all, unit),
		percent(read, all), b.To.Sub(b.From).Round(time.Millisecond), instant(b.To))
	side := func(end string, shares []api.Share, total int) {
		headers := []string{end + " " + strings.ToUpper(string(b.By)), "NAME", "NETWORK", ">" + strings.ToUpper(unit) + "S", ">SHARE", failed, "NO OWNER"}
		p.table(tabulate(shares, headers, func(s api.Share) []string {
			n, why := max(s.Flows, s.Requests), "" // It has only one kind.
			if s.Reason != "" {
				why = reason(s.Reason)
			}
			return []string{cmp.Or(s.Key, "(none)"), s.Name, s.Network, count(n), percent(n, read), failures(max(s.Failed, s.Errors)), why}
		}).of(total))
	}
	side("FROM", b.Callers, b.TotalCallers)
	side("TO", b.Callees, b.TotalCallees)
	for _, e := range edges {
		if len(e.Via) > 0 && e.Flows > 0 {
			p.line(plain, "For flows via %s, TO is the %s of %s. To get that of %s, explain %s.",
				path(e.Via), b.By, e.Via[0], e.Callee, path([]string{e.Via[len(e.Via)-1], e.Callee}))
		}
	}
}
