package flowlog

import (
	"fmt"
	"time"

	"github.com/leasemap/leasemap/internal/hop"
	"github.com/leasemap/leasemap/internal/join"
	"github.com/leasemap/leasemap/internal/lease"
	"github.com/leasemap/leasemap/internal/platform"
)

// IndexDir holds the address indexes of the logs that a node leads. Nothing in it
// outlives the process that wrote it, so a starting node deletes it.
const IndexDir = "index"

// retryAfter is the pause after a read of the log or the lease table has failed.
const retryAfter = 500 * time.Millisecond

// A worker runs stage 1 for a leader, on a lane of its own. Corrections reach that
// lane a block at a time, so a live step waits for one block at most.
type worker struct {
	l      *leader
	lane   platform.Lane
	dir    string
	reader entryReader
	joiner *join.Joiner
	tally  join.Tally
}

func newWorker(l *leader, leases join.Leases) *worker {
	env := l.m.cfg.Env
	dir := fmt.Sprintf("%s/%016x", IndexDir, env.Random())
	return &worker{l: l, lane: env.NewLane("join"), dir: dir, reader: entryReader{group: l.m.group}, joiner: join.New(leases, env.FS(), dir)}
}

func (w *worker) stop() {
	w.lane.Do(func() {
		w.lane.Close()
		w.joiner.Close()
		_ = w.l.m.cfg.Env.FS().Remove(w.dir)
	})
}

// A stepJob is a step with copies of its blocks, or with its deltas if they are known.
type stepJob struct {
	step
	blocks map[uint64]block
	deltas [][]hop.Delta
}

func (w *worker) seek(v lease.Position) {
	var settled hop.Time
	if view, _ := w.l.m.cfg.Cluster.View(); view != nil {
		settled = view.SettledBefore
	}
	w.joiner.Seek(v, settled)
}

func (w *worker) workOut(job stepJob) {
	cfg := w.l.m.cfg
	if job.deltas == nil {
		err := w.tallyStep(job)
		deltas := w.tally.Drain(cfg.Shards)
		if err != nil {
			cfg.Env.Log().Warn("can't work out a step yet", "log", cfg.Log, "step", job.Number, "error", err)
			w.lane.After(retryAfter, func() { w.workOut(job) })
			return
		}
		job.deltas = deltas
	}
	parts := make([][]byte, cfg.Shards)
	for shard, deltas := range job.deltas {
		part := hop.Step{Log: w.l.m.number, Number: job.Number, AsOf: job.AsOf, Settled: job.Settled, Closed: job.Closed, Deltas: deltas}
		parts[shard] = part.Append(nil)
		for _, d := range deltas {
			cfg.Counters.Rows.Add(uint64(len(d.Rows)))
		}
	}
	w.l.post(func() { w.l.delivery.ready(job.Number, parts) })
}

func (w *worker) tallyStep(job stepJob) error {
	w.seek(job.At)
	for _, b := range job.Moves {
		if err := w.joiner.Move(&w.tally, w.reader.forJoin(job.blocks[b.First]), b.Position); err != nil {
			return err
		}
	}
	if job.Count == 0 {
		return nil
	}
	k := job.blocks[job.Count]
	w.l.m.cfg.Counters.CountedFlows.Add(uint64(k.Flows))
	return w.joiner.Count(&w.tally, w.reader.forJoin(k))
}
