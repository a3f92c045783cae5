package ledger

import (
	"net/netip"
	"slices"

	"github.com/leasemap/leasemap/api"
)

// Pools are the ranges from which a scheduler hands out addresses. They are in order, and none overlap.
type Pools []netip.Prefix

// NewPools returns the fewest pools that hold just the given ranges.
func NewPools(ranges ...netip.Prefix) Pools { return api.Scope{Local: ranges}.Normal().Local }

// Hold reports whether a range lies inside one of the pools.
func (pools Pools) Hold(p netip.Prefix) bool {
	i, found := slices.BinarySearchFunc(pools, p.Addr(), func(pool netip.Prefix, a netip.Addr) int { return pool.Addr().Compare(a) })
	if !found {
		i--
	}
	return i >= 0 && pools[i].Bits() <= p.Bits() && pools[i].Contains(p.Addr())
}

// leaseScope returns the pools, and all else on which the state has a claim.
//
// Invariant: every claim that the state can send or revise is inside the scope.
func (b *state) leaseScope() api.LeaseScope {
	scope := api.LeaseScope{Prefixes: slices.Clone(b.pools)}
	add := func(p netip.Prefix) {
		switch {
		case b.pools.Hold(p):
		case p.IsSingleIP():
			scope.Prefixes = append(scope.Prefixes, p)
		default:
			scope.Ranges = append(scope.Ranges, p)
		}
	}
	for p := range b.addresses {
		add(p)
	}
	scope.Prefixes = append([]netip.Prefix{}, NewPools(scope.Prefixes...)...) // An empty scope is stated too.
	slices.SortFunc(scope.Ranges, netip.Prefix.Compare)
	return scope
}

// fitted returns a scope that holds all of the given one, within the cluster's limit. A wider scope only parks more flows.
func fitted(scope api.LeaseScope) api.LeaseScope {
	if len(scope.Ranges) > api.MaxScope/2 && len(scope.Prefixes)+len(scope.Ranges) > api.MaxScope {
		scope = api.LeaseScope{Prefixes: NewPools(slices.Concat(scope.Prefixes, scope.Ranges)...)}
	}
	const steps = 32
	for step := steps - 1; len(scope.Prefixes)+len(scope.Ranges) > api.MaxScope; step-- {
		wider := make([]netip.Prefix, len(scope.Prefixes))
		for i, p := range scope.Prefixes {
			wider[i] = netip.PrefixFrom(p.Addr(), min(p.Bits(), p.Addr().BitLen()*step/steps)).Masked()
		}
		scope.Prefixes = NewPools(wider...)
	}
	return scope
}

// A scopeCache has a state's scope as of one round, and what is stated of it.
type scopeCache struct {
	round         uint32
	exact, fitted api.LeaseScope
}

// statedScope returns the scope to state. It states nothing before the first round, when
// the pools are unknown, so what the map was last told stands.
func (b *state) statedScope() api.LeaseScope {
	if c := &b.scope; c.round != b.rounds {
		scope := b.leaseScope()
		if c.round == 0 || !slices.Equal(scope.Prefixes, c.exact.Prefixes) || !slices.Equal(scope.Ranges, c.exact.Ranges) {
			c.exact, c.fitted = scope, fitted(scope)
		}
		c.round, c.fitted.Unbounded = b.rounds, b.unbounded
	}
	return b.scope.fitted
}
