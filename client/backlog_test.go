package client

import (
	"testing"

	"github.com/leasemap/leasemap/internal/testkit/ingesttest"
)

func TestWithNoProgressStatedANewRunWaitsForTheSpoolOfEarlierOnes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		cluster := ingesttest.Start(t)
		cluster.Inject(down)
		c, cfg := connect(t, Config{Nodes: cluster.Nodes}), ProbeConfig{Source: "probe", SpoolDir: t.TempDir(), BatchFlows: 1}
		for life := range 3 {
			probe, err := c.NewProbe(cfg)
			check(t, err)
			for i := range 6 {
				check(t, probe.Add(t.Context(), flow(6*life+i)))
			}
			if life < 2 {
				check(t, probe.Stop())
				continue
			}
			cluster.Inject(randomFaults(seed))
			check(t, probe.Close(t.Context()))
		}
		flows := cluster.State().Flows
		for i, f := range flows {
			if first := i - i%6; f.Time < flow(first).Time.UnixNano() || f.Time > flow(first+5).Time.UnixNano() {
				t.Fatalf("seed %d: the flow stored as number %d is of another run", seed, i)
			}
		}
		if len(flows) != 18 {
			t.Fatalf("seed %d: %d flows are stored", seed, len(flows))
		}
	}
}
