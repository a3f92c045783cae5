package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

// openRegion returns a shop behind a router with a probe, and with a cluster of its own. Its addresses are 10.NUMBER.0.0/16, and
// 192.168.NUMBER.0/24 on the backbone.
func openRegion(t *testing.T, backbone rig.Bridge, name string, number int) *shop {
	machine := fmt.Sprintf("192.168.%d.1", number)
	in := &site{t: t, router: backbone.Join(machine), probeDir: t.TempDir(), agent: rig.Build(t, "agent", "leasemap-agent")}
	in.Cluster = rig.StartCluster(t, "--region", name, "--region-ranges", fmt.Sprintf("10.%d.0.0/16,192.168.%[1]d.0/24", number))
	s := &shop{site: in, fault: "shop", number: number, machines: map[string]*rig.Machine{}}
	s.router.Run(fmt.Sprintf("ip route add 10.%d.0.0/16 via 192.168.%[1]d.1", 3-number))
	s.start("static", "--dir", t.TempDir(), s.configure(s.build()+machine+" node:"+name+"\n"))
	s.router.Nft("table ip ports { chain in { type nat hook prerouting priority -100; ip daddr " + machine + " tcp dport 30080 dnat to " + s.ip("partner") + ":9000; }; }")
	s.machines["partner"].Serve(s.ip("partner") + ":9000")
	s.machines["recs"].Serve(s.ip("recs") + ":9000")
	s.startProbe()
	s.awaitSource("static")
	s.open()
	return s
}

func TestAShopInTwoRegionsCountsEachCallOnce(t *testing.T) {
	rig.Need(t, "nginx", "haproxy")
	t.Parallel()
	backbone := rig.NewMachine(t).Bridge("192.168.0.254/16")
	east, west := openRegion(t, backbone, "east", 1), openRegion(t, backbone, "west", 2)
	east.AddRegion(t, "west", west.Cluster)
	west.AddRegion(t, "east", east.Cluster)
	began := time.Now().Truncate(10 * time.Second).Add(10 * time.Second) // Both probes watch all of that window.
	time.Sleep(time.Until(began))
	east.startCalls()
	west.startCalls()
	west.call("tv", east.ip("ingress")+"/checkout")
	west.machines["billing"].Call(east.ip("recs")+":9000", 40)
	east.machines["billing"].Call(west.ip("recs")+":9000", 30)
	east.machines["billing"].Call(east.ip("recs")+":9000", 20)
	east.machines["cart"].Call("192.168.2.1:30080", 10)

	first := east.Final(t, began)
	for _, s := range []*shop{east, west} {
		var answer api.EdgesAnswer
		rig.Eventually(t, func() (err error) {
			answer, err = s.Edges(t.Context(), client.Query{From: first.From, To: first.To})
			return rig.Unless(err == nil && answer.IsFinal() && !answer.Stale, "not final: %v, %+v", err, answer)
		})
		wantNoNotice(t, answer)
		got := map[string]int64{}
		for _, e := range answer.Edges {
			for _, in := range e.Regions {
				if row := strings.ReplaceAll(fmt.Sprintf("%s@%s %s@%s", e.Caller, in.Caller, e.Callee, in.Callee), "shop/", ""); e.Caller == "shop/tv" && in.Caller != in.Callee {
					got[row] = 0 // Its one connection counts once in each sweep.
				} else if in.Caller != in.Callee || e.Callee == "shop/recs" {
					got[row] += in.Flows
				}
			}
		}
		want := map[string]int64{
			"billing@west recs@east": 40, "billing@east recs@west": 30, "billing@east recs@east": 20, "cart@east node:west@west": 10,
			"tv@west ingress@east": 0, "tv@west checkout@east": 0,
		}
		if !maps.Equal(got, want) || len(answer.Warnings) > 0 {
			t.Errorf("got %v and %v, want %v and no warning", got, answer.Warnings, want)
		}
		if !slices.ContainsFunc(answer.PossibleCallers, func(c api.PossibleCaller) bool { return c.Caller == "shop/cart" && c.Callee == "shop/partner" }) {
			t.Errorf("the caller of the published port is not among %+v", answer.PossibleCallers)
		}
	}

	unprobed := backbone.Join("192.168.2.9")
	unprobed.Run("ip route add 10.1.0.0/16 via 192.168.1.1")
	east.callUntilNoticed(unprobed, "it left the calls of 192.168.2.9")
	if log := east.probe.Output() + west.probe.Output(); strings.Contains(log, "the calls of 10.") {
		t.Errorf("a caller with a probe is blamed:\n%s", log)
	}
	rig.Check(t, west.probe.Stop(syscall.SIGTERM))
	west.startProbe("--probed", "10.2.0.0/16,192.168.2.0/24")
	west.callUntilNoticed(east.machines["billing"], "count twice")
}

// callUntilNoticed has a machine call the shop until a window of the shop's own region has a notice.
func (s *shop) callUntilNoticed(caller *rig.Machine, words string) {
	query := client.Query{From: time.Now(), Region: []string{1: "east", 2: "west"}[s.number]}
	rig.Eventually(s.t, func() error {
		caller.Call(s.ip("recs")+":9000", 1)
		answer, err := s.Edges(s.t.Context(), query)
		return rig.Unless(strings.Contains(fmt.Sprint(answer.Windows), words), "no window says %q: %v, %v", words, err, answer.Windows)
	})
}
