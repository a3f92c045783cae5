package client

import (
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/ingesttest"
	"github.com/leasemap/leasemap/wire"
)

func TestStraysReportNeitherLossNorBlindness(t *testing.T) {
	for _, when := range []time.Time{time.Now().Add(24 * time.Hour), epoch.Add(-240 * time.Hour)} {
		cluster := ingesttest.Start(t)
		r := newRig(t, cluster, ProbeConfig{BatchDelay: time.Hour})
		r.add(0, 10)
		check(t, r.Flush(t.Context()))
		check(t, r.SetBlind("it can't see"))
		r.Lost(1)
		check(t, r.Add(t.Context(), api.Flow{Time: when, Src: flow(0).Src, Dst: flow(0).Dst}))
		check(t, r.Flush(t.Context()))
		r.outbox.tick()
		eventually(t, "the loss is reported, though the probe was not quiet", func() bool { return r.source().Lost == 1 })
		for _, a := range cluster.State().Taken {
			if len(a.Flows) == 1 && (a.Lost > 0 || a.Blind != "") {
				t.Errorf("the stray at %v came with %+v", when, a.Header)
			}
		}
	}
}

func TestAFlowThatIsSoonDueWaitsForNoneThatIsNot(t *testing.T) {
	flows := []wire.Flow{{Time: int64(50 * time.Minute)}, {Time: int64(time.Second)}, {Time: int64(2 * time.Second)}}
	if groups, _ := setApart(slices.Clone(flows), 0, 0); len(groups) != 2 || !slices.Equal(groups[0], flows[1:]) {
		t.Errorf("got %v", groups)
	}
}
