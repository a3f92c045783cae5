package membership

import (
	"fmt"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/loop"
)

// rivalQuiet is several times the gap between two greetings to a silent member, a redial included.
const rivalQuiet = 10 * loop.Second

// NoteRival follows a greeting in which another cluster, with a leader, missed this node as its member.
// A second one was then founded by mistake, from members that had lost their disks and were out of its reach.
//
// Invariant: from then on the node takes no frame, so it acknowledges nothing, and its answers are stale. Only
// an operator ends that, since a rival that has fallen silent may just be out of reach again.
func (mb *Member) NoteRival(addr string) {
	mb.rivalAt = mb.Now
	if mb.identity.Rival == "" || mb.rivalUnsaved {
		mb.rivalUnsaved = mb.saveRival(addr) != nil
		mb.identity.Rival = addr
	}
}

func (mb *Member) saveRival(addr string) error {
	identity := mb.identity
	identity.Rival = addr
	err := mb.save(identity)
	if err != nil {
		mb.NoteDiskError("save the store's identity", err)
	}
	return err
}

// Dispute says why this node takes no part in its cluster, to follow "the node is", or returns nil.
func (mb *Member) Dispute() error {
	if mb.identity.Rival == "" {
		return nil
	}
	return fmt.Errorf("a member of two clusters, since the one at %s has claimed it; if that is the real one, "+
		"empty this node's data directory and start it again, and otherwise remove it there and override it here", mb.identity.Rival)
}

// EndDispute takes an operator's word that this cluster is the real one, unless the rival would only claim the node again.
func (mb *Member) EndDispute() error {
	if mb.Now-mb.rivalAt <= rivalQuiet {
		return fmt.Errorf("the cluster at %s may still have this node: stop it or remove the node there, and try again in %v",
			mb.identity.Rival, time.Duration(rivalQuiet)*loop.TickEvery)
	}
	mb.Log.Warn("an operator has overridden another cluster's claim to this node", "cluster", mb.identity.Rival)
	return mb.saveRival("")
}
