package query

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/query/querytest"
)

func TestAnOutageThatIsOverKeepsItsTimesAndVictimsInAnyRangeWhateverStraysFollow(t *testing.T) {
	n := newShop()
	for at := 3000; at > 0; at -= 10 {
		row := relayed(n, at, 100, "gw", "checkout")
		if 190 < at && at <= 250 {
			row.Fail(100)
		} else if at%70 == 0 {
			row.Fail(1)
		}
		if n.Add(0, ago(at), 99, "web", "gw", "checkout"); at == 220 {
			n.Add(0, ago(at), 1, "mobile", "gw", "checkout")
		}
	}
	for since, brief := range map[time.Duration]string{5 * time.Minute: "false", 45 * time.Minute: "true"} {
		for _, f := range []Filter{{Callee: "checkout"}, {Caller: "gw"}, {}} {
			f.Since = since
			rows := edgesOf(t, n, f).Failing
			if len(rows) != 1 {
				t.Fatalf("%+v has %+v", f, rows)
			}
			want(t, []any{rows[0].Since.Sub(querytest.Now), rows[0].Until().Sub(querytest.Now), rows[0].Behind, rows[0].Inconclusive}, "[-4m10s -3m10s [web mobile] false]")
			want(t, rows[0].Brief, brief)
		}
	}
}

func TestASteadyBackgroundHasNoBriefOutages(t *testing.T) {
	for i, background := range []float64{0.01, 0.02} {
		h := newHub(uint64(i), []float64{1, 3, 10, 30, 100, 300, 1000, 3000}, everyCaller(outageIn(0, 0, 0, background)))
		for _, f := range h.failures(t, hubWindows, 20*time.Minute).Failing {
			if f.Brief || !f.Ended.IsZero() {
				t.Errorf("at %v: %+v", background, f)
			}
		}
	}
}

func TestALullSeldomDatesASteadyPartialOutage(t *testing.T) {
	n, random := querytest.New(3, append(jobs(40), "checkout")...), rand.New(rand.NewPCG(25, 0))
	for _, caller := range jobs(40) {
		for at := 1800; at > 0; at -= 10 {
			row, failed := n.Add(0, ago(at), 10, caller, "checkout"), int64(0)
			for i := 0; i < 10 && at <= 1200; i++ {
				failed += int64(random.IntN(10) / 9)
			}
			if failed > 0 {
				row.Fail(failed)
			}
		}
	}
	late := 0
	for _, f := range edgesOf(t, n, Filter{Callee: "checkout", Range: Range{Since: 30 * time.Minute}}).Failing {
		if querytest.Now.Sub(f.Since) < 1080*time.Second && !f.OrEarlier {
			late++
		}
	}
	if t.Logf("%d of 40 are dated late, as exact", late); late > 8 {
		t.Fail()
	}
}

func TestAMiddleboxsRadiusAndChangesHaveAllItsCalls(t *testing.T) {
	n := newShop()
	giveRole(n, "gw", api.RoleGateway)
	for _, backend := range []string{"checkout", "cart", "search"} {
		n.Add(0, ago(200), 100, "web", "gw", backend).Fail(map[string]int64{"search": 30}[backend])
	}
	relayed(n, 500, 100, "gw", "mobile")
	f := Filter{Callee: "gw", Range: Range{To: ago(120).UTC()}}
	d := blastOf(t, n, f).Confirmed[0]
	want(t, []int64{d.Flows, d.Failed}, "[300 30]")
	want(t, changesIn(changesOf(t, n, Filter{Caller: "gw", Range: f.Range})), "[gw:gone]")
}

func TestADeeperRadiusKeepsARejectedCallerThatHasGivenUp(t *testing.T) {
	n := newFronted()
	on(80, n.Add(0, ago(200), 10, "web", "shop/vip")).Fail(10)
	want(t, []api.Trouble{troubleIn(t, n, "shop/orders"), troubleIn(t, n, "db")}, "[failing failing]")
}

func TestRelaysAndLateRowsAreCountedBeforeTheLimit(t *testing.T) {
	n := newShop()
	for _, callee := range []string{"checkout", "cart", "search"} {
		relayed(n, 200, 1, "gw", callee)
		n.Add(0, ago(200), 1, "web", callee).Late = true
	}
	a := edgesOf(t, n, Filter{Limit: 1})
	want(t, []int{len(a.Relays), a.TotalRelays, len(a.Late), a.TotalLate}, "[1 3 1 3]")
}

func TestNoAddressWasNeverLeasedBeforeRetention(t *testing.T) {
	n := newShop()
	a, _ := engineOf(n).Whois(Address{IP: netip.MustParseAddr("10.0.0.1")}, querytest.Now.AddDate(-1, 0, 0))
	want(t, []any{a.Reason, a.Networks[0].Reason}, "[forgotten forgotten]")
}

func TestNoAddressWasNeverLeasedBeforeTheRecordBegan(t *testing.T) {
	n := newShop()
	n.Control.WatchingFrom = ago(600)
	for at, answer := range map[int]string{3600: "[unsure [not_observed]]", 300: "[never_leased []]"} {
		a, _ := engineOf(n).Whois(Address{IP: netip.MustParseAddr("10.99.0.1")}, ago(at).UTC())
		want(t, []any{a.Reason, codes(a.Warnings)}, answer)
	}
}
