package join

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/wire"
)

// A forgetful model lists no change up to a position, and counts the reads of all its addresses.
type forgetful struct {
	*model
	listed lease.Listed
	loads  int
}

func (f *forgetful) Listed() lease.Listed { return f.listed }

func (f *forgetful) EachChange(u, v lease.Position) iter.Seq[lease.Change] {
	return f.model.EachChange(max(u, f.listed.After), v)
}

func (f *forgetful) Addresses(v lease.Position) iter.Seq[address.Address] {
	f.loads++
	return f.model.Addresses(v)
}

// Joiners come and go, copy a template that may have missed changes, and inherit each other's indexes.
func TestCopiedTablesAndInheritedIndexesAddUpToAPlainJoin(t *testing.T) {
	var copied, made int
	var seen coverage
	for seed := range uint64(120) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c, r := newTrial(t, seed, &seen), rand.New(rand.NewPCG(seed, 2))
			leases, template := &forgetful{model: c.leases}, new(Template)
			c.joiner = New(leases, c.disk, "index")
			c.standby = func() {
				head := c.leases.position()
				oldest := slices.Min(append(c.at, head))
				if r.IntN(2) == 0 {
					leases.listed.After = oldest
				}
				if r.IntN(2) == 0 {
					template.Keep(leases, oldest, oldest+lease.Position(r.Uint64N(uint64(head-oldest+1))), 1<<20)
				}
				if r.IntN(3) == 0 {
					return
				}
				indexes, loads := c.joiner.Retire(), leases.loads
				c.joiner = New(leases, c.disk, "unused")
				c.joiner.CopyFrom(template)
				c.joiner.Inherit(indexes)
				c.seek(oldest)
				copied, made = copied+int(oneIf(leases.loads == loads)), made+int(oneIf(leases.loads > loads))
			}
			c.run(1, 3)
		})
	}
	if min(copied, made, seen.oldTable) < 50 {
		t.Errorf("%d tables were copied and %d made, and %d moves used an older one", copied, made, seen.oldTable)
	}
}

func TestATemplateIsBoundedAndRenewedBeforeItsCopiesAreFull(t *testing.T) {
	leases, template := &forgetful{model: newModel()}, new(Template)
	grow := func(n int) lease.Position {
		for range n {
			leases.add(shared(wire.Addr4(uint32(leases.position()))), lease.Span{From: epoch, Party: service(1)})
		}
		return leases.position()
	}
	if template.Keep(leases, 0, grow(5000), 1000) {
		t.Error("it holds more changes than it may")
	}
	j := New(leases, sim.NewDisk(), "index")
	j.CopyFrom(template)
	for range 100 {
		from := leases.position()
		if !template.Keep(leases, from, grow(100), 1000) {
			t.Fatal("it is empty")
		}
		loads := leases.loads
		if j.Seek(from, leases.position(), 0); leases.loads > loads {
			t.Fatalf("the joiner read all of %d addresses itself", leases.position())
		}
	}
	loads := leases.loads
	leases.listed.Restores++
	if template.Keep(leases, leases.position(), leases.position(), 1000); leases.loads != loads+1 {
		t.Error("it was not made anew after a snapshot")
	}
}

func TestACopyKnowsPresentHoldersAndSharesNoChanges(t *testing.T) {
	leases, template, ip := &forgetful{model: newModel()}, new(Template), wire.Addr4(7)
	for owner := range 3 { // The first two make no sole lease, and the last comes as a change.
		if leases.add(shared(ip), lease.Span{From: epoch + hop.Time(owner), Party: service(1 + owner)}); owner > 0 {
			template.Keep(leases, 2, leases.position(), 10)
		}
	}
	j, reads := New(leases, sim.NewDisk(), "index"), leases.reads
	j.CopyFrom(template)
	j.Seek(2, leases.position(), 0)
	must(t, j.Count(new(Tally), blockOf(t, 1, plain(wire.Flow{Time: int64(epoch + 9), Src: ip, Dst: ip})...).Block))
	if leases.reads > reads || j.owners.log.pages[0] == template.owners.log.pages[0] {
		t.Errorf("the copy made %d reads, or shares a page", leases.reads-reads)
	}
}

// The template is kept on another goroutine, and not in every round, so cuts of a real table pass it by.
func TestCopiesCountAsNewTablesDoWhileLeasesAreArchived(t *testing.T) {
	r, table, template := rand.New(rand.NewPCG(1, 1)), lease.NewTable(sim.NewDisk(), "leases"), new(Template)
	var flows []wire.Flow
	for n := range uint32(64) {
		flows = append(flows, wire.Flow{Src: wire.Addr4(10<<24 | n), Dst: wire.Addr4(10<<24 | n/2)})
	}
	holders := map[int]string{}
	for position := range lease.Position(200) {
		now, request := epoch.Add(time.Duration(position)*hop.WindowLength), api.LeaseRequest{Source: "scheduler"}
		for _, n := range r.Perm(len(flows))[:8] {
			e := api.Event{Kind: api.Release, Time: now.UTC(), Address: flows[n].Src.Netip(), Workload: holders[n]}
			if delete(holders, n); e.Workload == "" {
				holders[n] = fmt.Sprint(n, "-", position)
				e.Kind, e.Workload, e.Service = api.Acquire, holders[n], fmt.Sprint("service-", r.IntN(9))
			}
			request.Events = append(request.Events, e)
		}
		batch, err := table.PrepareRequest(&request)
		must(t, err)
		if _, refusal := table.Apply(position+1, batch, 0); refusal != nil {
			t.Fatal(refusal)
		}
		if r.IntN(4) == 0 {
			table.Archive(now, position)
		}
		var keeping sync.WaitGroup
		if r.IntN(2) == 0 {
			keeping.Go(func() { template.Keep(table, position, position+1, 100) })
		}
		for i := range flows {
			flows[i].Time = int64(now)
		}
		count := func(from *Template) totals {
			j, tally := New(table, nil, ""), new(Tally)
			j.CopyFrom(from)
			j.Seek(position, position+1, 0)
			must(t, j.Count(tally, blockOf(t, 1, plain(flows...)...).Block))
			return totals{}.drain(t, tally, 1)
		}
		if r.IntN(2) == 0 {
			count(template).mustEqual(t, count(nil))
		}
		keeping.Wait()
	}
}
