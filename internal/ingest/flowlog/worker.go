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

// A worker runs stage 1 for a leader, on a lane of its own. Corrections reach that
// lane a block at a time, so a live step waits for one block at most.
type worker struct {
	l           *leader
	lane        platform.Lane
	dir         string
	reader      entryReader
	joiner      *join.Joiner
	fetchers    []platform.Lane
	tally       join.Tally
	writingBack bool
	// position is the joiner's. It may trail every step that the log still lists, when
	// the shards had those from an earlier leader.
	position atomic.Uint64
	// oldest is no later than any position that a block is still to be moved from. It
	// rises only between passes.
	oldest atomic.Uint64
}

func newWorker(l *leader, leases join.Leases) *worker {
	env := l.m.cfg.Env
	dir := fmt.Sprintf("%s/%016x", IndexDir, env.Random())
	w := &worker{l: l, lane: env.NewLane("join"), dir: dir, reader: entryReader{group: l.m.group}, joiner: join.New(leases, env.FS(), dir)}
	w.oldest.Store(uint64(l.m.state.oldestPosition()))
	w.position.Store(w.oldest.Load())
	return w
}

func (w *worker) stop() {
	w.lane.Do(func() {
		for _, lane := range append(w.fetchers, w.lane) {
			lane.Close()
		}
		w.joiner.Close()
		_ = w.l.m.cfg.Env.FS().Remove(w.dir)
	})
}

func (w *worker) seek(v lease.Position) {
	var settled hop.Time
	if view, _ := w.l.m.cfg.Cluster.View(); view != nil {
		settled = view.SettledBefore
	}
	w.joiner.Seek(lease.Position(w.oldest.Load()), v, settled)
	w.position.Store(uint64(v))
}

// count works out the deltas of a count, whose block is k unless it has none.
func (w *worker) count(p step, k block) {
	cfg := w.l.m.cfg
	w.seek(p.At)
	err := cmp.Or(w.joiner.Count(&w.tally, w.reader.block(k)), w.joiner.CountLate(&w.tally, w.reader.late(p.Late)))
	if err != nil {
		cfg.Env.Log().Warn("can't count a block yet", "log", cfg.Log, "step", p.Number, "error", err)
		w.tally = join.Tally{}
		w.l.after(retryAfter, func() {
			if w.l.delivery.find(p.Number) != nil { // Otherwise its entries may be gone.
				w.lane.Do(func() { w.count(p, k) })
			}
		})
		return
	}
	cfg.Counters.CountedFlows.Add(uint64(k.Flows))
	deltas := w.drain(&w.tally)
	w.l.post(func() { w.l.delivery.ready(p.Number, deltas) })
	if !w.writingBack {
		w.writeBack()
	}
}

func (w *worker) writeBack() {
	if w.writingBack = w.joiner.WriteBack(); w.writingBack {
		w.lane.After(writeBackGap, w.writeBack)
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
