package flowlog

import (
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"github.com/leasemap/leasemap/internal/ingest/join"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

const (
	// One pass serves every lease event since the last, so a burst makes passes
	// fuller and not more frequent. They start passShare times their own work apart, from
	// minPassGap to usualPassGap. A fuller pass reads less of the indexes for each event, so
	// the gap grows to maxPassGap if they would otherwise take over one heavyShare of a core.
	minPassGap   = 600 * time.Millisecond
	usualPassGap = 700 * time.Millisecond
	maxPassGap   = 2 * time.Second
	passShare    = 12
	heavyShare   = 3

	// A pass that has run for maxPassTime gives way to one with newer leases. That happens
	// when blocks have no index, as after a failover, and windows must go on settling.
	maxPassTime = 2 * time.Second
	// Blocks without an index are shared among one worker for each sharedFlows, which take
	// it about a second to scan.
	sharedFlows = 40_000_000
	// New blocks are spread over one worker for each workerShare of work that passes take.
	// That needs two such passes within heavyTime, so one burst does not count.
	workerShare = maxPassGap / 2
	heavyTime   = 30 * time.Second
)

// corrections schedules the passes that bring unsettled blocks to the newest lease
// position. A pass works out its deltas before it proposes their step, so that it
// never holds up the live steps that are numbered after it.
type corrections struct {
	l *leader
	// running is how many workers are still at the last pass, and whole says that all the
	// others got to the end of their parts.
	running int
	whole   bool
	// startedAt is when the last pass started.
	startedAt time.Duration
	// work is the time that the workers spent in the last pass, and heavy has the last two
	// passes that took over a workerShare, oldest first.
	work  time.Duration
	heavy [2]struct{ at, work time.Duration }
	// behind is set from the start of a pass, at behindSince, until one gets to its end.
	behind      bool
	behindSince time.Duration
	// unfinished has the passes since then, from the first whose leases some block still lacks.
	unfinished []passStart

	backlog atomic.Int64 // Flows that the running pass has yet to look at.
}

type passStart struct {
	to lease.Position
	at time.Duration
}

// longestWait returns for how long passes have had a lease event that some block lacks. Passes that each give way
// still reach all blocks in turn, so this may be far less than the lag.
func (c *corrections) longestWait() time.Duration {
	if len(c.unfinished) == 0 {
		return 0
	}
	return c.l.now() - c.unfinished[0].at
}

// lag returns for how long no pass has got to its end.
func (c *corrections) lag() time.Duration {
	if !c.behind {
		return 0
	}
	return c.l.now() - c.behindSince
}

func (c *corrections) gap() time.Duration {
	return max(minPassGap, min(passShare*c.work, usualPassGap), min(heavyShare*c.work, maxPassGap))
}

// width returns how many workers the passes could keep busy.
func (c *corrections) width() int {
	if c.l.now()-c.heavy[0].at > heavyTime {
		return 1
	}
	return 1 + int(min(c.heavy[0].work, c.heavy[1].work)/workerShare)
}

func (c *corrections) tick(view *control.View, leases join.Leases) {
	if c.running > 0 || c.l.now()-c.startedAt+tickEvery/2 < c.gap() {
		return
	}
	c.l.workers.tidy()
	to := markOf(view)
	if view.Doubts != nil && !c.l.parking.hasRoom() { // Only settling makes room, so it goes as far as parks nothing.
		to.Fixed = min(to.Fixed, view.Doubts.Oldest().Floor())
	}
	oldest := to
	for k := range c.due(to) {
		oldest.Position, oldest.Fixed = min(oldest.Position, k.At.Position), min(oldest.Fixed, k.At.Fixed)
	}
	if oldest.Fixed == to.Fixed && !leases.Changed(oldest.Position, to.Position) {
		c.catchUp()
		return
	}
	var blocks []block
	var flows int64
	for k := range c.due(to) {
		blocks, flows = append(blocks, *k), flows+k.Flows
	}
	c.noteStart(oldest.Position, to.Position)
	c.backlog.Store(flows)
	c.l.m.cfg.Counters.Passes.Add(1)
	for _, p := range c.share(blocks, to) {
		p.doubt = doubtOf(view)
		c.running++
		p.start()
	}
}

// noteStart begins a pass to a position, before which the blocks have reached oldest.
func (c *corrections) noteStart(oldest, to lease.Position) {
	c.whole, c.startedAt, c.work = true, c.l.now(), 0
	if !c.behind {
		c.behind, c.behindSince = true, c.startedAt
	}
	c.unfinished = slices.DeleteFunc(c.unfinished, func(p passStart) bool { return p.to <= oldest })
	if n := len(c.unfinished); n == 0 || c.unfinished[n-1].to < to {
		c.unfinished = append(c.unfinished, passStart{to, c.startedAt})
	}
}

// due yields the blocks that a pass to a mark would move. A block's mark never retreats.
func (c *corrections) due(to mark) iter.Seq[*block] {
	return func(yield func(*block) bool) {
		blocks := c.l.m.state.Blocks
		for i := range blocks {
			if k := &blocks[i]; !k.settled() && k.At.Position < to.Position && k.At.Fixed <= to.Fixed && !yield(k) {
				return
			}
		}
	}
}

// share gives each block to the worker that has its index, and returns their parts of the pass.
func (c *corrections) share(blocks []block, to mark) (parts []*pass) {
	team := c.l.workers
	var unindexed int64
	for _, k := range blocks {
		if team.indexedBy[k.First] == nil {
			unindexed += k.Flows
		}
	}
	byWorker := map[*worker]*pass{}
	for _, k := range blocks {
		w := team.indexedBy[k.First]
		if w == nil {
			w = team.at(team.next(1 + int(unindexed/sharedFlows)))
		}
		team.noteIndex(k, w)
		if byWorker[w] == nil {
			byWorker[w] = &pass{c: c, w: w, to: to}
			parts = append(parts, byWorker[w])
		}
		byWorker[w].add(k)
	}
	return parts
}

// finish ends one worker's part of the pass.
func (c *corrections) finish(p *pass, whole bool) {
	c.work += p.work
	c.running, c.whole = c.running-1, c.whole && whole
	if c.running == 0 && c.work > workerShare {
		c.heavy[0] = c.heavy[1]
		c.heavy[1].at, c.heavy[1].work = c.l.now(), c.work
	}
	if c.running == 0 && c.whole {
		c.catchUp()
	}
}

func (c *corrections) catchUp() {
	c.behind, c.unfinished = false, nil
	c.backlog.Store(0)
}
