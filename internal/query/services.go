package query

import (
	"cmp"
	"slices"
	"strings"

	"github.com/agnivade/levenshtein"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

const (
	maxSuggestions = 5
	// maxTypos bounds the edits between a name and a suggestion. A short name
	// gets one for every three letters.
	maxTypos = 3
)

// A match is a service and how far it is from what was typed. Less is better.
type match struct {
	id       hop.ServiceID
	name     string
	distance int
}

// matches ranks the leased services to which measure gives a distance.
func matches(table *lease.Table, measure func(lowerName string) (distance int, ok bool)) []match {
	var found []match
	names := table.Names()
	for id := range hop.ServiceID(names.Len()) {
		if distance, ok := measure(strings.ToLower(names.Name(id))); ok && names.Leased(id) {
			found = append(found, match{id, names.Name(id), distance})
		}
	}
	slices.SortFunc(found, func(a, b match) int {
		return cmp.Or(cmp.Compare(a.distance, b.distance), strings.Compare(a.name, b.name))
	})
	return found
}

// Services answers GET /v1/services.
func (e *Engine) Services(typed string, limit int) *api.ServicesAnswer {
	view := e.View()
	a := &api.ServicesAnswer{Services: []api.Service{}, Suggestions: []string{}}
	a.Warnings, _ = e.leaseWarnings(view, 0)
	if view == nil {
		return a
	}
	table, typed := e.cfg.Node.Leases(), strings.ToLower(typed)
	found := matches(table, func(name string) (int, bool) {
		switch at := strings.Index(name, typed); {
		case at < 0 || typed == "":
			return 0, at == 0
		case at == 0:
			return len(name), true
		default:
			return api.MaxNameBytes + len(name), true
		}
	})
	a.Total = len(found)
	routes := table.Routes(view.Clock.Window())
	for _, m := range head(found, limit) {
		a.Services = append(a.Services, api.Service{Name: m.name, Role: roleNames[routes.Role(m.id)]})
	}
	if a.Total == 0 {
		a.Suggestions = append(a.Suggestions, suggest(table, typed)...)
	}
	return a
}

var roleNames = map[hop.Role]api.Role{hop.Plain: api.RoleService, hop.Proxy: api.RoleProxy, hop.Gateway: api.RoleGateway}

// suggestions returns names like the first one asked about that no lease has used.
func (p *plan) suggestions() []string {
	if len(p.unknown) == 0 {
		return nil
	}
	return suggest(p.table, p.unknown[0])
}

// suggest returns the services that differ from typed by a few slips, with or
// without their namespace, and then those that contain it.
func suggest(table *lease.Table, typed string) []string {
	typed = strings.ToLower(typed)
	typos := min(maxTypos, max(1, len(typed)/3))
	distance := func(name string) int {
		if len(name) < len(typed)-typos || len(name) > len(typed)+typos {
			return typos + 1
		}
		return levenshtein.ComputeDistance(name, typed)
	}
	var names []string
	for _, m := range head(matches(table, func(name string) (int, bool) {
		d := distance(name)
		if _, short, ok := strings.Cut(name, "/"); ok {
			d = min(d, distance(short))
		}
		if d <= typos {
			return d, true
		}
		return typos + len(name), strings.Contains(name, typed)
	}), maxSuggestions) {
		names = append(names, m.name)
	}
	return names
}
