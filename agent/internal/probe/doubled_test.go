package probe

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/ingest/probed"
	"github.com/leasemap/leasemap/wire"
)

func clusterThatHas(ranges string) fakeCluster {
	machine := wire.NewMachine("", []wire.MachineRange{{Prefix: netip.MustParsePrefix(ranges)}})
	return fakeCluster{probes: []probed.Probe{{Source: "other", Machine: machine, Since: 1}}}
}

func settledAudit() *audit {
	a := newAudit(Config{Source: "this"}, time.Now().Add(-time.Hour))
	a.answeredSince = a.since
	return a
}

func TestAuditWaitsForAReportedCallersProbeToStateIt(t *testing.T) {
	a, called := settledAudit(), time.Now().Add(-20*time.Second)
	a.report(netip.MustParseAddr("203.0.113.7"), called.UnixNano())
	_ = a.ask(t.Context(), fakeCluster{age: 18 * time.Second}, false)
	if _, progress := a.take(time.Now()); progress.After(called) {
		t.Errorf("progress is %v past the call", progress.Sub(called))
	}
	_ = a.ask(t.Context(), clusterThatHas("203.0.113.0/24"), false)
	if v, _ := a.take(time.Now()); !strings.Contains(v.wrong, "203.0.113.7 count twice") {
		t.Errorf("got %+v", v)
	}
}

func TestAuditFindsADoubledCallerInACrowd(t *testing.T) {
	for crowd, want := range map[int]string{5000: "203.0.113.7 count twice", wire.MaxProbedAddresses: "than it could check"} {
		a, now := settledAudit(), time.Now()
		called := now.Add(-time.Minute).UnixNano()
		for i := range crowd {
			a.report(netip.AddrFrom4([4]byte{198, 18, byte(i >> 8), byte(i)}), called)
		}
		a.report(netip.MustParseAddr("203.0.113.7"), called)
		_ = a.ask(t.Context(), clusterThatHas("203.0.113.0/24"), false)
		if v, progress := a.take(now); !strings.Contains(v.wrong, want) || !progress.Equal(now) || a.query().MissedFrom != called {
			t.Errorf("among %d: got %+v, and progress %v behind", crowd, v, now.Sub(progress))
		}
	}
}
