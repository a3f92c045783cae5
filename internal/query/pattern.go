package query

import (
	"strings"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// lookUp returns the service that a name stands for or, if it is a pattern, Any and its group.
//
// A service's own name always means that service, whatever is in it. No pattern is lost by
// that, since doubling a star makes another that matches the same.
func (p *plan) lookUp(name string) (hop.ServiceID, collapse.Group) {
	switch name {
	case "":
		return shard.Any, collapse.Group{}
	case api.Unattributed:
		return hop.Unattributed, collapse.Group{}
	}
	id, ok := p.table.Service(name)
	ok = ok && p.names.Name(id) == name && !p.isPattern(name, id) // A new epoch may have begun.
	if !ok && strings.Contains(name, api.Wildcard) {
		if members := p.matching(name); len(members) > 0 {
			p.patterns = append(p.patterns, api.Pattern{Pattern: name, Services: len(members)})
			return shard.Any, collapse.NewGroup(members...)
		}
	}
	if !ok || !p.names.Leased(id) {
		p.unknown = append(p.unknown, name)
	}
	p.empty = p.empty || !ok
	return id, collapse.Group{}
}

// matching returns the services that a pattern matches. (unattributed) is no service.
func (p *plan) matching(pattern string) (members []hop.ServiceID) {
	pieces := lease.NewPattern(pattern)
	for id := range hop.ServiceID(p.names.Len()) {
		if name := p.names.Name(id); id != hop.Unattributed && name != "" && !p.isPattern(name, id) && pieces.Matches(name) {
			members = append(members, id)
		}
	}
	return members
}

// callees returns the services asked about, or none if the question is about all.
func (p *plan) callees() []hop.ServiceID {
	if p.question.Callee != shard.Any {
		return []hop.ServiceID{p.question.Callee}
	}
	return p.question.Callees.Members()
}

// passesCallee reports whether a service asked about is among some middleboxes.
func (p *plan) passesCallee(via collapse.Via) bool {
	if q := &p.question; q.Callees.Narrows() {
		_, passes := q.Callees.FirstIn(via)
		return passes
	}
	return via.Contains(p.question.Callee)
}

// reached returns the service asked about that an edge ends at or, failing that, passes through.
func (p *plan) reached(pair shard.Pair, via collapse.Via) hop.ServiceID {
	q := &p.question
	if q.Callee != shard.Any {
		return q.Callee
	}
	if middlebox, ok := q.Callees.FirstIn(via); ok && !q.Callees.Admits(pair.Callee()) {
		return middlebox
	}
	return pair.Callee()
}

// isPattern reports whether a name that has an id stands for other services.
func (p *plan) isPattern(name string, id hop.ServiceID) bool {
	return strings.Contains(name, api.Wildcard) && !p.names.Leased(id)
}

// reaches reports whether an edge ends at, or passes through, a service asked about.
func (p *plan) reaches(e *shard.Edge) bool {
	return p.question.AsksCallee(e.Pair.Callee()) || p.passesCallee(e.Via)
}

// roleOf returns a service's role as the range ends. A virtual IP's is hop.Plain.
func (p *plan) roleOf(s hop.ServiceID) hop.Role {
	return p.table.MiddleboxRoutes(p.question.To - 1).Role(s)
}
