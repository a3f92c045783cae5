package control

import (
	"flag"
	"fmt"
	"net/netip"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

var benchLeases = flag.Int("leases", 1_750_000, "the size of the table in BenchmarkLongestEntry")

// threadTime is the processor time of the calling thread, which a busy machine changes little. It needs Linux.
func threadTime(tb testing.TB) time.Duration {
	const rusageThread = 1
	var usage syscall.Rusage
	if err := syscall.Getrusage(rusageThread, &usage); err != nil {
		tb.Skip(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// A bulkSource sends leases with labels of Kubernetes' sizes, as claims or else as acquires that are until released.
type bulkSource struct {
	*scenario
	claims bool
	next   api.LeaseRequest
}

func (b *bulkSource) send(req api.LeaseRequest) {
	b.Helper()
	if req.Source, req.Run, req.Epoch = b.next.Source, b.next.Run, b.next.Epoch; b.claims {
		b.next.Revision++
		req.Revision = b.next.Revision
	}
	b.scenario.send(req)
}

// open begins a run, and with it a resync if there was one before.
func (b *bulkSource) open(run string) {
	b.Helper()
	b.next = api.LeaseRequest{Source: b.next.Source, Run: run}
	answer, refusal := b.try(api.LeaseRequest{Source: b.next.Source, Run: run, Open: b.claims, Fresh: true, Clock: at(b.now)})
	if refusal != nil {
		b.Fatal(refusal)
	}
	b.next.Epoch, b.next.Listed = answer.Epoch, answer.RestoredAt
}

// ending returns the request that ends the resync.
func (b *bulkSource) ending() api.LeaseRequest {
	if b.next.Revision++; b.claims {
		b.next.Listed = time.Time{}
	}
	req := b.next
	if req.CompleteBefore = at(b.now); !b.claims {
		req.Revision, req.ClusterID = 0, "this"
	}
	return req
}

func bulkAddress(i int) netip.Addr {
	n := uint32(i) * 2654435761 // They come in no order.
	return netip.AddrFrom4([4]byte{10, byte(n >> 16), byte(n >> 8), byte(n)})
}

func bulkWorkload(i, since int) string { return fmt.Sprintf("%018x%018x", i, since) }

// lease gives the addresses in [from, to) tenants from a second on, and ends those from the second before if handover is set.
func (b *bulkSource) lease(from, to, since int, handover bool) {
	const each = 5000
	var req api.LeaseRequest
	add := func(i, since int, until time.Time) {
		service := fmt.Sprint("prod/svc-", (i+since*7919)%20_000)
		c := api.Claim{
			Address: api.Range(bulkAddress(i)), Workload: bulkWorkload(i, since), Service: service,
			Name: fmt.Sprintf("%s-%09x-%05x", service, i, since), Node: fmt.Sprint("node-", i/18), Sure: api.Period{From: at(since), Until: until},
		}
		switch {
		case b.claims:
			req.Claims = append(req.Claims, c)
		case until.IsZero():
			req.Events = append(req.Events, api.Event{Kind: api.Acquire, Time: at(since), Address: bulkAddress(i), Workload: c.Workload, Service: service, Name: c.Name, Node: c.Node, UntilReleased: true})
		default:
			req.Events = append(req.Events, api.Event{Kind: api.Release, Time: until, Address: bulkAddress(i), Workload: c.Workload})
		}
	}
	for i := from; i < to; i++ {
		if handover {
			add(i, since-1, at(since))
		}
		if add(i, since, time.Time{}); req.Records() >= each || i == to-1 {
			b.send(req)
			req = api.LeaseRequest{}
		}
	}
}

// BenchmarkLongestEntry reports the most that one entry takes, which is how long other leases wait. Use -benchtime 1x.
func BenchmarkLongestEntry(b *testing.B) {
	n := *benchLeases
	scenes := []struct {
		name string
		play func(big *bulkSource, measure func())
	}{
		{"grow", func(big *bulkSource, measure func()) { measure(); big.lease(n, 2*n, big.now, false) }},
		{"archive", func(big *bulkSource, measure func()) {
			big.lease(0, n/7*6, big.now+1, true)
			big.probes(0, 1, big.now)
			for measure(); big.table.Horizon() < sec(1010); big.run(10) {
				big.probes(0, 1, big.now)
				big.send(api.LeaseRequest{CompleteBefore: at(big.now)})
			}
			if _, events, _ := big.table.Size(); events != n {
				b.Fatalf("%d events are left", events)
			}
		}},
		{"retire", func(big *bulkSource, measure func()) { measure(); big.change(api.Retire, "big") }},
		{"resync", func(big *bulkSource, measure func()) {
			big.run(5)
			measure()
			big.open("second")
			if big.scenario.send(big.ending()); big.source("big").stale() {
				b.Fatal("the resync has not ended")
			}
		}},
	}
	for _, scene := range scenes {
		for _, kind := range []string{"claims", "acquires"} {
			b.Run(scene.name+"/"+kind, func(b *testing.B) {
				runtime.LockOSThread()
				defer runtime.UnlockOSThread()
				var longest, all time.Duration
				var most uint64
				for b.Loop() {
					big := &bulkSource{scenario: newScenario(b), claims: kind == "claims", next: api.LeaseRequest{Source: "big"}}
					big.open("first")
					big.lease(0, n, big.now, false)
					big.send(api.LeaseRequest{CompleteBefore: at(big.now + 1)})
					scene.play(big, func() {
						big.log, big.around = nil, func(apply func()) {
							most = max(most, allocated(func() {
								began := threadTime(b)
								apply()
								took := threadTime(b) - began
								longest, all = max(longest, took), all+took
							}))
						}
					})
				}
				b.ReportMetric(longest.Seconds()*1e3, "longest-ms")
				b.ReportMetric(float64(most)/1e6, "most-MB")
				b.ReportMetric(all.Seconds()/float64(b.N), "all-s")
			})
		}
	}
}
