package upgrade

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/wait"
)

const (
	// Each region has 8 probes of 2,500 flows a second.
	liveProbes   = 8
	flowsPerTick = 250
	tick         = 100 * time.Millisecond
	// Every pod's address changes hands each tenure, and its scheduler says so leaseLag later.
	livePods = 50
	tenure   = 3 * time.Second
	leaseLag = 2 * time.Second
	// Each canary is a service that calls its region's beacon once, which makes a new edge.
	canaries    = 5000
	canaryEvery = 250 * time.Millisecond
	window      = 10 * time.Second
)

// The third byte of an address says what has it.
const (
	podNet = iota
	databaseNet
	beaconNet
	canaryNet
)

func liveAddress(region, net, n int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, byte(region), byte(net + n>>8), byte(n)})
}

func podService(pod int, at time.Time) string {
	return fmt.Sprint("service-", (int64(pod)+at.Truncate(tenure).Unix())%17)
}

func beaconName(region int) string    { return fmt.Sprint("beacon-", region) }
func databaseName(region int) string  { return fmt.Sprint("database-", region) }
func canaryName(region, n int) string { return fmt.Sprint("canary-", region, "-", n) }

type pair struct{ caller, callee string }

// Traffic is a live load on some regions, and the truth about it.
type traffic struct {
	regions  []*rolled
	from, to time.Time
	// Running ends when the senders are to stop, and ctx if they are to give up.
	running, ctx context.Context
	stop         context.CancelFunc
	senders      errgroup.Group

	mu     sync.Mutex
	truth  map[int64]map[pair]int64 // By the Unix time of the window.
	unseen map[string]time.Time     // When each canary called.
	shown  map[int]time.Time        // By region, when the last canary that has shown called.
	delays []time.Duration
}

func startTraffic(ctx context.Context, regions []*rolled) *traffic {
	l := &traffic{regions: regions, from: time.Now().Truncate(window), ctx: ctx, truth: map[int64]map[pair]int64{}, unseen: map[string]time.Time{}, shown: map[int]time.Time{}}
	l.running, l.stop = context.WithCancel(ctx)
	for i, r := range regions {
		l.senders.Go(func() error { return l.schedule(i) })
		l.senders.Go(func() error { return l.watchCanaries(i) })
		n := 0
		l.probe(r, "canaries", canaryEvery, func(now time.Time) []api.Flow {
			if n++; n >= canaries {
				return nil
			}
			l.unseen[canaryName(i, n)] = now
			return []api.Flow{l.flow(now, liveAddress(i, canaryNet, n), liveAddress(i, beaconNet, 0), pair{canaryName(i, n), beaconName(i)})}
		})
		for p := range liveProbes {
			random := rand.New(rand.NewPCG(uint64(i), uint64(p)))
			l.probe(r, fmt.Sprint("probe-", p), tick, func(now time.Time) []api.Flow { return l.draw(random, i, now) })
		}
	}
	return l
}

// probe sends what see gives, which runs under the lock.
func (l *traffic) probe(r *rolled, name string, every time.Duration, see func(now time.Time) []api.Flow) {
	p := must(r.senders.NewProbe(client.ProbeConfig{Source: name, BatchDelay: every}))
	l.senders.Go(func() error {
		for wait.For(l.running, every) {
			l.mu.Lock()
			now := time.Now().Truncate(time.Millisecond)
			var flows []api.Flow
			if l.to.IsZero() {
				flows = see(now)
			}
			l.mu.Unlock()
			if err := p.Add(l.ctx, flows...); err != nil {
				return err
			}
			p.Advance(now)
		}
		return p.Close(l.ctx)
	})
}

func (l *traffic) flow(at time.Time, src, dst netip.Addr, p pair) api.Flow {
	w := at.Truncate(window).Unix()
	if l.truth[w] == nil {
		l.truth[w] = map[pair]int64{}
	}
	l.truth[w][p]++
	return api.Flow{Time: at, Src: netip.AddrPortFrom(src, 40000), Dst: netip.AddrPortFrom(dst, 80)}
}

// draw has pods call the pods and the databases of all regions.
func (l *traffic) draw(random *rand.Rand, region int, now time.Time) (flows []api.Flow) {
	for range flowsPerTick {
		from, to, there := random.IntN(livePods), random.IntN(livePods), random.IntN(len(l.regions))
		dst, callee := liveAddress(there, podNet, to), podService(to, now)
		if callee == podService(from, now) {
			dst, callee = liveAddress(there, databaseNet, 0), databaseName(there)
		}
		flows = append(flows, l.flow(now, liveAddress(region, podNet, from), dst, pair{podService(from, now), callee}))
	}
	return flows
}

func (l *traffic) schedule(region int) error {
	source := l.regions[region].senders.NewLeaseSource(scheduler)
	next := l.from.Truncate(tenure)
	lease := func(net, n int, service string) api.Event {
		address := liveAddress(region, net, n)
		return api.Event{Kind: api.Acquire, Time: next, Address: address, Workload: fmt.Sprint(address, "-", next.Unix()), Service: service}
	}
	events := []api.Event{lease(beaconNet, 0, beaconName(region))}
	for n := range canaries {
		events = append(events, lease(canaryNet, n, canaryName(region, n)))
	}
	for ; l.running.Err() == nil || next.Before(l.end().Add(tenure)); time.Sleep(tick) {
		known := time.Now().Add(-leaseLag)
		for ; next.Before(known); next = next.Add(tenure) {
			for pod := range livePods {
				events = append(events, lease(podNet, pod, podService(pod, next)))
			}
		}
		if tooLate, err := source.Send(l.ctx, events, known); err != nil || len(tooLate) > 0 {
			return fmt.Errorf("send leases: %d are too late: %w", len(tooLate), err)
		}
		events = nil
	}
	_, err := source.Close(l.ctx)
	return err
}

// watchCanaries asks the next region, until it has shown them all.
func (l *traffic) watchCanaries(region int) error {
	asked := l.regions[(region+1)%len(l.regions)].senders
	for waiting := true; waiting && wait.For(l.ctx, tick); {
		a, _ := asked.Edges(l.ctx, client.Query{Callee: beaconName(region), From: l.from, Limit: client.All}) // A failure shows as a delay.
		l.mu.Lock()
		for _, e := range a.Edges {
			if at, ok := l.unseen[e.Caller]; ok {
				l.delays = append(l.delays, time.Since(at))
				delete(l.unseen, e.Caller)
				if at.After(l.shown[region]) {
					l.shown[region] = at
				}
			}
		}
		waiting = l.to.IsZero() || len(l.unseen) > 0 && time.Since(l.to) < patience
		l.mu.Unlock()
	}
	return l.ctx.Err()
}

// showsEdgesFrom returns an obstacle that lasts until answers show a canary of each region that called after a time.
func (l *traffic) showsEdgesFrom(from time.Time) func() error {
	return func() error {
		l.mu.Lock()
		defer l.mu.Unlock()
		for region := range l.regions {
			if l.shown[region].Before(from) {
				return fmt.Errorf("no new edge of region %d has shown since %v", region, l.shown[region])
			}
		}
		return nil
	}
}

func (l *traffic) end() time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.to
}

// finish returns once all that was sent is acknowledged, and every source of the load has ended.
func (l *traffic) finish() error {
	l.mu.Lock()
	l.to = time.Now().Truncate(window).Add(window)
	l.mu.Unlock()
	l.stop()
	return l.senders.Wait()
}

// compare returns how a node's answers differ from the truth, in the windows before a time.
func (l *traffic) compare(ctx context.Context, node *client.Client, before time.Time) error {
	for from := l.from; from.Before(before); from = from.Add(window) {
		a, err := node.Edges(ctx, client.Query{From: from, To: from.Add(window), Limit: client.All})
		if err != nil {
			return err
		}
		got, want := map[pair]int64{}, l.truth[from.Unix()]
		for _, e := range a.Edges {
			got[pair{e.Caller, e.Callee}] += e.Flows
		}
		switch {
		case !a.IsFinal() || a.Partial:
			return fmt.Errorf("the window from %v is not final and whole: %+v", from, a.Coverage)
		case !maps.Equal(got, want) || len(a.Late) > 0:
			return fmt.Errorf("%w from %v: %v, and late %v; want %v", errWrongWindow, from, got, a.Late, want)
		}
	}
	return nil
}

var errWrongWindow = errors.New("a final window is wrong")

func (l *traffic) String() string {
	var flows int64
	for _, pairs := range l.truth {
		for _, n := range pairs {
			flows += n
		}
	}
	d := slices.Sorted(slices.Values(l.delays))
	at := func(percent int) time.Duration { return d[(len(d)-1)*percent/100].Round(time.Millisecond) }
	return fmt.Sprintf("%d flows; %d new edges showed in %v at the median, %v at p99 and %v at worst", flows, len(d), at(50), at(99), at(100))
}
