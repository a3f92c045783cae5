package flowlog

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/leasemap/leasemap/internal/control"
	"github.com/leasemap/leasemap/internal/join"
	"github.com/leasemap/leasemap/internal/replica"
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

	// oldestEvery gives the oldest blocks their share of a pass, so that windows
	// settle. The rest goes to the newest, which people are looking at.
	oldestEvery = 4
)

// corrections schedules the passes that bring unsettled blocks to the newest lease
// position. A pass works out its deltas before it proposes their step, so that it
// never holds up the live steps that are numbered after it.
type corrections struct {
	l       *leader
	running bool
	// startedAt is when the last pass started, and took how long it ran.
	startedAt, took time.Duration

	backlog atomic.Int64 // Flows that the running pass has yet to look at.
	tally   join.Tally   // Belongs to the worker's lane.
}

// A pass belongs to the worker's lane.
type pass struct {
	to    mark
	todo  []block // In log order.
	taken int
	// done has the blocks in the tally, which has been filling since began.
	done  []blockAt
	began time.Duration
}

func (c *corrections) lag() time.Duration {
	if !c.running {
		return 0
	}
	return c.l.now() - c.startedAt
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
			p.todo, flows = append(p.todo, *k), flows+k.Flows
			oldest.Position, oldest.Fixed = min(oldest.Position, k.At.Position), min(oldest.Fixed, k.At.Fixed)
		}
	}
	if oldest.Fixed == p.to.Fixed && len(leases.Changes(nil, oldest.Position, p.to.Position)) == 0 {
		return
	}
	c.running, c.startedAt = true, c.l.now()
	c.backlog.Store(flows)
	c.l.m.cfg.Counters.Passes.Add(1)
	c.resume(p)
}

func (c *corrections) resume(p *pass) { c.l.worker.lane.Do(func() { c.moveBlock(p) }) }

func (p *pass) next() (k block) {
	if p.taken++; p.taken%oldestEvery == 0 {
		k, p.todo = p.todo[0], p.todo[1:]
	} else {
		k, p.todo = p.todo[len(p.todo)-1], p.todo[:len(p.todo)-1]
	}
	return k
}

// moveBlock runs on the worker's lane.
func (c *corrections) moveBlock(p *pass) {
	w, cfg, k := c.l.worker, c.l.m.cfg, p.next()
	w.seek(p.to.Position)
	if err := w.joiner.Move(&c.tally, w.reader.block(k), k.At.Position); err != nil {
		cfg.Env.Log().Warn("can't correct a block yet", "log", cfg.Log, "entry", k.First, "error", err)
		c.tally = join.Tally{}
		c.l.after(retryAfter, c.finish)
		return
	}
	c.backlog.Add(-k.Flows)
	p.done = append(p.done, blockAt{First: k.First, Position: k.At.Position})
	if len(p.todo) > 0 && c.tally.Rows() < moveRows && c.l.now()-p.began < moveTime {
		c.resume(p)
		return
	}
	deltas := w.drain(&c.tally)
	c.l.post(func() { c.propose(p, deltas) })
}

func (c *corrections) propose(p *pass, deltas [][]byte) {
	if _, waiting := c.l.delivery.backlog(); waiting > moveTime && c.l.now()-p.began < 2*moveTime+maxPassGap {
		// The shards' time goes to live steps first, but not all of it, or nothing would settle.
		c.l.after(tickEvery, func() { c.propose(p, deltas) })
		return
	}
	move := &moveCommand{To: p.to, Blocks: p.done, Deltas: deltas}
	c.l.m.group.Propose(command{Move: move}.encode(), func(_ []byte, err error) {
		if errors.Is(err, replica.ErrOverloaded) {
			c.l.m.cfg.Env.Log().Warn("can't store a correction yet", "log", c.l.m.cfg.Log, "error", err)
		}
		if err != nil || len(p.todo) == 0 {
			c.finish()
			return
		}
		p.done, p.began = nil, c.l.now()
		c.resume(p)
	})
}

func (c *corrections) finish() {
	c.running, c.took = false, c.l.now()-c.startedAt
	c.backlog.Store(0)
}
