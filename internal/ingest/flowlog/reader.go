package flowlog

import (
	"fmt"
	"sync/atomic"

	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/ingest/join"
	"github.com/leasemap/leasemap/wire"
)

// An entryReader reads a log's entries into one buffer, so it belongs to one executor.
type entryReader struct {
	group Group
	buf   []byte
	// held has entries that need not be read, by index.
	held map[uint64][]byte
}

// readBuffer holds most entries, so that reading one from disk allocates nothing.
const readBuffer = 2 * entryBytes

// entry visits the batches of one entry that have flows, and returns false if visit did.
func (r *entryReader) entry(index uint64, visit func(batchAt, *wire.Batch) bool) (bool, error) {
	if r.buf == nil {
		r.buf = make([]byte, readBuffer)
	}
	entry, held := r.held[index]
	if !held {
		var err error
		if entry, err = r.group.ReadEntry(index, r.buf); err != nil {
			return false, fmt.Errorf("read entry %d: %w", index, err)
		}
	}
	if !HasBatches(entry) {
		return true, nil
	}
	for i, b := range batchesOf(entry) {
		platform.PrefetchStart(b.rest) // A batch's columns are read in no order that the processor foresees.
		if b.Flows > 0 && !visit(batchAt{Entry: index, Batch: i}, &b.Batch) {
			return false, nil
		}
	}
	return true, nil
}

// block returns k as stage 1 reads it.
func (r *entryReader) block(k block) join.Block {
	read := func(visit func(*wire.Batch, join.Period) bool) (err error) {
		more := k.Flows > 0
		for index := k.First; more && index <= k.Last; index++ {
			more, err = r.entry(index, func(at batchAt, b *wire.Batch) bool {
				period, counted := k.period(at)
				return !counted || visit(b, period)
			})
		}
		return err
	}
	b := join.Block{ID: k.First, Earliest: k.Earliest, Latest: k.Latest, Flows: k.Flows, Read: read, Reach: k.Reach}
	if k.At.Doubted != 0 {
		b.Doubted = k.At.Fixed
	}
	return b
}

// late returns some late batches, which are in log order, as stage 1 reads them.
func (r *entryReader) late(batches []lateBatch) join.Batches {
	return func(visit func(*wire.Batch, join.Period) bool) (err error) {
		for rest, more := batches, true; more && len(rest) > 0; {
			more, err = r.entry(rest[0].At.Entry, func(at batchAt, b *wire.Batch) bool {
				if len(rest) == 0 || rest[0].At != at {
					return true
				}
				period := rest[0].period()
				rest = rest[1:]
				return visit(b, period)
			})
		}
		return err
	}
}

// maxHeld bounds the bytes of entries that a leader holds until they are counted, which
// is maxUncounted IPv4 flows. Further ones are read back from the disk.
const maxHeld = 112 << 20

// A holder keeps a leader's new entries in memory until they are counted. Reading them
// back is slower than they arrive, so a worker that fell behind would stay behind.
type holder struct {
	entries map[uint64][]byte
	bytes   atomic.Int64
	limit   int64
}

func (h *holder) hold(index uint64, entry []byte) {
	if h.bytes.Load() >= h.limit {
		return
	}
	if h.entries == nil {
		h.entries = map[uint64][]byte{}
	}
	h.entries[index] = entry
	h.bytes.Add(int64(cap(entry)))
}

// take returns the entries held since the last call. Release them from any executor.
func (h *holder) take() (entries map[uint64][]byte) {
	entries, h.entries = h.entries, nil
	return entries
}

func (h *holder) release(entries map[uint64][]byte) {
	for _, entry := range entries {
		h.bytes.Add(-int64(cap(entry)))
	}
}
