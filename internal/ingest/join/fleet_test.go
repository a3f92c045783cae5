package join

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/wire"
)

// A shape is a fleet for benchmarks, as one of three flow logs sees it. It has 350,000
// containers of 9,000 services, on 300,000 edges of Zipf weight.
type shape struct {
	// blockFlows is how many flows come in each half second.
	blockFlows int
	// In each second, restarts containers are replaced. Each event is up to late late.
	restarts int
	late     time.Duration
	// ranges are leased outside the fleet, and take a twentieth of the flows.
	networks, ranges int
	failed           float64
	// outsiders is the share of flows with an end that is never leased or seen again. Half are IPv6.
	outsiders float64
	// hot containers are replaced three times a second, and make a fifth of the flows.
	hot  int
	ipv6 bool
	// logged makes each flow a request through some container of the first service.
	logged bool
	// claimed makes the first leases claims, as those of Kubernetes and of other regions are.
	claimed bool
}

const (
	services   = 9000
	containers = 350_000
	edges      = 300_000
	blockTime  = 500 * time.Millisecond
	batchFlows = 250
)

// A fleet plays a shape to a real lease table and a joiner, as a flow log's leader would.
type fleet struct {
	shape
	testing.TB
	random *rand.Rand
	table  *lease.Table
	joiner *Joiner
	tally  Tally
	rows   []hop.Row // Of the last count.

	ips []wire.Addr
	// lives counts each container's restarts.
	lives []int
	// samples are the batches of a few blocks, which are used again at later times.
	samples [][]wire.Batch
	// transit has the events that have yet to arrive, by block.
	transit map[int][]scoped

	position lease.Position
	settled  hop.Time
	now      int // In blocks.
	blocks   []Block
	at       []lease.Position
	// counting and moving are the time spent on each, and reads counts the moves that read the log.
	counting, moving time.Duration
	reads            int
}

type scoped struct {
	network int
	api.Event
}

func newFleet(tb testing.TB, s shape) *fleet {
	f := &fleet{
		shape: s, TB: tb, random: rand.New(rand.NewPCG(1, 2)), table: lease.NewTable(nil, ""),
		lives: make([]int, containers), transit: map[int][]scoped{}, settled: epoch,
	}
	f.joiner = New(f.table, platform.DirFS(tb.TempDir()), "index")
	tb.Cleanup(f.joiner.Close)
	var listing []scoped
	for i, host := range f.random.Perm(1 << 22)[:containers] {
		f.ips = append(f.ips, wire.Addr4(10<<24|uint32(host)))
		if s.ipv6 {
			f.ips[i] = wire.Addr{0xfd00 << 16, 0, uint32(host) >> 8, uint32(host)}
		}
		listing = append(listing, f.event(api.Acquire, i, epoch.Add(-time.Hour)))
	}
	for i := range s.ranges {
		listing = append(listing, f.leaseRange(netip.PrefixFrom(rangeIP(i, 0).Netip(), 24+i%5), i))
	}
	f.deliver(listing)
	pairs := make([]int, edges)
	for i := range pairs {
		pairs[i] = f.random.IntN(services * services)
	}
	f.samples = make([][]wire.Batch, 8)
	for i := range f.samples {
		for range s.blockFlows / batchFlows {
			f.samples[i] = append(f.samples[i], f.batch(pairs))
		}
	}
	return f
}

func rangeIP(i int, host uint32) wire.Addr { return wire.Addr4(0x20000000 + uint32(i)*0x3700 + host) }

func (f *fleet) leaseRange(p netip.Prefix, i int) scoped {
	name := fmt.Sprint("outside-", i%1000)
	return scoped{Event: api.Event{Kind: api.Acquire, Time: epoch.Add(-time.Hour).UTC(), Prefix: p, Workload: name, Service: name}}
}

// A service's containers are dealt to the networks in turn.
func (f *fleet) networkOf(container int) int { return container / services % max(1, f.networks) }

func (f *fleet) scope(network int) api.Scope {
	if f.networks == 0 {
		return api.Scope{}
	}
	return api.Scope{Network: fmt.Sprint("cluster-", network), Local: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}}
}

func (f *fleet) batch(pairs []int) wire.Batch {
	r, flows, stride := f.random, make([]wire.Flow, batchFlows), max(1, f.networks)
	network := r.IntN(stride)
	container := func(service int) wire.Addr {
		return f.ips[service%services+services*(network+stride*r.IntN((containers/services-network-1)/stride+1))]
	}
	for i := range flows {
		pair := pairs[int(math.Pow(edges, r.Float64()))-1]
		flow := wire.Flow{
			Time: r.Int64N(int64(blockTime)), Src: container(pair), Dst: container(pair / services),
			DstPort: uint16(8000 + pair/services%200), Failed: r.Float64() < f.failed,
		}
		switch luck := r.Float64(); {
		case luck < f.outsiders/2:
			flow.Src = wire.Addr4(1<<31 | r.Uint32())
		case luck < f.outsiders:
			flow.Dst = wire.Addr{0x2001 << 16, r.Uint32(), r.Uint32(), r.Uint32()}
		case f.ranges > 0 && luck < 0.05:
			flow.Dst = rangeIP(pair%f.ranges, r.Uint32N(16))
		case f.hot > 0 && luck < 0.2:
			flow.Src = f.ips[r.IntN(f.hot)]
		}
		flows[i] = flow
	}
	h := wire.Header{Source: "probe", Scope: wire.ScopeFrom(f.scope(network))}
	data := new(wire.Encoder).Append(nil, h, flows)
	if f.logged {
		requests, middlebox := make([]wire.Request, len(flows)), container(0)
		for i, flow := range flows {
			requests[i] = wire.Request{
				Time: flow.Time, Src: flow.Src, Dst: middlebox, DstPort: 80, Backend: flow.Dst, BackendPort: flow.DstPort,
				Status: 200, Upstream: uint32(flow.DstPort), Duration: r.Int64N(1000) * 1e6, Precision: 1e6,
			}
		}
		data = new(wire.Encoder).AppendLog(nil, h, requests)
	}
	b, err := wire.Parse(data)
	must(f, err)
	return b
}

func (f *fleet) event(kind api.EventKind, container int, at hop.Time) scoped {
	life := f.lives[container]
	e := api.Event{Kind: kind, Time: at.UTC(), Address: f.ips[container].Netip(), Workload: fmt.Sprint(container, "-", life)}
	if kind == api.Acquire {
		e.Service = fmt.Sprint("service-", (container+life)%services)
	}
	return scoped{f.networkOf(container), e}
}

func (f *fleet) deliver(events []scoped) {
	for network := range max(1, f.networks) {
		request := api.LeaseRequest{Source: fmt.Sprint("scheduler-", network), Scope: f.scope(network)}
		for _, e := range events {
			if e.network == network && f.claimed && e.Time.Before(epoch.UTC()) {
				held := api.Period{From: e.Time}
				request.Claims = append(request.Claims, api.Claim{Address: api.Range(e.Address), Workload: e.Workload, Service: e.Service, Sure: held, Possible: held})
			} else if e.network == network {
				request.Events = append(request.Events, e.Event)
			}
		}
		batch, err := f.table.PrepareRequest(&request)
		must(f, err)
		f.position++
		if _, refusal := f.table.Apply(f.position, batch, 0); refusal != nil {
			f.Fatal(refusal)
		}
	}
}

func (f *fleet) clock() hop.Time { return epoch.Add(time.Duration(f.now) * blockTime) }

func (f *fleet) restart(container int) {
	at := f.clock() + hop.Time(f.random.Int64N(int64(blockTime)))
	release := f.event(api.Release, container, at)
	f.lives[container]++
	for _, e := range []scoped{release, f.event(api.Acquire, container, at)} {
		arrives := f.now + f.random.IntN(1+int(f.late/blockTime))
		f.transit[arrives] = append(f.transit[arrives], e)
	}
}

func (f *fleet) seek() {
	f.joiner.Seek(slices.Min(append(f.at, f.position)), f.position, f.settled)
}

// count lets half a second pass. The leases that have arrived are delivered, unless their source is down.
func (f *fleet) count(down bool) {
	for range f.restarts / 2 {
		f.restart(f.hot + f.random.IntN(containers-f.hot))
	}
	for i := range f.hot * 3 / 2 {
		f.restart((i + f.now*f.hot/2) % f.hot)
	}
	if down {
		f.transit[f.now+1] = append(f.transit[f.now], f.transit[f.now+1]...)
		f.position++ // The control log has other entries.
	} else {
		f.deliver(f.transit[f.now])
	}
	delete(f.transit, f.now)
	start, batches := f.clock(), f.samples[f.now%len(f.samples)]
	b := Block{ID: uint64(f.now), Earliest: start, Latest: start.Add(blockTime), Flows: int64(len(batches) * batchFlows)}
	if f.logged {
		b.Reach = start.Add(-time.Second)
	}
	b.Read = func(visit func(*wire.Batch, Period) bool) error {
		f.reads++
		for _, batch := range batches {
			batch.Earliest, batch.Latest = batch.Earliest+int64(start), batch.Latest+int64(start)
			visit(&batch, Always)
		}
		return nil
	}
	began := time.Now()
	f.seek()
	must(f, f.joiner.Count(&f.tally, b))
	deltas := f.tally.Drain(hop.NewLayout(6))
	f.joiner.Store()
	f.counting += time.Since(began)
	f.rows = f.rows[:0]
	for _, d := range slices.Concat(deltas...) {
		f.rows = append(f.rows, d.Rows...)
	}
	f.blocks, f.at, f.now, f.reads = append(f.blocks, b), append(f.at, f.position), f.now+1, f.reads-1
}

// pass moves every block to the newest leases, and returns the longest that one took. Then
// it settles those that no event can still reach.
func (f *fleet) pass() (longest time.Duration) {
	began := time.Now()
	f.seek()
	for i, b := range slices.Backward(f.blocks) {
		start := time.Now()
		must(f, f.joiner.Move(&f.tally, b, f.at[i]))
		f.at[i], longest = f.position, max(longest, time.Since(start))
	}
	f.tally.Drain(hop.NewLayout(6))
	f.moving += time.Since(began)
	f.settled = max(f.settled, f.clock().Add(-f.late-blockTime).Floor())
	for len(f.blocks) > 0 && f.blocks[0].Latest < f.settled {
		f.blocks, f.at = f.blocks[1:], f.at[1:]
	}
	return longest
}

// second plays two blocks and a pass.
func (f *fleet) second() {
	f.count(false)
	f.count(false)
	f.pass()
}
