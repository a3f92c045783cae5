package lease

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/packed"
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
	// Version 2 has only the columns above.
	scopeColumn
	flagsColumn
	sourceColumn
	labelLengthColumn
	labelColumn
	columnCount
)

// A record's head is the low bits of its packed head, these, and the index of its time's unit.
const (
	repeatsAddress = hasFlags << iota
	repeatsWorkload
	unitStep
)

// units make the times of a source with a coarse clock take fewer bytes.
var units = [...]hop.Time{1e9, 1e6, 1e3, 1}

type columns [columnCount][]byte

// add appends r, which comes after previous, or after the zero record.
func (c *columns) add(r, previous record) {
	rise := r.time - previous.time
	unit := slices.IndexFunc(units[:], func(u hop.Time) bool { return rise%u == 0 })
	head := r.head()%repeatsAddress | byte(unit)*unitStep
	if r.addr == previous.addr {
		head |= repeatsAddress
	} else {
		c[addressColumn], c[scopeColumn] = r.addr.IP.Append(c[addressColumn]), appendScope(c[scopeColumn], r.addr)
	}
	c[timeColumn] = binary.AppendVarint(c[timeColumn], int64(rise/units[unit]))
	if head&hasFrom != 0 {
		c[timeColumn] = binary.AppendVarint(c[timeColumn], int64(r.from-r.time))
	}
	if r.is(harmless) {
		c[timeColumn] = binary.AppendVarint(c[timeColumn], int64(r.verdict-r.time))
	}
	c[partyColumn] = packed.Append(c[partyColumn], uint64(r.party))
	if bytes.Equal(r.workload, previous.workload) {
		head |= repeatsWorkload
	} else {
		c[lengthColumn] = packed.Append(c[lengthColumn], uint64(len(r.workload)))
		c[workloadColumn] = append(c[workloadColumn], r.workload...)
	}
	c[headColumn] = append(c[headColumn], head)
	if !r.is(isRelease) {
		c[flagsColumn] = r.flags.append(c[flagsColumn])
		c[sourceColumn] = packed.Append(c[sourceColumn], uint64(r.source))
		c[labelLengthColumn] = packed.Append(c[labelLengthColumn], uint64(len(r.details)))
		c[labelColumn] = append(c[labelColumn], r.details...)
	}
}

// compress gives each column a frame of its own, since their bytes are unlike.
func (c *columns) compress(dst []byte) []byte {
	for _, column := range c {
		dst = compressor().EncodeAll(append(packed.Append(nil, uint64(len(column))), column...), dst)
	}
	return dst
}

// unpackColumns turns what compress compressed into packed records.
func unpackColumns(data []byte, version byte) (rows []byte, err error) {
	in, all := columnReader{scoped: version >= scopedVersion}, packed.Reader{Rest: data}
	for i := 0; i < columnCount && (i < scopeColumn || in.scoped); i++ {
		in.columns[i].Rest = all.Bytes(all.Count(1))
	}
	rows = make([]byte, 0, blockBytes+maxRecordBytes)
	var r record
	for _, head := range in.columns[headColumn].Rest {
		in.next(&r, head)
		if len(rows) >= blockBytes || !r.isSound() {
			return nil, errBadRecord
		}
		rows = r.append(rows)
	}
	if all.Failed || slices.ContainsFunc(in.columns[:], func(c fieldReader) bool { return c.Failed }) {
		return nil, errBadRecord
	}
	return rows, nil
}

type columnReader struct {
	columns [columnCount]fieldReader
	// scoped says that the block has all the columns.
	scoped bool
}

// next turns r into the record that follows it.
func (in *columnReader) next(r *record, head byte) {
	c := &in.columns
	r.flags, r.source, r.details = flags(head)&headFlags, unknownSource, nil
	if in.scoped && !r.is(isRelease) {
		r.flags, r.source = c[flagsColumn].flags(), sourceID(c[sourceColumn].Uint())
		r.details = in.text(labelLengthColumn, labelColumn)
	}
	if head&repeatsAddress == 0 {
		r.addr.IP = c[addressColumn].ip()
		if in.scoped {
			c[scopeColumn].scope(&r.addr)
		}
	}
	r.time += in.rise() * units[head/unitStep]
	r.from = r.time
	if head&hasFrom != 0 {
		r.from += in.rise()
	}
	if r.is(harmless) {
		r.verdict = r.time + in.rise()
	}
	r.party = hop.Party(c[partyColumn].Uint())
	if head&repeatsWorkload == 0 {
		r.workload = in.text(lengthColumn, workloadColumn)
	}
}

// rise reads a zigzag varint of the time column.
func (in *columnReader) rise() hop.Time {
	n := in.columns[timeColumn].Uint()
	return hop.Time(n>>1) ^ -hop.Time(n&1)
}

func (in *columnReader) text(lengths, texts int) []byte {
	return in.columns[texts].Bytes(int(min(in.columns[lengths].Uint(), maxRecordBytes)))
}
