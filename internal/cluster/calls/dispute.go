package calls

import (
	"fmt"

	"github.com/leasemap/leasemap/internal/cluster/loop"
)

// disputeLasts is several times the gap between two greetings to a silent member, a redial included.
const disputeLasts = 10 * loop.Second

// A dispute is the last greeting in which another cluster, with a leader, missed this node as its member.
// Founders that all lost their disks, out of their cluster's reach, have then founded a second one.
//
// Invariant: a disputed node takes no frame. It is as if cut off, so it acknowledges nothing, and its answers are stale.
type dispute struct {
	addr string
	at   loop.Tick
}

func (ps *Peers) noteDispute(addr string, items []item) {
	for _, it := range items {
		if it.typ == itemRequest && it.request.Service == Greet && ps.node.Disputes(it.request.Body) {
			ps.dispute = dispute{addr, ps.Now}
		}
	}
}

// Dispute says why this node takes no part in its cluster, to follow "the node is", or returns nil.
func (ps *Peers) Dispute() error {
	if ps.dispute.addr == "" || ps.Now-ps.dispute.at > disputeLasts {
		return nil
	}
	return fmt.Errorf("a member of two clusters, since the one at %s still has it; if that is the real one, "+
		"empty this node's data directory and start it without --create, and otherwise remove it there", ps.dispute.addr)
}
