// Package ledger turns successive snapshots of who holds which address into claims. It is never
// sure of a workload for time in which another may have held the address. It reads nothing of other
// sources, and remembers its own claims across restarts so that it can revise them.
package ledger

import (
	"cmp"
	"net/netip"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// Rounding is how much earlier than the truth a scheduler's times may be. Kubernetes
// drops the fraction of a second.
const Rounding = time.Second

// KilledWithin is how long a kubelet lets a pod run that was deleted by force.
const KilledWithin = 2 * time.Second

// A Snapshot is a fleet as its scheduler describes it.
type Snapshot struct {
	// Known is a time up to which every change is surely included. Later ones may be.
	Known time.Time
	// Taken is a time after every included change.
	Taken   time.Time
	Holders []*Holder
	// Skipped are, oldest first, states that holders had since the last snapshot, with addresses that they may have no more.
	Skipped []*Holder
	Routes  map[Listener]Backend
	// Reserved are names that the scheduler's own objects may not take, each with when that was last needed.
	Reserved map[string]hop.Time
	// Pools have every address that a workload may be given with no further word, as while the source is silent.
	Pools Pools
	// Unbounded says that the pools may lack some of those addresses.
	Unbounded bool
	// Rosters are by name, and none is nil.
	Rosters map[string]Roster
	// Probes are those that the fleet should have, or should have had since the last snapshot, for the map to await.
	Probes []api.ExpectedProbe
	// ProbesIn, unless nil, returns them as they would be named with another Cluster.
	ProbesIn func(cluster string) []api.ExpectedProbe
	// Relisted says that holders may have come and gone unseen since the last snapshot, and Missed that members may have.
	Relisted, Missed bool
	// Unheard says that a list has stood in for a silent watch. It showed no change, but members may have come and gone.
	Unheard bool
	// Rewritten is when a whole part of the scheduler's record was last written unseen. If that is after the last snapshot, any holder may have changed.
	Rewritten time.Time
	Cursor    Cursor
	// Stale says why Known is that of an earlier snapshot, if it is. Only the Resolved holders are then up to date.
	Stale error
}

// A Record is what a source has from its earlier runs.
type Record struct {
	// Owner returns the one that a holder has on record. It may be called only while a snapshot is taken.
	Owner func(*Holder) (Owner, bool)
	// Entry returns what is on record of an address in a Roster. It may be called only when Owner may.
	Entry func(roster string, a Address) Entry
	// Unreachable has the machines that had stopped reporting.
	Unreachable map[string]bool
	// Reserved and Known are those of the last snapshot.
	Reserved map[string]hop.Time
	Known    hop.Time
	// PartCursor says that an earlier release wrote the directory, which had no Cursor for some resources, or for any.
	PartCursor bool
}

// A Cursor says where in the scheduler's own history a snapshot stands, so that a source that has been stopped can go on from there.
type Cursor map[string]string

// A Holder is a workload and the addresses that it is said to hold. Its times are the
// scheduler's, and zero if they are not known.
type Holder struct {
	Workload string
	// Name, Node and Tags label it for people.
	Name, Node string
	Tags       SharedTags
	Owner
	Addresses []Address
	// Started is when it began to run with these addresses. Finished is set once it has
	// stopped for good, to the last time at which it is known to have run.
	Started, Finished hop.Time
	// Earliest is set if it may have run before Started, to when it first could have.
	Earliest hop.Time
	// Placed, if set, is a second since which it has had these addresses, whatever has run at them.
	Placed hop.Time
	// LastRun is the latest run that has ended, which may have had other addresses.
	LastRun Span
	// OtherRuns are the rest of the runs that have ended.
	OtherRuns []Span
	// Running is the latest start of a run that goes on.
	Running hop.Time
	// Routes are those that it follows itself, if it is a Member of its service.
	Routes map[uint16]Backend
	// Edited is a time by which what gives its addresses this Owner was last written, and RoutesEdited one by
	// which its Routes were. Each is zero if that was when it was made. Created is when it was made.
	Edited, RoutesEdited, Created hop.Time
	// Timeless says that it may have had its addresses at any time before a new state, which an earlier one may have told another map.
	Timeless bool
	// Front is set if it only stands in front of other holders.
	Front *VirtualIP
	// Unseen is a time in which it may have run at other addresses, if its end was never reported.
	Unseen Span
	// Found is set if it may have had another Owner until then. Unlike Edited, it takes no time from a tenancy that is on record.
	Found hop.Time
	// Versioned is a time by which its version was last written, or zero if that was when it was made.
	Versioned hop.Time
	// DeletionAsked is when its deletion began, if it has.
	DeletionAsked hop.Time
	// UnreachableSince is when a Machine was found to be Unreachable.
	UnreachableSince hop.Time
	// ReadinessSince is when Readiness last changed.
	ReadinessSince hop.Time
	Readiness      Readiness
	// Undated says that it may have run on after Finished.
	Undated bool
	// Unreachable says that its machine has stopped reporting, so it may be long gone.
	Unreachable bool
	// Machine is true for Node itself, whose workloads may take its addresses.
	Machine bool
	// Unsure marks the Owner as a fallback. One that is already on record is kept.
	Unsure bool
	// FirstPlaced says that it was watched from before its first run, and that no other addresses were reported.
	FirstPlaced bool
	// Kept says that the Owner is the one on record, which the scheduler no longer gives.
	Kept bool
	// Wait puts off new leases, for an Owner that will soon be known.
	Wait bool
	// Member says that its service's routes hold only while it has them too.
	Member bool
	// Resolved says that its addresses are a name's, which are followed even while a snapshot is Stale.
	Resolved bool
	// Deleted says that this is its last state: it has gone without finishing.
	Deleted bool
}

// A VirtualIP is a holder whose Owner comes from the holders that it selects.
type VirtualIP struct {
	// Version is a hash that any change to it changes, and Selector one of what it selects.
	Version, Selector uint64
	// Backed is when the oldest of the holders that it selects was made.
	Backed hop.Time
	// Edited is the latest of theirs, and of those that have left.
	Edited hop.Time
	// Listeners are its own. They keep their routes only while it keeps its Owner.
	Listeners []Listener
	Rerouted  Rerouting
	// Left is set if it has no Owner from holders. It has, by owner, a time by which the last of those that it selected had left.
	Left map[Owner]hop.Time
	// Missed says that it may have had any backends since the last snapshot.
	Missed bool
}

// A Rerouting has the changes to a virtual IP's backends that a snapshot may not show. A backend whose service is not known has "".
type Rerouting struct {
	// Got has, by service, a time by which the virtual IP last got a backend.
	Got map[string]hop.Time
	// Shrunk is a time by which it last lost some, and Remaining has the services of the others.
	Shrunk    hop.Time
	Remaining []string
	// Unordered is a time by which it last lost some, if nothing shows which others it had then.
	Unordered hop.Time
}

// outdates reports whether f has selected other holders since a time at which t had its owner.
func (f *VirtualIP) outdates(t *tenancy, since hop.Time) bool {
	for owner, at := range f.Left {
		if at > since && at.Add(-Rounding) > t.From && owner != t.Owner && t.Role != api.RoleFront {
			return true
		}
	}
	return t.Selector != 0 && t.Selector != f.Selector
}

// proven returns the last time at which one of h's runs is known to have gone on.
func (h *Holder) proven() hop.Time { return max(h.Started, h.Running, h.LastRun.Until-1) }

// firstRun returns the start of the earliest run that has ended, or hop.Forever.
func (h *Holder) firstRun() hop.Time {
	first := cmp.Or(h.LastRun.From, hop.Forever)
	for _, run := range h.OtherRuns {
		first = min(first, cmp.Or(run.From, hop.Forever))
	}
	return first
}

// restartedSince reports whether h's last run began after a time, and so may have had other addresses than h had then.
func (h *Holder) restartedSince(at hop.Time) bool { return h.Earliest != 0 && h.LastRun.From > at }

// unplaced returns the part of a time in which h may have had other addresses.
func (h *Holder) unplaced(s Span) Span {
	if h.Placed != 0 {
		s.Until = min(s.Until, h.Placed.Add(Rounding))
	}
	return s
}

func (h *Holder) awaitsAddress() bool { return h.Member && len(h.Addresses) == 0 && h.Finished == 0 }

// An Address is one address or a range, and how a Holder came by it.
type Address struct {
	Range netip.Prefix
	Basis Basis
	// Written is a time by which the holder was last given it, or zero if the holder's own times say all
	// that is known. It is hop.Forever while nothing shows whether the holder still has it.
	Written hop.Time
}

// A Basis is the ground for a claim. A claim gives way to one with a lesser Basis.
type Basis uint8

const (
	// Assigned addresses are handed out by the scheduler, which sees every tenant.
	Assigned Basis = iota
	// Presumed addresses are the fleet's own, and the holder's by custom or by a note
	// that the scheduler does not check. An Assigned tenant disproves that for good.
	Presumed
	// Heard addresses are handed out elsewhere, so their claims yield to a later one of another source.
	Heard
)

// An Owner is the service that a workload belongs to.
type Owner struct {
	Service string   `json:"service"`
	Role    api.Role `json:"role,omitempty"`
}
