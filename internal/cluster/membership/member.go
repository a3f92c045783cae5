// Package membership makes a node's store a member of a cluster, and keeps the node's view of
// the roster. It opens, formats and retires stores, founds or joins the cluster, and tells the
// roster who has gone silent. It alone sets the loop's View, Self and Store.
package membership

import (
	"sync/atomic"

	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/store"
	"github.com/leasemap/leasemap/internal/cluster/wal"
)

// A Node is what membership needs of the rest of its node.
type Node interface {
	// Contact greets an address, with a wish to join unless that is nil. Answered is called
	// only if an answer comes.
	Contact(addr string, join *roster.Join, answered func(by roster.Member, origin Origin))
	// Command submits a change of the roster. Done runs on the loop's executor.
	Command(c roster.Command, done func(error))
	// Opened follows a change of the loop's Store. A fresh one was just formatted.
	Opened(found store.Found, fresh bool) error
	// Admitted is called once the loop's stage has become Checking.
	Admitted()
	// ViewChanged follows a change of the loop's View, and Place asks for the replicas that it names.
	ViewChanged()
	Place()
	// CloseReplicas stops them all, and Closing reports whether any has yet to finish.
	CloseReplicas()
	Closing() bool
}

// Config is what a node is told at start.
type Config struct {
	Me    roster.Member // Without a store or an ID.
	Peers []string
	// Unclaimed spares a founder the wait for a cluster that may still have it as a member.
	Unclaimed bool
	Kinds     []roster.KindInfo
	WAL       wal.Options
}

// A Member belongs to the loop's executor.
type Member struct {
	*loop.Loop
	cfg  Config
	node Node

	identity   store.Identity
	earlier    bool          // The identity on disk has an earlier release's version.
	version    atomic.Uint32 // The identity's, for other executors.
	join       joinState
	claim      claim
	viewAt     loop.Tick
	ledAt      loop.Tick // When the roster last had a leader.
	retiredFor error
	sweptFor   roster.StoreID
	// rivalAt is when another cluster last claimed this node, or 0. RivalUnsaved says that the disk lacks the identity's Rival.
	rivalAt      loop.Tick
	rivalUnsaved bool
	// reporting has the members whose presence is on its way to the roster.
	reporting map[roster.StoreID]bool
}

// New returns a member whose store is not open yet.
func New(l *loop.Loop, cfg Config, node Node) *Member {
	return &Member{Loop: l, cfg: cfg, node: node, reporting: map[roster.StoreID]bool{}}
}

// Me describes this node to others.
func (mb *Member) Me() roster.Member {
	me := mb.cfg.Me
	me.Store = mb.Store.ID
	return me
}

// Passed follows the check of the disk.
func (mb *Member) Passed() { mb.retiredFor = nil }

// Tick takes the next step of the node's stage.
func (mb *Member) Tick() {
	switch {
	case mb.Stage == loop.Retiring:
		mb.finishRetiring()
	case mb.Stage == loop.Joining:
		mb.tryJoining()
	case mb.Stage == loop.Running && mb.Every(loop.Second):
		mb.updateRecord()
		mb.removeRetiredStores()
		if mb.Every(checkIdentityEvery) {
			mb.checkIdentity()
		}
	}
}

// Learn takes in a committed view from the roster's log or from a peer.
func (mb *Member) Learn(v *roster.View) {
	if mb.View != nil && (v.Cluster != mb.View.Cluster || v.Index <= mb.View.Index) {
		return
	}
	if mb.View == nil && mb.require(v.Version()) != nil || mb.Adopt(v.Version()) != nil {
		return // A greeting brings the view again.
	}
	mb.setView(v)
	if mb.Stage == loop.Joining {
		mb.tryJoining()
		return
	}
	if mb.Stage == loop.Retiring || mb.Stage == loop.Removed || mb.leaveIfRetired() {
		return
	}
	if mb.Stage == loop.Running {
		mb.Store.WAL.Append(nil, []wal.Value{store.ViewValue(v)}, nil)
		mb.node.Place()
	}
}

func (mb *Member) setView(v *roster.View) {
	mb.View, mb.viewAt = v, mb.Now
	mb.node.ViewChanged()
}

// ViewAge returns how long ago the view last changed.
func (mb *Member) ViewAge() loop.Tick { return mb.Now - mb.viewAt }

// Waiting says why the node is not running, to follow "the node is", or "".
func (mb *Member) Waiting() string {
	switch {
	case mb.Stage == loop.Running:
		return ""
	case mb.Stage == loop.Removed:
		return "removed from the cluster"
	case mb.Stage == loop.Joining && mb.join.refusal != nil:
		return "unable to join: " + mb.join.refusal.Error()
	case mb.Stage == loop.Joining && mb.View == nil:
		return mb.waitingForCluster()
	case mb.retiredFor != nil:
		return "rejoining with a new store, because " + mb.retiredFor.Error()
	case mb.Stage == loop.Joining:
		return "waiting for the cluster to admit it"
	}
	return "starting"
}
