package join

import (
	"math/rand/v2"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/wire"
)

// A meteredDisk counts the bytes that are read from the files that it creates.
type meteredDisk struct {
	platform.FS
	read int
}

type meteredFile struct {
	platform.File
	disk *meteredDisk
}

func (d *meteredDisk) Create(name string) (platform.File, error) {
	f, err := d.FS.Create(name)
	return meteredFile{f, d}, err
}

func (f meteredFile) ReadAt(buf []byte, at int64) (int, error) {
	f.disk.read += len(buf)
	return f.File.ReadAt(buf, at)
}

// A scenario is a joiner, and the blocks that it has counted.
type scenario struct {
	*testing.T
	*Joiner
	leases *model
	disk   *meteredDisk
	tally  Tally
	sent   []sent
	blocks []*storedBlock
	at     []lease.Position
}

func newScenario(t *testing.T) *scenario {
	s := &scenario{T: t, leases: newModel(), disk: &meteredDisk{FS: sim.NewDisk()}}
	s.Joiner = New(s.leases, s.disk, "index")
	return s
}

func (s *scenario) count(at lease.Position, flows ...wire.Flow) {
	batches := plain(flows...)
	k := blockOf(s, uint64(len(s.blocks)), batches...)
	s.sent, s.blocks, s.at = append(s.sent, batches...), append(s.blocks, k), append(s.at, at)
	s.Seek(0, at, 0)
	must(s, s.Count(&s.tally, k.Block))
	s.Store()
}

// correct moves every block to the newest leases, from its index, and checks the totals.
func (s *scenario) correct() {
	s.Helper()
	s.Seek(0, s.leases.position(), 0)
	for i, k := range s.blocks {
		must(s, s.Move(&s.tally, k.Block, s.at[i]))
		if s.at[i] = s.leases.position(); k.reads > 1 {
			s.Fatalf("block %d was read from the log again", i)
		}
	}
}

func (s *scenario) check() {
	s.Helper()
	want := totals{}
	for _, b := range s.sent {
		s.leases.join(want, b, false)
	}
	totals{}.drain(s, &s.tally, 1).mustEqual(s, want)
}

func TestLateLeaseOfABusyAddressReadsOnlyWhatItChanges(t *testing.T) {
	const handovers, life, late = 5000, 1e8, 200
	s, busy := newScenario(t), wire.Addr4(1)
	flows := make([]wire.Flow, 0, 2*handovers)
	for i := range hop.Time(handovers) {
		s.leases.add(shared(busy), lease.Span{From: epoch + i*life, Party: service(1 + int(i%2))})
		flows = append(flows, wire.Flow{Time: int64(epoch + i*life + life/4), Src: busy}, wire.Flow{Time: int64(epoch + i*life + 3*life/4), Src: busy})
	}
	for i := 0; i < len(flows); i += 100 {
		s.count(s.leases.position(), flows[i:i+100]...)
	}
	before := s.leases.spansRead
	for i := range hop.Time(late) {
		s.leases.add(shared(busy), lease.Span{From: epoch + i*23*life + life/2, Party: service(3)})
		s.correct()
	}
	if read := s.leases.spansRead - before; read > 2*late {
		t.Errorf("%d late events read %d spans", late, read)
	}
	s.check()
}

func TestOutsiderTakesNoEntryAndItsLateLeaseReadsLittleOfTheIndex(t *testing.T) {
	s, r, inside := newScenario(t), rand.New(rand.NewPCG(1, 2)), wire.Addr4(1)
	s.leases.add(shared(inside), lease.Span{Party: service(1)})
	flows := make([]wire.Flow, 40_000)
	for i := range flows {
		flows[i] = wire.Flow{Time: int64(epoch) + int64(i), Src: wire.Addr4(1<<31 | r.Uint32()), Dst: inside}
		if i%2 == 0 {
			flows[i].Src, flows[i].Dst = inside, wire.Addr{0x2001 << 16, r.Uint32(), r.Uint32(), r.Uint32()}
		}
	}
	s.count(1, flows...)
	table := s.owners.table
	if table.used != (census{1}) {
		t.Errorf("the table lists %d addresses", table.used)
	}
	s.leases.add(shared(flows[0].Dst), lease.Span{Party: service(2)})
	s.leases.add(shared(flows[1].Src), lease.Span{Party: service(3)})
	if s.correct(); s.disk.read > len(flows) || s.owners.table != table {
		t.Errorf("two leases read %d bytes for %d flows, or rebuilt the table", s.disk.read, len(flows))
	}
	s.check()
}

// Each suspect is looked up in the table that made a block's index. That took 40% of a pass which judged every flow anyway.
func TestABlockThatIsJudgedWholeListsNoSuspects(t *testing.T) {
	s, flows := newScenario(t), make([]wire.Flow, 1000)
	for i := range flows {
		flows[i] = wire.Flow{Time: int64(epoch), Src: wire.Addr4(uint32(i)), Dst: wire.Addr4(uint32(i + 1))}
	}
	s.count(0, flows...)
	for i := range uint32(5000) {
		s.leases.add(shared(wire.Addr4(i)), lease.Span{Party: service(int(i % 7))})
	}
	if s.correct(); !s.mover.suspects.all || len(s.mover.touched.ids) > 0 {
		t.Errorf("%d suspects were looked up", len(s.mover.touched.ids))
	}
	s.check()
}

func TestBacklogOfLeasesCostsABlockNoMoreThanItsFlows(t *testing.T) {
	const blocks, addresses, events = 100, 2000, 20_000
	s := newScenario(t)
	for i := range uint32(blocks) {
		s.count(0, wire.Flow{Time: int64(epoch) + int64(i)*2e9, Src: wire.Addr4(i), Dst: wire.Addr4(i + 1)})
	}
	for i := range uint32(events) {
		s.leases.add(shared(wire.Addr4(i%addresses)), lease.Span{From: epoch + hop.Time(i)*1e7, Party: service(int(i % 7))})
	}
	if s.correct(); s.leases.reads > 4*blocks {
		t.Errorf("%d flows read the lease table %d times", blocks, s.leases.reads)
	}
	s.check()
}

// The search for the listed IPs in a changed range is shared by blocks, and must not outlive
// the table's growth.
func TestRangeMovesAnIPThatWasListedAfterTheLastSearch(t *testing.T) {
	s, newcomer := newScenario(t), wire.Addr4(7)
	flow := wire.Flow{Time: int64(epoch), Src: newcomer, Dst: wire.Addr4(1 << 31)}
	s.count(0, flow)
	s.leases.add(shared(newcomer).Widen(8), lease.Span{Party: service(1)})
	s.correct()
	s.leases.add(shared(newcomer), lease.Span{From: epoch + 1e9, Party: service(2)})
	s.Seek(0, 2, 0)
	s.count(0, flow)
	s.correct()
	s.check()
}
