package join

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/internal/tools/recompute"
	"github.com/leasemap/leasemap/wire"
)

// A town plays tenants that come and go. It knows who holds each address and who did last as it
// makes each flow, so its truth takes no search. A real table hears of the tenants late, and archives them.
type town struct {
	*testing.T
	*rand.Rand
	table   *lease.Table
	offline *recompute.Map
	homes   [8]home
	transit map[int][]api.Event // By the tick in which they arrive.
	truth   map[hop.Window]map[recompute.PortRow]recompute.PortCount
}

type home struct {
	tenant, last api.Event
	left         hop.Time
}

const (
	townTick  = 2 * time.Minute
	townTicks = 120
	townDelay = 8 // The most ticks that an event is late.
)

func homeIP(i int) wire.Addr { return wire.Addr4(10<<24 | uint32(i)) }

// change ends a home's tenancy, or begins one. Some homes stay empty for hours, and one changes all the time.
func (c *town) change(i, tick int, now hop.Time) {
	h := &c.homes[i]
	e := api.Event{Kind: api.Release, Time: now.UTC(), Address: homeIP(i).Netip(), Workload: h.tenant.Workload}
	switch {
	case h.tenant.Service != "":
		h.tenant, h.last, h.left = api.Event{}, h.tenant, now
	case i > 0 && c.IntN(i*i) != 0:
		return
	default:
		n := c.IntN(5)
		e.Kind, e.Workload, e.Service, e.Role = api.Acquire, fmt.Sprint("pod-", now), fmt.Sprint("service-", n), api.RoleService
		if n == 0 {
			e.Role = api.RoleGateway
		}
		h.tenant = e
	}
	arrives := tick + c.IntN(townDelay)
	c.transit[arrives] = append(c.transit[arrives], e)
	c.offline.AddEvent(e, time.Time{})
}

func (c *town) call(now hop.Time) wire.Flow {
	from, to := c.IntN(len(c.homes)), c.IntN(len(c.homes))
	f := wire.Flow{Time: int64(now), Src: homeIP(from), Dst: homeIP(to), DstPort: uint16(80 + c.IntN(3)), Failed: c.IntN(2) == 0}
	c.offline.AddFlow(f.API())
	nobody, h := api.Event{Service: api.Unattributed, Role: api.RoleService}, &c.homes[to]
	caller, callee := c.homes[from].tenant, h.tenant
	if caller.Service == "" {
		caller = nobody
	}
	if callee.Service == "" {
		callee = nobody
	}
	add := func(kind recompute.PortKind, happened bool, caller, callee api.Event) {
		if happened {
			row := recompute.PortRow{Kind: kind, Caller: caller.Service, Callee: callee.Service, CallerRole: caller.Role, CalleeRole: callee.Role, Port: f.DstPort}
			addPortRow(c.truth, now.Window(), row, hop.Count{Flows: 1, Failed: int64(oneIf(f.Failed))})
		}
	}
	portless := callee.Role == api.RoleService
	add(recompute.Failure, portless && f.Failed, caller, callee)
	add(recompute.Answered, portless && !f.Failed, api.Event{}, callee)
	add(recompute.Relayed, portless && caller.Role == api.RoleGateway, caller, callee)
	add(recompute.Released, f.Failed && h.tenant.Service == "" && h.left > now.Floor().Add(-time.Hour), caller, h.last)
	return f
}

func addPortRow(to map[hop.Window]map[recompute.PortRow]recompute.PortCount, w hop.Window, row recompute.PortRow, c hop.Count) {
	if to[w] == nil {
		to[w] = map[recompute.PortRow]recompute.PortCount{}
	}
	to[w][row] = recompute.PortCount{Flows: to[w][row].Flows + c.Flows, Failed: to[w][row].Failed + c.Failed}
}

func TestRowsByPortAreTrueOnceLateLeasesHaveCome(t *testing.T) {
	for seed := range uint64(12) {
		c := &town{
			T: t, Rand: rand.New(rand.NewPCG(seed, 2)), table: lease.NewTable(sim.NewDisk(), "leases"), offline: recompute.New(),
			transit: map[int][]api.Event{}, truth: map[hop.Window]map[recompute.PortRow]recompute.PortCount{},
		}
		c.offline.CountPorts = true
		got, released := c.named(c.play()), 0
		for w, want := range c.truth {
			if !maps.Equal(got[w], want) {
				t.Fatalf("seed %d, window %d: the join has\n%v, want\n%v", seed, w, got[w], want)
			}
			if offline := c.offline.ByPort(w.Start().UTC()); !maps.Equal(offline, want) {
				t.Fatalf("seed %d, window %d: recompute has\n%v, want\n%v", seed, w, offline, want)
			}
			for row := range want {
				released += int(oneIf(row.Kind == recompute.Released))
			}
		}
		if len(got) != len(c.truth) || released < 100 {
			t.Fatalf("seed %d: %d windows have rows, want %d; %d rows are of released addresses", seed, len(got), len(c.truth), released)
		}
	}
}

// live plays one tick, and returns its flows.
func (c *town) live(tick int, start hop.Time) (flows []wire.Flow) {
	for now := start; tick < townTicks && now < start.Add(townTick); now = now.Add(4 * time.Second) {
		if i := c.IntN(4 * len(c.homes)); i < len(c.homes) {
			c.change(i, tick, now)
		} else if i%4 == 0 {
			c.change(0, tick, now)
		}
		flows = append(flows, c.call(now))
	}
	return flows
}

func (c *town) play() totals {
	var (
		joiner  *Joiner
		tally   Tally
		blocks  []Block
		at      []lease.Position
		settled hop.Time
	)
	got := totals{}
	for tick := range townTicks + townDelay + 1 {
		start, v := epoch.Add(time.Duration(tick)*townTick), lease.Position(tick+1)
		flows := c.live(tick, start)
		batch, err := c.table.PrepareRequest(&api.LeaseRequest{Source: "scheduler", Events: c.transit[tick]})
		if _, refusal := c.table.Apply(v, batch, settled); err != nil || refusal != nil {
			c.Fatal(err, refusal)
		}
		if joiner == nil || c.IntN(20) == 0 { // A new leader has nothing cached.
			joiner = New(c.table, sim.NewDisk(), "index")
		}
		joiner.Seek(slices.Min(append(at, v)), v, settled)
		if flows != nil {
			blocks, at = append(blocks, blockOf(c, uint64(tick), plain(flows...)...).Block), append(at, v)
			must(c, joiner.Count(&tally, blocks[len(blocks)-1]))
			joiner.Store()
		}
		fixed := start.Add(-(townDelay - 1) * townTick)
		for i, b := range blocks {
			if b.Earliest < fixed || c.IntN(3) == 0 {
				must(c, joiner.Move(&tally, b, at[i]))
				at[i] = v
			}
		}
		for settled = fixed; len(blocks) > 0 && blocks[0].Latest < settled; {
			blocks, at = blocks[1:], at[1:]
		}
		if c.IntN(3) == 0 {
			c.table.Archive(settled, slices.Min(append(at, v)))
		}
		for r, count := range got.drain(c, &tally, 3) {
			if !count.Valid() {
				c.Fatalf("no shard takes %+v for %+v", count, r)
			}
		}
	}
	return got
}

func (c *town) named(got totals) map[hop.Window]map[recompute.PortRow]recompute.PortCount {
	kinds := map[hop.Kind]recompute.PortKind{hop.Failure: recompute.Failure, hop.Released: recompute.Released, hop.Answered: recompute.Answered, hop.Relayed: recompute.Relayed}
	roles := map[hop.Role]api.Role{hop.Plain: api.RoleService, hop.Gateway: api.RoleGateway}
	rows := map[hop.Window]map[recompute.PortRow]recompute.PortCount{}
	for r, count := range got {
		caller, callee := r.hop.Caller(), r.hop.Callee()
		row := recompute.PortRow{Kind: kinds[r.kind], Callee: c.table.Name(callee.Service()), CalleeRole: roles[callee.Role()], Port: r.hop.Port()}
		if r.kind != hop.Answered {
			row.Caller, row.CallerRole = c.table.Name(caller.Service()), roles[caller.Role()]
		}
		if r.kind.ByPort() && !r.kind.ByIP() {
			addPortRow(rows, r.window, row, count)
		}
	}
	return rows
}

func TestFailedFlowsToAddressesThatWereNeverLeasedReadTheLeasesOnce(t *testing.T) {
	leases := newModel()
	leases.add(shared(homeIP(0)), lease.Span{Party: service(1)})
	leases.horizon = epoch
	joiner := New(leases, sim.NewDisk(), "index")
	joiner.Seek(1, 1, 0)
	var first int
	for i := range 5 {
		to := wire.AddrFrom(netip.MustParseAddr("203.0.113.9"))
		b := blockOf(t, uint64(i), plain(wire.Flow{Time: int64(epoch.Add(time.Duration(i) * time.Minute)), Src: homeIP(0), Dst: to, DstPort: 80, Failed: true})...)
		if must(t, joiner.Count(new(Tally), b.Block)); i == 0 {
			first = leases.reads
		}
		leases.horizon = b.Earliest
	}
	if leases.reads != first {
		t.Errorf("the first block made %d reads, and the next four %d", first, leases.reads-first)
	}
}
