package api

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
)

// MaxLocal is the most ranges in a Scope. Every batch carries them.
const MaxLocal = 256

// A Scope says which network a request's addresses are in. Those inside Local belong
// to Network, and all others to the network that everybody shares, whose name is
// empty. The zero Scope has only shared addresses.
type Scope struct {
	Network string `json:"network,omitempty"`
	// Local has the ranges whose addresses are in Network. All other addresses are in the shared network.
	Local []netip.Prefix `json:"local,omitempty"`
}

// Check returns why the scope can't be used.
func (s Scope) Check() error {
	switch {
	case s.Network == "" && len(s.Local) == 0:
		return nil
	case s.Network == "":
		return errors.New("local needs a network to belong to")
	case len(s.Local) == 0:
		return fmt.Errorf("network %.60q needs local, the ranges that belong to it", s.Network)
	case len(s.Local) > MaxLocal:
		return fmt.Errorf("local has %d ranges; the limit is %d", len(s.Local), MaxLocal)
	}
	return cmp.Or(checkPrefixes("local", s.Local), CheckName("network", s.Network))
}

// Normal returns the same scope with the fewest ranges, in order. No two of them
// overlap, and none is IPv4-mapped. The scope must have passed its Check.
func (s Scope) Normal() Scope {
	sorted := make([]netip.Prefix, len(s.Local))
	for i, p := range s.Local {
		sorted[i] = unmap(p)
	}
	slices.SortFunc(sorted, func(a, b netip.Prefix) int {
		return cmp.Or(a.Addr().Compare(b.Addr()), cmp.Compare(a.Bits(), b.Bits()))
	})
	var local []netip.Prefix
	for _, p := range sorted {
		if len(local) > 0 && covers(local[len(local)-1], p) {
			continue
		}
		for len(local) > 0 && areHalves(local[len(local)-1], p) {
			local, p = local[:len(local)-1], parent(p)
		}
		local = append(local, p)
	}
	return Scope{s.Network, local}
}

// NetworkOf returns the network of a range, or of one address as [Range] gives it.
// A range that reaches outside Local is shared. The scope must be Normal.
func (s Scope) NetworkOf(p netip.Prefix) string {
	if slices.ContainsFunc(s.Local, func(local netip.Prefix) bool { return covers(local, p) }) {
		return s.Network
	}
	return ""
}

// Range returns the prefix that holds only a. An IPv4-mapped address is its IPv4 address.
func Range(a netip.Addr) netip.Prefix {
	a = a.Unmap()
	return netip.PrefixFrom(a, a.BitLen())
}

// ParseRange reads an address or a prefix, and returns it as [Event.Range] would.
func ParseRange(text string) (netip.Prefix, error) {
	var e Event
	if err := e.SetAddress(text); err != nil {
		return netip.Prefix{}, err
	}
	return e.Range(), e.checkAddress()
}

// SetAddress sets Prefix if text has a length, as 203.0.113.0/24 does, and otherwise Address.
func (e *Event) SetAddress(text string) error {
	e.Address, e.Prefix = netip.Addr{}, netip.Prefix{}
	if strings.Contains(text, "/") {
		return e.Prefix.UnmarshalText([]byte(text))
	}
	return e.Address.UnmarshalText([]byte(text))
}

// Range returns what an acquire or release is about, be it Address or Prefix. It is
// never IPv4-mapped.
func (e Event) Range() netip.Prefix {
	if e.Prefix.IsValid() {
		return unmap(e.Prefix)
	}
	return Range(e.Address)
}

func unmap(p netip.Prefix) netip.Prefix {
	const mappedBits = 96
	if p.Addr().Is4In6() && p.Bits() >= mappedBits {
		return netip.PrefixFrom(p.Addr().Unmap(), p.Bits()-mappedBits)
	}
	return p
}

func covers(outer, inner netip.Prefix) bool {
	return outer.Bits() <= inner.Bits() && outer.Contains(inner.Addr())
}

func parent(p netip.Prefix) netip.Prefix { return netip.PrefixFrom(p.Addr(), p.Bits()-1).Masked() }

// areHalves reports whether two ranges that don't overlap make up one.
func areHalves(a, b netip.Prefix) bool {
	return a.Bits() == b.Bits() && a.Bits() > 0 && parent(a) == parent(b)
}

// checkPrefix refuses 10.0.0.5/24, since that may mean the address or its range.
func checkPrefix(field string, p netip.Prefix) error {
	switch {
	case !p.IsValid():
		return fmt.Errorf("%s is missing", field)
	case p != p.Masked():
		return fmt.Errorf("%s %s has bits set past its length; write %s for the range, or %s for the address", field, p, p.Masked(), p.Addr())
	}
	return nil
}
