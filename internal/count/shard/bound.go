package shard

import (
	"errors"
	"math"
	"time"
)

const (
	// LeastRows is how many rows a reading may always have. It covers the callers of any usual
	// service, so that a node which is short of memory still answers about those.
	LeastRows = 50_000
	// workBytes is what a row takes while it is read: in two sums that grow by doubling, a digest and a list.
	workBytes = 400
	// maxServeTime is how long a reading goes on for another node. That one has given up by then,
	// but a reading that ends leaves its digests for the next.
	maxServeTime = 10 * time.Second
)

// MethodReadOrPass is MethodRead, but a replica that lacks the memory leaves the question to another.
const MethodReadOrPass = MethodRead + 1

var errGivenUp = errors.New("the reading was given up")

// enough returns when a reading of q gives up, or nil if it never does.
func (q Question) enough() func(rows int) bool {
	if q.MaxRows == 0 {
		return nil
	}
	most, left := q.MaxRows, q.Left
	return func(rows int) bool { return rows > most || left != nil && left() }
}

func (s *scratch) bound(enough func(rows int) bool) {
	s.sum.Bound(enough)
	s.piece.Bound(enough)
}

// unfinished must be asked before a sum is kept or passed on.
func (s *scratch) unfinished() error {
	if s.sum.GivenUp() || s.piece.GivenUp() {
		return errGivenUp
	}
	return nil
}

// boundRemote holds another node's question to this node's memory, and to a time. All shards may
// get it at once. It reports whether this node has less room than the asker.
func (m *Machine) boundRemote(q *Question) (tighter bool) {
	asked := q.MaxRows
	if asked == 0 {
		return false
	}
	env := m.config.Env
	deadline := env.Now().Add(maxServeTime)
	q.Left = func() bool { return env.Now().After(deadline) }
	if !q.short() {
		q.MaxRows = min(q.MaxRows, RowsIn(env.Memory().Spare()/workBytes/int64(m.config.Shards)))
	}
	return q.MaxRows < asked
}

// RowsIn returns the MaxRows of a question that has room for so many.
func RowsIn(room int64) int { return int(min(max(room, LeastRows), math.MaxInt32)) }
