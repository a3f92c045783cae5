package collapse

import "github.com/leasemap/leasemap/internal/base/hop"

// A Sieve rules out most of the services that are not in a small set. It lies inside its owner,
// so a question about such a service is spared the cache misses of a search in the set itself.
type Sieve [4]uint64

// Add lets s pass, for good.
func (v *Sieve) Add(s hop.ServiceID) { v[int(s/64)%len(v)] |= 1 << (s % 64) }

// MayHave is true for every service that was added, and for a few others.
func (v *Sieve) MayHave(s hop.ServiceID) bool { return v[int(s/64)%len(v)]>>(s%64)&1 != 0 }
