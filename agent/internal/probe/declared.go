package probe

import (
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

const (
	notGranted   = "it can't count the calls of %s: the cluster has yet to take its --counts-for, or refuses that since another probe's overlaps, or one is of an earlier release"
	secondRouter = "some calls of %s may count twice, since a router's probe has that address in --counts-for"
	grantEnded   = "some calls of %s may count twice, since a probe of an earlier release has started, which knows nothing of --counts-for"
	routerGone   = "some calls of %s were left to a router whose probe no longer has that address in --counts-for"
)

// declarations has the ranges of --counts-for that the cluster has granted, as of its last answer. It is safe for concurrent use.
//
// Invariant: no two of them overlap, so at most one router counts a call between machines with no probe.
type declarations struct {
	granted atomic.Pointer[[]api.DeclaredRange]
}

// find returns the zero value unless a probe counts for an address.
func (ds *declarations) find(opener netip.Addr) api.DeclaredRange {
	if granted := ds.granted.Load(); granted != nil {
		if i := slices.IndexFunc(*granted, func(d api.DeclaredRange) bool { return d.Range.Contains(opener) }); i >= 0 {
			return (*granted)[i]
		}
	}
	return api.DeclaredRange{}
}

func (ds *declarations) isAnothers(opener netip.Addr) bool {
	d := ds.find(opener)
	return d.Range.IsValid() && !d.Own
}

// declaredRanges returns those that this probe asks to count for.
func (a *audit) declaredRanges() (list []wire.MachineRange) {
	for _, r := range a.Fleet.CountsFor {
		list = append(list, wire.MachineRange{Prefix: r, Routed: true, Passing: true, DeclaredAt: a.since.UnixNano(), Bridged: a.ranges.currentMachine().bridgesOthers()})
	}
	return list
}

// judgeDeclared takes the ranges of an answer that shows the time known. Calls that were counted before
// this probe heard of another's range get a notice, and so do those that were left to a router which no longer has its range.
func (a *audit) judgeDeclared(counted, left intervals, granted []api.DeclaredRange, known int64) {
	for _, own := range a.Fleet.CountsFor {
		refuses := func(d api.DeclaredRange) bool { return !d.Own && d.Range.Overlaps(own) }
		if before := a.declared.granted.Load(); slices.ContainsFunc(granted, refuses) && (before == nil || !slices.ContainsFunc(*before, refuses)) {
			a.Log.Error("the cluster refuses a range of --counts-for, since another probe counts for some of it", "range", own)
		}
	}
	var before declarations
	before.granted.Store(a.declared.granted.Swap(&granted))
	for opener, calls := range counted {
		switch address := opener.addr(); {
		case a.declared.isAnothers(address):
			a.noteLocked(calls, fmt.Sprintf(secondRouter, address))
		case before.find(address).Own && !a.declared.find(address).Own:
			a.noteLocked(calls, fmt.Sprintf(grantEnded, address))
		default:
			a.keep(isUndeclared, opener, calls.from(known))
		}
	}
	for opener, calls := range left {
		if a.declared.isAnothers(opener.addr()) {
			a.keep(isDeclared, opener, calls.from(known))
		} else {
			a.noteLocked(calls, fmt.Sprintf(routerGone, opener.addr()))
		}
	}
}
