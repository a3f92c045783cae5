package logs

import (
	"sync"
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

func TestLinesThatAProxyWritesAfterTheLastStopCountOrAreReported(t *testing.T) {
	for lines, overdue := range map[int]bool{3: false, 100: true} {
		inBubble(t, func(t *testing.T) {
			s := newScene(t)
			s.cfg.Last, s.cfg.Delay, s.cfg.Interval, s.cfg.Beat = true, 5*time.Second, time.Second, func() {}
			s.step()
			_, err := s.f.step(true)
			rig.Check(t, err)
			var proxy sync.WaitGroup
			proxy.Go(func() {
				for range lines {
					time.Sleep(4*time.Second + time.Millisecond)
					s.write(1)
				}
			})
			rig.Check(t, s.f.drain())
			proxy.Wait()
			if counts, lost := s.spooled(); !s.newest().Last || lost > 0 != overdue || !overdue && len(counts) != lines {
				t.Errorf("%d of %d lines are spooled, with %d losses, and the source has ended: %v", len(counts), lines, lost, s.newest().Last)
			}
		})
	}
}
