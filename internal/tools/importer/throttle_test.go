package importer

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/leasemap/leasemap/client"
)

func TestAnImportSendsOneBatchAtATimeUntilTheyAreQuick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var th throttle
		for _, spell := range []struct {
			takes          time.Duration
			attempts, want int
		}{{2 * time.Second, 1, 1}, {time.Millisecond, 1, inFlight}, {time.Minute, 2, 1}} {
			var lanes sync.WaitGroup
			var flying atomic.Int64
			for range 100 {
				lanes.Go(func() {
					th.send(func() client.Outcome {
						flying.Add(1)
						defer flying.Add(-1)
						time.Sleep(spell.takes)
						return client.Outcome{Attempts: spell.attempts}
					})
				})
			}
			time.Sleep(6*spell.takes + spell.takes/2)
			if got := int(flying.Load()); got != spell.want {
				t.Errorf("%+v: %d are in flight", spell, got)
			}
			lanes.Wait()
		}
	})
}
