package join

import (
	"fmt"
	"math"

	"github.com/gaissmai/bart"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/wire"
)

// A scope says which network each address of a batch is in. A nil scope has only shared ones.
type scope struct {
	name    string
	network address.Network
	local   bart.Lite
	// local4 has the IPv4 ranges again, in order. They don't overlap.
	local4 []range4
}

type range4 struct{ first, hostMask uint32 }

// maxScopes bounds the cache of scopes. A fleet has one for each cluster, or at worst one
// for each probe. A full cache is emptied.
const maxScopes = 4096

// scopes caches scopes by their bytes.
type scopes map[string]*scope

// of returns the scope of a stored batch.
func (c scopes) of(b *wire.Batch, leases Leases) *scope {
	if len(b.Scope) == 0 {
		return nil
	}
	s := c[string(b.Scope)]
	if s == nil {
		if len(c) == maxScopes {
			clear(c)
		}
		s = newScope(b)
		c[string(b.Scope)] = s
	}
	s.network = leases.Network(s.name)
	return s
}

func newScope(b *wire.Batch) *scope {
	normal, err := wire.Scope(b.Scope).API()
	if err != nil {
		panic(fmt.Sprintf("BUG: stored batch %d of %q: %v", b.Seq, b.Source, err))
	}
	s := &scope{name: normal.Network}
	for _, p := range normal.Local {
		s.local.Insert(p)
		if p.Addr().Is4() {
			s.local4 = append(s.local4, range4{address.IPFrom(p.Addr())[3], math.MaxUint32 >> p.Bits()})
		}
	}
	return s
}

func (s *scope) isLocal(ip address.IP) bool { return s != nil && s.local.Contains(ip.Netip()) }

// networkName returns the name of ip's network.
func (s *scope) networkName(ip address.IP) string {
	if s.isLocal(ip) {
		return s.name
	}
	return ""
}

// isNarrow reports whether all of the scope's IPv4 addresses fit in words.
func (s *scope) isNarrow() bool { return s == nil || s.network < narrowNetworks }

// localize moves each end that is local from the shared network's IPv4 space to its own.
// The scope must be narrow.
func (s *scope) localize(flows []flow) {
	if s == nil || len(s.local4) == 0 {
		return
	}
	step := narrowSpace(s.network) - narrowSpace(address.Shared)
	for i := 0; i < len(flows) && len(s.local4) > fewRanges; i++ {
		for e, w := range &flows[i].ends {
			flows[i].ends[e] += step * nearest(s.local4, uint32(w)).has(w)
		}
	}
	for i := 0; i < len(s.local4) && len(s.local4) <= fewRanges; i++ {
		s.local4[i].move(flows, step)
	}
}

// fewRanges are tried one by one, which is quicker than a search.
const fewRanges = 4

// move adds step to the ends that are in r.
//
//go:noinline
func (r range4) move(flows []flow, step endWord) {
	for i := range flows {
		ends := &flows[i].ends
		ends[source] += step * r.has(ends[source])
		ends[destination] += step * r.has(ends[destination])
	}
}

// has returns 1 or 0.
func (r range4) has(w endWord) endWord { return endWord(oneIf(uint32(w)-r.first <= r.hostMask)) }

// nearest returns the only one of some ranges that may have an IP.
func nearest(ranges []range4, ip uint32) range4 {
	at := 0
	for n := len(ranges); n > 1; n -= n / 2 {
		if ranges[at+n/2].first <= ip {
			at += n / 2
		}
	}
	return ranges[at]
}

// oneIf compiles to no branch.
func oneIf(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}
