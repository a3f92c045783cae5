package flowlog

import (
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/wire"
)

// withShardDown returns a log with three shards, of which shard 1 takes no step.
func withShardDown(t *testing.T) *widening {
	w := startWidening(t)
	w.view.Layout = hop.NewLayout(3)
	w.machine.cfg.FoundingShards = 3
	w.leadFor(time.Second)
	return w
}

// feed offers a batch of one flow each second, and returns how many were saved.
func (w *widening) feed(from, seconds int) (saved int) {
	for seq := from; seq < from+seconds; seq++ {
		data := new(wire.Encoder).Append(nil, batch("a", uint64(seq)), []wire.Flow{{Time: int64(at(20))}})
		b, _ := wire.Parse(data)
		w.machine.Ingest(data, &b, wire.Slot("a"), false, func(r wire.Reply, err error) {
			if err == nil && r.Err == nil {
				saved++
			}
		})
		w.world.Run(time.Second)
	}
	return saved
}

// flows returns how many all shards have counted.
func (w *widening) flows() (flows int64) {
	for _, steps := range w.steps {
		for _, step := range steps {
			for _, d := range step.Deltas {
				for _, row := range d.Rows {
					flows += row.Flows
				}
			}
		}
	}
	return flows
}

func TestShardThatLagsHoldsUpNeitherIngestNorTheOthers(t *testing.T) {
	w := withShardDown(t)
	if saved := w.feed(1, 300); saved != 300 || len(w.steps[0]) < 300 || len(w.steps[1]) > 0 {
		t.Fatalf("%d batches were saved, and shards have %d and %d steps", saved, len(w.steps[0]), len(w.steps[1]))
	}

	// A new leader leaves the lagging shard's steps uncounted until it asks for them.
	counted := w.machine.cfg.Counters.CountedFlows.Load()
	w.leadFor(time.Second)
	saved := w.feed(301, 5)
	counted = w.machine.cfg.Counters.CountedFlows.Load() - counted
	if last := w.machine.state.lastStep().Number; saved != 5 || counted > 5+2*countAhead || uint64(len(w.steps[0])) < last-1 {
		t.Fatalf("the new leader saved %d batches, counted %d flows, and sent %d of %d steps", saved, counted, len(w.steps[0]), last)
	}

	w.down = -1
	w.world.Run(10 * time.Second)
	d := &w.machine.leader.Load().delivery
	if len(w.steps[1]) != len(w.steps[0]) || w.flows() != 305 || len(d.queue) == 0 && d.bytes != 0 {
		t.Errorf("shards have %d and %d steps and %d flows, and the log holds %d bytes", len(w.steps[0]), len(w.steps[1]), w.flows(), d.bytes)
	}
}

func TestStepsThatWaitForAShardAreBounded(t *testing.T) {
	w := withShardDown(t)
	w.world.Run((maxPending + 100) * idleStep)
	if saved, pending := w.feed(1, 1), len(w.machine.state.Pending); saved > 0 || pending > maxPending {
		t.Fatalf("%d batches were saved with %d steps waiting", saved, pending)
	}
	w.down = -1
	w.world.Run(10 * time.Second)
	if w.feed(1, 1) != 1 {
		t.Error("ingest refuses although the shard has caught up")
	}
}

func TestIngestRefusesWhileMostShardsLag(t *testing.T) {
	w := withShardDown(t)
	w.delay = time.Minute
	if saved := w.feed(1, 20); saved > 8 {
		t.Errorf("%d batches were saved", saved)
	}
}
