package probe

import (
	"context"
	"errors"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/ingest/probed"
	"github.com/leasemap/leasemap/wire"
)

// A settlingCluster also says how far leases have let windows settle.
type settlingCluster struct {
	fakeCluster
	settled time.Time
	every   time.Duration
}

func (c settlingCluster) Probed(ctx context.Context, q *wire.ProbedQuery) (api.ProbedAnswer, error) {
	answer, err := c.fakeCluster.Probed(ctx, q)
	for i := range answer.Left {
		answer.Left[i].Until = c.settled
	}
	answer.EverySeconds = c.every.Seconds()
	return answer, err
}

func TestAuditWaitsForALateProbeWhileLeasesKeepItsWindowsOpen(t *testing.T) {
	now := time.Now()
	called := now.Add(-50 * time.Second)
	for name, c := range map[string]struct {
		settled    time.Time
		ran, every time.Duration
		waits      bool
	}{
		"leases are behind the call":    {settled: called.Add(-time.Second), ran: time.Minute, waits: true},
		"they have passed it":           {settled: called.Add(time.Second), ran: time.Minute},
		"the node does not say":         {ran: time.Minute},
		"the fleet started long ago":    {settled: called.Add(-time.Second), ran: lateWithin},
		"its progress waits for nobody": {settled: called.Add(-time.Second), ran: time.Minute, every: probed.MaxEvery},
	} {
		a := settledAudit()
		a.answeredSince = now.Add(-c.ran)
		a.leave(netip.MustParseAddr("10.0.0.7"), called.UnixNano())
		_ = a.ask(t.Context(), settlingCluster{settled: c.settled, every: c.every}, false)
		if v, progress := a.take(now); progress.Equal(called) != c.waits || (v.missed == 0) != c.waits {
			t.Errorf("%s: got %+v, and progress %v behind", name, v, now.Sub(progress))
		}
		if !c.waits {
			continue
		}
		a.publisher.advance(now)
		_ = a.ask(t.Context(), clusterThatHas("10.0.0.0/24"), false)
		if v, progress := a.take(now); v != (verdict{}) || !progress.Equal(now) {
			t.Errorf("%s: once that probe has spoken it has %+v, and progress %v behind", name, v, now.Sub(progress))
		}
		if a.publisher.through != now.UnixNano() {
			t.Errorf("%s: calls to this machine waited too", name)
		}
	}
}

func TestCallThatWasMissedBeforeAWaitMarksOnlyItsOwnTime(t *testing.T) {
	now, a := time.Now(), settledAudit()
	called := now.Add(-80 * time.Second)
	a.answeredSince = now.Add(-90 * time.Second)
	a.leave(netip.MustParseAddr("10.0.0.7"), called.UnixNano())
	for i, cluster := range []Cluster{settlingCluster{settled: called.Add(-time.Second)}, settlingCluster{settled: now}, fakeCluster{err: errors.New("away")}} {
		_ = a.ask(t.Context(), cluster, false)
		if v, progress := a.take(now); v != (verdict{}) || !progress.Equal(called) {
			t.Fatalf("step %d: got %+v, and progress %v behind", i, v, now.Sub(progress))
		}
	}
	if q := a.query(); q.MissedFrom != called.UnixNano() || q.MissedUntil != q.MissedFrom+1 {
		t.Errorf("got %+v", q)
	}
	_ = a.ask(t.Context(), fakeCluster{}, false)
	if v, progress := a.take(now); v != (verdict{}) || !progress.Equal(now) {
		t.Errorf("once the cluster has the notice: got %+v, and progress %v behind", v, now.Sub(progress))
	}
	a.bygoneStored = a.bygoneStored.Add(-probed.MinEvery)
	_ = a.ask(t.Context(), fakeCluster{}, false)
	if v, _ := a.take(now); !strings.Contains(v.wrong, "10.0.0.7") {
		t.Errorf("in the end: got %+v", v)
	}
}

func TestCallsOfManyThatWereMissedBeforeAWaitMarkOnlyTheirOwnTime(t *testing.T) {
	now, a := time.Now(), settledAudit()
	called := now.Add(-80 * time.Second)
	a.answeredSince = now.Add(-90 * time.Second)
	for i, address := 0, netip.MustParseAddr("10.0.0.1"); i < 2*api.MaxProbedExceptions+9; i, address = i+1, address.Next() {
		a.leave(address, called.UnixNano())
	}
	for i := range 7 {
		cluster := settlingCluster{settled: now}
		if i < 3 {
			cluster.settled = called.Add(-time.Second)
		}
		_ = a.ask(t.Context(), cluster, false)
		if v, progress := a.take(now); v != (verdict{}) || progress.Equal(now) != (i == 6) {
			t.Fatalf("step %d: got %+v, and progress %v behind", i, v, now.Sub(progress))
		}
	}
}
