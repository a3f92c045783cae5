package logs

import (
	"testing"
	"time"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/wire"
)

func TestAStopEndsTheSourceOnlyIfItIsCalledTheLast(t *testing.T) {
	for _, last := range []bool{false, true} {
		s := newScene(t)
		s.cfg.Last, s.cfg.Delay = last, time.Minute
		s.step()
		s.write(3)
		for more := true; more; {
			var err error
			more, err = s.f.step(true)
			rig.Check(t, err)
		}

		batches, err := s.f.spool.Waiting()
		rig.Check(t, err)
		final, err := wire.Parse(batches[len(batches)-1])
		rig.Check(t, err)
		if counts, _ := s.spooled(); final.Last != last || len(counts) != 3 {
			t.Errorf("with Last %v, a stop spooled %d lines, and ended the source: %v", last, len(counts), final.Last)
		}
		s.crash()
		s.write(2)
		s.want(5, false)
	}
}
