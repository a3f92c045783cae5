package query

import (
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/outage"
	"github.com/leasemap/leasemap/internal/query/querytest"
)

func TestAServiceThatWasRetiredLaterIsNotGoneInAnArchivedRange(t *testing.T) {
	for released, hits := range map[int]string{1100: "true", 500: "false"} {
		n := newUnrelayed(func(at int) bool { return at%600 == 0 })
		releaseCheckout(n, released)
		n.Table.Archive(ago(released-10), 0)
		a := edgesOf(t, n, Filter{Callee: "checkout", Range: Range{To: ago(700).UTC()}})
		want(t, []bool{hasCode(a.Coverage, api.WarnNotRelayed), a.TotalUnrelayed > 0}, "[true "+hits+"]")
	}
}

// Each pool opens a connection in two windows of three, at random.
func TestGeneratedPoolsHitNobodyInTheirPausesAndAllOnceTheyHaveStopped(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 1))
		pause := 120 + 10*(outage.SilentFor+random.IntN(3))
		for _, story := range []struct {
			silent             int
			gone, failed, hits bool
		}{{silent: pause}, {silent: pause, gone: true, hits: true}, {silent: pause, failed: true}, {silent: 450 + 10*random.IntN(400), hits: true}} {
			idle := 0
			n := newUnrelayed(func(at int) bool {
				if at%30 == 20 {
					idle = 10 * random.IntN(3)
				}
				return at > story.silent && at%30 != idle
			})
			if last := relayed(n, story.silent+10, 2, "gw", "checkout"); story.failed {
				last.Fail(1)
			}
			if story.gone {
				releaseCheckout(n, story.silent)
			}
			if a := edgesOf(t, n, Filter{Callee: "checkout"}); (a.TotalUnrelayed > 0) != story.hits || !hasCode(a.Coverage, api.WarnNotRelayed) {
				t.Errorf("seed %d: %+v has %v and %v", seed, story, a.Unrelayed, a.Warnings)
			}
		}
	}
}

func releaseCheckout(n *querytest.Node, at int) {
	n.Lease(api.Event{Kind: api.Release, Time: ago(at).UTC(), Address: netip.MustParseAddr("10.0.0.1"), Workload: "w-1"})
}
