package shard

import (
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/history"
)

// An UnrelatedMove is one that a part includes, and that changes nothing in it but its totals.
//
// Shards on different nodes are nearly always a move or two apart, and few moves touch the
// callers of any one service. So the asker can mostly leave them out itself, and need not ask again.
type UnrelatedMove struct {
	Log              int
	Number, Previous uint64
	// Undo is what leaving it out adds to the part's Totals.
	Undo history.Totals
}

// LeaveOutUnrelated makes p what it would be without the moves beyond limit, as far as they are unrelated.
func (p *Part) LeaveOutUnrelated(limit Moves) {
	for _, move := range p.Unrelated {
		if limit != nil && move.Number == p.Moves.of(move.Log) && move.Number > limit.of(move.Log) {
			p.Moves = slices.Clone(p.Moves) // It may be some question's limit.
			p.Moves[move.Log] = move.Previous
			p.Totals.Add(move.Undo)
		}
	}
}

// newestMovesLocked returns those that another shard may well lack, but no more than there are logs.
func (s *state) newestMovesLocked() []keptMove {
	const usualLag = 200 * time.Millisecond
	newest := s.moves.list[max(0, len(s.moves.list)-len(s.logs)):]
	for len(newest) > 0 && newest[0].applied.Add(usualLag) < s.moves.now {
		newest = newest[1:]
	}
	return slices.Clone(newest)
}

// listUnrelated fills in the part's Unrelated from some moves, once the question is answered.
func (r *reading) listUnrelated(q Question, part *Part, moves []keptMove) error {
	candidates := make([][]collapse.KeyRange, len(r.live))
	touches := func(a *amendment) bool {
		at := r.live.search(a.window)
		switch {
		case a.window < r.own.settled: // Leaving it out would lower the watermarks.
			return true
		case r.live.spilled(a.window), a.class.Shelf != hop.Main:
			return true
		case a.class.Kind != hop.Flow || at == len(r.live) || r.live[at].window != a.window:
			return false
		case candidates[at] == nil:
			candidates[at] = r.forwarding(r.live[at]).Candidates(nil, q.filter())
		}
		if a.evidence != nil {
			with := r.forwarding(r.live[at])
			without := with
			if without.Evidence = *a.evidence; !with.NeedsNoEvidence(q.Callee) || !without.NeedsNoEvidence(q.Callee) {
				return true
			}
		}
		return slices.ContainsFunc(candidates[at], func(keys collapse.KeyRange) bool { return a.rows.In(keys).Len() > 0 })
	}
next:
	for _, move := range slices.Backward(moves) {
		if move.number > part.Moves.of(int(move.log)) {
			continue
		}
		list, err := move.amendments(&r.machine.config)
		if err != nil {
			return err
		}
		unrelated := UnrelatedMove{Log: int(move.log), Number: move.number, Previous: move.previous}
		for i := range list {
			if touches(&list[i]) {
				continue next
			}
			if w := list[i].window; max(q.From, r.start) <= w && w < q.To {
				unrelated.Undo.Add(list[i].totals)
			}
		}
		part.Unrelated = append(part.Unrelated, unrelated)
	}
	return nil
}
