package flowlog

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/ingest/join"
)

const (
	// A long pass makes a step whenever it has this many rows or has run this long.
	// That bounds a step to a few megabytes.
	moveRows = 500_000
	moveTime = 500 * time.Millisecond
	// A pass yields to live steps after turnTime or turnBlocks. On a busy node each turn
	// waits for a count or several, so one block a turn would get nowhere.
	turnTime   = 20 * time.Millisecond
	turnBlocks = 16
	// Indexing a block takes several times as long as scanning it, and spares every later
	// scan and its read. It gets one indexShare of a pass, so passes get cheaper and none is over twice as long.
	indexShare = 2
)

// A pass is one worker's part in bringing blocks to a newer lease position. It belongs to
// that worker's executor, but for the time that it takes to propose a step.
type pass struct {
	c  *corrections
	w  *worker
	to mark
	// Picked has the records of the blocks that are done which doubt keeps from being fixed.
	doubt  join.Doubt
	picked join.Picker
	// Blocking has the blocks that keep windows from settling, and others the rest. The oldest
	// blocking ones get half of the time, and the others, from the last, the other half.
	blocking, others []block
	// owed is how much longer the others have had than the blocking ones.
	owed time.Duration
	// work is the time that its moves have taken, and indexing the part of that spent on new indexes.
	work, indexing time.Duration
	// done has the blocks in the tally, which has been filling since began.
	done  []blockAt
	began time.Duration
	// turnAt is when its turn on the executor started, and turnBlocks how many it has moved since.
	turnAt     time.Duration
	turnBlocks int
	// ahead is the read of the last of the others, if that has begun.
	ahead *fetch
}

func (p *pass) now() time.Duration { return p.w.l.now() }

func (p *pass) start() {
	p.began = p.now()
	p.w.executor.Do(p.order)
	p.resume()
}

// order puts the other blocks that have an index first in line, since they take little time. Each
// kind goes by how long they have waited, so that passes which give way reach them all.
func (p *pass) order() {
	var indexed, rest []block
	for _, k := range p.others {
		if p.w.joiner.Indexed(join.Block{ID: k.First}) {
			indexed = append(indexed, k)
		} else {
			rest = append(rest, k)
		}
	}
	for _, kind := range [][]block{indexed, rest} {
		slices.SortStableFunc(kind, func(a, b block) int { return cmp.Compare(b.At.Position, a.At.Position) })
	}
	p.others = slices.Concat(rest, indexed)
}

func (p *pass) add(k block) {
	if max(k.firstOwned(), k.At.Fixed) < p.to.Fixed {
		p.blocking = append(p.blocking, k)
	} else {
		p.others = append(p.others, k)
	}
}

func (p *pass) left() int { return len(p.blocking) + len(p.others) }

// next returns the block to move, and the sign with which its time counts towards owed.
func (p *pass) next() (k block, sign time.Duration) {
	if n := len(p.others); len(p.blocking) == 0 || n > 0 && p.owed < 0 {
		k, p.others = p.others[n-1], p.others[:n-1]
		return k, 1
	}
	k, p.blocking = p.blocking[0], p.blocking[1:]
	return k, -1
}

// fetch returns the read of k, and starts that of the next block which looks sure to need one.
func (p *pass) fetch(k block) *fetch {
	w, f := p.w, p.ahead
	if f != nil && f.block == k.First {
		p.ahead = nil
	} else {
		f = w.fetch(k)
	}
	if n := len(p.others); n > 0 && p.ahead == nil {
		if next := p.others[n-1]; w.joiner.MustRead(w.reader.block(next), next.At.Position) {
			p.ahead = w.fetch(next)
		}
	}
	return f
}

// resume takes a turn on the worker's executor.
func (p *pass) resume() {
	p.w.executor.Do(func() {
		p.turnAt, p.turnBlocks = p.now(), 0
		p.moveNext()
	})
}

// moveNext moves blocks until the turn is over. Starting a read is no use of the turn.
func (p *pass) moveNext() {
	w := p.w
	k, sign := p.next()
	start := p.now()
	w.seek(p.to.Position)
	switch _, parks := p.fixes(k); {
	case parks || w.joiner.MustRead(w.reader.block(k), k.At.Position):
		w.await(p.fetch(k), func() { p.moveBlock(k, sign, start) })
	case p.turnBlocks < turnBlocks && start-p.turnAt < turnTime:
		p.turnBlocks++
		p.moveBlock(k, sign, start)
	default:
		w.executor.Do(func() {
			p.turnAt, p.turnBlocks = p.now(), 1
			p.moveBlock(k, sign, p.now())
		})
	}
}

func (p *pass) moveBlock(k block, sign, start time.Duration) {
	w := p.w
	began := p.now()
	w.seek(p.to.Position)
	if err := p.move(k); err != nil {
		p.fail(k, err)
		return
	}
	p.c.backlog.Add(-k.Flows)
	p.owed += sign * (p.now() - start)
	p.work += p.now() - began
	p.done = append(p.done, blockAt{First: k.First, Position: k.At.Position})
	if p.left() > 0 && w.moved.Rows() < moveRows && p.picked.Records() < lotRecords && p.now()-p.began < moveTime {
		p.moveNext()
		return
	}
	lot, err := w.joiner.Park(&w.moved, &p.picked, join.On(hop.Main))
	if err != nil {
		p.fail(k, err)
		return
	}
	deltas := w.drain(&w.moved)
	p.w.l.post(func() { p.propose(deltas, lot) })
}

func (p *pass) fail(k block, err error) {
	cfg := p.w.l.m.cfg
	cfg.Env.Log().Warn("can't correct a block yet", "log", cfg.Log, "entry", k.First, "error", err)
	p.w.moved = join.Tally{}
	p.w.l.after(retryAfter, func() { p.c.finish(p, false) })
}

// fixes returns the times of a block's records that the pass fixes or parks, if it may park any.
func (p *pass) fixes(k block) (during join.Period, parks bool) {
	during = join.Period{From: max(k.Earliest, k.At.Fixed, p.doubt.Oldest()), Until: min(k.Latest+1, p.to.Fixed)}
	return during, during.From < during.Until
}

// move scans a block that has no index, or indexes it if the pass can afford that and the block
// is not about to settle.
func (p *pass) move(k block) error {
	joiner, b := p.w.joiner, p.w.reader.block(k)
	if k.Latest >= p.to.Fixed && indexShare*p.indexing <= p.work && joiner.MustRead(b, k.At.Position) {
		began := p.now()
		if err := joiner.Index(b); err != nil {
			return err
		}
		p.w.store()
		p.indexing += p.now() - began
	}
	err := joiner.Move(&p.w.moved, b, k.At.Position)
	if during, parks := p.fixes(k); err == nil && parks {
		err = joiner.Pick(&p.picked, b.Read, during, p.doubt)
	}
	return err
}

func (p *pass) propose(deltas [][]byte, lot *join.Lot) {
	if _, waiting := p.w.l.delivery.backlog(); waiting > moveTime && p.now()-p.began < 4*moveTime {
		// The shards' time goes to live steps first, but not all of it, or nothing would settle.
		p.w.l.after(tickEvery, func() { p.propose(deltas, lot) })
		return
	}
	move := &moveCommand{To: p.to, Blocks: p.done, Deltas: deltas, Lot: lot}
	p.w.l.m.sendCommand(command{Move: move}, p.w.l.m.group.Propose, func(_ []byte, err error) {
		if errors.Is(err, replica.ErrOverloaded) {
			p.w.l.m.cfg.Env.Log().Warn("can't store a correction yet", "log", p.w.l.m.cfg.Log, "error", err)
		}
		if err != nil || p.left() == 0 || lot != nil && !p.w.l.parking.hasRoom() || p.now()-p.c.startedAt > maxPassTime {
			p.c.finish(p, err == nil && p.left() == 0)
			return
		}
		p.done, p.began = nil, p.now()
		p.resume()
	})
}
