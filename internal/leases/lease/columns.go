package lease

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// A block keeps each field of its records in a column, and leaves out what a record
// shares with the one before. See docs/formats/lease-archive.md.
const (
	headColumn = iota
	addressColumn
	timeColumn
	partyColumn
	lengthColumn
	workloadColumn
	columnCount
)

// A record's head is its flags, these, and the index of its time's unit.
const (
	sameAddress = flagsEnd << iota
	sameWorkload
	unitStep
)

// units make the times of a source with a coarse clock take fewer bytes.
var units = [...]hop.Time{1e9, 1e6, 1e3, 1}

type columns [columnCount][]byte

// add appends r, which comes after previous, or after the zero record.
func (c *columns) add(r, previous record) {
	rise := r.time - previous.time
	unit := slices.IndexFunc(units[:], func(u hop.Time) bool { return rise%u == 0 })
	head := r.flags() | byte(unit)*unitStep
	if r.addr == previous.addr {
		head |= sameAddress
	} else {
		c[addressColumn] = append(c[addressColumn], r.addr[:]...)
	}
	c[timeColumn] = binary.AppendVarint(c[timeColumn], int64(rise/units[unit]))
	if head&flagTooLate != 0 {
		c[timeColumn] = binary.AppendVarint(c[timeColumn], int64(r.from-r.time))
	}
	c[partyColumn] = binary.AppendUvarint(c[partyColumn], uint64(r.party))
	if bytes.Equal(r.workload, previous.workload) {
		head |= sameWorkload
	} else {
		c[lengthColumn] = binary.AppendUvarint(c[lengthColumn], uint64(len(r.workload)))
		c[workloadColumn] = append(c[workloadColumn], r.workload...)
	}
	c[headColumn] = append(c[headColumn], head)
}

// compress gives each column a frame of its own, since their bytes are unlike.
func (c *columns) compress(dst []byte) []byte {
	for _, column := range c {
		dst = compressor().EncodeAll(append(binary.AppendUvarint(nil, uint64(len(column))), column...), dst)
	}
	return dst
}

// unpackColumns turns what compress compressed into packed records.
func unpackColumns(data []byte) (packed []byte, err error) {
	var in columnReader
	for i := range in.columns {
		size, n := binary.Uvarint(data)
		if n <= 0 || size > uint64(len(data)-n) {
			return nil, errBadRecord
		}
		in.columns[i], data = data[n:][:size], data[n:][size:]
	}
	packed = make([]byte, 0, blockBytes+maxRecordBytes)
	var r record
	for _, head := range in.columns[headColumn] {
		if in.next(&r, head); in.short || len(packed) >= blockBytes || len(r.workload) > api.MaxNameBytes {
			return nil, errBadRecord
		}
		packed = r.append(packed)
	}
	return packed, nil
}

type columnReader struct {
	columns
	// short says that some column lacked a field.
	short bool
}

// next turns r into the record that follows it.
func (c *columnReader) next(r *record, head byte) {
	r.release, r.ended = head&flagRelease != 0, head&flagEnded != 0
	if head&sameAddress == 0 {
		copy(r.addr[:], c.take(addressColumn, uint64(len(r.addr))))
	}
	r.time += hop.Time(number(c, timeColumn, binary.Varint)) * units[head/unitStep]
	if r.from = r.time; head&flagTooLate != 0 {
		r.from += hop.Time(number(c, timeColumn, binary.Varint))
	}
	r.party = hop.Party(number(c, partyColumn, binary.Uvarint))
	if head&sameWorkload == 0 {
		r.workload = c.take(workloadColumn, number(c, lengthColumn, binary.Uvarint))
	}
}

func (c *columnReader) take(column int, n uint64) (field []byte) {
	if rest := c.columns[column]; n <= uint64(len(rest)) {
		field, c.columns[column] = rest[:n], rest[n:]
	} else {
		c.short = true
	}
	return field
}

func number[T int64 | uint64](c *columnReader, column int, decode func([]byte) (T, int)) T {
	value, n := decode(c.columns[column])
	if n <= 0 {
		c.short = true
		return 0
	}
	c.take(column, uint64(n))
	return value
}
