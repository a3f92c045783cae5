// Package roster keeps the cluster's members and decides which of them hold each
// replicated group. It is pure: a View and a Command give the next View.
package roster

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/once"
)

// A NodeID names a member for as long as it is one, whatever disk it runs on. Zero is nobody.
type NodeID uint32

// A StoreID names one formatting of one disk. It is the Raft ID of all that store's replicas.
type StoreID uint64

// A Kind is a family of groups that run the same state machine. Zero is the roster's own.
type Kind uint8

// A GroupID names a replicated group: the Nth of its kind, from 0.
type GroupID struct {
	Kind Kind
	N    uint16
}

// Group is the group that replicates the roster itself.
var Group = GroupID{}

// Compare orders groups by kind, then number.
func (g GroupID) Compare(other GroupID) int {
	return cmp.Or(cmp.Compare(g.Kind, other.Kind), cmp.Compare(g.N, other.N))
}

// State is where a member is in its life.
type State string

// The states of a member.
const (
	Active   State = "active"
	Down     State = "down"     // Away for so long that its copies are rebuilt elsewhere.
	Draining State = "draining" // Handing its copies over, at an operator's request.
	Removed  State = "removed"  // Gone for good. Its store may never come back.
)

// A Member is one node of the cluster.
type Member struct {
	ID         NodeID
	Name       string
	PeerAddr   string
	ClientAddr string
	Zone       string
	State      State
	// Silent is set while the roster's leader has not heard from it for a few seconds.
	Silent bool
	// SilentSince is the Since of its last Presence.
	SilentSince int64 `cbor:",omitempty"`
	// Off says that an operator has drained it while it was silent and could not be spared. It keeps its copies, and this ends when it is heard.
	Off   bool `cbor:",omitempty"`
	Store StoreID
	// Former are the stores that it has given up. None of them may come back.
	Former []StoreID
	// Trouble is what it last said of itself.
	Trouble Trouble
	// Build is the one that it last said it runs.
	Build compat.Build `cbor:",omitzero"`
}

// Trouble is what a member that answers may still have wrong.
type Trouble struct {
	// Slow is why it is much slower than its peers, or "".
	Slow string `cbor:",omitempty"`
	// Detours are the members that it reaches only through another.
	Detours []NodeID `cbor:",omitempty"`
	// Damage is what its store needs and can't read, or "". Damaged are the groups that have any.
	Damage  string    `cbor:",omitempty"`
	Damaged []GroupID `cbor:",omitempty"`
	// Lacks is a machine's file that it has lost and can't fetch, or "".
	Lacks string    `cbor:",omitempty"`
	Disk  DiskLevel `cbor:",omitempty"`
	Lag   Lag       `cbor:",omitempty"`
	// Unwritable is why it can't create files, or "".
	Unwritable string `cbor:",omitempty"`
	// TimeLost says that it has seen the cluster's clock lose time, and that its own is still ahead.
	TimeLost bool `cbor:",omitempty"`
}

// A Lag says whether a member is too far behind to serve its clients.
type Lag uint8

// The lags, beside zero.
const (
	Trailing  Lag = iota + 1 // It may begin to refuse any sender at any time.
	OutOfDate                // It has been refusing them all.
	Strained                 // It serves them, but is too far behind to show that another's lag is that one's own fault.
)

// Far reports whether the member may be refusing senders.
func (l Lag) Far() bool { return l == Trailing || l == OutOfDate }

// Equal reports whether two troubles are the same.
func (t Trouble) Equal(other Trouble) bool {
	return t.Slow == other.Slow && slices.Equal(t.Detours, other.Detours) && t.Unwritable == other.Unwritable && t.TimeLost == other.TimeLost &&
		t.Damage == other.Damage && slices.Equal(t.Damaged, other.Damaged) && t.Lacks == other.Lacks && t.Disk == other.Disk && t.Lag == other.Lag
}

// KindInfo says how many groups of a kind there are, and where they live.
type KindInfo struct {
	Kind       Kind
	Name       string
	Everywhere bool // Every member has a replica; those beyond the voters are learners.
	PerNode    bool // Count grows to the number of members, and never shrinks.
	Founding   int  // Count when the cluster was created.
	Wanted     int  `cbor:",omitempty"` // The most that a Growth has asked for.
	Count      int
}

// A Placement is where a group should be, and where it last reported that it is.
type Placement struct {
	ID GroupID
	// Replicas are the members that should vote. The first should lead.
	Replicas []NodeID
	// Founders are the voters that the group's log starts from.
	Founders []StoreID
	// Changed is the Index of the view in which the set of Replicas last changed.
	Changed uint64
	// VotersSince is the Index of a view since which Voters has not changed, or 0 if that is unknown.
	VotersSince uint64 `cbor:",omitempty"`
	Report
}

// A Report is what a group's leader last said about the group.
type Report struct {
	Leader NodeID
	Term   uint64
	// Voters and Learners are the group's own configuration as of its entry
	// ConfIndex. A group that is everywhere lists only the learners that are to vote.
	Voters, Learners []StoreID
	ConfIndex        uint64
	// Lagging are the voters that are far behind.
	Lagging []StoreID
	// Seen is the value of Changed that the leader was working towards, or zero until
	// all voters have saved the configuration.
	Seen uint64
}

// Equal reports whether two reports say the same.
func (r Report) Equal(other Report) bool {
	return r.Leader == other.Leader && r.Term == other.Term && r.ConfIndex == other.ConfIndex &&
		r.Seen == other.Seen && slices.Equal(r.Lagging, other.Lagging) && slices.Equal(r.Learners, other.Learners)
}

// A View is the roster at one moment. It is immutable.
type View struct {
	// Index is the entry of the roster's log that made this view.
	Index   uint64
	Cluster uint64
	Members []Member    // Member i has ID i+1. Removed members stay listed.
	Kinds   []KindInfo  // In order of Kind.
	Groups  []Placement // In order of ID.
	Orders  once.Record `cbor:",omitzero"`
	// Finalized is zero in a cluster that was founded before there were versions. Read it through Version.
	Finalized compat.Version `cbor:",omitempty"`
}

// Member returns the member with the given ID.
func (v *View) Member(id NodeID) (Member, bool) {
	if id == 0 || int(id) > len(v.Members) {
		return Member{}, false
	}
	return v.Members[id-1], true
}

// Named returns the current member with the given name.
func (v *View) Named(name string) (Member, bool) {
	return v.find(func(m *Member) bool { return m.Name == name })
}

// Holder returns the current member that runs the given store.
func (v *View) Holder(store StoreID) (Member, bool) {
	return v.find(func(m *Member) bool { return m.Store == store })
}

func (v *View) find(match func(*Member) bool) (Member, bool) {
	for i := range v.Members {
		if m := &v.Members[i]; m.State != Removed && match(m) {
			return *m, true
		}
	}
	return Member{}, false
}

// Kind returns what is known of a kind, which has no groups if it is unknown.
func (v *View) Kind(kind Kind) KindInfo {
	for _, k := range v.Kinds {
		if k.Kind == kind {
			return k
		}
	}
	return KindInfo{}
}

// Count returns how many groups of a kind there are now.
func (v *View) Count(kind Kind) int { return v.Kind(kind).Count }

// Founding returns how many groups of a kind the cluster was created with.
func (v *View) Founding(kind Kind) int { return v.Kind(kind).Founding }

// Group returns a group's placement.
func (v *View) Group(id GroupID) (Placement, bool) {
	i, ok := v.groupIndex(id)
	if !ok {
		return Placement{}, false
	}
	return v.Groups[i], true
}

func (v *View) groupIndex(id GroupID) (int, bool) {
	return slices.BinarySearchFunc(v.Groups, id, func(p Placement, id GroupID) int { return p.ID.Compare(id) })
}

// Name returns a group's name for people, such as "shard 3".
func (v *View) Name(id GroupID) string {
	kind := v.Kind(id.Kind)
	if kind.Count == 1 {
		return kind.Name
	}
	return fmt.Sprintf("%s %d", kind.Name, id.N)
}

// Stores returns the current stores of the given members.
func (v *View) Stores(nodes []NodeID) []StoreID {
	stores := make([]StoreID, len(nodes))
	for i, id := range nodes {
		stores[i] = v.Members[id-1].Store
	}
	return stores
}

// Settled reports whether a group votes exactly where it is placed.
func (v *View) Settled(p Placement) bool {
	if p.Seen != p.Changed || len(p.Voters) != len(p.Replicas) {
		return false
	}
	return !slices.ContainsFunc(p.Replicas, func(id NodeID) bool { return !slices.Contains(p.Voters, v.Members[id-1].Store) })
}

// Holds reports whether a member has a copy of a group, or is to get one. The
// learners of a group that is everywhere count only if they are to vote.
func (p Placement) Holds(m Member) bool {
	return slices.Contains(p.Replicas, m.ID) || slices.Contains(p.Voters, m.Store) || slices.Contains(p.Learners, m.Store)
}

// Held returns the groups that a member Holds.
func (v *View) Held(m Member) []GroupID {
	var held []GroupID
	for _, p := range v.Groups {
		if p.Holds(m) {
			held = append(held, p.ID)
		}
	}
	return held
}
