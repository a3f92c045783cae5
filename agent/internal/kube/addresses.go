package kube

import (
	"net/netip"
	"slices"

	"github.com/leasemap/leasemap/agent/internal/ledger"
	"github.com/leasemap/leasemap/api"
)

// addresses are those of one holder. Each is there once, with the first basis given.
type addresses []ledger.Address

// add leaves out what is no address of a workload, such as "None" or a link-local one.
func (list *addresses) add(basis ledger.Basis, texts ...string) {
	for _, text := range texts {
		a, err := netip.ParseAddr(text)
		if err == nil && a.Zone() == "" && a.IsGlobalUnicast() {
			list.addRange(basis, api.Range(a))
		}
	}
}

func (list *addresses) addRange(basis ledger.Basis, p netip.Prefix) {
	if !list.has(p) {
		*list = append(*list, ledger.Address{Range: p, Basis: basis})
	}
}

// lacksAny reports whether other has an address that the list has not.
func (list addresses) lacksAny(other addresses) bool {
	return slices.ContainsFunc(other, func(a ledger.Address) bool { return !list.has(a.Range) })
}

func (list addresses) has(p netip.Prefix) bool {
	return slices.ContainsFunc(list, func(a ledger.Address) bool { return a.Range == p })
}
