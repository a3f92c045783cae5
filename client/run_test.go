package client

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/ingesttest"
	"github.com/leasemap/leasemap/wire"
)

func TestARunClaimsNoTimeBeforeItsStart(t *testing.T) {
	t.Parallel()
	cluster, began := ingesttest.Start(t), time.Now()
	r := newRig(t, cluster, ProbeConfig{})
	r.Advance(began.Add(-time.Minute))
	eventually(t, "a heartbeat", func() bool { return r.source().Progress > 0 })
	if h := cluster.State().Taken[0]; h.Run == "" || h.WatchingSince < began.UnixNano() {
		t.Fatalf("got %+v", h.Header)
	}
}

func TestASpooledBatchDoesNotLengthenItsOwnRun(t *testing.T) {
	t.Parallel()
	cluster := ingesttest.Start(t)
	cfg := spooled(t, cluster)
	cfg.InFlight = 1
	cluster.Inject(down)
	r := newRig(t, cluster, cfg)
	r.add(5000, 5010)
	cluster.Inject(nil)
	check(t, r.Close(t.Context()))
	taken := cluster.State().Taken
	first := slices.IndexFunc(taken, func(a attempt) bool { return len(a.Flows) > 0 && a.Flows[0].Time == at(0).UnixNano() })
	for _, a := range taken {
		if old := a.Run == taken[first].Run; old && a.CompleteBefore > at(30).UnixNano() {
			t.Errorf("the old run states progress %v", time.Unix(0, a.CompleteBefore))
		} else if !old && len(a.Flows) > 0 && a.WatchingSince != flow(5000).Time.UnixNano() {
			t.Errorf("the new run watches since %v", time.Unix(0, a.WatchingSince))
		}
	}
}

func TestEveryTransportCarriesScopeFailureAndAShortBlindSpell(t *testing.T) {
	t.Parallel()
	scope := api.Scope{Network: "east", Local: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}}
	for _, transport := range []Transport{Stream, HTTP, JSON} {
		cluster := ingesttest.Start(t)
		probe, err := connect(t, Config{Nodes: cluster.Nodes, Transport: transport}).
			NewProbe(ProbeConfig{Source: "probe", Scope: scope, WatchingSince: at(-5), BatchDelay: time.Hour})
		check(t, err)
		check(t, probe.SetBlind("no rule"))
		check(t, probe.SetBlind(""))
		failed := flow(1)
		failed.Failed = true
		check(t, probe.Add(t.Context(), flow(0), failed))
		check(t, probe.Close(t.Context()))
		taken := cluster.State().Taken
		batch, end := taken[0], taken[len(taken)-1]
		if batch.Scope != wire.ScopeFrom(scope) || batch.Blind != "no rule" || end.Blind != "" || batch.WatchingSince != at(-5).UnixNano() ||
			!slices.Equal(batch.Flows, []wire.Flow{wire.FlowFrom(flow(0)), wire.FlowFrom(failed)}) {
			t.Errorf("%s: got %+v", transport, taken)
		}
	}
}
