package client

import (
	"net/netip"
	"slices"

	"github.com/leasemap/leasemap/api"
)

// A standingScope is a source's lease scope. It goes in each request until an answer to one that had it says that it is in force.
type standingScope struct {
	scope api.LeaseScope
	known bool
}

func (s *standingScope) set(scope api.LeaseScope, shared bool) {
	scope.Reserved = scope.Reserved || !shared
	if !s.scope.IsStated() || scope.Unbounded != s.scope.Unbounded || scope.Reserved != s.scope.Reserved ||
		!slices.Equal(scope.Prefixes, s.scope.Prefixes) || !slices.Equal(scope.Ranges, s.scope.Ranges) {
		*s = standingScope{scope: api.LeaseScope{Prefixes: append([]netip.Prefix{}, scope.Prefixes...), Ranges: slices.Clone(scope.Ranges), Unbounded: scope.Unbounded, Reserved: scope.Reserved}}
	}
}

// hear follows an answer from the same cluster as before.
func (s *standingScope) hear(req *api.LeaseRequest, answer *api.LeaseResponse) {
	s.known = s.known || req.IsStated() && !answer.ScopeOvertaken
}

// due returns what the next request is to state.
func (s *standingScope) due() api.LeaseScope {
	if s.known {
		return api.LeaseScope{}
	}
	return s.scope
}

// SetLeaseScope says which addresses the source leases, so that no other flows wait while it is silent. It is stated with
// the next request, and again to a cluster that may lack it. Repeating a scope costs nothing. Call it before the first Send.
//
// The scope is Reserved, unless the source has SharesScope. Leave a prefix in
// for as long as a backup may be restored that lacks its tenants.
func (s *LeaseSource) SetLeaseScope(scope api.LeaseScope) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.leased.set(scope, s.SharesScope)
}

// SetLeaseScope is as for a LeaseSource. Call it before the first Open.
func (s *ClaimSource) SetLeaseScope(scope api.LeaseScope) { s.leased.set(scope, s.SharesScope) }
