package query

import (
	"slices"
	"strings"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// A matcher picks the rows with a name that has some text in it, fits it as a pattern, or is it in quotes, in any case. A
// service that was asked about by name is in every row, so its name does not count. A nil matcher picks all.
type matcher struct {
	plan   *plan
	text   string
	pieces []string // Of the text, between its wildcards.
	known  hop.PerService[struct{ tried, found bool }]
}

func (p *plan) matcher() *matcher {
	if p.match == "" {
		return nil
	}
	text := strings.ToLower(p.match)
	return &matcher{plan: p, text: text, pieces: strings.Split(text, api.Wildcard)}
}

func (m *matcher) service(s hop.ServiceID) bool {
	if m == nil {
		return true
	}
	if q := &m.plan.question; s == q.Caller || s == q.Callee || s == shard.Any {
		return false
	}
	known := m.known.At(s)
	if !known.tried {
		name := strings.ToLower(m.plan.names.Name(s))
		known.tried, known.found = true, strings.Contains(name, m.text) || `"`+name+`"` == m.text || len(m.pieces) > 1 && lease.Pattern(m.pieces).Matches(name)
	}
	return known.found
}

func (m *matcher) path(pair shard.Pair, via collapse.Via) bool {
	found := m.service(pair.Caller()) || m.service(pair.Callee())
	for i := range via.Len() {
		found = found || m.service(via.At(i))
	}
	return found
}

func (m *matcher) edges(edges []shard.Edge) []shard.Edge {
	return matching(m, edges, func(e shard.Edge) bool { return m.path(e.Pair, e.Via) })
}

// matching returns the rows that match. It leaves the list as it is, since others may share it.
func matching[Row any](m *matcher, rows []Row, matches func(Row) bool) []Row {
	if m == nil {
		return rows
	}
	return slices.DeleteFunc(slices.Clone(rows), func(row Row) bool { return !matches(row) })
}

// names reports whether one of some names in a record matches.
func (m *matcher) names(names ...string) bool {
	return m == nil || slices.ContainsFunc(names, func(name string) bool {
		id, known := m.plan.idOf(name)
		return known && m.service(id)
	})
}
