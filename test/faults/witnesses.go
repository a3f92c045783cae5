package main

import (
	"math/rand/v2"
	"time"
)

// The reasons for which a caller is only possible, and the record that gives none.
const unresolved, witnessed, undirected, translated = "unresolved", "witnessed", "undirected", "translated"

// sort gives one of the above for a record that is in no total, and nothing for a flow.
func (f flow) sort() string {
	switch {
	case f.Translated:
		return translated
	case f.Undirected:
		return undirected
	case f.Kind == "witness":
		return witnessed
	}
	return ""
}

// uncountedRecord makes up a witness or an undirected flow. The fleet's flows match some of them.
func uncountedRecord(at time.Time) flow {
	f := flow{Time: at, Src: endpoint(anyTenant(), 7946), Dst: endpoint(anyTenant(), 7946), Kind: "witness"}
	switch n := rand.IntN(100); {
	case n < 15:
		f.Kind, f.Undirected = "", true
	case n < 30:
		f.Translated = true
	case n < 45:
		f.Dst = endpoint(gatewayAddress, steadyPort)
	case n < 60:
		f.Dst = endpoint(virtualIPAddress, firstVirtualIPPort+rand.IntN(len(virtualIPBackends)))
	}
	f.Failed = f.sort() != undirected && chance(0.2)
	return f
}
