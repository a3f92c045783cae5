package flowlog

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/leasemap/leasemap/wire"
)

func TestHoldingEveryWindowPutsNoLossBeforeTheSourceBegan(t *testing.T) {
	for _, states := range []int64{0, 1} {
		c := newIncident(t, 0)
		c.send(wire.Header{Source: "a", Run: "x", Seq: 1, WatchingSince: int64(at(50)), CompleteBefore: 1}, saved, 55)
		c.send(wire.Header{Source: "a", Run: "y", WatchingSince: int64(at(70)), CompleteBefore: states, Lost: 1}, saved)
		if notices := c.summarize().Notices; len(notices) != 1 || notices[0].From != at(50) {
			t.Errorf("stating %d, the notices are %q", states, describe(notices))
		}
	}
}

func TestARunWatchesFromItsFirstFlowAndNotItsBatchsEarliestTime(t *testing.T) {
	c := newIncident(t, 0)
	data := new(wire.Encoder).Append(nil, batch("a", 1), []wire.Flow{{Time: int64(at(51))}})
	// The count, two times and two constant columns of gaps, with the earliest time moved back by 2 s.
	times := func(earliest int) []byte {
		b := binary.LittleEndian.AppendUint64([]byte{1, 0, 0, 0}, uint64(at(earliest)))
		b = binary.LittleEndian.AppendUint64(b, uint64(at(51)))
		return binary.AppendUvarint(append(b, 0), uint64(at(51)-at(earliest)))
	}
	if !bytes.Contains(data, times(51)) {
		t.Fatalf("the batch is %x", data)
	}
	entry := withBatch(make([]byte, batchesAt), bytes.Replace(data, times(51), times(49), 1))
	stampBatches(entry, at(c.clock))
	c.index++
	c.applyBatches(c.index, entry)
	c.wantWatched("50-60 50-")
}
