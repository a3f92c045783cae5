package ledger

import (
	"context"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
)

func TestSourceKeepsWatchWhileTheMapIsAway(t *testing.T) {
	// The client gives up at once on the first, and keeps trying on the second.
	for _, code := range []api.Code{api.CodeForbidden, api.CodeUnavailable} {
		b, db, cache := newBench(t), holder("db"), holder("cache")
		b.see(10, db)
		b.refuse(code, func(api.LeaseRequest) bool { return true })
		var now atomic.Int64
		now.Store(10)
		ctx, cancel := context.WithCancel(t.Context())
		done := make(chan error)
		b.Interval = time.Millisecond
		go func() {
			done <- Run(ctx, b.Config, func() (Snapshot, error) {
				n := now.Add(1)
				s := Snapshot{Known: second(float64(n)), Taken: second(float64(n)), Holders: []*Holder{db}}
				if 20 <= n && n <= 30 {
					s.Holders[0] = cache
				}
				return s, nil
			})
		}()
		rig.Eventually(t, func() error { return rig.Unless(now.Load() > 60, "no snapshots are taken") })
		b.Answer(nil)
		rig.Eventually(t, func() error { return rig.Unless(b.Progress().After(second(50)), "no progress is stated") })
		cancel()
		rig.Check(t, <-done)
		b.want("db", 18, 31)
		b.want("cache", 20, 29)
		b.wantNoneLate()
	}
}

func TestWhatWasSeenInAnOutageOutlastsACrash(t *testing.T) {
	b, db := newBench(t), holder("db")
	b.see(10, db)
	b.watch(20, holder("cache"))
	b.watch(30, holder("cache"))
	b.watch(31, db)
	b.restart()
	b.see(100, db)
	b.want("cache", 20, 29)
	b.wantNoneLate()
}

func TestOutageDoesNotHideAnEarlierCopyOfTheDirectory(t *testing.T) {
	b, db := newBench(t), holder("db").at("10.0.0.8", Assigned).started(0)
	b.see(100, db, holder("gone"))
	earlier := t.TempDir()
	rig.Check(t, os.CopyFS(earlier, os.DirFS(b.Dir)))
	b.see(120, db, holder("job").started(110))
	b.Dir = earlier
	b.restart()
	b.watch(200, db)
	b.restart()
	b.see(201, db)
	b.wantListed("db")
}

// watch has the source take a snapshot that it can't send.
func (b *bench) watch(n float64, holders ...*Holder) {
	b.source.look = func() (Snapshot, error) {
		return Snapshot{Known: second(n), Taken: second(n), Holders: holders}, nil
	}
	b.source.keepWatch()
}
