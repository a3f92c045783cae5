package ledger

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// An identity is what a source's claims are sent as. The state's claims were all made
// under one, so they are ended before it changes.
type identity struct {
	Source string `json:"source"`
	// Cluster is the fleet's name when Source was chosen.
	Cluster string `json:"cluster,omitempty"`
	api.Scope
	ServicePrefix string `json:"service_prefix,omitempty"`
}

// A summary is the small part of a state, which changes in every round.
type summary struct {
	identity
	Instance string `json:"instance"`
	// Known is that of the last snapshot.
	Known hop.Time `json:"known"`
	// Resolved is when the last snapshot was taken, if it was Stale.
	Resolved hop.Time `json:"resolved,omitempty"`
	// Complete is the time before which no claim is revised any more.
	Complete hop.Time `json:"complete_before"`
	// Stated is the greatest progress that the map may have been told. It is on disk before the map is told.
	Stated hop.Time `json:"stated,omitempty"`
	// Forgotten runs from the first progress that any map has taken under this name to the last. What ended in it may be gone from the state.
	Forgotten Span `json:"forgotten,omitzero"`
	// Dropped holds the times of all that is gone: claims on addresses, and unwatched times that a map has been told of.
	Dropped Span `json:"dropped,omitzero"`
	// Floor is the time before which the state claims nothing, as that time had settled or was vouched for
	// before the state was begun. Complete may be earlier: progress that stood still at Floor would look stuck.
	Floor  hop.Time `json:"floor,omitempty"`
	LastID claimID  `json:"last_id,omitempty"`
	// Releases are the ends of leases and routes that an earlier release has made, and may not have sent.
	Releases []api.Event `json:"releases,omitempty"`
	// Cursor is that of the last snapshot.
	Cursor Cursor `json:"cursor,omitempty"`
	// Unplaced is how long before Known a workload may have run at an address that was yet to be reported.
	Unplaced time.Duration `json:"unplaced,omitempty"`
	// Strays are the state's, unless they are many. Strayed holds the times of all, and then stands in for them after a restart.
	Strays  []unseenRun `json:"strays,omitempty"`
	Strayed Span        `json:"strayed,omitzero"`
	// Unwatched holds the times in which holders may have changed unseen, until the map has been told.
	Unwatched  Span         `json:"unwatched,omitzero"`
	Unreported []unreported `json:"unreported,omitempty"`
	// Unannounced has the probes that a snapshot has had, until the map has been told.
	Unannounced []api.ExpectedProbe `json:"unannounced,omitempty"`
	// StoodBy is set while the state only watches for another copy, to the time from which it has dropped nothing.
	StoodBy hop.Time `json:"stood_by,omitempty"`
	// Refused is when a map first refused a new state its name, until its first round. That answers for the time since, under any name.
	Refused hop.Time `json:"refused,omitempty"`
	// Reserved is that of the last snapshot.
	Reserved map[string]hop.Time `json:"reserved,omitempty"`
}

// A state holds what a source knows and has claimed. It does no I/O.
type state struct {
	summary
	addresses map[netip.Prefix]tenancies
	routes    map[Listener][]routeClaim
	statuses  map[string]status
	// kept holds the owners of the workloads that are Kept, and of the members that have no address to be on record by.
	kept    map[string]Owner
	rosters map[string]Roster
	// unsaved has the parts that differ from what is stored.
	unsaved parts
	// unsent and pending have what the map has not acknowledged in this epoch, and backlog counts the revisions in that.
	unsent  parts
	pending []statusChange
	backlog int
	// acknowledged is the progress that the map has taken since the last round, or 0. The next round forgets
	// what ended before it.
	acknowledged hop.Time
	rounds       uint32
	strays       []unseenRun
	// probes are the last snapshot's, and those that were Unannounced then.
	probes []api.ExpectedProbe
	// labels, speakers, pools and unbounded are the last snapshot's.
	labels    map[string]api.Labels
	speakers  map[string]speaker
	pools     Pools
	unbounded bool
	scope     scopeCache
	// lost is true until the first round of a state that replaces a lost one.
	lost bool
	// partCursor is true for a state of release 0.5.0 or earlier.
	partCursor bool
	// stays has the tenancies by workload. It is made when needed, and dropped by each round.
	stays map[string][]placed
}

// parts lists some parts of a state.
type parts struct {
	addresses map[netip.Prefix]bool
	listeners map[Listener]bool
	services  map[string]bool
	workloads map[string]bool
	rosters   map[string]bool
}

func noParts() parts {
	return parts{map[netip.Prefix]bool{}, map[Listener]bool{}, map[string]bool{}, map[string]bool{}, map[string]bool{}}
}

func newState() *state {
	return &state{
		addresses: map[netip.Prefix]tenancies{}, routes: map[Listener][]routeClaim{}, statuses: map[string]status{},
		kept: map[string]Owner{}, rosters: map[string]Roster{}, unsaved: noParts(), unsent: noParts(),
	}
}

// listAll has the whole state sent, as each epoch begins.
func (b *state) listAll() {
	for address := range b.addresses {
		b.unsent.addresses[address] = true
	}
	for l := range b.routes {
		b.unsent.listeners[l] = true
	}
	b.pending = slices.DeleteFunc(b.pending, func(c statusChange) bool { return b.statuses[c.Service] == c.status })
	for service, s := range b.statuses {
		b.pending = append(b.pending, statusChange{service, s})
	}
}

// forgotten returns the time of which a map may have been told more than a resync would now say. It is empty, and not zero, if there is known to be none.
func (s summary) forgotten() api.Period {
	return cmp.Or(s.Forgotten.within(s.Dropped), Span{s.Forgotten.From, s.Forgotten.From}).period()
}

// withoutPast returns the summary of a state that has dropped all that it may have stated.
func (s summary) withoutPast() summary {
	s.Forgotten, s.Dropped = s.Forgotten.hull(Span{1, s.Stated}), s.Dropped.hull(Span{1, s.Stated})
	return s
}

func (b *state) unreachable() map[string]bool {
	nodes := map[string]bool{}
	for _, ts := range b.addresses {
		for _, t := range ts {
			if t.Listed && t.Unreachable {
				nodes[t.Node] = true
			}
		}
	}
	return nodes
}

func (id identity) prefixed(service string) string {
	if service == "" || service == api.Unattributed {
		return service
	}
	return id.ServicePrefix + service
}
