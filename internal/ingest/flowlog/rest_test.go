package flowlog

import (
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/leases/control"
)

func TestAStarvingLogRestsFromItsNodesStartUntilAWatermarkMoves(t *testing.T) {
	world := sim.NewWorld(1)
	env, _ := world.Node("a").Boot()
	l := &leader{m: &Machine{cfg: Config{Env: env, Starving: func() bool { return true }}, state: newIncident(t, 0).state}}
	mark := hop.At(sim.Start)
	view := &control.View{FixedBefore: mark, SettledBefore: mark, CloseBefore: mark, FinalBefore: mark}
	if world.Run(time.Second); !l.rests(view) {
		t.Error("it writes after a restart")
	}
	view.FixedBefore, view.SettledBefore = mark.Add(time.Minute), mark.Add(time.Minute)
	if l.rests(view) {
		t.Error("it does not close what has settled")
	}
	if world.Run(restAfter + time.Second); !l.rests(view) {
		t.Error("it goes on writing")
	}
}
