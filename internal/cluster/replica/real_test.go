package replica

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/membership"
	"github.com/leasemap/leasemap/internal/cluster/mesh"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

// A sink is a machine that keeps nothing.
type sink struct{}

func (sink) Apply(uint64, []byte) []byte                        { return nil }
func (sink) Lead(bool)                                          {}
func (sink) Serve(_ uint8, _ []byte, reply func([]byte, error)) { reply(nil, nil) }
func (sink) Snapshot() Snapshot                                 { return Snapshot{Write: func(io.Writer) error { return nil }} }
func (sink) Restore(io.Reader) error                            { return nil }
func (sink) Close()                                             {}

// startReal founds three nodes on real disks, sockets and goroutines.
func startReal(tb testing.TB, cfg Config) []*Host {
	var networks []*mesh.TCP
	for range 3 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			tb.Fatal(err)
		}
		networks = append(networks, mesh.NewTCP(listener, mesh.Config{}))
		cfg.Peers = append(cfg.Peers, listener.Addr().String())
	}
	var hosts []*Host
	for i, network := range networks {
		env, err := platform.Open(tb.TempDir(), slog.New(slog.DiscardHandler))
		if err != nil {
			tb.Fatal(err)
		}
		cfg.Name = fmt.Sprint("node-", i)
		host, err := Start(env, network, cfg, []KindSpec{{Kind: kindKeeper, Name: "sink", PerNode: true, New: func(*Group) Machine { return sink{} }}})
		if err != nil {
			tb.Fatal(err)
		}
		tb.Cleanup(func() {
			stopped := make(chan struct{})
			host.Stop(func() { close(stopped) })
			<-stopped
			network.Close()
			env.Close()
		})
		hosts = append(hosts, host)
	}
	for _, host := range hosts {
		for len(host.Health()) > 0 {
			host.Init(0, func(p membership.Progress, _ error) { host.Init(p.Ticket, func(membership.Progress, error) {}) })
			time.Sleep(20 * time.Millisecond)
		}
	}
	return hosts
}

// feed has each host submit n entries to the group that it should lead, one at a time
// and at most one for each interval.
func feed(tb testing.TB, hosts []*Host, n, size int, interval time.Duration) {
	var wg sync.WaitGroup
	for _, host := range hosts {
		wg.Go(func() {
			g, data, start := keeper, make([]byte, size), time.Now()
			for _, p := range host.Roster().Groups {
				if p.ID.Kind == kindKeeper && p.Replicas[0] == host.Status().Node {
					g = p.ID
				}
			}
			outcome := make(chan error)
			for i, failures := 0, 0; i < n; {
				time.Sleep(time.Until(start.Add(time.Duration(i) * interval)))
				host.Submit(g, data, time.Minute, func(_ []byte, err error) { go func() { outcome <- err }() })
				if err := <-outcome; err == nil {
					i++
				} else if failures++; failures > 100 {
					tb.Error(err)
					return
				}
			}
		})
	}
	wg.Wait()
}

func TestRealNodesReplicate(t *testing.T) {
	slowtest.SkipIfShort(t)
	hosts := startReal(t, Config{SegmentBytes: 1 << 20, SnapshotBytes: 1 << 20, DiskBudget: 1 << 20})
	feed(t, hosts, 60, 50<<10, 20*time.Millisecond)
	for _, host := range hosts {
		if written := host.Status().Disk.WrittenBytes; written < 1<<20 {
			t.Errorf("a node has written only %d bytes", written)
		}
	}
}

// BenchmarkFlowLogs plays three full flow logs: 100 entries of 220 KB a second each.
func BenchmarkFlowLogs(b *testing.B) {
	const size, interval = 220 << 10, 10 * time.Millisecond
	cpu := func() time.Duration {
		var usage syscall.Rusage
		if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
			b.Fatal(err)
		}
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	hosts := startReal(b, Config{DiskBudget: 256 << 20})
	b.ResetTimer()
	before := cpu()
	feed(b, hosts, b.N, size, interval)
	b.StopTimer()
	b.ReportMetric(float64(cpu()-before)/float64(3*b.N*size), "cpu-ns/byte")
	b.ReportMetric(float64(cpu()-before)/float64(b.Elapsed()), "cores")
}
