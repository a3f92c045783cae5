package driver

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/leasemap/leasemap/internal/cluster/calls"
)

// maxLent is a third of a second of a busy log's frames. A follower that is further behind leaves
// the rest to the garbage collector.
const maxLent = 8

// A lentFrame brought a follower some entries, up to last, that its machine keeps nothing of.
//
// Once last is applied, it and all writes before it are durable, and so only the log's cache still
// has those entries. Three things would break that, and each first calls keepFrames: a change of
// role, since a leader sends what is cached; a snapshot, which moves applied past work that is
// still queued; and carrying entries forward. Readers of the log get copies.
type lentFrame struct {
	frame []byte
	last  uint64
}

func (r *replica) borrow(m calls.Message) {
	entries := m.Raft.Entries
	kept := func(e *pb.Entry) bool { return e.GetType() != pb.EntryNormal || !r.kind.Forgets(e.Data) }
	if m.Frame != nil && len(entries) > 0 && len(r.lent) < maxLent && r.lead == nil && r.kind.Forgets != nil && !slices.ContainsFunc(entries, kept) {
		r.lent = append(r.lent, lentFrame{m.Frame, entries[len(entries)-1].GetIndex()})
	}
}

// returnFrames follows an apply.
func (r *replica) returnFrames() {
	r.lent = slices.DeleteFunc(r.lent, func(l lentFrame) bool {
		if l.last > r.applied {
			return false
		}
		r.Log.EvictThrough(l.last)
		r.driver.peers.Recycle(l.frame)
		return true
	})
}

func (r *replica) keepFrames() { r.lent = nil }
