package flowlog

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/wire"
)

// spaced encodes n flows that each come a gap after the one before, and the first a gap after earliest.
func spaced(h wire.Header, earliest hop.Time, n uint32, gap time.Duration) []byte {
	le, data := binary.LittleEndian, new(wire.Encoder).Append(nil, h, nil)
	data = le.AppendUint32(data[:len(data)-4], n)
	data = le.AppendUint64(le.AppendUint64(data, uint64(earliest)), uint64(earliest.Add(time.Duration(n)*gap)))
	for _, value := range []uint64{uint64(uint32(gap)), uint64(gap >> 32), 0, 0, 0xffff, 1, 0, 0, 0xffff, 2, 999, 80} {
		data = binary.AppendUvarint(append(data, 0), value)
	}
	return data
}

func TestABatchIsLateByItsFlowsAndNotByItsEarliestTime(t *testing.T) {
	for _, kind := range []byte{batchesEntryV3, batchesEntry} {
		c := closedAt(t, 20)
		for i, want := range []struct {
			earliest int
			verdict  verdict
			counted  int64
		}{{19, saved, 2}, {18, saved, 2}, {17, late, 1}, {15, late, 0}} {
			entry := withBatch(make([]byte, batchesAt), spaced(batch("b", uint64(i+1)), at(want.earliest), 2, 2*time.Second))
			stampBatches(entry, at(c.clock))
			entry[0] = kind
			c.index++
			if got, _ := nextFate(c.applyBatches(c.index, entry)); got.verdict != want.verdict || got.counted != want.counted {
				t.Errorf("an entry of kind %d gets %+v, want %+v", kind, got, want)
			}
		}
	}
}
