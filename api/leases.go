package api

import (
	"encoding/json"
	"net/netip"
	"time"
)

// MaxEvents is the most lease events and claims in one request.
const MaxEvents = 50_000

// Unattributed is the service that owns every address without exactly one lease.
const Unattributed = "(unattributed)"

// EventKind says what a lease event does.
type EventKind string

// The kinds of lease event.
const (
	Acquire EventKind = "acquire"
	Release EventKind = "release"
	Route   EventKind = "route"
	// Unready says that Service has no ready workloads from Time on, as far as the
	// source can see, and Ready that it has some. Neither changes an owner.
	Unready EventKind = "unready"
	Ready   EventKind = "ready"
)

// Role says what a service does with the connections that it takes.
type Role string

// The roles. An empty role means RoleService.
const (
	RoleService Role = "service"
	RoleProxy   Role = "proxy"
	RoleGateway Role = "gateway"
	RoleFront   Role = "front"
)

// An Event starts or ends a workload's lease on an address or a range, sets a route,
// or says whether a service is ready.
//
// The owner of an address at a time is the workload with the latest acquire at or before that time, unless
// that workload has released the address since. An earlier lease does not come back. Acquires at one instant
// that differ in workload, service or role leave the address with no owner, and so does an acquire beside
// another source's lease that is UntilReleased. A release counts whichever source sends it.
//
// An address with no lease of its own belongs to the owner of the longest range that covers it. Two rival
// leases end that search, as does a lease to (unattributed). A range with bits set past its length is refused,
// and no IPv6 range covers an IPv4 address.
//
// Of a port's routes the latest wins, and one with no Backend removes the route. Two that differ at one
// instant leave the port without a route, unless the service is a front, which then has both backends. A
// front's route may name a pattern of services, such as node:*.
//
// A service is unready when every source that has spoken of it says so, and no other source has a lease for
// it. Readiness changes no owner, and is never too late.
type Event struct {
	Kind        EventKind  `json:"kind"`
	Time        time.Time  `json:"time"`
	Address     netip.Addr `json:"address,omitzero"`
	Workload    string     `json:"workload,omitempty"`
	Service     string     `json:"service,omitempty"`
	Role        Role       `json:"role,omitempty"`
	Port        uint16     `json:"port,omitempty"`
	Backend     string     `json:"backend,omitempty"`
	BackendPort uint16     `json:"backend_port,omitempty"`
	// Prefix takes the place of Address in the lease of a range. In JSON both are "address".
	Prefix netip.Prefix `json:"-"`
	// End, if set, is the end of an acquire's term. Unlike a release it ends no other acquire of the
	// workload, so terms may overlap or meet. Of copies with different ends, the earliest counts.
	End time.Time `json:"end,omitzero"`
	// Sighted says that End is only when the lease was last seen. That copy then cuts no other short, and no event ends it early.
	Sighted bool `json:"sighted,omitempty"`
	// UntilReleased says that the source always sends this acquire's release, so
	// another source's acquire does not end the lease. It says the same of a route's removal.
	UntilReleased bool `json:"until_released,omitempty"`
	// Restated says that the source has sent this route before, at an earlier time. It then does not
	// end a route that had overridden it while release 0.4.0 or earlier stored both.
	Restated bool `json:"restated,omitempty"`
	// Name and Node label an acquire's workload for people, as a pod's name and its
	// machine do. They are no part of the event's identity.
	Name string `json:"name,omitempty"`
	Node string `json:"node,omitempty"`
	// Zone and Version are labels too: where the workload runs, and what it runs.
	Zone    string `json:"zone,omitempty"`
	Version string `json:"version,omitempty"`
}

// eventFields is an Event without its methods.
type eventFields Event

// eventJSON has one field for Address and Prefix.
type eventJSON struct {
	*eventFields
	Address string `json:"address,omitempty"`
}

// MarshalJSON implements [json.Marshaler].
func (e Event) MarshalJSON() ([]byte, error) {
	out := eventJSON{eventFields: (*eventFields)(&e)}
	if e.Prefix.IsValid() {
		out.Address = e.Prefix.String()
	} else if e.Address.IsValid() {
		out.Address = e.Address.String()
	}
	return json.Marshal(out)
}

// UnmarshalJSON implements [json.Unmarshaler].
func (e *Event) UnmarshalJSON(data []byte) error {
	in := eventJSON{eventFields: (*eventFields)(e)}
	if err := json.Unmarshal(data, &in); err != nil {
		return err
	}
	return e.SetAddress(in.Address)
}

// LeaseRequest is the body of POST /v1/leases. It is safe to repeat.
//
// A request's own CompleteBefore or Now never makes its events too late, but can do so to those of the next
// request. So send a large listing oldest first, and state no more progress than the time of the next event.
// Once a source has stated progress, only its statements count.
type LeaseRequest struct {
	Source string `json:"source"`
	// Run is new each time the sender starts, or goes on after Last. It tells a delayed
	// request from the sender's return.
	Run string `json:"run,omitempty"`
	// Now says that all that reached the sender by then is in this request or
	// already acknowledged.
	Now time.Time `json:"now,omitzero"`
	// CompleteBefore, Last, Clock and ClockSlow are as in a FlowRequest.
	CompleteBefore time.Time `json:"complete_before,omitzero"`
	Last           bool      `json:"last,omitempty"`
	Clock          time.Time `json:"clock,omitzero"`
	ClockSlow      bool      `json:"clock_slow,omitempty"`
	// EventsOnly is for events that are sent on another's behalf. They say nothing of that
	// source's progress or state, and a source that is new holds nothing back.
	EventsOnly bool `json:"events_only,omitempty"`
	// Instance tells apart senders that use one Source by mistake. Within a minute of
	// one instance's last request, another is refused with CodeConflict.
	Instance string `json:"instance,omitempty"`
	// Listed ends a listing. It repeats an answer's RestoredAt, and says that since that answer
	// the source has sent again every acquire, route and word on readiness that still holds.
	Listed time.Time `json:"listed,omitzero"`
	// ClusterID repeats the last answer's. Any other cluster lacks events of this source, so
	// it answers with MustList. At a restored cluster, only a request with this or Listed is part of a listing.
	ClusterID string `json:"cluster_id,omitempty"`
	// Relist asks for MustList, for a sender that has lost track of what it has sent.
	Relist bool `json:"relist,omitempty"`
	// Fresh says that the Run knows nothing of earlier ones, and so not what they left unsent. If the source has
	// had any, it gets MustList. With Open, it says that the listing may lack tenants that have come and gone since the source's progress.
	Fresh bool `json:"fresh,omitempty"`
	// ReleaseOnRetire says that retiring the source releases all its leases, and not only those that are UntilReleased.
	ReleaseOnRetire bool `json:"release_on_retire,omitempty"`
	// Unwatched is a time in which the source may have missed changes that left no trace. Its windows get a notice,
	// and no range or claim that yields owns an address in its scope then. It needs an epoch.
	Unwatched Period `json:"unwatched,omitzero"`
	// Unreported is as Unwatched, for tenants whose addresses the source has not learned. It gives a notice only where it takes an owner.
	Unreported []Unreported `json:"unreported,omitempty"`
	// Forgotten goes with the end of an epoch's listing. It runs from the first progress that any cluster has acknowledged to the last, and says
	// that the listing may lack claims that ended in that time, but has all later ones. A cluster that lacks some of that time gives it to no range.
	Forgotten Period `json:"forgotten,omitzero"`
	// Probes announces flow sources. They are awaited before this request's progress counts.
	Probes []ExpectedProbe `json:"probes,omitempty"`
	// Services gives some services their teams and tiers.
	Services []ServiceLabels `json:"services,omitempty"`
	// Open begins a new epoch of the source, which ends any earlier one. It needs a new Run. The source then
	// sends all its claims, and the epoch's first CompleteBefore or Last ends what that listing has left out.
	Open bool `json:"open,omitempty"`
	// Epoch repeats the answer to Open. If that epoch is over, the request is refused with CodeStaleEpoch.
	Epoch uint64 `json:"epoch,omitempty"`
	// Revision orders an epoch's requests. One is refused if a greater one has been taken.
	Revision uint64 `json:"revision,omitempty"`
	Scope
	LeaseScope
	Events []Event `json:"events"`
	// Claims need Open or Epoch.
	Claims []Claim `json:"claims,omitempty"`
}

// LeaseResponse is the answer to POST /v1/leases.
type LeaseResponse struct {
	TooLate []TooLate `json:"too_late"`
	// TooLateClaims names the claims that say something new of settled time.
	TooLateClaims []TooLate `json:"too_late_claims,omitempty"`
	// Epoch is the one that the request has opened, or belongs to.
	Epoch uint64 `json:"epoch,omitempty"`
	// SettledBefore is the time before which a new event is too late. A new source can
	// ask with a heartbeat, and start its first listing there.
	SettledBefore time.Time `json:"settled_before,omitzero"`
	// Progress is the source's own, after this request. A sender that has lost its
	// state learns from it how far it had got.
	Progress time.Time `json:"progress,omitzero"`
	// RetiredAt is the time at which retiring the source last released its leases, if ever.
	// It stays set after the source is back. A sender that sees it change acquires them again.
	RetiredAt time.Time `json:"retired_at,omitzero"`
	// RetiredThrough is the time of the newest event that has been taken back so, and Retirements how often that was done.
	// An event between RetiredAt and that time comes back if it is dated that many nanoseconds later.
	RetiredThrough time.Time `json:"retired_through,omitzero"`
	Retirements    int       `json:"retirements,omitempty"`
	// RetiredPlain says that a retirement has also ended the leases and routes that are not UntilReleased, as it does after a long silence or while a listing is awaited.
	// List each of those both as it was first sent and with its new time. That ends no later event of another source.
	RetiredPlain bool `json:"retired_plain,omitempty"`
	// RetirementListed says that the source has listed since RetiredAt, so a new run that goes on from there has nothing to bring back.
	RetirementListed bool `json:"retirement_listed,omitempty"`
	// RestoredAt is when the cluster was last restored from a backup, or else found that it
	// lacks events of this source, if ever. A sender that sees it change lists its leases again.
	RestoredAt time.Time `json:"restored_at,omitzero"`
	// MustList says that settling waits for that listing. The source's events are taken
	// meanwhile, but not its progress or its end.
	MustList bool `json:"must_list,omitempty"`
	// ScopeOvertaken says that the request seems older than the source's last, so its scope only adds addresses, and reserves none. State it again.
	ScopeOvertaken bool `json:"scope_overtaken,omitempty"`
	// SendAgain says that the request has acquires or routes from before a restore, and can't be told from a delayed one.
	// They may not count until they are sent again with ClusterID.
	SendAgain bool `json:"send_again,omitempty"`
	// ClusterID differs for each founding and each restore.
	ClusterID string `json:"cluster_id,omitempty"`
}

// TooLate names an event from before the settled time. It counts only for flows
// from EffectiveFrom on.
type TooLate struct {
	Index         int       `json:"index"`
	EffectiveFrom time.Time `json:"effective_from"`
}

// SharedPort is the port of a route which says only that a service's calls are counted under a name that has
// other calls too, as a machine has. No rejected call is followed by it.
const SharedPort = 65535
