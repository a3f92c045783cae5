// Package replica runs many Raft groups on one node, over one write-ahead log and
// one network. It keeps each group on the members that the roster names, and keeps
// a node whose disk is old, empty or damaged from voting or answering.
//
// It is the one door to packages calls, membership, clock, diskcheck and driver, and wires them together.
package replica

import (
	"time"

	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/cluster/calls"
	"github.com/leasemap/leasemap/internal/cluster/driver"
	"github.com/leasemap/leasemap/internal/cluster/health"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/store"
)

type (
	// NodeID names a member of the cluster.
	NodeID = roster.NodeID
	// Kind is a family of groups. Applications number theirs from 1.
	Kind = roster.Kind
	// GroupID names a replicated group.
	GroupID = roster.GroupID
	// A Machine is the state that a group replicates.
	Machine = driver.Machine
	// A Snapshot is a machine's state as of the last entry that it applied.
	Snapshot = driver.Snapshot
	// GroupStatus describes one of a node's replicas.
	GroupStatus = driver.GroupStatus
)

// Errors of proposals, calls and reads. Test for them with errors.Is.
var (
	// ErrNotLeader means that no leader took the request, so it surely had no effect.
	ErrNotLeader = calls.ErrNotLeader
	// ErrOverloaded means that the request was refused, so it surely had no effect.
	ErrOverloaded = calls.ErrOverloaded
	// ErrUnknown means that the request may have taken effect, or may yet.
	ErrUnknown = calls.ErrUnknown
	// ErrUnavailable means that no replica of the group could be reached.
	ErrUnavailable = calls.ErrUnavailable
	// ErrCompacted means that the entry is no longer kept.
	ErrCompacted = store.ErrCompacted
)

// A KindSpec declares a kind of group. The founders' Count, Everywhere and PerNode
// are fixed in the roster; those of later nodes are ignored. A kind that the founders
// lacked is added with its Count, and is neither of the others.
type KindSpec struct {
	Kind       Kind
	Name       string
	Everywhere bool // Every node has a replica.
	Count      int
	PerNode    bool // At least as many groups as members.
	// CountFor, if set, says how many groups so many active members need. When members have
	// joined, groups are added up to that. None is ever taken away.
	CountFor func(members int) int
	// New makes a replica's machine, on the group's executor. Host.Roster is not nil by then.
	New func(*Group) Machine
	// CheckFile, if set, reads all of a file that came from a peer, on any executor. If it
	// returns platform.ErrDamaged, another peer's copy is tried, so rot never spreads.
	CheckFile func(fsys platform.FS, dir, name string) error
	// Forgets, if set, reports whether a follower keeps none of an entry's bytes once it has applied it.
	Forgets func(entry []byte) bool
}

// Group is a machine's handle on its replica.
type Group struct {
	*driver.Group
	host *Host
}

// Host returns the node's host.
func (g *Group) Host() *Host { return g.host }

// A Target says which replica may serve a call.
type Target uint8

// The targets of a call.
const (
	Leader     Target = iota
	AnyReplica        // The local one if there is one, else any that is up.
)

// Config is what a node is told at start. Zero values take the defaults.
type Config struct {
	Name       string
	PeerAddr   string // Where other nodes reach this one.
	ClientAddr string
	Zone       string
	// Build names the program. Only a simulation sets its versions.
	Build compat.Build
	// Peers are peer addresses: those of all founders, this one's among
	// them, or of some members to join through.
	Peers []string
	// Unclaimed says that no cluster can have this founder as a member, so it need not listen for one.
	Unclaimed bool

	// DiskBudget bounds the bytes of log that are kept although no snapshot needs
	// them. By default it is 4 GiB, or a tenth of the disk if that is less.
	DiskBudget int64
	// RebuildAfter is how long a node may be down before its copies are rebuilt elsewhere.
	RebuildAfter time.Duration
	// SnapshotBytes is the least log that a group writes between snapshots.
	SnapshotBytes int64
	// SegmentBytes is the size of the log's files.
	SegmentBytes int64
	// OnSlow hears when the node becomes much slower than its peers. It runs on the loop's
	// executor, and must not block.
	OnSlow func()
	// Lag gives what the roster should record of this node. It too runs on the loop's executor.
	Lag func() roster.Lag
	// Unwritable says why the node can't create files, or "". It then leads only what no other can.
	Unwritable func() string
	// HungRead is called once for each step of time that the node runs, and says how long a read of any file has hung, or 0.
	HungRead func(step time.Duration) time.Duration
}

// Status describes one node.
type Status struct {
	Node NodeID // Zero until it has joined.
	Name string
	// Ready is true once the disk has been checked and the node is a member.
	Ready bool
	// Waiting says what keeps the node from being ready, and WaitingFor names the silent peers.
	Waiting    string
	WaitingFor []string
	// Unheard is true while the roster has this node as silent.
	Unheard bool
	// Trails is true while it lags, by Config.Lag, and most members do not.
	Trails bool
	// ClockUnconfirmed is true from a failure of ConfirmClock until most voters bear out the time.
	ClockUnconfirmed bool
	// ClockInDoubt is true while a member that has seen the cluster's clock lose time is still ahead of it.
	ClockInDoubt bool
	// Resumptions counts the times that the machine was found to have been suspended.
	Resumptions int
	// Slow is why the node is much slower than its peers, or "".
	Slow   health.Cause
	Groups []GroupStatus
	Peers  []PeerStatus
	Disk   DiskStatus
}

// PeerStatus describes another member as this node sees it.
type PeerStatus struct {
	Node NodeID
	Name string
	Up   bool
	// ClockOffset is how far that node's clock is ahead of this one's, if it was sampled.
	ClockOffset time.Duration
}

// DiskStatus describes a node's disk.
type DiskStatus struct {
	Free, Total  int64
	Room         int64 // What can be written before Pressure, counting the spare log that would go first.
	LogBytes     int64
	WrittenBytes int64  // To the log, since the store was opened.
	Pressure     string // Why the node wants no more bulk writes, or "".
}
