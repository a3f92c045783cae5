package flowlog

import (
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/wire"
)

// The log's worker takes two seconds over a count, so nothing is counted during the test.
func TestABatchIsChargedForItsWindowsUntilItIsCounted(t *testing.T) {
	for gap, want := range map[time.Duration]int{time.Microsecond: 15, hop.WindowLength: 9} {
		c, taken := takeOver(t), 0
		c.world.Run(tickEvery)
		for seq := range uint64(15) {
			data := spaced(batch("b", seq+1), at(10).Add(-100_000*gap), 100_000, gap)
			b, _ := wire.Parse(data)
			c.machine.Ingest(data, &b, wire.Slot("b"), false, func(r wire.Reply, err error) {
				if r.Err == nil && err == nil {
					taken++
				}
			})
			c.world.Run(tickEvery)
		}
		if taken != want {
			t.Errorf("%d batches were taken with flows %v apart, want %d", taken, gap, want)
		}
	}
}
