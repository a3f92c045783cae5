package bench

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"strconv"
	"time"

	"github.com/leasemap/leasemap/api"
)

const (
	day = 24 * time.Hour
	// podServices is how many services there are, unless each pod has its own.
	podServices = 9000
	// podCallees is how many other pods each may call.
	podCallees = 4
)

// Pods is a fleet whose pods are replaced one at a time, for days. Each takes its
// predecessor's address, and calls another pod in the very instant that it does.
type Pods struct {
	Count int
	Life  time.Duration
	// NewNames gives every pod a service of its own.
	NewNames bool
	// Probes all go at midnight, half of them without a word, and new ones start.
	Probes int
	Seed   uint64

	start time.Time
}

func (p *Pods) check() error {
	if p.Count <= podCallees*podCallees || p.Count >= 1<<24 || p.Probes < 1 || p.Life <= 0 ||
		p.Life > time.Hour || time.Hour%p.Life != 0 || p.perHour() < p.Probes {
		return errors.New("a replay needs 17 to 16 million pods, a life that divides an hour, and at least a pod an hour for each probe")
	}
	return nil
}

func (p *Pods) perHour() int { return p.Count * int(time.Hour/p.Life) }

// first returns the first pod that starts at or after a whole hour since the start.
func (p *Pods) first(t time.Time) int { return int(t.Sub(p.start)/time.Hour) * p.perHour() }

// slot returns when the nth pod may start at the earliest.
func (p *Pods) slot(n int) time.Time {
	return p.start.Add(time.Duration(n/p.Count)*p.Life + time.Duration(n%p.Count)*(p.Life/time.Duration(p.Count)))
}

// draw returns the nth pod's own random number.
func (p *Pods) draw(n int) uint64 { return rand.NewPCG(p.Seed, uint64(n)*0x9E3779B97F4A7C15).Uint64() }

func (p *Pods) born(n int) time.Time {
	return p.slot(n).Add(time.Duration(p.draw(n) >> 8 % uint64(p.Life/time.Duration(p.Count))))
}

func (p *Pods) address(n int) netip.Addr {
	const prime = 16_777_259 // Above every count, so that it shuffles them.
	i := (n % p.Count) * prime % p.Count
	return netip.AddrFrom4([4]byte{10, byte(i >> 16), byte(i >> 8), byte(i)})
}

// service differs between the tenants of an address, since each generation is shifted by one.
func (p *Pods) service(n int) string {
	if p.NewNames {
		return "batch/job-" + strconv.Itoa(n)
	}
	return "shop/service-" + strconv.Itoa((n%p.Count+n/p.Count)%podServices)
}

func (p *Pods) workload(n int) string {
	return strconv.FormatUint(p.draw(n), 36) + "-" + strconv.Itoa(n)
}

func (p *Pods) callee(n int) int {
	k := 1 + int(p.draw(n)%podCallees)
	return max(0, n-k*k)
}

// events returns those of the pods in [from, to), in order of time.
func (p *Pods) events(from, to int) []api.Event {
	events := make([]api.Event, 0, 2*(to-from))
	for n := from; n < to; n++ {
		if n >= p.Count {
			events = append(events, api.Event{Kind: api.Release, Time: p.slot(n), Address: p.address(n), Workload: p.workload(n - p.Count)})
		}
		events = append(events, api.Event{Kind: api.Acquire, Time: p.born(n), Address: p.address(n), Workload: p.workload(n), Service: p.service(n)})
	}
	return events
}

// batch returns a probe's share of the flows of the pods in [from, to), which is within a day.
func (p *Pods) batch(probe, from, to int) *api.FlowRequest {
	today := p.slot(from).Sub(p.start) / day
	r := &api.FlowRequest{
		Source: fmt.Sprintf("probe-%d-%d", today, probe), Run: "1", WatchingSince: p.start.Add(today * day), CompleteBefore: p.slot(to),
	}
	r.Last = probe%2 == 0 && r.CompleteBefore.Sub(r.WatchingSince) == day
	for n := from + probe; n < to; n += p.Probes {
		r.Flows = append(r.Flows, api.Flow{
			Time: p.born(n), Src: netip.AddrPortFrom(p.address(n), 40000), Dst: netip.AddrPortFrom(p.address(p.callee(n)), 8080),
		})
	}
	return r
}

// compare returns an error unless an answer has exactly the edges of its range, which is whole hours.
func (p *Pods) compare(a *api.EdgesAnswer) error {
	want := map[[2]string]int64{}
	for n, end := p.first(a.From), p.first(a.To); n < end; n++ {
		want[[2]string{p.service(n), p.service(p.callee(n))}]++
	}
	if !a.IsFinal() || a.Partial || len(a.Late) > 0 || len(a.Edges) != len(want) {
		return fmt.Errorf("%d edges and %d late ones where %d are due; final %t, partial %t", len(a.Edges), len(a.Late), len(want), a.IsFinal(), a.Partial)
	}
	for _, e := range a.Edges {
		pair := [2]string{e.Caller, e.Callee}
		if e.Flows != want[pair] {
			return fmt.Errorf("%s → %s has %d flows, and should have %d", e.Caller, e.Callee, e.Flows, want[pair])
		}
		delete(want, pair)
	}
	return nil
}
