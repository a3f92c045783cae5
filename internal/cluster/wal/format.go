package wal

import (
	"encoding/binary"
	"fmt"

	"github.com/leasemap/leasemap/internal/cluster/platform"
)

const (
	magic       = "LMW"
	version     = 1
	headerBytes = 36
	storedBytes = 33 // one record in a table
	valueBytes  = 8  // the two lengths of a value in a table
)

var le = binary.LittleEndian

// A header starts a batch. It names its own place, so that a batch left over in a
// reused file is never taken for a current one.
type header struct {
	segment  Segment
	offset   uint32
	mark     Mark
	tableEnd uint32 // from the start of the batch, like end
	end      uint32 // of the last payload, before the padding
	tableSum uint32
}

// A table lists what a batch holds. The first in a segment, its head, also has the
// records of the segment before, and every live value.
type table struct {
	previous []Stored
	records  []Stored
	values   []Value
}

func (h header) put(b []byte) {
	b = append(append(b[:0], magic...), version)
	b = le.AppendUint32(b, uint32(h.segment))
	b = le.AppendUint32(b, h.offset)
	b = le.AppendUint64(b, uint64(h.mark))
	b = le.AppendUint32(b, h.tableEnd)
	b = le.AppendUint32(b, h.end)
	b = le.AppendUint32(b, h.tableSum)
	le.AppendUint32(b, platform.Checksum(0, b))
}

// parseHeader reports whether b starts with a header written for this place. The
// only error is an intact header of an unknown version.
func parseHeader(b []byte, s Segment, offset int64) (header, bool, error) {
	const summed = headerBytes - 4
	if len(b) < headerBytes || string(b[:len(magic)]) != magic || le.Uint32(b[summed:]) != platform.Checksum(0, b[:summed]) {
		return header{}, false, nil
	}
	h := header{
		segment: Segment(le.Uint32(b[4:])), offset: le.Uint32(b[8:]), mark: Mark(le.Uint64(b[12:])),
		tableEnd: le.Uint32(b[20:]), end: le.Uint32(b[24:]), tableSum: le.Uint32(b[28:]),
	}
	if h.segment != s || int64(h.offset) != offset {
		return header{}, false, nil
	}
	if b[len(magic)] != version {
		return header{}, false, fmt.Errorf("segment %d is in format version %d, and this program reads only version %d", s, b[len(magic)], version)
	}
	return h, headerBytes <= h.tableEnd && h.tableEnd <= h.end, nil
}

func (t *table) size() int64 {
	n := int64(3*4 + storedBytes*(len(t.previous)+len(t.records)))
	for _, v := range t.values {
		n += int64(valueBytes + len(v.Key) + len(v.Data))
	}
	return n
}

func (t *table) append(b []byte) []byte {
	b = appendStored(appendStored(b, t.previous), t.records)
	b = le.AppendUint32(b, uint32(len(t.values)))
	for _, v := range t.values {
		b = append(le.AppendUint32(b, uint32(len(v.Key))), v.Key...)
		b = append(le.AppendUint32(b, uint32(len(v.Data))), v.Data...)
	}
	return b
}

func appendStored(b []byte, records []Stored) []byte {
	b = le.AppendUint32(b, uint32(len(records)))
	for _, r := range records {
		b = append(le.AppendUint32(b, r.Group), r.Type)
		b = le.AppendUint64(le.AppendUint64(b, r.Index), r.Term)
		b = le.AppendUint32(le.AppendUint32(le.AppendUint32(b, r.Offset), r.Size), r.Sum)
	}
	return b
}

// parseTable reads the table of a batch that starts with h. Its values alias batch.
func parseTable(batch []byte, h header) (t table, ok bool) {
	if int64(len(batch)) < int64(h.tableEnd) {
		return t, false
	}
	c := cursor{rest: batch[headerBytes:h.tableEnd]}
	if platform.Checksum(0, c.rest) != h.tableSum {
		return t, false
	}
	t.previous = c.stored(h.segment - 1)
	t.records = c.stored(h.segment)
	for n := c.count(); n > 0 && !c.short; n-- {
		key := c.take(c.count())
		t.values = append(t.values, Value{string(key), c.take(c.count())})
	}
	return t, !c.short && len(c.rest) == 0
}

// A cursor consumes a table, and remembers whether it ran out.
type cursor struct {
	rest  []byte
	short bool
}

func (c *cursor) take(n int64) []byte {
	if n > int64(len(c.rest)) {
		c.short = true
		return nil
	}
	b := c.rest[:n]
	c.rest = c.rest[n:]
	return b
}

func (c *cursor) count() int64 {
	if b := c.take(4); b != nil {
		return int64(le.Uint32(b))
	}
	return 0
}

func (c *cursor) stored(s Segment) (records []Stored) {
	for b := c.take(c.count() * storedBytes); len(b) > 0; b = b[storedBytes:] {
		records = append(records, Stored{
			Label{Group: le.Uint32(b), Type: b[4], Index: le.Uint64(b[5:]), Term: le.Uint64(b[13:])},
			Location{Segment: s, Offset: le.Uint32(b[21:]), Size: le.Uint32(b[25:]), Sum: le.Uint32(b[29:])},
		})
	}
	return records
}
