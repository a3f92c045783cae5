package flowlog

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/ingest/join"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

const (
	// One pass serves every lease event since the last, so a burst makes passes
	// fuller and not more frequent. They start passShare times their own length
	// apart, within these bounds.
	minPassGap = 300 * time.Millisecond
	maxPassGap = time.Second
	passShare  = 8

	// A long pass makes a step whenever it has this many rows or has run this long.
	// That bounds a step to a few megabytes.
	moveRows = 500_000
	moveTime = 500 * time.Millisecond
	// A pass that has run for maxPassTime gives way to one with newer leases. That happens
	// when blocks have no index, as after a failover, and windows must go on settling.
	maxPassTime = 3 * time.Second
	// A pass yields to live steps after turnTime or turnBlocks. On a busy node each turn
	// waits for a count or several, so one block a turn would get nowhere.
	turnTime   = 20 * time.Millisecond
	turnBlocks = 16

	// A block without an index is scanned, in a fraction of the time that indexing it takes. One
	// in indexEvery is indexed instead, so that passes get cheaper even if nothing settles.
	indexEvery = 32
)

// corrections schedules the passes that bring unsettled blocks to the newest lease
// position. A pass works out its deltas before it proposes their step, so that it
// never holds up the live steps that are numbered after it.
type corrections struct {
	l       *leader
	running bool
	// startedAt is when the last pass started, and took how long it ran.
	startedAt, took time.Duration
	// behind is set from the start of a pass, at behindSince, until one gets to its end.
	behind      bool
	behindSince time.Duration

	backlog atomic.Int64 // Flows that the running pass has yet to look at.

	// These belong to the worker's lane.
	tally join.Tally
	reads int // Of blocks without an index.
}

// A pass belongs to the worker's lane.
type pass struct {
	to mark
	// Blocking has the blocks that keep windows from settling, and others the rest. The oldest
	// blocking ones get half of the time, and the others, from the last, the other half.
	blocking, others []block
	// owed is how much longer the others have had than the blocking ones.
	owed time.Duration
	// done has the blocks in the tally, which has been filling since began.
	done  []blockAt
	began time.Duration
	// turnAt is when its turn on the lane started, and turnBlocks how many it has moved since.
	turnAt     time.Duration
	turnBlocks int
	// ahead is the read of the last of the others, if that has begun.
	ahead *fetch
}

func (c *corrections) lag() time.Duration {
	if !c.behind {
		return 0
	}
	return c.l.now() - c.behindSince
}

func (c *corrections) tick(view *control.View, leases join.Leases) {
	if c.running || c.l.now()-c.startedAt+tickEvery/2 < min(max(passShare*c.took, minPassGap), maxPassGap) {
		return
	}
	p := &pass{to: markOf(view), began: c.l.now()}
	oldest := p.to
	var flows int64
	for i := range c.l.m.state.Blocks {
		if k := &c.l.m.state.Blocks[i]; !k.settled() && k.At.Position < p.to.Position {
			p.add(*k)
			flows += k.Flows
			oldest.Position, oldest.Fixed = min(oldest.Position, k.At.Position), min(oldest.Fixed, k.At.Fixed)
		}
	}
	w := c.l.worker
	w.oldest.Store(uint64(c.l.m.state.oldestPosition()))
	if oldest.Fixed == p.to.Fixed && !leases.Changed(oldest.Position, p.to.Position) {
		c.behind = false
		c.backlog.Store(0)
		return
	}
	c.running, c.startedAt = true, c.l.now()
	if !c.behind {
		c.behind, c.behindSince = true, c.startedAt
	}
	c.backlog.Store(flows)
	c.l.m.cfg.Counters.Passes.Add(1)
	w.lane.Do(func() { p.order(w) })
	c.resume(p)
}

// order puts the other blocks that have an index first in line, since they take little time.
// The rest follow by how long they have waited, so that passes which give way reach them all.
func (p *pass) order(w *worker) {
	rank := func(k block) lease.Position {
		if w.joiner.Indexed(join.Block{ID: k.First}) {
			return 0
		}
		return 1 + k.At.Position
	}
	slices.SortStableFunc(p.others, func(a, b block) int { return cmp.Compare(rank(b), rank(a)) })
}

func (p *pass) add(k block) {
	if max(k.Earliest, k.At.Fixed) < p.to.Fixed {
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
func (p *pass) fetch(w *worker, k block) *fetch {
	f := p.ahead
	if f != nil && f.block == k.First {
		p.ahead = nil
	} else {
		f = w.fetch(k)
	}
	if n := len(p.others); n > 0 && p.ahead == nil {
		// From the same position, the joiner has the changes at hand.
		if next := p.others[n-1]; next.At.Position == k.At.Position && w.joiner.MustRead(w.reader.block(next), next.At.Position) {
			p.ahead = w.fetch(next)
		}
	}
	return f
}

// resume takes a turn on the worker's lane.
func (c *corrections) resume(p *pass) {
	c.l.worker.lane.Do(func() {
		p.turnAt, p.turnBlocks = c.l.now(), 0
		c.moveNext(p)
	})
}

// moveNext moves blocks until the turn is over. Starting a read is no use of the turn.
func (c *corrections) moveNext(p *pass) {
	w := c.l.worker
	k, sign := p.next()
	start := c.l.now()
	w.seek(p.to.Position)
	switch {
	case w.joiner.MustRead(w.reader.block(k), k.At.Position):
		w.await(p.fetch(w, k), func() { c.moveBlock(p, k, sign, start) })
	case p.turnBlocks < turnBlocks && start-p.turnAt < turnTime:
		p.turnBlocks++
		c.moveBlock(p, k, sign, start)
	default:
		w.lane.Do(func() {
			p.turnAt, p.turnBlocks = c.l.now(), 1
			c.moveBlock(p, k, sign, c.l.now())
		})
	}
}

func (c *corrections) moveBlock(p *pass, k block, sign, start time.Duration) {
	w, cfg := c.l.worker, c.l.m.cfg
	w.seek(p.to.Position)
	if err := c.move(w.reader.block(k), k.At.Position); err != nil {
		cfg.Env.Log().Warn("can't correct a block yet", "log", cfg.Log, "entry", k.First, "error", err)
		c.tally = join.Tally{}
		c.l.after(retryAfter, func() { c.finish(false) })
		return
	}
	c.backlog.Add(-k.Flows)
	p.owed += sign * (c.l.now() - start)
	p.done = append(p.done, blockAt{First: k.First, Position: k.At.Position})
	if p.left() > 0 && c.tally.Rows() < moveRows && c.l.now()-p.began < moveTime {
		c.moveNext(p)
		return
	}
	deltas := w.drain(&c.tally)
	c.l.post(func() { c.propose(p, deltas) })
}

func (c *corrections) move(b join.Block, from lease.Position) error {
	joiner := c.l.worker.joiner
	if joiner.MustRead(b, from) {
		c.reads++
		if c.reads%indexEvery == 0 {
			if err := joiner.Index(b); err != nil {
				return err
			}
		}
	}
	return joiner.Move(&c.tally, b, from)
}

func (c *corrections) propose(p *pass, deltas [][]byte) {
	if _, waiting := c.l.delivery.backlog(); waiting > moveTime && c.l.now()-p.began < 2*moveTime+maxPassGap {
		// The shards' time goes to live steps first, but not all of it, or nothing would settle.
		c.l.after(tickEvery, func() { c.propose(p, deltas) })
		return
	}
	move := &moveCommand{To: p.to, Blocks: p.done, Deltas: deltas}
	c.l.m.sendCommand(command{Move: move}, c.l.m.group.Propose, func(_ []byte, err error) {
		if errors.Is(err, replica.ErrOverloaded) {
			c.l.m.cfg.Env.Log().Warn("can't store a correction yet", "log", c.l.m.cfg.Log, "error", err)
		}
		if err != nil || p.left() == 0 || c.l.now()-c.startedAt > maxPassTime {
			c.finish(err == nil && p.left() == 0)
			return
		}
		p.done, p.began = nil, c.l.now()
		c.resume(p)
	})
}

func (c *corrections) finish(whole bool) {
	c.running, c.took = false, c.l.now()-c.startedAt
	if whole {
		c.behind = false
		c.backlog.Store(0)
	}
}
