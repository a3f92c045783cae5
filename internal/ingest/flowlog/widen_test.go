package flowlog

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/piece"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/ingest/join"
	"github.com/leasemap/leasemap/internal/leases/control"
)

// A widening is an idle log whose cluster may add shards.
type widening struct {
	*takeover
	view control.View
	// steps has those that each shard applied, and down is a shard that takes none.
	steps [3][]hop.Step
	down  int
	// delay is how long a shard takes to answer.
	delay time.Duration
}

func (w *widening) View() (*control.View, join.Leases) { return &w.view, w }

func (w *widening) SubmitToShard(shard int, entry []byte, done func([]byte, error)) {
	var last uint64
	if n := len(w.steps[shard]); n > 0 {
		last = w.steps[shard][n-1].Number
	}
	for data := range piece.Unbundle(entry) {
		var step hop.Step
		if err := step.Decode(data); err != nil || shard == w.down {
			done(nil, hop.ErrMalformed)
			return
		}
		if step.Number == last+1 || step.First && last == 0 {
			w.steps[shard], last = append(w.steps[shard], step), step.Number
		}
	}
	w.executor.After(w.delay, func() { done(binary.LittleEndian.AppendUint64(nil, last), nil) })
}

func startWidening(t *testing.T) *widening {
	w := &widening{takeover: &takeover{T: t, world: sim.NewWorld(1), entries: [][]byte{nil}}, down: 1}
	w.view = control.View{Position: 1, Active: []bool{true}, Layout: hop.NewLayout(1), LayoutBefore: hop.Forever}
	w.Env, _ = w.world.Node("a").Boot()
	w.executor = w.Env.NewExecutor("log")
	w.machine = New(w, Config{Env: w.Env, Cluster: w, FoundingLogs: 1, FoundingShards: 1, Counters: new(Counters)})
	return w
}

func (w *widening) leadFor(d time.Duration) {
	w.executor.Do(func() { w.machine.Lead(true) })
	w.world.Run(d)
}

func TestShardThatIsSlowToAnswerDoesNotFallBehindForGood(t *testing.T) {
	w := startWidening(t)
	w.delay = 3 * idleStep / 2
	w.leadFor(time.Minute)
	if refusal := w.machine.leader.Load().conditions(&w.view).stopped; refusal != nil || len(w.steps[0]) < 55 {
		t.Errorf("the shard has %d steps, and ingest says %v", len(w.steps[0]), refusal)
	}
}

// Parts of an answer add up only if their last moves are the same. Without lease changes
// a new shard would never agree with the others, so its first step must be a move in all.
func TestAddedShardStartsAtAMoveEvenIfTheLeaderChangesFirst(t *testing.T) {
	w := startWidening(t)
	w.leadFor(3 * time.Second)
	before := len(w.steps[0])
	w.view.Layout = append(w.view.Layout, hop.Era{From: 1 << 40, Shards: 2})
	w.world.Run(3 * time.Second)
	w.down = -1
	w.leadFor(3 * time.Second)

	old, added := w.steps[0][before:], w.steps[1]
	if before == 0 || len(added) < 3 || len(added) != len(old) {
		t.Fatalf("after %d steps, the old shard got %d and the new one %d", before, len(old), len(added))
	}
	if a, b := old[0], added[0]; a.Number != b.Number || !a.Move || !b.Move || len(b.Layout) != 2 {
		t.Errorf("the new shard starts at %+v, where the old one has %+v", b, a)
	}
}
