package rejudge

import (
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/tools/recompute"
)

var start = time.Date(2024, 5, 1, 3, 0, 0, 0, time.UTC)

func window(n int) time.Time { return start.Add(time.Duration(n) * recompute.WindowLength) }

// judged has cart call db directly, and web through a gateway. All calls to db fail in windows 5 and 6, and in 15.
func judged(more ...api.Event) Judgement {
	m, ends := recompute.New(), map[string]netip.AddrPort{}
	m.CountPorts = true
	for i, name := range []string{"web", "cart", "gateway", "db"} {
		ends[name] = netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(i + 1)}), 80)
		role := map[string]api.Role{"gateway": api.RoleGateway}[name]
		more = append(more, api.Event{Kind: api.Acquire, Time: start, Address: ends[name].Addr(), Workload: name, Service: name, Role: role})
	}
	for _, e := range append(more, api.Event{Kind: api.Route, Time: start, Service: "gateway", Port: 80, Backend: "db", BackendPort: 80}) {
		m.AddEvent(e, time.Time{})
	}
	for n := range 22 * 30 {
		at, down := window(n/30), slices.Contains([]int{5, 6, 15}, n/30)
		m.AddFlow(api.Flow{Time: at, Src: ends["web"], Dst: ends["gateway"]})
		m.AddFlow(api.Flow{Time: at, Src: ends["gateway"], Dst: ends["db"], Failed: down})
		m.AddFlow(api.Flow{Time: at, Src: ends["cart"], Dst: ends["db"], Failed: down})
	}
	return Judge(m, m.Result(), window(22), "")
}

func TestOutagesAreThoseOfTheFlows(t *testing.T) {
	var text strings.Builder
	judged().WriteText(&text)
	want := `
Outages
  db failing from T02:30Z to T02:40Z, 60 of 60 flows failed
      cart from T02:30Z to T02:40Z, 30 of 30 flows failed
      gateway from T02:30Z to T02:40Z, 30 of 30 flows failed
      web via gateway from T02:30Z to T02:40Z, 30 flows
  db failing from T00:50Z to T01:10Z, 120 of 120 flows failed
      cart from T00:50Z to T01:10Z, 60 of 60 flows failed
      gateway from T00:50Z to T01:10Z, 60 of 60 flows failed
      web via gateway from T00:50Z to T01:10Z, 60 flows
`
	if got := strings.ReplaceAll(text.String(), "2024-05-01T03:", "T"); got != want {
		t.Error(got)
	}
}

func TestOnlyWhatFlowsDecideIsADifference(t *testing.T) {
	for name, c := range map[string]struct {
		change            func(later, earlier *api.Outage)
		compared, differs int
	}{
		"the same":              {func(_, _ *api.Outage) {}, 2, 0},
		"a victim too few":      {func(o, _ *api.Outage) { o.Victims = o.Victims[1:] }, 2, 1},
		"a call too many":       {func(o, _ *api.Outage) { o.Calls++ }, 2, 2},
		"one that is not over":  {func(o, _ *api.Outage) { o.Until = time.Time{} }, 2, 4},
		"one that is not final": {func(o, _ *api.Outage) { o.State = api.OutageProvisional }, 2, 2},
		"the later given up":    {func(o, _ *api.Outage) { o.NotSeenToRecover, o.Calls = true, 1 }, 1, 0},
		"the earlier given up":  {func(later, o *api.Outage) { o.NotSeenToRecover, later.Calls = true, 1 }, 0, 0},
	} {
		got := judged().Outages
		c.change(&got[0], &got[1])
		if diff := judged().Diff(got); diff.Compared != c.compared || diff.Skipped != 2-c.compared || len(diff.Differences) != c.differs || (diff.Err() == nil) != (c.differs == 0) {
			t.Errorf("%s: %+v", name, diff)
		}
	}
	if diff := judged(api.Event{Kind: api.Unready, Time: window(5), Service: "db"}).Diff(nil); diff.Skipped != 2 || diff.Err() != nil {
		t.Errorf("with readiness: %+v", diff)
	}
}

func TestCallsThatAProxyRefusedAreNoOutageOfItsNewBackend(t *testing.T) {
	m, ends := recompute.New(), map[string]netip.AddrPort{}
	m.CountPorts = true
	for i, name := range []string{"web", "job", "proxy", "old", "db"} {
		ends[name] = netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(i + 1)}), 80)
		role := map[string]api.Role{"proxy": api.RoleProxy}[name]
		m.AddEvent(api.Event{Kind: api.Acquire, Time: start, Address: ends[name].Addr(), Workload: name, Service: name, Role: role}, time.Time{})
	}
	for n := range 60 {
		m.AddFlow(api.Flow{Time: window(n), Src: ends["web"], Dst: ends["proxy"]})
		m.AddFlow(api.Flow{Time: window(n), Src: ends["proxy"], Dst: ends[map[bool]string{true: "old", false: "db"}[n < 12]]})
		for i := 0; n >= 12 && i < 25; i++ {
			m.AddFlow(api.Flow{Time: window(n), Src: ends["job"], Dst: ends["proxy"], Failed: n == 12})
		}
	}
	if got := Judge(m, m.Result(), window(60), "").Outages; len(got) != 1 || got[0].Service != "proxy" {
		t.Errorf("the outages are %+v", got)
	}
}

func TestOutagesThatAnEarlierReleaseMayHaveJudgedAreNoDifference(t *testing.T) {
	for upgrade, want := range map[int][2]int{4: {2, 2}, 5: {1, 0}, 10: {1, 0}, 16: {0, 0}} {
		j, got := judged(), judged().Outages
		j.UpgradedAt, got[1].Since = window(upgrade), window(4)
		if diff := j.Diff(got); diff.Compared != want[0] || min(len(diff.Differences), 2) != want[1] {
			t.Errorf("upgraded in window %d: %+v", upgrade, diff)
		}
	}
}
