package wire

import (
	"errors"
	"fmt"
	"net/netip"

	"github.com/leasemap/leasemap/api"
)

// A Scope is an api.Scope as a batch holds it. The empty Scope has only shared addresses.
type Scope string

var errScope = errors.New("the batch's network and local ranges are malformed")

// ScopeFrom converts s, which must have passed its Check.
func ScopeFrom(s api.Scope) Scope {
	if s.Network == "" {
		return ""
	}
	data := appendSized(nil, s.Network)
	for _, p := range s.Normal().Local {
		ip := p.Addr().AsSlice()
		data = append(append(data, byte(len(ip)), byte(p.Bits())), ip...)
	}
	return Scope(data)
}

// API converts s to its normal form, or says why it is no scope.
func (s Scope) API() (api.Scope, error) {
	if s == "" {
		return api.Scope{}, nil
	}
	r := cursor{rest: []byte(s)}
	scope := api.Scope{Network: string(r.sized())}
	for len(r.rest) > 0 {
		if len(scope.Local) == api.MaxLocal {
			return api.Scope{}, fmt.Errorf("local has too many ranges; the limit is %d", api.MaxLocal)
		}
		size, bits := r.number(1), r.number(1)
		ip, ok := netip.AddrFromSlice(r.take(int(size)))
		if !ok {
			return api.Scope{}, errScope
		}
		scope.Local = append(scope.Local, netip.PrefixFrom(ip, int(bits)))
	}
	if r.short {
		return api.Scope{}, errScope
	}
	if err := scope.Check(); err != nil {
		return api.Scope{}, err
	}
	return scope.Normal(), nil
}
