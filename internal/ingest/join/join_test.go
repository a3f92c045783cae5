package join

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/wire"
)

// Whatever positions a block is counted at and moved through, and whichever joiner does it,
// with a damaged index or none, the totals equal a plain join at the last position. Ranges,
// networks, failed flows, partly late batches and archived leases are all mixed in.
func TestCountsAndMovesAddUpToAPlainJoin(t *testing.T) {
	slowtest.SkipIfShort(t)
	var seen coverage
	for seed := range uint64(400) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { newTrial(t, seed, &seen).run(1, 3) })
	}
	if min(seen.damaged, seen.indexed, seen.scanned, seen.oldTable, seen.wholeBlock, seen.ranges, seen.released) < 50 {
		t.Errorf("some kind of move is too rare: %+v", seen)
	}
}

// The same holds for blocks with enough hops to be queued.
func TestLargeBlocksAddUpToAPlainJoin(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { newTrial(t, seed, new(coverage)).run(1<<16, 1<<16) })
	}
}

// coverage counts the kinds of move that trials have made.
type coverage struct{ damaged, indexed, scanned, oldTable, wholeBlock, ranges, released int }

// A trial is one random history of leases and flows.
type trial struct {
	*testing.T
	*rand.Rand
	seen   *coverage
	leases *model
	disk   *sim.Disk
	joiner *Joiner
	tally  Tally
	// standby, unless it is nil, begins each round.
	standby func()

	// Few distinct instants make flows land exactly on handovers and windows' ends.
	grain, length hop.Time
	addresses     uint32
	ipv6, logs    bool
	sidecars      bool // All requests are theirs.
	// rangeShare is how many of 16 leases are of ranges.
	rangeShare int
	scopes     []api.Scope
	// Leases are fixed before settled, and every block has been moved past those.
	settled hop.Time

	blocks []*storedBlock
	at     []lease.Position // Of each block.
}

func newTrial(t *testing.T, seed uint64, seen *coverage) *trial {
	r := rand.New(rand.NewPCG(seed, 1))
	c := &trial{
		T: t, Rand: r, seen: seen, leases: newModel(), disk: sim.NewDisk(), settled: epoch - 1e10,
		grain: []hop.Time{1, 1e6, 5e9}[r.IntN(3)], length: []hop.Time{4e10, 4e10, 4e16}[r.IntN(3)],
		addresses: 2 + r.Uint32N(1<<r.IntN(13)), ipv6: r.IntN(2) == 0, rangeShare: r.IntN(3) * 2, scopes: []api.Scope{{}},
	}
	for i := range r.IntN(4) {
		scope := api.Scope{Network: fmt.Sprint("cluster-", i%2)}
		for range 1 + r.IntN(6) {
			scope.Local = append(scope.Local, shared(c.ip()).Widen(r.IntN(10)).Prefix())
		}
		c.scopes = append(c.scopes, scope)
	}
	if seed%5 == 4 { // An earlier release counted some.
		c.leases.portsFrom = (epoch + c.length/2).Floor()
	}
	if seed%5 >= 3 { // Or release 0.6.0 did.
		c.leases.ipsFrom = (epoch + c.length*2/3).Floor()
	}
	c.joiner = New(c.leases, c.disk, "index")
	return c
}

func (c *trial) when() hop.Time {
	return epoch + hop.Time(c.Int64N(int64(c.length/c.grain)))*c.grain - hop.Time(c.IntN(2))
}

func (c *trial) ip() wire.Addr {
	n := c.Uint32N(c.addresses)
	if c.IntN(2) == 0 { // A few are busy.
		n %= 3
	}
	if c.ipv6 && c.IntN(2) == 0 {
		return wire.AddrFrom(netip.AddrFrom16([16]byte{0x20, 1, 14: byte(n >> 8), 15: byte(n)}))
	}
	return wire.Addr4(10<<24 | n)
}

// lease adds an event. One request, and so one position, may have several after a given one.
func (c *trial) lease(after lease.Position) {
	a, name := shared(c.ip()), c.scopes[c.IntN(len(c.scopes))].Network
	if c.leases.Network(name) == address.Unleased {
		if c.IntN(30) != 0 { // A network's flows often come before its first lease.
			return
		}
		c.leases.networks[name] = address.Network(len(c.leases.networks)) + address.Network(c.IntN(2))*(narrowNetworks-2)
	}
	a.Network = c.leases.Network(name)
	if c.IntN(16) < c.rangeShare {
		ranges := covering(a)
		a = ranges[c.IntN(len(ranges))]
	}
	s := lease.Span{From: max(c.when(), c.settled), Vacant: c.IntN(3) == 0}
	if !s.Vacant {
		s.Party = hop.NewParty(hop.ServiceID(c.IntN(9)), hop.Role(c.IntN(3)))
	}
	c.leases.addAt(max(after+1, c.leases.position()+lease.Position(c.IntN(2))), a, s)
}

func (c *trial) batches(flows, ports int) (batches []sent) {
	// Most blocks are short, as live ones are.
	from, length := c.when(), []hop.Time{1e9, c.length}[c.IntN(2)]
	for flows > 0 {
		b := sent{scope: c.scopes[c.IntN(len(c.scopes))], flows: make([]wire.Flow, 1+c.IntN(min(flows, 700))), period: Always}
		failing := c.IntN(2) == 0
		for i := range b.flows {
			b.flows[i] = wire.Flow{
				Time: int64(from + (c.when()-epoch)%length), Src: c.ip(), Dst: c.ip(),
				DstPort: uint16(c.IntN(ports) * 30001), Failed: failing && c.IntN(3) == 0,
			}
			if i%11 == 10 {
				b.flows[i].DstPort = 53
			}
			if f := &b.flows[i]; len(b.flows)%2 == 0 {
				f.Witness, f.Undirected, f.Translated = i%3 == 1, i%5 == 1, i%6 == 1
				f.SrcPort = uint16(i % 7)
			}
		}
		if c.IntN(4) == 0 {
			b.period.From = hop.Time(b.flows[0].Time)
		}
		if flows -= len(b.flows); c.logs && c.IntN(4) > 0 {
			c.asLog(&b)
		}
		batches = append(batches, b)
	}
	return batches
}

func (c *trial) seek(v lease.Position) {
	c.joiner.Seek(slices.Min(append(c.at, v)), v, c.settled)
	c.joiner.CountPortsFrom(c.leases.portsFrom)
	c.joiner.CountIPsFrom(c.leases.ipsFrom)
}

func (c *trial) move(i int) {
	k, j := c.blocks[i], c.joiner
	if !j.Indexed(k.Block) && c.IntN(4) == 0 {
		must(c, j.Index(k.Block))
		j.Store()
	}
	ix, reads := j.index(k.Block), k.reads
	must(c, j.Move(&c.tally, k.Block, c.at[i]))
	c.at[i] = j.at.position
	s := &j.mover.suspects
	count := func(n *int, happened bool) {
		*n += int(oneIf(happened && len(j.mover.asserted)+len(j.mover.assertedRequests) > 0))
	}
	count(&c.seen.scanned, k.reads > reads)
	count(&c.seen.indexed, k.reads == reads)
	count(&c.seen.oldTable, k.reads == reads && ix != nil && ix.table != j.owners.table)
	count(&c.seen.wholeBlock, s.all)
	count(&c.seen.ranges, s.ranges != nil)
}

// settle brings all blocks to the newest leases, fixes those before a later time, and archives some.
func (c *trial) settle() {
	c.seek(c.leases.position())
	for i := range c.blocks {
		c.move(i)
	}
	c.settled = max(c.settled, min(c.when(), c.when()).Floor())
	c.leases.horizon = max(c.leases.horizon, c.settled.Add(-time.Duration(c.IntN(2))*hop.WindowLength))
}

// search checks that the samples of a hop are exactly its flows in a period, with their networks.
func (c *trial) search(k Block, batches []sent) {
	q := SampleQuery{From: k.Earliest + 1, To: k.Latest, Limit: int(k.Flows)}
	var want []Sample
	for _, b := range batches {
		scope := b.scope.Normal()
		var flows []wire.Flow
		for _, f := range slices.SortedStableFunc(slices.Values(b.flows), func(f, g wire.Flow) int { return cmp.Compare(f.Time, g.Time) }) {
			if flows = append(flows, f); f.Undirected {
				f.Src, f.Dst, f.SrcPort, f.DstPort = f.Dst, f.Src, f.DstPort, f.SrcPort
				flows = append(flows, f)
			}
		}
		for _, f := range flows {
			one := totals{}
			plain := wire.Flow{Time: f.Time, Src: f.Src, Dst: f.Dst, DstPort: f.DstPort}
			c.leases.join(one, sent{scope: b.scope, flows: []wire.Flow{plain}, period: Period{max(b.period.From, q.From), q.To}}, false)
			for r := range one {
				if r.kind != hop.Flow {
					continue
				}
				if r.hop = r.hop.Counted(); q.Hops == nil {
					q.Hops, q.Uncounted = []hop.Key{r.hop}, !f.Counts()
				}
				if q.Hops[0] == r.hop && q.Uncounted != f.Counts() && !f.Translated {
					want = append(want, Sample{f, r.hop, "probe", scope.NetworkOf(api.Range(f.Src.Netip())), scope.NetworkOf(api.Range(f.Dst.Netip()))})
				}
			}
		}
	}
	var found Samples
	must(c, c.joiner.Search(&found, k, q, func() bool { return false }))
	if !slices.Equal(found.Flows, want) {
		c.Fatalf("got %d samples of %v, want %d, or others", len(found.Flows), q.Hops, len(want))
	}
}

func (c *trial) run(leastFlows, ports int) {
	got, want, shards := totals{}, totals{}, 1+c.IntN(7)
	var all []sent
	for round := range uint64(8) {
		if c.IntN(8) == 0 {
			c.joiner.Close()
			c.joiner = New(c.leases, c.disk, "index")
		}
		if c.standby != nil {
			c.standby()
		}
		before := c.leases.position()
		for range 1 + c.IntN(1<<c.IntN(12)) {
			c.lease(before)
		}
		position := func(from lease.Position) lease.Position {
			return from + lease.Position(c.Uint64N(uint64(c.leases.position()-from+1)))
		}
		if c.IntN(2) == 0 { // A pass is ahead of the count.
			c.seek(c.leases.position())
		}
		batches := c.batches(leastFlows+c.IntN(1<<c.IntN(11)), ports)
		all, c.blocks, c.at = append(all, batches...), append(c.blocks, blockOf(c, round, batches...)), append(c.at, position(before))
		c.seek(c.at[round])
		must(c, c.joiner.Count(&c.tally, c.blocks[round].Block))
		c.joiner.Store()
		if files := c.disk.Files(); c.IntN(4) == 0 && len(files) > 0 {
			c.disk.Corrupt(files[0], c.Uint64())
			c.seen.damaged++
		}
		to := position(slices.Max(c.at))
		for i := range c.blocks {
			if c.IntN(2) == 0 {
				c.seek(to)
				c.move(i)
			}
		}
		if c.IntN(4) == 0 {
			c.settle()
			c.search(c.blocks[round].Block, batches)
			late := c.batches(200, ports)[0]
			late.period = Period{Until: c.settled}
			must(c, c.joiner.CountLate(&c.tally, blockOf(c, 0, late).Read))
			c.leases.join(want, late, true)
		}
		got.drain(c, &c.tally, shards)
	}
	c.settle()
	for _, b := range all {
		c.leases.join(want, b, false)
	}
	got.drain(c, &c.tally, shards).mustEqual(c, want)
	for r := range want {
		c.seen.released += int(oneIf(r.kind == hop.Released))
	}
}
