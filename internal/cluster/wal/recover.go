package wal

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/leasemap/leasemap/internal/cluster/platform"
)

// recoverLog reads a log's files, and returns a writer for the place after its
// last whole batch. It changes nothing until all that it reads has proved sound.
func recoverLog(fsys platform.FS, o Options) (*writer, *Recovered, error) {
	f, err := listFiles(fsys, o.Dir)
	if err != nil {
		return nil, nil, err
	}
	t, err := f.findTail()
	if err != nil {
		return nil, nil, err
	}
	w := &writer{files: f, segmentBytes: platform.WholeBlocks(o.SegmentBytes), values: map[string][]byte{}}
	for _, table := range t.tables {
		w.remember(t.segment, table)
	}
	freed, err := parseFreed(w.values[freedKey])
	if err != nil {
		return nil, nil, err
	}
	found := &Recovered{Mark: t.mark}
	if found.Records, err = f.readHeads(t.segment, &freed); err != nil {
		return nil, nil, err
	}
	if err := w.resume(t); err != nil {
		w.close()
		return nil, nil, err
	}
	found.Records = slices.DeleteFunc(append(found.Records, w.records...), func(r Stored) bool { return r.Segment < freed.From[r.Group] })
	found.Values = maps.Clone(w.values)
	delete(found.Values, freedKey)
	return w, found, nil
}

// readHeads returns the records of the segments before last that are not freed.
func (f *files) readHeads(last Segment, freed *freed) (records []Stored, err error) {
	for s := f.first() + 1; s <= last; s++ {
		if f.find(s) == nil && !freed.gone(s) {
			return nil, fmt.Errorf("%w: segment %d is missing", ErrCorrupt, s)
		}
		if freed.has(s - 1) {
			continue
		}
		head, err := f.readHead(s)
		if err != nil {
			return nil, err
		}
		f.find(s - 1).note(head.previous)
		records = append(records, head.previous...)
	}
	return records, nil
}

// resume makes the tail durable. After a process dies, its last batch may be
// readable from a cache without being on the disk, and after a failed sync another
// sync alone would not put it there. So it is written again.
func (w *writer) resume(t tail) (err error) {
	if err := w.dropShortSpares(w.segmentBytes); err != nil {
		return err
	}
	if t.segment != w.last() { // Its head was never completely written.
		if err := w.remove(len(w.segments)-1, false); err != nil {
			return err
		}
	}
	if t.segment == 0 {
		return nil
	}
	for key, data := range w.values {
		w.values[key] = bytes.Clone(data) // Lets go of the segment's image.
	}
	w.mark, w.offset = t.mark, t.end
	if w.file, err = w.fs.OpenDirect(segmentName(w.dir, w.last())); err != nil {
		return err
	}
	if err := w.save(t.lastBatch, t.end-int64(len(t.lastBatch))); err != nil {
		return err
	}
	return w.fs.SyncDir(w.dir)
}

// A tail is the whole batches at the start of a segment.
type tail struct {
	segment   Segment
	tables    []table
	mark      Mark
	lastBatch []byte
	end       int64
	tornMark  Mark // of a batch at end that has a header but is not whole; else 0
}

// findTail returns the newest segment with a whole batch. That is the last, unless
// a crash tore its head.
func (f *files) findTail() (tail, error) {
	last := f.last()
	if last == 0 {
		return tail{}, nil
	}
	t, err := f.readTail(last)
	if err != nil || len(t.tables) > 0 {
		return t, err
	}
	if last == 1 {
		return tail{}, nil
	}
	if f.find(last-1) != nil {
		before, err := f.readTail(last - 1)
		if err != nil || len(before.tables) > 0 && (t.tornMark == 0 || t.tornMark == before.mark+1) {
			return before, err
		}
	}
	return t, fmt.Errorf("%w: segment %d has no whole batch, and what came before it is lost", ErrCorrupt, last)
}

func (f *files) readTail(s Segment) (tail, error) {
	image, err := f.readStart(s, f.find(s).size)
	if err != nil {
		return tail{}, err
	}
	return scan(image, s)
}

// scan reads batches until one is not whole. A batch is written only once the one
// before is synced, so a header further on proves damage, not a torn write.
func scan(image []byte, s Segment) (tail, error) {
	t := tail{segment: s}
	for offset := int64(0); offset < int64(len(image)); {
		h, ok, err := parseHeader(image[offset:], s, offset)
		if err != nil {
			return t, err
		}
		if ok && (offset != t.end || offset > 0 && h.mark != t.mark+1) {
			return t, fmt.Errorf("%w: segment %d is unreadable at offset %d, but has batch %d at offset %d", ErrCorrupt, s, t.end, h.mark, offset)
		}
		if ok && t.add(image, h) {
			offset = t.end
		} else {
			offset += platform.BlockBytes
		}
	}
	return t, nil
}

// add takes the batch that starts with h, if it is whole.
func (t *tail) add(image []byte, h header) bool {
	t.tornMark = h.mark
	end := t.end + platform.WholeBlocks(int64(h.end))
	if end > int64(len(image)) {
		return false
	}
	table, ok := parseTable(image[t.end:end], h)
	if !ok {
		return false
	}
	for _, r := range table.records {
		if int64(r.Offset)+int64(r.Size) > end || platform.Checksum(0, image[r.Offset:][:r.Size]) != r.Sum {
			return false
		}
	}
	t.tables = append(t.tables, table)
	t.mark, t.lastBatch, t.end, t.tornMark = h.mark, image[t.end:end], end, 0
	return true
}

// readHead returns the table of a segment's first batch, which must be sound.
func (f *files) readHead(s Segment) (table, error) {
	b, err := f.readStart(s, platform.BlockBytes)
	if err != nil {
		return table{}, err
	}
	h, ok, err := parseHeader(b, s, 0)
	if ok && int(h.tableEnd) > len(b) {
		b, err = f.readStart(s, int64(h.tableEnd))
	}
	if err != nil {
		return table{}, err
	}
	if ok {
		if t, ok := parseTable(b, h); ok {
			return t, nil
		}
	}
	return table{}, fmt.Errorf("%w: the head of segment %d is unreadable", ErrCorrupt, s)
}

// readStart reads the blocks that hold a segment's first n bytes, or as many whole
// blocks as it has.
func (f *files) readStart(s Segment, n int64) ([]byte, error) {
	file, err := f.fs.OpenDirect(segmentName(f.dir, s))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size := f.find(s).size
	b := platform.AlignedBuffer(nil, min(platform.WholeBlocks(n), size-size%platform.BlockBytes))
	if _, err := file.ReadAt(b, 0); err != nil && len(b) > 0 {
		return nil, fmt.Errorf("read segment %d: %w", s, err)
	}
	return b, nil
}
