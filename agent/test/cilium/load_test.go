package cilium

import (
	"flag"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/cilium/cilium/pkg/hubble/container"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/client"
)

var loadRate = flag.Int("rate", 2000, "new connections a second in BenchmarkAgent, each with six events")

// BenchmarkAgent measures the real agent, on one core, in the third half-minute of a steady load.
func BenchmarkAgent(b *testing.B) {
	const warmup, measured = 60 * time.Second, 30 * time.Second
	cluster, program, f := rig.StartCluster(b), rig.Build(b, "agent", "leasemap-agent"), startFleet(b, 8, container.Capacity65535, "")
	made, counted := 0, int64(0)
	open := func(now time.Time) {
		at := func(host, port int) netip.AddrPort {
			return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(host >> 8), byte(host)}), uint16(port))
		}
		made++
		connection{f.nodes[made%len(f.nodes)], f.nodes[(made+1)%len(f.nodes)], at(made%5003, 32768+made%28000), at(6000+made%200, 80)}.open(now)
	}
	for range f.nodes {
		open(time.Now())
	}
	f.awaitNodes(b)
	agent := rig.Start(b, "env", "GOMAXPROCS=1", program, "hubble", "--cilium-config", "none", "--to", cluster.To(), "--dir", b.TempDir(), "--relay", f.Listen)
	began := time.Now()
	query := client.Query{From: began.Add(warmup).Truncate(window), To: began.Add(warmup + measured).Truncate(window)}
	playUntil := func(end time.Time) {
		for now := time.Now(); now.Before(end); now = time.Now() {
			if float64(made) > now.Sub(began).Seconds()*float64(*loadRate) {
				time.Sleep(5 * time.Millisecond)
			} else if open(now); !now.Before(query.From) && now.Before(query.To) {
				counted++
			}
		}
	}
	lacking := func() float64 {
		answer, err := cluster.Edges(b.Context(), query)
		rig.Check(b, err)
		flows := counted
		for _, e := range answer.Edges {
			flows -= e.Flows
		}
		return float64(flows)
	}
	playUntil(query.From)
	cpu, relayCPU, behind := agent.CPUTime(b), f.relay.CPUTime(b), 0.0
	for at := query.From; at.Before(query.To); at = at.Add(time.Second) {
		playUntil(at.Add(time.Second))
		behind = max(behind, lacking())
	}
	cpu, relayCPU = agent.CPUTime(b)-cpu, f.relay.CPUTime(b)-relayCPU
	playUntil(query.To.Add(2 * window))
	rate := float64(counted) / measured.Seconds()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(rate, "flows/s")
	b.ReportMetric(cpu.Seconds()/measured.Seconds(), "cores")
	b.ReportMetric(relayCPU.Seconds()/measured.Seconds(), "relay-cores")
	b.ReportMetric(float64(agent.PeakMemory(b)>>20), "peak-MiB")
	b.ReportMetric(behind/rate, "most-s-behind")
	if lacking() != 0 || strings.Contains(agent.Output(), "notice") {
		b.Errorf("%v flows are lacking, or there is a notice", lacking())
	}
}
