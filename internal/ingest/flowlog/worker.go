package flowlog

import (
	"cmp"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/ingest/join"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// IndexDir holds the address indexes of the logs that a node leads. Nothing in it
// outlives the process that wrote it, so a starting node deletes it.
const IndexDir = "index"

// retryAfter is the pause after a read of the log or the lease table has failed.
const retryAfter = 500 * time.Millisecond

// writeBackGap spaces the pieces in which old indexes go to the disk.
const writeBackGap = 20 * time.Millisecond

// A worker runs stage 1 for a leader, on an executor of its own. Corrections reach that
// executor a block at a time, so a live step waits for one block at most.
type worker struct {
	// hasTurn says that it has the node's BulkTurn, and waited how long it has waited for that. They belong to its executor.
	hasTurn bool
	waited  time.Duration

	l        *leader
	team     *workers
	executor platform.Executor
	indexing bool
	// These belong to the group's executor. Busy says that it has yet to finish or pass over
	// the job that it was offered at offeredAt, and loaded that it has read all leases.
	busy, loaded                 bool
	startedAt, offeredAt, usedAt time.Duration
	// position is the joiner's. It may trail every step that the log still lists, when
	// the shards had those from an earlier leader.
	position atomic.Uint64
	// changes is how many the joiner holds.
	changes atomic.Int64

	// The rest belongs to its own executor.
	reader                 entryReader
	joiner                 *join.Joiner
	fetchers               []platform.Executor
	counted, moved, parked join.Tally
	writingBack            bool
}

func newWorker(team *workers, indexing bool) *worker {
	l, env := team.l, team.l.m.cfg.Env
	dir := fmt.Sprintf("%s/%016x", IndexDir, env.Random())
	w := &worker{
		l: l, team: team, executor: env.NewExecutor("join"), indexing: indexing, startedAt: l.now(),
		reader: entryReader{group: l.m.group}, joiner: join.New(team.leases, env.FS(), dir),
	}
	w.position.Store(team.oldest.Load())
	w.joiner.OnManyChanges(w.awaitBulkTurn)
	w.joiner.CopyFrom(l.m.cfg.Template)
	return w
}

// stop ends the worker, and passes its indexes to dispose on its executor.
func (w *worker) stop(dispose func(*join.Indexes)) {
	w.executor.Do(func() {
		for _, executor := range append(w.fetchers, w.executor) {
			executor.Close()
		}
		w.endBulkTurn()
		dispose(w.joiner.Retire())
	})
}

func (w *worker) seek(v lease.Position) {
	var settled hop.Time
	if view, _ := w.l.m.cfg.Cluster.View(); view != nil {
		settled = view.SettledBefore
	}
	w.joiner.Seek(lease.Position(w.team.oldest.Load()), v, settled)
	w.joiner.CountPortsFrom(hop.Time(w.l.portsFrom.Load()))
	w.joiner.CountIPsFrom(hop.Time(w.l.ipsFrom.Load()))
	w.position.Store(uint64(v))
	if w.changes.Store(int64(w.joiner.Changes())); w.joiner.Changes() < join.ManyChanges {
		w.endBulkTurn()
	}
}

// keepUp brings a worker that has had nothing to do to the oldest position in use, so that
// it does not keep the lease table from archiving.
func (w *worker) keepUp() {
	if oldest := w.team.oldest.Load(); w.position.Load() < oldest || w.position.Load() == oldest && w.joiner.Changes() >= join.ManyChanges {
		w.seek(lease.Position(oldest))
	}
}

// rest gives back the memory that counts reuse, which is over half of a worker's.
func (w *worker) rest() {
	w.counted = join.Tally{}
	w.joiner.Rest()
}

// count hands on a job's deltas, and only then turns to the disk.
func (w *worker) count(job *countJob) {
	l, cfg, p, k := w.l, w.l.m.cfg, job.step, job.block
	var err error
	w.seek(p.At)
	notes := l.notebook.open(k)
	w.joiner.TakeNotes(notes)
	defer w.joiner.TakeNotes(nil)
	w.holding(job.held, func() {
		err = cmp.Or(w.joiner.Count(&w.counted, w.reader.block(k)), w.joiner.CountLate(&w.counted, w.reader.late(p.Late)))
	})
	l.holder.release(job.held)
	job.held = nil
	if err != nil {
		cfg.Env.Log().Warn("can't count a block yet", "log", cfg.Log, "step", p.Number, "error", err)
		w.counted = join.Tally{}
		l.after(retryAfter, func() { w.team.retry(job) })
		return
	}
	w.counted.DropBefore(p.Since)
	l.notebook.keep(k, notes)
	cfg.Counters.CountedFlows.Add(uint64(k.Flows))
	deltas := w.drain(&w.counted)
	l.post(func() { w.team.finish(job, w, deltas) })
	if w.indexing {
		w.store()
	}
}

func (w *worker) store() {
	w.joiner.Store()
	if !w.writingBack {
		w.writeBack()
	}
}

func (w *worker) writeBack() {
	if w.writingBack = w.joiner.WriteBack(); w.writingBack {
		w.executor.After(writeBackGap, w.writeBack)
	}
}

// drain empties a tally, and returns each shard's deltas, encoded.
func (w *worker) drain(t *join.Tally) [][]byte {
	cfg := w.l.m.cfg
	layout := w.l.layout()
	encoded := make([][]byte, layout.Shards())
	for shard, deltas := range t.Drain(layout) {
		encoded[shard] = hop.AppendDeltas(nil, deltas)
		for _, d := range deltas {
			cfg.Counters.Rows.Add(uint64(len(d.Rows)))
		}
	}
	return encoded
}
