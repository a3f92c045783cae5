package api

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"time"
)

// MaxScope is the most prefixes in a LeaseScope. Machines often take a /28 each.
const MaxScope = 50_000

// A LeaseScope is the only addresses that a source leases, read in its request's network. While the source
// is silent, only flows with an end among them wait for it. One that has never stated a scope may lease every address.
//
// A request states the whole scope if either list is not nil, and that stands until it is stated again. An address
// leaves it once the source's progress passes that request. An event or claim outside it widens it.
type LeaseScope struct {
	// Prefixes may be leased address by address, or in any ranges. An empty list says that the source leases none so.
	Prefixes []netip.Prefix `json:"scope,omitzero"`
	// Ranges are only ever leased whole, so they put no address with a narrower owner in doubt.
	Ranges []netip.Prefix `json:"scope_ranges,omitzero"`
	// Unbounded says that the source may come to lease addresses outside the lists. Its scope then has every
	// address, as if it had never stated one.
	Unbounded bool `json:"scope_unbounded,omitempty"`
	// Reserved has the cluster keep ranges off the Prefixes, so that an address there that has no tenant is Unattributed.
	// It goes with each statement of a bounded scope, and spares a prefix that lies in one of the Ranges or that the source leases whole.
	Reserved bool `json:"scope_reserved,omitempty"`
}

// IsStated reports whether a request with these lists states a scope.
func (s LeaseScope) IsStated() bool { return s.Prefixes != nil || s.Ranges != nil || s.Unbounded }

func (s LeaseScope) checkLists() error {
	if n := len(s.Prefixes) + len(s.Ranges); n > MaxScope {
		return fmt.Errorf("scope and scope_ranges have %d prefixes; the limit is %d", n, MaxScope)
	}
	if s.Reserved && !s.IsStated() {
		return errors.New("scope_reserved is part of a scope; send scope with it")
	}
	return cmp.Or(checkPrefixes("scope", s.Prefixes), checkPrefixes("scope_ranges", s.Ranges))
}

func checkPrefixes(field string, list []netip.Prefix) error {
	for i, p := range list {
		if !p.IsValid() || p != p.Masked() {
			return checkPrefix(fmt.Sprintf("%s[%d]", field, i), p)
		}
	}
	return nil
}

// Awaited names a lease source that has gone quiet or fallen behind, and has neither ended nor been retired.
type Awaited struct {
	Source string `json:"source"`
	// Since is the time from which its leases may be missing.
	Since time.Time `json:"since"`
	// PassedOver says that settling goes on without it, and that the flows in its scope are parked.
	PassedOver bool `json:"passed_over,omitempty"`
}

// MaxUnreported bounds the different times in a request's Unreported.
const MaxUnreported = 64

// An Unreported is a time in which a source may have had tenants at addresses that it has not reported.
type Unreported struct {
	Period
	// In holds those addresses. For several prefixes, repeat the time. Without it, they may be anywhere in the source's scope.
	In netip.Prefix `json:"in,omitzero"`
}

func checkUnreported(list []Unreported) error {
	times := map[Period]bool{}
	for i, u := range list {
		field := fmt.Sprintf("unreported[%d]", i)
		times[Period{u.From.UTC(), u.Until.UTC()}] = true
		switch {
		case len(times) > MaxUnreported || i >= MaxScope:
			return fmt.Errorf("unreported may have %d different times and %d items; join some", MaxUnreported, MaxScope)
		case u.From.IsZero() || u.Until.IsZero():
			return fmt.Errorf("%s needs from and until", field)
		case u.In != u.In.Masked():
			return checkPrefix(field+".in", u.In)
		}
		if err := u.check(field); err != nil {
			return err
		}
	}
	return nil
}
