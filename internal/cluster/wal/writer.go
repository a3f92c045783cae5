package wal

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/leasemap/leasemap/internal/cluster/platform"
)

// errNoRoom means that a batch was not written, because no segment could be
// allocated for it. Unlike a failed write, that may be tried again.
var errNoRoom = errors.New("no room for another segment")

// A writer puts one batch at a time on disk, and syncs it before the next.
type writer struct {
	*files
	segmentBytes int64
	file         platform.File // the last segment; nil while there is none
	offset       int64         // where the next batch goes
	mark         Mark
	records      []Stored // of the last segment
	values       map[string][]byte
	buffer       []byte
	written      int64
	free         int64 // the disk's bytes, when last looked at
}

// write saves a batch. The result is valid until the next call.
func (w *writer) write(records []Record, values []Value, how layout) ([]Stored, error) {
	if err := w.keepApart(records, how); err != nil {
		return nil, fmt.Errorf("end %s: %w", segmentName(w.dir, w.last()), err)
	}
	t := table{records: make([]Stored, len(records)), values: values}
	payloads := int64(0)
	for _, r := range records {
		payloads += int64(len(r.Data))
	}
	size := func() int64 { return platform.WholeBlocks(headerBytes + t.size() + payloads) }
	if w.file == nil || w.offset+size() > w.segments[len(w.segments)-1].size {
		t.previous, t.values = w.records, append(sortedValues(w.values), values...)
		if err := w.roll(max(how.segmentBytes, size())); err != nil {
			return nil, err
		}
	}
	w.buffer = platform.AlignedBuffer(w.buffer, size())
	w.encode(&t, records)
	if err := w.save(w.buffer, w.offset); err != nil {
		return nil, err
	}
	w.mark++
	w.offset += int64(len(w.buffer))
	w.written += int64(len(w.buffer))
	w.remember(w.last(), t)
	if len(w.buffer) > 2*maxBatchBytes {
		w.buffer = nil
	}
	return t.records, nil
}

// encode fills the buffer with the next batch, and t.records with its locations.
func (w *writer) encode(t *table, records []Record) {
	b := w.buffer
	h := header{segment: w.last(), offset: uint32(w.offset), mark: w.mark + 1, tableEnd: uint32(headerBytes + t.size())}
	h.end = h.tableEnd
	for i, r := range records {
		size := uint32(copy(b[h.end:], r.Data))
		t.records[i] = Stored{r.Label, Location{w.last(), h.offset + h.end, size, platform.Checksum(0, r.Data)}}
		h.end += size
	}
	clear(b[h.end:])
	h.tableSum = platform.Checksum(0, t.append(b[headerBytes:headerBytes]))
	h.put(b)
}

func (w *writer) save(batch []byte, offset int64) error {
	if _, err := w.file.WriteAt(batch, offset); err != nil {
		return fmt.Errorf("write %s: %w", segmentName(w.dir, w.last()), err)
	}
	if err := w.file.Sync(); err != nil {
		return fmt.Errorf("sync %s: %w", segmentName(w.dir, w.last()), err)
	}
	return nil
}

// remember notes a saved batch, for the head of the next segment.
func (w *writer) remember(s Segment, t table) {
	w.find(s).note(t.records)
	w.records = append(w.records, t.records...)
	for _, v := range t.values {
		if len(v.Data) == 0 {
			delete(w.values, v.Key)
		} else {
			w.values[v.Key] = v.Data
		}
	}
}

// roll starts the next segment.
func (w *writer) roll(size int64) error {
	// Cutting a spare down would make the disk seem to have room for a moment, so that is kept for the last.
	file, err := w.addSegment(size, size < w.segmentBytes && w.free >= 2*w.segmentBytes)
	if errors.Is(err, platform.ErrNoSpace) {
		return errNoRoom
	}
	if err != nil {
		return err
	}
	w.close()
	w.file, w.offset, w.records = file, 0, nil
	return w.fs.SyncDir(w.dir)
}

func (w *writer) close() {
	if w.file != nil {
		w.file.Close()
		w.file = nil
	}
}

func sortedValues(m map[string][]byte) []Value {
	var values []Value
	for _, key := range slices.Sorted(maps.Keys(m)) {
		values = append(values, Value{key, m[key]})
	}
	return values
}
