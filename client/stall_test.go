package client

import (
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/testkit/ingesttest"
)

func TestProbeTakesFlowsWhileItsDiskStalls(t *testing.T) {
	t.Parallel()
	cluster := ingesttest.Start(t)
	c := connect(t, Config{Nodes: cluster.Nodes})
	var (
		probe          *Probe
		stalls, gaveUp atomic.Bool
	)
	added := make(chan error, 1)
	c.syncFile = func(*os.File) error {
		if !stalls.Swap(false) {
			return nil
		}
		err := probe.Add(t.Context(), flow(1))
		probe.Advance(at(10))
		added <- err
		return nil
	}
	probe, err := c.NewProbe(ProbeConfig{Source: "probe", SpoolDir: t.TempDir(), BatchDelay: time.Hour, OnError: func(err error) {
		if strings.Contains(err.Error(), "the spool failed") {
			gaveUp.Store(true)
		}
	}})
	check(t, err)
	check(t, probe.Add(t.Context(), flow(0)))
	stalls.Store(true)
	check(t, probe.Sync(t.Context()))
	check(t, <-added)
	if gaveUp.Load() {
		t.Error("the probe's caller waited until the spool gave up on its disk")
	}
	probe.outbox.mu.Lock()
	if stated := probe.outbox.complete; stated != 0 {
		t.Errorf("progress to %v passes a flow that is in no batch", time.Unix(0, stated))
	}
	probe.outbox.mu.Unlock()
	check(t, probe.Close(t.Context()))
	wantExactly(t, cluster, 2)
}
