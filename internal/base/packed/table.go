package packed

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"
)

// A table is how every list of rows is stored or sent. It is the number of rows and, if
// there are any, the number of columns and then the rows in chunks. A chunk has one column
// after another, each in the number of bits that makes it shortest, so a column of zeros
// takes one byte. docs/formats/shard.md has the bytes.

// ChunkRows is how many rows share their columns' widths.
const ChunkRows = 128

// A Column has one number for each row of a chunk.
type Column [ChunkRows]uint64

// maxColumns bounds the columns of a table.
const maxColumns = 16

var chunks = sync.Pool{New: func() any { return new([maxColumns]Column) }}

// AppendTable appends rows as a table. Split is given each chunk in turn, and fills its columns.
func AppendTable[Row any](dst []byte, rows []Row, columns int, split func([]Row, []Column)) []byte {
	dst = Append(dst, uint64(len(rows)))
	if len(rows) == 0 {
		return dst
	}
	space := chunks.Get().(*[maxColumns]Column)
	defer chunks.Put(space)
	dst = Append(dst, uint64(columns))
	for chunk := range slices.Chunk(rows, ChunkRows) {
		split(chunk, space[:columns])
		for c := range columns {
			dst = appendColumn(dst, space[c][:len(chunk)])
		}
	}
	return dst
}

// ReadTable appends a table's rows to dst. Join is given each chunk in turn, and sets all of
// each row from the columns. Columns that were added after the table was written are zero.
func ReadTable[Row any](r *Reader, dst []Row, columns int, join func([]Row, []Column)) []Row {
	left := r.Uint()
	if left == 0 {
		return dst
	}
	stored := r.Uint()
	if stored == 0 || stored > uint64(columns) {
		r.Fail()
		return dst
	}
	space := chunks.Get().(*[maxColumns]Column)
	defer chunks.Put(space)
	clear(space[stored:columns])
	dst = slices.Grow(dst, int(min(left, uint64(len(r.Rest))))) // A wrong count allocates little.
	for left > 0 {
		n := int(min(left, ChunkRows))
		for c := range stored {
			r.column(space[c][:n])
		}
		if r.Failed {
			break
		}
		dst = slices.Grow(dst, n)[:len(dst)+n]
		join(dst[len(dst)-n:], space[:columns])
		left -= uint64(n)
	}
	return dst
}

// hasOutliers is set in a column's first byte, beside its width, if some values are wider.
const hasOutliers = 0x80

func appendColumn(dst []byte, values []uint64) []byte {
	width, outliers := bestWidth(values)
	w := BitWriter{Bytes: append(dst, byte(width)|byte(min(outliers, 1))*hasOutliers)}
	w.Write(width, values...)
	if outliers == 0 {
		return w.Bytes
	}
	var places [ChunkRows + 1]byte
	n := 0
	for i, v := range values {
		places[n] = byte(i)
		n += int(min(v>>(width&63), 1))
	}
	dst = append(append(w.Bytes, byte(n)), places[:n]...)
	for _, i := range places[:n] {
		dst = binary.AppendUvarint(dst, values[i]>>width)
	}
	return dst
}

// bestWidth returns the width at which a column is shortest, and how many values exceed it.
func bestWidth(values []uint64) (width uint, outliers int) {
	var all uint64
	for _, v := range values {
		all |= v
	}
	if all == 0 {
		return 0, 0
	}
	// Most values have one length. Two tallies halve the wait for the last increment.
	var lengths [2][65]uint8
	for i, v := range values {
		lengths[i&1][bits.Len64(v)]++
	}
	var varintBytes [64 + 7 + 1]int // What the outliers' high bits take, by width.
	wider, least := 0, 1<<30
	for w := bits.Len64(all); w >= 0; w-- {
		varintBytes[w] = wider + varintBytes[w+7]
		size := len(values)*w + 8*(wider+varintBytes[w]+min(wider, 1))
		if w <= MaxWidth && size < least {
			width, outliers, least = uint(w), wider, size
		}
		wider += int(lengths[0][w]) + int(lengths[1][w])
	}
	return width, outliers
}

func (r *Reader) column(values []uint64) {
	head := r.Bytes(1)
	if r.Failed || head[0]&^hasOutliers > MaxWidth {
		r.Fail()
		return
	}
	width, data := uint(head[0]&^hasOutliers), r.Rest
	r.Bytes((len(values)*int(width) + 7) / 8)
	ReadBits(values, data, 0, width)
	if head[0]&hasOutliers == 0 {
		return
	}
	for _, i := range r.Bytes(int(r.Byte())) {
		if int(i) >= len(values) {
			r.Fail()
			return
		}
		values[i] |= r.Uint() << width
	}
}

// Zigzag maps numbers near zero, of either sign, to small ones.
func Zigzag(n int64) uint64 { return uint64(n<<1 ^ n>>63) }

// Unzigzag undoes Zigzag.
func Unzigzag(v uint64) int64 { return int64(v>>1) ^ -int64(v&1) }
