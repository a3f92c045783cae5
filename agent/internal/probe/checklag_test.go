package probe

import (
	"context"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

// A lossyCluster loses some queries and some answers.
type lossyCluster struct {
	fakeCluster
	random *rand.Rand
	lag    time.Duration
	// noticed is the end of the last notice that it has stored.
	noticed int64
}

func (c *lossyCluster) Probed(ctx context.Context, q *wire.ProbedQuery) (api.ProbedAnswer, error) {
	fate := c.random.IntN(8)
	if fate > 0 {
		parsed, _ := wire.ParseProbedQuery(q.Append(nil))
		c.lag, c.noticed = parsed.CheckLag, max(c.noticed, q.MissedUntil)
	}
	if fate < 2 {
		return away.Probed(ctx, q)
	}
	return c.fakeCluster.Probed(ctx, q)
}

func TestNoWindowMayCloseBeforeItsNoticeInAFleetOfAnySize(t *testing.T) {
	for seed := range uint64(50) {
		synctest.Test(t, func(t *testing.T) {
			a, c := settledAudit(), &lossyCluster{random: rand.New(rand.NewPCG(seed, 0))}
			var progress, missed time.Time
			check := func() {
				if past := progress.Add(-c.lag).Sub(missed); past > 0 && c.noticed <= missed.UnixNano() {
					t.Fatalf("seed %d: windows may close %v past a call that has no notice", seed, past)
				}
			}
			for range 100 {
				if c.random.IntN(5) == 0 {
					c.every = time.Duration(c.random.IntN(9)) * 10 * time.Second
				}
				if missed.IsZero() || c.noticed > missed.UnixNano() {
					missed = time.Now()
					a.assumeAt(hasProbe, "10.0.0.7", missed)
				}
				time.Sleep(time.Duration(1+c.random.IntN(80)) * time.Second)
				if next := a.checkedBefore(time.Now()); next.After(progress) {
					progress = next
				}
				check()
				_ = a.ask(t.Context(), c, false)
				check()
			}
			if a.finish(t.Context(), c) == nil && c.lag != 0 {
				t.Errorf("seed %d: it has checked all, and its lag is %v", seed, c.lag)
			}
		})
	}
}
