package driver

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/leasemap/leasemap/internal/base/packed"
	"github.com/leasemap/leasemap/internal/cluster/roster"
)

// A replica changes its voters when it hears that the change is committed, which Raft lets only a leader say. If the
// leader dies having told only some, the longest log may be on one that believes it has no vote, or the others may
// wait for a vote that they no longer need. Nobody is then elected. So the messages of an election pass that word on.

// confNote names a committed entry: the last change of the configuration, or the nearest that the log has.
func (r *replica) confNote() []byte {
	index := max(r.Log.Base.Index, min(r.conf.Index, r.applied))
	term, err := r.Log.Term(index)
	if err != nil {
		return nil
	}
	return packed.Append(nil, term, index)
}

// hearConfNote commits the entry that a peer names, if this log has it.
func (r *replica) hearConfNote(from roster.StoreID, note []byte) {
	numbers := packed.Reader{Rest: note}
	term, index := numbers.Uint(), numbers.Uint()
	if index <= r.Hard.Commit {
		return
	}
	r.advance()
	if own, err := r.Log.Term(index); err != nil || own != term || r.lead != nil || r.closed {
		return
	}
	r.step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: new(uint64(from)), Term: new(r.Hard.Term), Commit: &index})
	_ = r.raft.ForgetLeader() // The peer is none.
}
