package httpapi

import (
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/platform"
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

func TestHeavyQuestionIsRefusedWhileMemoryIsShort(t *testing.T) {
	g, used := newGate(1, 0, 0), int64(90)
	g.memory = func() platform.Memory { return platform.Memory{Used: used, Limit: 100} }
	for _, want := range []int{http.StatusTooManyRequests, http.StatusOK} {
		if got := g.pass(func() reply { return answer("") }); got.status != want {
			t.Errorf("with %d used the status is %d", used, got.status)
		}
		used = 50
	}
}
