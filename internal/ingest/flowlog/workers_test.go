package flowlog

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/piece"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/ingest/join"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/wire"
)

// A busyLog gets a flow every 100 ms, and its disk takes writeTime over each index. The flows'
// address belongs to the service whose id is the lease position.
type busyLog struct {
	*takeover
	view      control.View
	writeTime time.Duration
	// loadTime is how long a new worker takes to read all leases.
	loadTime time.Duration
	// load is how many of its four cores the process uses. Without it, each worker uses most of one.
	load       float64
	cpu, cpuAt time.Duration
	// running is the worker's executor that is running now, and workers how many are open.
	running *busyExecutor
	workers int
	// Of the flows that were sent, the shard has counts by caller. At most worstLag were missing.
	sent, worstLag int64
	counts         map[hop.ServiceID]int64
	paused         bool
	// hadBefore is the shard's last step from an earlier leader.
	hadBefore uint64
}

// A busyExecutor takes no further work until it is free.
type busyExecutor struct {
	platform.Executor
	log   *busyLog
	free  time.Duration
	queue []func()
}

func (l *busyExecutor) Do(f func()) {
	l.queue = append(l.queue, f)
	if len(l.queue) == 1 {
		l.Executor.Do(l.runNext)
	}
}

func (l *busyExecutor) runNext() {
	if wait := l.free - l.log.Uptime(); wait > 0 {
		l.After(wait, l.runNext)
		return
	}
	l.log.running = l
	l.queue[0]()
	l.queue = l.queue[1:]
	if len(l.queue) > 0 {
		l.Executor.Do(l.runNext)
	}
}

func (l *busyExecutor) Close() {
	l.log.workers--
	l.Executor.Close()
}

type busyFS struct {
	platform.FS
	log *busyLog
}

type busyFile struct {
	platform.File
	log *busyLog
}

func (fs busyFS) Create(name string) (platform.File, error) {
	f, err := fs.FS.Create(name)
	return busyFile{f, fs.log}, err
}

func (f busyFile) WriteAt(data []byte, at int64) (int, error) {
	f.log.running.free = f.log.Uptime() + f.log.writeTime
	return f.File.WriteAt(data, at)
}

func startBusyLog(t *testing.T, writeTime time.Duration) *busyLog {
	b := &busyLog{takeover: &takeover{T: t, world: sim.NewWorld(1), entries: [][]byte{nil}}, writeTime: writeTime, counts: map[hop.ServiceID]int64{}}
	b.view = control.View{Position: 1, Active: []bool{true}, Layout: hop.NewLayout(1), LayoutBefore: hop.Forever}
	b.Env, _ = b.world.Node("a").Boot()
	b.executor = b.Env.NewExecutor("log")
	b.machine = New(b, Config{Env: b, Cluster: b, FoundingLogs: 1, FoundingShards: 1, Counters: new(Counters)})
	b.executor.Do(func() { b.machine.Lead(true) })
	b.executor.Do(b.send)
	return b
}

func (b *busyLog) send() {
	b.executor.After(100*time.Millisecond, b.send)
	if b.paused {
		return
	}
	b.sent++
	data := new(wire.Encoder).Append(nil, batch("a", uint64(b.sent)), []wire.Flow{{Time: int64(at(0))}})
	entry := withBatch(make([]byte, batchesAt), data)
	stampBatches(entry, at(0))
	b.commit(entry)
	lag := b.sent
	for _, flows := range b.counts {
		lag -= flows
	}
	b.worstLag = max(b.worstLag, lag)
}

func (b *busyLog) NewExecutor(name string) platform.Executor {
	if name != "join" {
		return b.Env.NewExecutor(name)
	}
	b.workers++
	return &busyExecutor{Executor: b.Env.NewExecutor(name), log: b}
}

func (b *busyLog) CPU() time.Duration {
	b.cpu += time.Duration(cmp.Or(b.load, 0.85*float64(b.workers)) * float64(b.Uptime()-b.cpuAt))
	b.cpuAt = b.Uptime()
	return b.cpu
}

func (b *busyLog) FS() platform.FS                    { return busyFS{b.Env.FS(), b} }
func (b *busyLog) View() (*control.View, join.Leases) { return &b.view, b }
func (b *busyLog) Changed(u, v lease.Position) bool   { return u < v }

func (b *busyLog) SoleLeases(lease.Position) iter.Seq2[address.Address, lease.Span] {
	b.running.free = b.Uptime() + b.loadTime
	return func(func(address.Address, lease.Span) bool) {}
}

func (b *busyLog) EachChange(u, v lease.Position) iter.Seq[lease.Change] {
	var dst []lease.Change
	for at := u + 1; at <= v; at++ {
		dst = append(dst, lease.Change{At: at, Until: hop.Forever})
	}
	return slices.Values(dst)
}

func (b *busyLog) Spans(dst []lease.Span, _ address.Address, v lease.Position, from, _ hop.Time) ([]lease.Span, error) {
	return append(dst, lease.Span{From: from, Party: hop.NewParty(hop.ServiceID(v), hop.Plain)}), nil
}

func (b *busyLog) SubmitToShard(_ int, entry []byte, done func([]byte, error)) {
	for data := range piece.Unbundle(entry) {
		var step hop.Step
		if err := step.Decode(data); err == nil && step.Number <= b.hadBefore {
			continue
		} else if err != nil || step.Number != b.applied+1 {
			b.Fatalf("step %d follows step %d: %v", step.Number, b.applied, err)
		}
		b.applied++
		for _, d := range step.Deltas {
			for _, r := range d.Rows {
				b.counts[r.Key.Caller().Service()] += r.Flows
			}
		}
	}
	done(binary.LittleEndian.AppendUint64(nil, b.applied), nil)
}

// recover heals the disk, and sends a late lease that settles everything. All flows must
// move to it, and the further workers must stop.
func (b *busyLog) recover() {
	b.Helper()
	b.writeTime, b.paused = 0, true
	b.view.Position, b.view.FixedBefore = 2, at(10)
	b.world.Run(2 * time.Minute)
	if b.counts[1] != 0 || b.counts[2] != b.sent || b.workers != 1 {
		b.Errorf("of %d flows the shard has %v, and there are %d workers", b.sent, b.counts, b.workers)
	}
}

func TestNoWorkerStartsWhileAnotherReadsAllLeases(t *testing.T) {
	b := startBusyLog(t, 0)
	b.loadTime = 5 * time.Second
	if b.world.Run(4 * time.Second); b.workers != 1 {
		t.Errorf("there are %d workers", b.workers)
	}
	b.world.Run(time.Minute)
	b.recover()
}

func TestCountsSpreadOverLanesOnlyWhenTheyWait(t *testing.T) {
	for _, c := range []struct {
		name      string
		writeTime time.Duration
		load      float64
		workers   int
	}{
		{"one worker keeps up", 100 * time.Millisecond, 0, 1},
		{"one is too slow", 350 * time.Millisecond, 0, 2},
		{"one is too slow, and a core is free", 350 * time.Millisecond, 2, 2},
		{"the disk stalls", time.Minute, 0, 5},
		{"the disk stalls, and the process idles", time.Minute, 0.1, 2},
		{"the disk stalls, and every core is busy", time.Minute, 3.9, 2},
	} {
		t.Run(c.name, func(t *testing.T) {
			b := startBusyLog(t, c.writeTime)
			b.load = c.load
			b.world.Run(30 * time.Second)
			if b.workers != c.workers || b.worstLag > 15 {
				t.Errorf("%d workers, want %d, fell %d flows behind", b.workers, c.workers, b.worstLag)
			}
			b.recover()
		})
	}
}

// A new leader has no index, and one worker would take as long to make them as counting took.
func TestBlocksWithoutAnIndexAreSharedAmongWorkers(t *testing.T) {
	b := startBusyLog(t, 0)
	b.paused = true
	b.world.Run(time.Second)
	c := &b.machine.leader.Load().corrections
	blocks := func(first uint64, flows int64) (list []block) {
		for i := range uint64(8) {
			list = append(list, block{First: first + i, Flows: flows})
		}
		return list
	}
	if parts := c.share(blocks(10, 1000), mark{}); len(parts) != 1 || b.workers != 1 {
		t.Errorf("a few flows are shared among %d workers", len(parts))
	}
	parts := c.share(blocks(20, 20_000_000), mark{})
	if len(parts) != 4 || parts[0].left() != 2 {
		t.Fatalf("many flows are shared among %d workers, and the first has %d blocks", len(parts), parts[0].left())
	}
	if again := c.share(parts[1].others, mark{}); len(again) != 1 || again[0].w != parts[1].w {
		t.Error("blocks did not go back to the worker that indexed them")
	}
}

func TestBlocksSpreadWhileHeavyPassesRecur(t *testing.T) {
	b := startBusyLog(t, 0)
	b.world.Run(time.Minute)
	c := &b.machine.leader.Load().corrections
	burst := func() {
		c.running, c.work = 1, 0
		c.finish(&pass{work: 5 * workerShare / 2}, true)
		b.world.Run(6 * time.Second)
	}
	if burst(); b.workers != 1 {
		t.Errorf("one burst left %d workers", b.workers)
	}
	if burst(); b.workers != 3 {
		t.Errorf("two bursts left %d workers, not 3", b.workers)
	}
	b.recover()
}

// After an hour's outage, each of eleven workers on one node held a million changes.
func TestABacklogOfLeasesLeavesFewWorkers(t *testing.T) {
	b := startBusyLog(t, time.Minute)
	b.world.Run(30 * time.Second)
	team := b.machine.leader.Load().workers
	b.writeTime = 0
	b.world.Run(time.Minute)
	if b.workers < 4 {
		t.Fatalf("the stall left only %d workers with indexes", b.workers)
	}
	team.all[0].changes.Store(maxChanges)
	team.tidiedAt = 0
	if team.tidy(); slices.ContainsFunc(team.all[leastWorkers:], func(w *worker) bool { return w != nil }) {
		t.Errorf("the workers are %v", team.all)
	}
	b.recover()
}

func TestWorkersStartAfreshWhileMemoryIsShort(t *testing.T) {
	b := startBusyLog(t, 0)
	b.world.Run(time.Minute)
	team := b.machine.leader.Load().workers
	first := team.all[0]
	b.world.Node("a").SetMemory(platform.Memory{Used: 1, Limit: 1})
	if b.world.Run(restTime / 2); team.all[0] == first || b.workers != 1 {
		t.Errorf("there are %d workers, and the first is as it was: %v", b.workers, team.all[0] == first)
	}
	b.recover()
}

// With 800 MB, a second worker's copy of the leases killed nodes, and a backlog kept the first from correcting.
func TestASmallNodeHasOneWorkerWhoseCorrectionsGoBeforeBacklogs(t *testing.T) {
	b := startBusyLog(t, time.Minute)
	b.world.Node("a").SetMemory(platform.Memory{Used: 1, Limit: 500 << 20})
	if b.world.Run(30 * time.Second); b.workers != 1 {
		t.Errorf("a stall started %d workers", b.workers)
	}
	b.writeTime = 0
	b.world.Run(time.Minute)
	l := b.machine.leader.Load()
	for _, behind := range []bool{false, true} {
		l.corrections.behind, l.corrections.behindSince = behind, 0
		a := admission{conditions: l.conditions(&b.view)}
		if room := a.room(); room.Live <= 0 || (room.Backlog == 0) != behind {
			t.Errorf("with corrections behind: %v, the room is %+v", behind, room)
		}
	}
	b.recover()
}

// loseLead has the log follow for a while, and returns the files of indexes that it then has.
func (b *busyLog) loseLead(away time.Duration) (files []string) {
	b.paused = true
	b.world.Run(time.Second)
	b.executor.Do(func() { b.machine.Lead(false) })
	b.world.Run(away)
	b.hadBefore = b.applied
	b.hadBefore = b.applied
	files, _ = b.FS().List(IndexDir)
	return files
}

func TestAFormerLeaderThatReturnsSoonHasItsIndexes(t *testing.T) {
	b := startBusyLog(t, 0)
	b.world.Run(20 * time.Second)
	b.loseLead(10 * time.Second)
	b.executor.Do(func() { b.machine.Lead(true) })
	b.world.Run(time.Second)
	team := b.machine.leader.Load().workers
	for _, k := range b.machine.state.Blocks {
		if w := team.indexedBy[k.First]; w == nil || !w.joiner.Indexed(join.Block{ID: k.First}) {
			t.Fatalf("block %d has no index", k.First)
		}
	}
	b.recover()
}

func TestAFormerLeadersIndexesAreDeletedInTheEnd(t *testing.T) {
	for name, end := range map[string]func(*busyLog){
		"time":   func(b *busyLog) { b.world.Run(formerTime) },
		"memory": func(b *busyLog) { b.world.Node("a").SetMemory(platform.Memory{Used: 1, Limit: 1}) },
		"close":  func(b *busyLog) { b.executor.Do(b.machine.Close) },
	} {
		b := startBusyLog(t, 0)
		b.world.Run(5 * time.Second)
		if len(b.loseLead(5*time.Second)) == 0 {
			t.Fatal("none was kept")
		}
		end(b)
		b.world.Run(2 * time.Second)
		if files, _ := b.FS().List(IndexDir); len(files) > 0 {
			t.Errorf("after %s, %q are left", name, files)
		}
	}
}

// Passes are heavy while their indexes are not in the page cache, and each further worker takes more of that.
func TestANodeWithHalfItsMemoryInUseGivesNewBlocksToTwoWorkers(t *testing.T) {
	b := startBusyLog(t, 0)
	b.world.Node("a").SetMemory(platform.Memory{Used: 1800 << 20, Limit: 3200 << 20})
	b.world.Run(time.Minute)
	c := &b.machine.leader.Load().corrections
	for range 3 {
		c.running, c.work = 1, 0
		c.finish(&pass{work: 5 * workerShare}, true)
		b.world.Run(6 * time.Second)
	}
	if b.workers != leastWorkers {
		t.Errorf("heavy passes left %d workers", b.workers)
	}
	b.recover()
}
