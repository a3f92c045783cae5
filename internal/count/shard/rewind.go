package shard

import (
	"bytes"
	"slices"
	"sync"
	"time"
	"weak"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/history"
)

const (
	// keepMovesFor is how far apart the replicas that answer one question may be. It is
	// measured by the steps, so a node that is cut off keeps what it has.
	keepMovesFor = 15 * time.Second
	// keptMoveBytes bounds the moves kept by one copy of all the shards. A redeploy makes
	// about 1 MB a second, and the worst burst of corrections 12 MB.
	keptMoveBytes = 32 << 20
	// maxRewoundSpillFiles bounds what one reading unpacks to leave moves out.
	maxRewoundSpillFiles = 16
)

// Moves has the number of each flow log's last move, or zero. A move takes flows from
// a hop in one shard and gives them to a hop in another, so parts add up only if their
// Moves are the same. Logs past the end of the list have made none.
type Moves []uint64

func (m Moves) of(log int) uint64 {
	if log < len(m) {
		return m[log]
	}
	return 0
}

// Shared returns the moves that both have. A nil list has every move. It may return either.
func (m Moves) Shared(other Moves) Moves {
	switch {
	case m == nil:
		return other
	case other == nil || !m.Beyond(other):
		return m
	}
	shared := make(Moves, len(m))
	for log, last := range m {
		shared[log] = min(last, other.of(log))
	}
	return shared
}

// Beyond reports whether m has a move that other lacks.
func (m Moves) Beyond(other Moves) bool {
	for log, last := range m {
		if last > other.of(log) {
			return true
		}
	}
	return false
}

// A keptMove is a step that a reading may have to leave out.
type keptMove struct {
	log              uint16
	number, previous uint64
	applied          hop.Time
	*undoing
}

// An undoing gives a move's opposite. In a large cluster nearly every reading needs a
// few, so each is worked out once and kept until the next garbage collection.
type undoing struct {
	data []byte
	// before has the evidence that each delta's window had before the move.
	before []collapse.Evidence

	mu      sync.Mutex
	decoded weak.Pointer[[]amendment]
}

// An amendment is a signed change to one window.
type amendment struct {
	window hop.Window
	class  class
	rows   collapse.Hops
	totals history.Totals
	// evidence, unless the move had no hop from a proxy, is the window's from just before it.
	// That also lacks what came later, as a replica's would that is a little behind, and
	// spares a reading the search for each of the move's hops.
	evidence *collapse.Evidence
}

func (u *undoing) amendments(c *Config) ([]amendment, error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if known := u.decoded.Value(); known != nil {
		return *known, nil
	}
	var step hop.Step
	if err := step.Decode(u.data); err != nil {
		return nil, err
	}
	list := make([]amendment, len(step.Deltas))
	for i, d := range step.Deltas {
		for j := range d.Rows {
			d.Rows[j].Count = hop.Count{}.Minus(d.Rows[j].Count)
		}
		if d.Kind != hop.Flow {
			list[i] = amendment{window: d.Window, class: classOf(d), rows: collapse.HopsOf(d.Rows)}
			continue
		}
		change := c.sortOut(step.Layout, d, nil)
		list[i] = amendment{window: d.Window, class: classOf(d), rows: collapse.HopsOf(change.rows), totals: totalsOf(change.rows)}
		if len(change.proxied) > 0 && d.Shelf == hop.Main {
			list[i].evidence = &u.before[i]
		}
	}
	u.decoded = weak.Make(&list)
	return list, nil
}

// undoingLocked returns that of a move that is about to be applied, which data encodes.
func (s *state) undoingLocked(move *hop.Step, data []byte) (_ *undoing, err error) {
	u := &undoing{data: bytes.Clone(data), before: make([]collapse.Evidence, len(move.Deltas))}
	var evidence evidenceFinder
	for i, d := range move.Deltas {
		if u.before[i], err = evidence.of(s.live, d.Window); err != nil {
			return nil, err
		}
	}
	return u, nil
}

// keptMoves are a replica's newest moves, in the order that it applied them.
type keptMoves struct {
	list  []keptMove
	bytes int
	now   hop.Time // The latest AsOf of any step.
}

func (k *keptMoves) add(step *hop.Step, previous uint64, undo *undoing) {
	k.list = append(k.list, keptMove{step.Log, step.Number, previous, max(k.now, step.AsOf), undo})
	k.bytes += len(undo.data)
}

func (k *keptMoves) trim(asOf hop.Time, limit int) {
	k.now = max(k.now, asOf)
	for len(k.list) > 0 && (k.bytes > limit || k.list[0].applied.Add(keepMovesFor) < k.now) {
		k.bytes -= len(k.list[0].data)
		k.list[0], k.list = keptMove{}, k.list[1:]
	}
}

// movesLocked returns the moves that the state has, and the steps to undo so that it
// has none beyond limit, newest first. It returns no steps unless it still has them all.
func (s *state) movesLocked(limit Moves) (has Moves, undo []keptMove) {
	has = make(Moves, max(1, len(s.logs))) // Never nil.
	for log, p := range s.logs {
		has[log] = p.Moved
	}
	if limit == nil || !has.Beyond(limit) {
		return has, nil
	}
	left := slices.Clone(has)
	for _, move := range slices.Backward(s.moves.list) {
		if move.number > limit.of(int(move.log)) {
			left[move.log], undo = move.previous, append(undo, move)
			if !left.Beyond(limit) {
				return has, undo
			}
		}
	}
	return has, nil
}

// rewind takes moves out of the reading's picture, and out of has. It does nothing if
// one of their windows is sealed, or they are in too many spill files. The reading's watermarks retreat to where they were.
func (r *reading) rewind(undo []keptMove, has Moves) error {
	lists, first := make([][]amendment, len(undo)), r.rewound
	aside := allWindows
	for i, move := range undo {
		var err error
		if lists[i], err = move.amendments(&r.machine.config); err != nil {
			return err
		}
		for j := range lists[i] {
			if a := &lists[i][j]; a.class.Shelf == hop.Main {
				first = min(first, a.window)
			} else {
				aside = min(aside, a.window)
			}
		}
	}
	if first < r.catalog.Sealed || aside < r.own.published.final {
		return nil
	}
	spillFiles := r.live.spillFilesWith(lists)
	if len(spillFiles) > maxRewoundSpillFiles {
		return nil
	}
	for _, move := range undo {
		has[move.log] = move.previous
	}
	if aside < allWindows {
		r.undoneAside = lists
	}
	r.own.published = published{min(r.own.published.settled, first, aside), min(r.own.published.final, first)}
	if first == r.rewound {
		return nil
	}
	r.own.settled, r.own.final, r.rewound = min(r.own.settled, first), min(r.own.final, first), first
	if r.undone = lists; r.records.Logged() {
		return nil
	}
	r.live = slices.Clone(r.live)
	for _, at := range slices.Backward(spillFiles) {
		ps, err := r.live[at].unpack(0, allWindows)
		if err != nil {
			return err
		}
		r.live = slices.Replace(r.live, at, at+1, ps...)
	}
	changes := make([]*amendment, 0, len(undo))
	for i := r.live.search(max(first, r.laggingBefore)); i < len(r.live); i++ {
		if changes = appendAmendments(changes[:0], lists, class{}, r.live[i].window); len(changes) > 0 {
			r.live[i] = r.live[i].rewound(changes)
		}
	}
	return nil
}

// spillFilesWith returns, in order, the places of the spill files that have an amendment's window.
func (ps segments) spillFilesWith(lists [][]amendment) (places []int) {
	for _, list := range lists {
		for i := range list {
			if ps.spilled(list[i].window) {
				places = append(places, ps.search(list[i].window))
			}
		}
	}
	slices.Sort(places)
	return slices.Compact(places)
}

func appendAmendments(dst []*amendment, lists [][]amendment, c class, w hop.Window) []*amendment {
	for _, list := range lists {
		for i := range list {
			if list[i].window == w && list[i].class == c {
				dst = append(dst, &list[i])
			}
		}
	}
	return dst
}
