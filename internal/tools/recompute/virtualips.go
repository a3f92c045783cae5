package recompute

import (
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/api"
)

// nextStops returns those that a virtual IP's port leads to. It sets uncertain if a route is in doubt.
func (c collapser) nextStops(at stop, uncertain *bool) (next []stop) {
	for _, from := range c.virtualIPListeners(at) {
		backends, _ := c.backends(from)
		foreign := func(b listener) bool {
			_, all := c.lackedBy(at.service, from, b)
			return all
		}
		backends = slices.DeleteFunc(backends, foreign)
		c.eachRouting(from, func(standing map[listener]bool, _ bool) { // Any of them may be gone beside a removal.
			*uncertain = *uncertain || standing[listener{}] && len(backends) > 0
		})
		if len(backends) == 0 { // Those of a part of the window count.
			c.eachRouting(from, func(standing map[listener]bool, _ bool) { backends = slices.AppendSeq(backends, maps.Keys(standing)) })
			backends = slices.DeleteFunc(backends, func(b listener) bool { return b.service == "" || foreign(b) })
			*uncertain = *uncertain || len(backends) > 0
		}
		for _, backend := range backends {
			some, _ := c.lackedBy(at.service, from, backend)
			*uncertain = *uncertain || some
			if to := c.stopAt(backend); backend.service != at.service && !slices.Contains(next, to) {
				next = append(next, to)
			}
		}
	}
	return next
}

// lackedBy reports whether a pattern's route to a backend is claimed in the window, but not by some or all of the sources that have said a service is their own.
func (c collapser) lackedBy(service string, pattern, backend listener) (some, all bool) {
	claimants := func(from, to listener) (sources []string) {
		window := interval{c.start.UnixNano(), c.end.UnixNano()}
		for _, t := range append(c.routeClaims[from].instants(), window.from) {
			if !window.has(t) {
				continue
			}
			for _, r := range c.routeClaims[from].at(t) {
				if r.backend == to && r.possible.has(t) {
					sources = append(sources, r.source)
				}
			}
		}
		return sources
	}
	fleets, sources := claimants(listener{service, api.SharedPort}, listener{service, 0}), claimants(pattern, backend)
	claims := func(fleet string) bool { return slices.Contains(sources, fleet) }
	lacking := slices.DeleteFunc(slices.Clone(fleets), claims)
	some = pattern.service != service && len(sources) > 0 && len(lacking) > 0
	return some, some && len(lacking) == len(fleets)
}

// virtualIPListeners returns those whose routes are a stop's: its own, and those of the patterns that match it.
func (c collapser) virtualIPListeners(at stop) []listener {
	if at.port == 0 || at.port == api.SharedPort || c.role(at.service) != api.RoleService {
		return nil
	}
	listeners := []listener{{at.service, at.port}}
	for _, pattern := range c.patterns {
		if pattern.MatchString(at.service) {
			listeners = append(listeners, listener{pattern.name, at.port})
		}
	}
	return listeners
}

// A pattern is a route's service that stands for others.
type pattern struct {
	name string
	*regexp.Regexp
}

// patterns returns all that any route has.
func (m *Map) patterns() []pattern {
	patterns := []pattern{}
	for _, from := range slices.AppendSeq(slices.Collect(maps.Keys(m.routes)), maps.Keys(m.routeClaims)) {
		if strings.Contains(from.service, api.Wildcard) {
			expression := strings.ReplaceAll(regexp.QuoteMeta(from.service), regexp.QuoteMeta(api.Wildcard), ".*")
			patterns = append(patterns, pattern{from.service, regexp.MustCompile("^" + expression + "$")})
		}
	}
	return patterns
}
