package httpapi

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestABurstOfHeavyQuestionsWorksHalfTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, began := newGate(1, 8, time.Minute), time.Now()
		g.maxRest = time.Second
		var askers sync.WaitGroup
		for range 5 {
			askers.Go(func() {
				g.pass(func() reply {
					time.Sleep(100 * time.Millisecond)
					return reply{}
				})
			})
		}
		if askers.Wait(); time.Since(began) != 900*time.Millisecond || len(g.slots) != 0 {
			t.Fatalf("five turns of 100 ms took %v, and left %d slots taken", time.Since(began), len(g.slots))
		}
	})
}
