package node

import (
	"net/netip"
	"time"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/kubename"
	"github.com/leasemap/leasemap/internal/ingest/probed"
)

// straddlersEvery is the time between two searches, each of which reads all lease events in memory.
const straddlersEvery = 10 * time.Second

// straddlers are the services with addresses both on probed machines and on none. Such a service
// is no managed database, so its other addresses are likely to be behind a machine with no probe.
//
// A lease and a route never come and go together. So an address counts only once it has been held, and on no probed
// machine, for longer than a probe takes to describe it, in time that is settled.
type straddlers struct {
	searchedAt hop.Time
	// since has when each such address was first found.
	since map[address.Address]hop.Time
	// strays has the least address that counts, by service. It is never changed.
	strays map[string]netip.Addr
}

// findStraddlers returns the strays. It leaves out the sources that lease their machines, whose Services are on none.
func (n *Node) findStraddlers(probes *probed.Table, every time.Duration, clock, settled hop.Time) map[string]netip.Addr {
	leases, last := n.Leases(), n.probes.straddlers
	if leases == nil || probes.IsEmpty() || clock < last.searchedAt.Add(max(straddlersEvery, every)) {
		return last.strays
	}
	names, watched := leases.Names(), map[hop.ServiceID]bool{}
	unwatched := map[address.Address]hop.ServiceID{}
	for a, owner := range leases.HeldApartFrom(func(s hop.ServiceID) bool { return kubename.IsNode(names.Name(s)) }, clock) {
		if passesOrIsRemote(leases, probes, a, probes.Watches) {
			watched[owner] = true
		} else {
			unwatched[a] = owner
		}
	}
	next := straddlers{clock, map[address.Address]hop.Time{}, map[string]netip.Addr{}}
	for a, owner := range unwatched {
		if !watched[owner] {
			continue
		}
		since, known := last.since[a]
		if !known {
			since = clock
		}
		next.since[a] = since
		if least, ip := next.strays[names.Name(owner)], a.IP.Netip(); since.Add(every+probed.Slack) < settled && (!least.IsValid() || ip.Less(least)) {
			next.strays[names.Name(owner)] = ip
		}
	}
	n.probes.straddlers = next
	return next.strays
}
