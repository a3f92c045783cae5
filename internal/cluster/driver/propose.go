package driver

import (
	"fmt"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/leasemap/leasemap/internal/cluster/calls"
	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/store"
)

const (
	// proposedBytes bounds a group's proposals that are not yet applied: three
	// seconds of a full flow log. More are refused.
	proposedBytes = 64 << 20
	// proposalCost is counted for each beside its payload, which bounds their number.
	proposalCost = 1 << 10
	// outcomeWait is how long a deposed leader waits to learn its proposals' fate.
	// After a handover it learns at once.
	outcomeWait = loop.Second / 2
)

// A proposal is an entry on its way into the log. Done runs on the group's executor.
type proposal struct {
	data []byte
	term uint64 // The only term in which it may be proposed, or 0 for any.
	at   store.Position
	done func([]byte, error)
}

type proposals struct {
	queued  []proposal
	pending []proposal // In the log, in order.
	bytes   int
	due     bool // The queued ones may go out.
	ledAt   loop.Tick
}

func (r *replica) propose(p proposal) {
	switch {
	case r.lead == nil || (p.term != 0 && p.term != r.lead.term):
		r.refuse(p, calls.ErrNotLeader)
	case len(p.data) > store.MaxEntryBytes:
		r.refuse(p, calls.TooLarge(p.data))
	case len(p.data) == 0:
		r.refuse(p, fmt.Errorf("%w: an entry can't be empty", calls.ErrOverloaded))
	case r.proposals.bytes+len(p.data) > proposedBytes:
		r.refuse(p, fmt.Errorf("%w: %s is not keeping up", calls.ErrOverloaded, r.driver.View.Name(r.ID)))
	default:
		r.proposals.bytes += len(p.data) + proposalCost
		r.proposals.queued = append(r.proposals.queued, p)
		r.proposals.due = r.proposals.due || !r.canWait(p)
		r.dirty = true
	}
}

// canWait reports whether a proposal may wait for the next heartbeat, to share its
// frames and syncs. In a large cluster every node sends small entries to the same few
// groups, and a crowded group sends each entry to every node. A large one would share little,
// and is often one of many that go in turn.
func (r *replica) canWait(p proposal) bool {
	return r.crowded() && len(p.data) <= calls.SmallBytes || (p.term == 0 && len(p.data) < calls.InlineBytes && len(r.driver.View.Members) > loop.Crowd)
}

func (r *replica) refuse(p proposal, err error) { r.group.executor.Do(func() { p.done(nil, err) }) }

// giveUp ends proposals that were accepted.
func (r *replica) giveUp(list []proposal, err error) {
	for _, p := range list {
		r.proposals.bytes -= len(p.data) + proposalCost
		r.refuse(p, err)
	}
}

// proposeQueued gives Raft the queued proposals, which end the entries of the very next Ready.
// During a handover proposals stay queued: it may yet be called off.
func (r *replica) proposeQueued() []proposal {
	q := &r.proposals
	if len(q.queued) == 0 || !q.due {
		return nil
	}
	if s := r.raft.BasicStatus(); s.RaftState != raft.StateLeader || s.GetTerm() != r.lead.term {
		return nil
	}
	n, bytes := 0, 0
	for ; n < len(q.queued) && bytes < messageBytes; n++ {
		bytes += len(q.queued[n].data)
	}
	entries := make([]*pb.Entry, n)
	for i := range entries {
		entries[i] = &pb.Entry{Data: q.queued[i].data}
	}
	if r.raft.Step(&pb.Message{Type: pb.MsgProp.Enum(), From: new(uint64(r.driver.Store.ID)), Entries: entries}) != nil {
		return nil
	}
	proposed := q.queued[:n:n]
	if q.queued = q.queued[n:]; len(q.queued) == 0 {
		q.queued, q.due = nil, false
	} else {
		r.dirty = true
	}
	return proposed
}

// awaitOutcomes notes where proposals went in the log.
func (r *replica) awaitOutcomes(proposed []proposal, entries []*pb.Entry) {
	for i, e := range entries[len(entries)-len(proposed):] {
		p := proposed[i]
		if &e.Data[0] == &p.data[0] {
			panic("BUG: Raft did not copy a proposal, whose memory may be used again")
		}
		p.at = store.Position{Term: e.GetTerm(), Index: e.GetIndex()}
		r.proposals.pending = append(r.proposals.pending, p)
	}
}

// A committed entry is ready to be applied, and may have a proposer waiting.
type committed struct {
	*pb.Entry
	done func([]byte, error)
}

// claim matches committed entries with their proposals.
func (r *replica) claim(entries []*pb.Entry) []committed {
	work := make([]committed, len(entries))
	q := &r.proposals
	for i, e := range entries {
		work[i].Entry = e
		for len(q.pending) > 0 && q.pending[0].at.Index <= e.GetIndex() {
			if p := q.pending[0]; p.at == (store.Position{Term: e.GetTerm(), Index: e.GetIndex()}) {
				work[i].done = p.done
				q.bytes -= len(p.data) + proposalCost
			} else {
				r.giveUp(q.pending[:1], fmt.Errorf("%w: the leader changed", calls.ErrUnknown))
			}
			q.pending[0] = proposal{}
			q.pending = q.pending[1:]
		}
	}
	return work
}

func (r *replica) tickProposals() {
	if len(r.proposals.queued) > 0 && r.driver.Every(heartbeatTicks) {
		r.proposals.due = true
	}
	if r.lead != nil {
		r.proposals.ledAt = r.driver.Now
	} else if r.driver.Now-r.proposals.ledAt > outcomeWait {
		r.abandonPending()
	}
}

func (r *replica) abandonPending() {
	if len(r.proposals.pending) > 0 {
		r.giveUp(r.proposals.pending, fmt.Errorf("%w: the leader changed", calls.ErrUnknown))
		r.proposals.pending = nil
	}
}
