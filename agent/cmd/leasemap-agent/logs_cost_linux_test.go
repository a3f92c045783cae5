package main

import (
	"bufio"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/wire"
)

// The benchmarks' pods, in services of 50. Pod 0 is the gateway.
const costPods, podsInService = 100_000, 50

func podAddress(pod int) wire.Addr { return wire.Addr4(10<<24 + uint32(pod)) }

// callsOf returns a generator of callers and callees. A few services make most calls, and each calls ten others.
func callsOf(seed uint64) func() (caller, callee wire.Addr) {
	const services = costPods / podsInService
	r := rand.New(rand.NewPCG(seed, 0))
	skew := rand.NewZipf(r, 1.1, 10, services-1)
	return func() (_, _ wire.Addr) {
		from := int(skew.Uint64())
		to := (from*7 + 1 + r.IntN(10)) % services
		return podAddress(1 + from*podsInService + r.IntN(podsInService)), podAddress(1 + to*podsInService + r.IntN(podsInService))
	}
}

func awaitRecords(b *testing.B, cluster *rig.Cluster, want int) {
	rig.Eventually(b, func() error {
		time.Sleep(time.Second)
		answer, err := cluster.Edges(b.Context(), client.Query{Limit: 100_000})
		got := 0
		for _, e := range answer.Edges {
			got += int(e.Flows + e.Requests)
		}
		return rig.Unless(got == want, "the map has %d of %d records: %v", got, want, err)
	})
}

// BenchmarkLogBacklog has the real agent read a backlog at full speed, on one core and on all.
func BenchmarkLogBacklog(b *testing.B) {
	const lines = 1_000_000
	program := rig.Build(b, "agent", "leasemap-agent")
	for format, sample := range map[string]string{"nginx": "nginx-ingress-format.log", "traefik": "traefik.jsonl"} {
		text, err := os.ReadFile(rig.Repo("internal/tools/accesslog/testdata", sample))
		rig.Check(b, err)
		line, _, _ := strings.Cut(string(text), "\n")
		for _, cores := range []int{1, runtime.NumCPU()} {
			b.Run(fmt.Sprint(format, "/cores=", cores), func(b *testing.B) {
				cluster, now, next := rig.StartCluster(b), time.Now().UTC(), callsOf(1)
				layout := strings.NewReplacer("127.0.0.11", "%[1]v", "127.0.0.21", "%[2]v",
					"08/Jan/2027:07:42:27", now.Format("02/Jan/2006:15:04:05"), "2027-01-08T07:42:36", now.Format("2006-01-02T15:04:05")).Replace(line) + "\n"
				file, err := os.Create(filepath.Join(b.TempDir(), "access.log"))
				rig.Check(b, err)
				defer file.Close()
				out := bufio.NewWriter(file)
				for range lines {
					caller, callee := next()
					fmt.Fprintf(out, layout, caller.Netip(), callee.Netip())
				}
				rig.Check(b, out.Flush())
				agent := rig.Start(b, "env", fmt.Sprint("GOMAXPROCS=", cores), program,
					"logs", "--to", cluster.To(), "--dir", b.TempDir(), "--format", format, "--address", "10.0.0.0", "--from-start", file.Name())
				awaitRecords(b, cluster, lines)
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(lines/agent.CPUTime(b).Seconds(), "lines/CPU-s")
				b.ReportMetric(float64(peakMiB(b, agent)), "peak-MiB")
			})
		}
	}
}

var recordRate = flag.Int("records", 200_000, "records a second in BenchmarkRecordCost")

// BenchmarkRecordCost sends the same calls as flows and as requests, and measures the nodes' CPU time until they are final.
// Each second 100 addresses change hands, and their leases come 5 s late.
func BenchmarkRecordCost(b *testing.B) {
	const senders, seconds = 24, 20
	for _, kind := range []string{"flows", "requests"} {
		b.Run(kind, func(b *testing.B) {
			cluster := rig.StartCluster(b)
			scheduler, workloads := cluster.NewLeaseSource("scheduler"), 0
			lease := func(count int, at time.Time) {
				events := make([]api.Event, count)
				for i := range events {
					pod := workloads * 7919 % (costPods + 1)
					events[i] = api.Event{
						Kind: api.Acquire, Time: at, Address: podAddress(pod).Netip(), Workload: fmt.Sprint(workloads),
						Service: fmt.Sprint("service-", (pod-1)/podsInService+workloads/(costPods+1)),
					}
					if workloads++; pod == 0 {
						events[i].Service, events[i].Role = "gateway", api.RoleGateway
					}
				}
				_, err := scheduler.Send(b.Context(), events, at)
				rig.Check(b, err)
			}
			cpu := func() (sum time.Duration) {
				for _, node := range cluster.Nodes {
					sum += node.CPUTime(b)
				}
				return sum
			}
			lease(costPods+1, time.Now().Add(-time.Minute))
			began := time.Now().Add(12 * time.Second).Truncate(10 * time.Second)
			time.Sleep(time.Until(began))
			before := cpu()
			var sending sync.WaitGroup
			for i := range senders {
				sending.Go(func() { sendCalls(b, cluster.Client, i, kind == "requests", began, seconds, *recordRate/senders) })
			}
			for second := range time.Duration(seconds) {
				time.Sleep(time.Until(began.Add(second * time.Second)))
				lease(100, time.Now().Add(-5*time.Second))
			}
			sending.Wait()
			_, err := scheduler.Close(b.Context())
			rig.Check(b, err)
			rig.Eventually(b, func() error {
				time.Sleep(time.Second)
				answer, err := cluster.Edges(b.Context(), client.Query{Callee: "gateway", From: began, To: began.Add(seconds * time.Second)})
				return rig.Unless(err == nil && answer.IsFinal(), "not final: %v", err)
			})
			records := *recordRate / senders * senders * seconds
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(cpu()-before)/float64(records), "CPU-ns/record")
			awaitRecords(b, cluster, records)
		})
	}
}

// sendCalls sends a batch each second.
func sendCalls(b *testing.B, c *client.Client, n int, asRequests bool, began time.Time, seconds, batchSize int) {
	header, next := wire.Header{Source: fmt.Sprint("sender-", n), Run: "run", CompleteBefore: began.UnixNano()}, callsOf(uint64(n))
	sender := c.NewSender(header.Source)
	defer sender.Close()
	var encoder wire.Encoder
	flows, requests := make([]wire.Flow, batchSize), make([]wire.Request, batchSize)
	for range seconds {
		for i := range flows {
			caller, callee := next()
			at, port := header.CompleteBefore+rand.Int64N(1e9), uint16(32768+rand.IntN(28000))
			flows[i] = wire.Flow{Time: at, Src: caller, SrcPort: port, Dst: callee, DstPort: 8080}
			requests[i] = wire.Request{
				Time: at, Src: caller, SrcPort: port, Dst: podAddress(0), DstPort: 443, Backend: callee, BackendPort: 8080,
				Status: 200, Upstream: 1 + (callee[3]&0xffffff-1)/podsInService, Duration: rand.Int64N(100) * 1e6, Precision: 1e6,
			}
		}
		header.Seq, header.CompleteBefore = header.Seq+1, header.CompleteBefore+1e9
		batch := encoder.Append(nil, header, flows)
		if asRequests {
			batch = encoder.AppendLog(nil, header, requests)
		}
		time.Sleep(time.Until(time.Unix(0, header.CompleteBefore+int64(n)*4e7)))
		if outcome := sender.Send(b.Context(), batch); !outcome.Fate.Stored() {
			b.Error(outcome.Err)
		}
	}
}
