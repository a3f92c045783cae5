package stream

import (
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

func TestSmallQueriesAreNotChargedForEarlierLargeOnes(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // So that a pool is one list.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	var gate atomic.Pointer[chan struct{}]
	n := echo()
	n.probed = func(_ []byte, done func(api.ProbedAnswer, *api.Error)) {
		<-*gate.Load()
		done(api.ProbedAnswer{}, nil)
	}
	conn := serve(t, n, false, wire.CreditProtocol)()
	burst := func(count, size int) (refused int) {
		release := make(chan struct{})
		gate.Store(&release)
		for range count {
			_, _ = conn.Write(wire.AppendBatchFrame(nil, wire.Query, make([]byte, size)))
		}
		time.AfterFunc(300*time.Millisecond, func() { close(release) })
		for range count {
			if readNotice(t, conn).Reply.Err != nil {
				refused++
			}
		}
		<-release
		return refused
	}
	before := burst(100, 200)
	burst(30, 1<<20)
	burst(100, 200)
	burst(30, 1<<20)
	for round := range 2 {
		if after := burst(100, 200); after > 0 {
			t.Errorf("round %d: %d of 100 queries of 200 bytes were refused, and %d before the large ones", round, after, before)
		}
	}
}
