package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

// To the nodes, that is the same as if their own clocks were all behind.
func TestAnswersAreStaleWhileEveryProbesClockIsAhead(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	c, seq := startCluster(t), uint64(0)
	for _, ahead := range [][2]time.Duration{{30 * time.Second, 0}, {30 * time.Second, 30 * time.Second}, {0, 30 * time.Second}} {
		eventually(t, func() error {
			seq++
			for i, by := range ahead {
				ok[api.FlowResponse](c, "/v1/flows", api.FlowRequest{Source: fmt.Sprint("probe-", i), Run: "r", Seq: seq, CompleteBefore: time.Now(), Clock: time.Now().Add(by)})
			}
			a := ok[api.EdgesAnswer](c, "/v1/edges", nil)
			if blamed := a.Stale && !a.Partial && len(a.Warnings) > 0 && a.Warnings[0].Message[:11] == "Every probe"; ahead[0] == ahead[1] && !blamed || ahead[0] != ahead[1] && a.Stale {
				return fmt.Errorf("with clocks ahead by %v, the answer has %+v", ahead, a.Coverage)
			}
			return nil
		})
	}
}
