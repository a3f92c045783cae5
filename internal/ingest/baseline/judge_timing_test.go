package baseline_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/ingest/baseline"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// BenchmarkNotes times the notes on 350,000 addresses of 9,000 services, from being written to being
// published. In a redeploy, each stray has one of 10,000 addresses, which has 30 unusual calls.
// The caches are cold at each block, as they are on a busy node.
func BenchmarkNotes(b *testing.B) {
	const addresses, services, moved, perBlock = 350_000, 9000, 10_000, 100_000
	end := func(i int) (baseline.End, hop.Party) {
		return baseline.End{Address: address.Address{IP: address.IP{2: 0xffff, 3: uint32(i) * 0x9E3779B1}}}, hop.NewParty(hop.ServiceID(1+i%services), hop.Plain)
	}
	for name, note := range map[string]func(*baseline.Notes, hop.Time, uint64){
		"usual": func(n *baseline.Notes, at hop.Time, luck uint64) {
			e, owner := end(int(luck % addresses))
			n.AddUsual(at, &e.Address, owner)
		},
		"stray": func(n *baseline.Notes, at hop.Time, luck uint64) {
			i := int(luck % moved)
			src, caller := end(i)
			dst, callee := end((i*31+int(luck>>20%30)*277)%services + int(2+luck>>40%36)*services)
			n.AddStray(at, hop.NewKey(caller, callee, 0), &src, &dst)
		},
	} {
		b.Run(name, func(b *testing.B) {
			var hops []hop.Key
			for i := range services {
				_, p := end(i)
				hops = append(hops, hop.NewKey(p, p, 0))
			}
			at, random, evict := hop.At(time.Unix(1_800_000_000, 0)), rand.NewPCG(1, 2), make([]byte, 64<<20)
			usual, j := baseline.NewUsual(hops, at, 5e6, addresses), baseline.NewJudge(1)
			j.Learn(usual, hops)
			j.Seek(lease.NewTable(nil, ""), 0, at)
			var writing, judging time.Duration
			for b.Loop() {
				at = at.Add(time.Second / 6)
				began, notes := time.Now(), baseline.NewNotes(usual, 0)
				for range perBlock {
					note(notes, at, random.Uint64())
				}
				pages := notes.Pages(10 * perBlock)
				writing += time.Since(began)
				for i := 0; i < len(evict); i += 64 {
					evict[i]++
				}
				began = time.Now()
				for i := range pages {
					j.Take(&pages[i])
				}
				j.Publish()
				judging += time.Since(began)
			}
			b.ReportMetric(float64(writing)/float64(b.N*perBlock), "ns/written")
			b.ReportMetric(float64(judging)/float64(b.N*perBlock), "ns/judged")
		})
	}
}
