package probe

import (
	"fmt"
	"net/netip"

	"github.com/leasemap/leasemap/api"
)

const regionUnreached = "the calls of %s may count twice: it is not in --probed, and its region could not be asked whether it has a probe"

// keepUnchecked takes the calls whose callers' region the cluster could not ask, and asks about them again in each query. Progress
// does not wait for that, since no probe waits for another region.
func (a *audit) keepUnchecked(asked intervals, listed []api.ProbedAddress, last bool) {
	var bounds []netip.Addr
	for _, e := range listed {
		if e.Since.IsZero() {
			bounds = append(bounds, e.Address)
		}
	}
	if len(bounds) == 0 {
		return
	}
	waiting := a.waiting
	for address, calls := range asked {
		if address.addr().Less(bounds[0]) || bounds[len(bounds)-1].Less(address.addr()) {
			continue
		}
		if delete(asked, address); last {
			a.noteLocked(calls, fmt.Sprintf(regionUnreached, address.addr()))
		} else {
			a.keep(hasNoProbe, address, calls)
		}
	}
	a.waiting = waiting
}
