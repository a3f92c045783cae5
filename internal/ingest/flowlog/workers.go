package flowlog

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/ingest/join"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

const (
	// patience is how long a count waits before another worker is tried. One that keeps up
	// starts on it within a count and a turn of corrections, under 200 ms.
	patience = 200 * time.Millisecond
	// stallTime is far longer than a count takes, even on a busy machine.
	stallTime = 800 * time.Millisecond
	// maxWorkers bounds a log's memory, at about 100 MB each for Kestrel's fleet. That many
	// count some 80M flows a second.
	maxWorkers = 8
	// Each worker holds all lease changes that a block still lacks, which is a million after
	// an hour's outage. So they get fewer as those grow, to hold maxChanges or 200 MB together.
	// But leastWorkers may run if they fit, since one alone would leave counts behind corrections.
	maxChanges   = 1_400_000
	leastWorkers = 2
	// restTime is how long a further worker stays after its last work. Starting another
	// takes a count's time for each 200,000 leases.
	restTime = 20 * time.Second
	// A worker that has had no count for countedTime is only correcting.
	countedTime = 5 * time.Second
	// Tidying looks at every unsettled block, and an hour without leases leaves 18,000.
	tidyEvery = time.Second
)

// workers spreads a leader's stage 1 over executors. It belongs to the group's executor.
//
// One worker does everything while it keeps up. Others start when work has waited and a core is
// free, and stop once nothing needs them. Each has its own joiner, and corrects the blocks that it indexed.
// A step's deltas don't depend on which worker makes them, or when.
type workers struct {
	l      *leader
	leases join.Leases
	// all has a place for each core, and one more. Only the first is never nil. The last
	// makes no index, so counts go on while the others wait for a stalled disk.
	all []*worker
	// lone says that the memory is too small for a second worker of either kind.
	lone bool
	// jobs has the counts that no worker has finished, in order.
	jobs []*countJob
	// indexedBy has the worker that indexed each unsettled block, or is about to.
	indexedBy map[uint64]*worker
	// turn says which worker is next when work is shared.
	turn     int
	tidiedAt time.Duration
	usage    usage
	// oldest is no later than any position that a block is still to be moved from. It
	// rises only between passes.
	oldest atomic.Uint64
}

// A countJob is the work of one step that counts. It may be offered to several workers, and
// the first to get to it claims it.
type countJob struct {
	step  step
	block block // Zero if the step has none.
	// held has those of its entries that are in memory.
	held    map[uint64][]byte
	claimed atomic.Bool
	// since is when it was made or last offered.
	since   time.Duration
	offered bool
}

// usage is how many cores the process kept busy in the stretch that ended at a time, when it
// had used cpu.
type usage struct {
	cores   float64
	at, cpu time.Duration
}

func (u *usage) measure(env platform.Env) {
	if now := env.Uptime(); now-u.at >= patience {
		cpu := env.CPU()
		*u = usage{cores: float64(cpu-u.cpu) / float64(now-u.at), at: now, cpu: cpu}
	}
}

func newWorkers(l *leader, leases join.Leases) *workers {
	fit := l.m.cfg.Env.Memory().Scale(maxWorkers)
	places := min(l.m.cfg.Env.Cores(), max(1, fit)) + 1
	ws := &workers{l: l, leases: leases, all: make([]*worker, places), lone: fit < leastWorkers, indexedBy: map[uint64]*worker{}}
	ws.usage = usage{at: l.now(), cpu: l.m.cfg.Env.CPU()}
	ws.oldest.Store(uint64(l.m.state.oldestPosition()))
	ws.at(0)
	ws.inherit()
	return ws
}

// inherit gives each of the first workers the indexes of one from this replica's last spell.
func (ws *workers) inherit() {
	for place := range ws.indexers() {
		indexes := ws.l.m.former.take()
		if indexes == nil {
			return
		}
		w := ws.at(place)
		for _, first := range indexes.Blocks() {
			ws.indexedBy[first] = w
		}
		w.executor.Do(func() { w.joiner.Inherit(indexes) })
	}
}

// indexers is how many workers may make indexes.
func (ws *workers) indexers() int { return len(ws.all) - 1 }

// affordable is how many of those may be given work now.
func (ws *workers) affordable() int {
	return min(ws.indexers(), max(leastWorkers, maxChanges/max(1, int(ws.all[0].changes.Load()))))
}

// cramped reports whether more workers would leave too little memory, above all for the indexes in the page cache.
func (ws *workers) cramped() bool {
	memory := ws.l.m.cfg.Env.Memory()
	return memory.Limit > 0 && memory.Used > memory.Limit/2
}

// hiring is how many of those may get new blocks. The others stop once theirs have settled.
func (ws *workers) hiring() int {
	if ws.cramped() {
		return min(ws.affordable(), leastWorkers)
	}
	return ws.affordable()
}

// at returns the worker in a place, which is about to be given work.
func (ws *workers) at(place int) *worker {
	if ws.all[place] == nil {
		ws.all[place] = newWorker(ws, place < ws.indexers())
	}
	ws.all[place].usedAt = ws.l.now()
	return ws.all[place]
}

// next returns each of the first n places in turn.
func (ws *workers) next(n int) int {
	ws.turn = (ws.turn + 1) % min(n, ws.hiring())
	return ws.turn
}

func (ws *workers) stop() {
	for _, w := range append(slices.Clip(ws.all), ws.l.parking.returner) {
		if w != nil {
			w.stop(ws.l.m.former.keep)
		}
	}
}

// position returns the least from which a joiner may yet ask for the changes.
func (ws *workers) position() lease.Position {
	least := ws.all[0].position.Load()
	for _, w := range ws.all {
		if w != nil {
			least = min(least, w.position.Load())
		}
	}
	if w := ws.l.parking.returner; w != nil {
		least = min(least, w.position.Load())
	}
	for _, job := range ws.jobs {
		least = min(least, uint64(job.step.At))
	}
	return lease.Position(least)
}

// count works out the deltas of a count, and passes them to the delivery.
func (ws *workers) count(p step, k block, held map[uint64][]byte) {
	job := &countJob{step: p, block: k, held: held, since: ws.l.now()}
	ws.jobs = append(ws.jobs, job)
	ws.noteIndex(k, ws.all[0])
	// Corrections spread only as far as the indexes do.
	if width := ws.l.corrections.width(); width > 1 && k.Flows > 0 {
		place := ws.next(width)
		if w := ws.all[place]; w == nil && ws.mayGrow() || w != nil && !w.busy {
			ws.offer(job, ws.at(place))
		}
	}
	ws.dispatch()
}

// dispatch offers the jobs that wait. It is called whenever that may have become possible.
func (ws *workers) dispatch() {
	ws.usage.measure(ws.l.m.cfg.Env)
	for _, job := range ws.jobs {
		overdue := ws.l.now()-job.since >= patience
		if job.claimed.Load() || job.offered && !overdue {
			continue
		}
		if place := ws.choose(overdue); place >= 0 {
			ws.offer(job, ws.at(place))
		}
	}
}

// choose returns the place that is to get a job, or -1. It takes the first that will do, so
// that the later workers fall idle when they can.
func (ws *workers) choose(overdue bool) int {
	indexers, last := ws.all[:ws.hiring()], ws.all[ws.indexers()]
	if free := slices.IndexFunc(indexers, func(w *worker) bool { return w != nil && !w.busy }); free >= 0 {
		return free
	}
	if ws.loading() {
		return -1
	}
	if empty := slices.Index(indexers, nil); empty >= 0 && overdue && ws.mayGrow() {
		return empty
	}
	working := slices.ContainsFunc(indexers, func(w *worker) bool { return w != nil && ws.l.now()-w.offeredAt < stallTime })
	if working || last != nil && last.busy || ws.lone {
		return -1
	}
	return ws.indexers()
}

// loading reports whether a worker is reading all leases. Counts wait for that, and would as long for another's.
func (ws *workers) loading() bool {
	return slices.ContainsFunc(ws.all, func(w *worker) bool { return w != nil && w.busy && !w.loaded })
}

// mayGrow reports whether another worker would get a core. It would not if the process uses
// them all, or too little for the workers that it has: those then wait for a disk or for
// other programs.
func (ws *workers) mayGrow() bool {
	var started float64
	for _, w := range ws.all {
		if w != nil {
			started++
		}
	}
	load := ws.usage.cores
	return !ws.loading() && load > started*0.75 && load < float64(ws.l.m.cfg.Env.Cores())-0.5
}

func (ws *workers) offer(job *countJob, w *worker) {
	now := ws.l.now()
	job.offered, job.since, w.busy, w.offeredAt = true, now, true, now
	ws.noteIndex(job.block, w) // A pass that starts now comes after the count on that executor.
	if !w.loaded {             // That takes seconds in a large fleet, and a job that it had claimed would hold up all later steps.
		w.executor.Do(func() { w.seek(lease.Position(ws.oldest.Load())) })
		w.executor.Do(func() { ws.l.post(func() { w.loaded = true }) })
	}
	w.executor.Do(func() {
		if job.claimed.CompareAndSwap(false, true) {
			w.count(job)
		}
		w.keepUp()
		ws.l.post(func() {
			w.busy = false
			ws.dispatch()
		})
	})
}

// finish takes the deltas that w has worked out for a job.
func (ws *workers) finish(job *countJob, w *worker, deltas [][]byte) {
	ws.drop(job)
	ws.noteIndex(job.block, w)
	ws.l.delivery.ready(job.step.Number, deltas)
}

// retry lets a job that failed be claimed again, unless the shards have its step. Its
// entries may then be gone.
func (ws *workers) retry(job *countJob) {
	if ws.l.delivery.find(job.step.Number) == nil {
		ws.drop(job)
		return
	}
	again := &countJob{step: job.step, block: job.block, since: ws.l.now()}
	ws.jobs[slices.Index(ws.jobs, job)] = again
	ws.dispatch()
}

func (ws *workers) drop(job *countJob) {
	ws.jobs = slices.DeleteFunc(ws.jobs, func(other *countJob) bool { return other == job })
}

func (ws *workers) noteIndex(k block, w *worker) {
	if k.Flows > 0 && w.indexing {
		ws.indexedBy[k.First] = w
	} else {
		delete(ws.indexedBy, k.First)
	}
}

// tidy lets go of the positions, blocks and workers that are no longer needed. No pass may be running.
func (ws *workers) tidy() {
	s, now := ws.l.m.state, ws.l.now()
	if now-ws.tidiedAt < tidyEvery {
		return
	}
	ws.tidiedAt = now
	ws.oldest.Store(uint64(s.oldestPosition()))
	surplus := ws.all[ws.affordable():ws.indexers()]
	// A worker keeps the memory of its largest work. After a burst that alone could have flows refused for good.
	if !ws.l.corrections.behind && ws.l.m.cfg.Env.Memory().Short() {
		surplus = slices.DeleteFunc(slices.Clone(ws.all), func(w *worker) bool { return w == nil || now-w.startedAt < restTime })
	}
	for first, w := range ws.indexedBy {
		if k := s.block(first); k == nil || k.settled() || !w.busy && slices.Contains(surplus, w) {
			delete(ws.indexedBy, first)
		} else {
			w.usedAt = now
		}
	}
	for place, w := range ws.all {
		switch {
		case w == nil || w.busy || w == ws.l.parking.counting:
		case place > 0 && now-w.usedAt > restTime || slices.Contains(surplus, w):
			w.stop((*join.Indexes).Delete)
			ws.all[place] = nil
		case w.position.Load() < ws.oldest.Load() || w.position.Load() == ws.oldest.Load() && w.changes.Load() >= join.ManyChanges:
			w.executor.Do(w.keepUp)
		case now-w.offeredAt > countedTime && ws.cramped():
			w.executor.Do(w.rest)
		}
	}
	ws.at(0)
}
