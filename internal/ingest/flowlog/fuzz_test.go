package flowlog

import (
	"errors"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/packed"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/ingest/join"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/wire"
)

// archivedLeases has a few addresses change hands, and the first ten seconds of that archived.
func archivedLeases(f *testing.F) *lease.Table {
	table, request := lease.NewTable(sim.NewDisk(), "leases"), api.LeaseRequest{Source: "scheduler"}
	for i := range 30 {
		request.Events = append(request.Events, api.Event{
			Kind: api.Acquire, Time: at(i).UTC(), Address: netip.AddrFrom4([4]byte{3: byte(i % 3)}), Workload: fmt.Sprint(i), Service: fmt.Sprint("service-", i%4),
		})
	}
	b, err := table.PrepareRequest(&request)
	if _, refusal := table.Apply(1, b, 0); err != nil || refusal != nil {
		f.Fatal(err, refusal)
	}
	table.Archive(at(10), 1)
	return table
}

// storedEntries is a log, as far as stage 1 reads it.
type storedEntries struct {
	Group
	entries map[uint64][]byte
}

func (s storedEntries) ReadEntry(index uint64, _ []byte) ([]byte, error) {
	return s.entries[index], nil
}

// Whatever batches a node's check passes must apply, and give the shards each flow once, on its
// own side of the closed time. One batch is any bytes. The other is well formed, with any times.
func FuzzBatchesFromRequestToStep(f *testing.F) {
	const closed = 20
	leases := archivedLeases(f)
	flows := []wire.Flow{{Time: int64(at(5)), Failed: true}, {Time: int64(at(19)), DstPort: 80}, {Time: int64(at(25))}}
	f.Add(new(wire.Encoder).Append(nil, stating(batch("b", 1), 30), flows), int8(21), uint8(3), uint8(6), uint8(3))
	f.Add(spaced(batch("b", 2), at(3), 9, 2*time.Second), int8(2), uint8(40), uint8(3), uint8(2))
	f.Fuzz(func(t *testing.T, data []byte, second int8, n, quarters, seq uint8) {
		c, log := closedAt(t, closed), storedEntries{entries: map[uint64][]byte{}}
		formed := spaced(batch("b", uint64(seq)), at(int(second)), uint32(n), time.Duration(quarters)*time.Second/4)
		var want, got [2]int64 // In time, and late.
		for _, data := range [][]byte{data, formed, data} {
			var columns wire.Columns
			b, err := wire.Parse(data)
			if err != nil || columns.Check(&b) != nil || hop.Time(max(b.Latest, b.CompleteBefore)) > at(c.clock) || b.Flows > 5000 {
				continue
			}
			b.Clock = ClockOffset(b.Clock, at(c.clock))
			entry := appendBatch(make([]byte, batchesAt), data, &b)
			stampBatches(entry, at(c.clock))
			c.index++
			log.entries[c.index] = entry
			if f, _ := nextFate(c.applyBatches(c.index, entry)); f.isNew() {
				for _, when := range columns.Times() {
					want[packed.Bit(hop.Time(when) < at(closed))]++
				}
			}
		}
		c.view.At, c.view.CloseBefore = mark{Position: 1, Fixed: at(closed)}, at(c.clock)
		c.pass(1, false)

		var (
			tally join.Tally
			k     block
		)
		p, reader, joiner := c.lastStep(), entryReader{group: log, buf: []byte{}}, join.New(leases, sim.NewDisk(), "index")
		if p.Count != 0 {
			k = *c.block(p.Count)
		}
		joiner.Seek(1, 1, 0)
		if err := errors.Join(joiner.Count(&tally, reader.block(k)), joiner.CountLate(&tally, reader.late(p.Late))); err != nil {
			t.Fatal(err)
		}
		for _, d := range tally.Drain(hop.NewLayout(1))[0] {
			for _, row := range d.Rows {
				if got[packed.Bit(d.Late)] += row.Flows * int64(packed.Bit(!d.Kind.ByPort())); !row.Valid() || d.Late != (d.Window.Start() < at(closed)) {
					t.Fatalf("no shard takes %+v", d)
				}
			}
		}
		if c.summarize(); got != want {
			t.Fatalf("%v flows were counted in time and late, want %v", got, want)
		}
	})
}
