package packed

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sync"
)

// A table is how every list of rows is stored or sent. It is the number of rows and, if
// there are any, the number of columns and then the rows in chunks. A chunk has one column
// after another, each in about the number of bits that makes it shortest, so a column of
// zeros takes one byte. docs/formats/shard.md has the bytes.

// ChunkRows is how many rows share their columns' widths.
const ChunkRows = 128

// A Column has one number for each row of a chunk.
type Column [ChunkRows]uint64

// maxColumns bounds the columns of a table.
const maxColumns = 17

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
			dst = appendColumn(dst, &space[c], len(chunk))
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
			r.column(&space[c], n)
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

// Up to narrowWidth, four values and a partial byte fit in a word. Most columns are narrow.
const narrowWidth = MaxWidth / 4

func appendColumn(dst []byte, column *Column, n int) []byte {
	clear(column[n:min(n+7, ChunkRows)]) // The values are taken in fours and eights.
	var all uint64
	for i := 0; i < n; i += 4 {
		v := (*[4]uint64)(column[i%ChunkRows&^3:])
		all |= v[0] | v[1] | v[2] | v[3]
	}
	if all == 0 {
		return append(dst, 0)
	}
	width := bestWidth(column[:n])
	if all>>width == 0 {
		return appendBits(append(dst, byte(width)), column, n, width)
	}
	dst = appendBits(append(dst, byte(width)|hasOutliers), column, n, width)
	var (
		marks    [ChunkRows / 64]uint64
		places   [ChunkRows]byte
		outliers uint
	)
	markWider(&marks, column, n, width)
	for i, word := range marks {
		for ; word != 0; word, outliers = word&(word-1), outliers+1 {
			places[outliers%ChunkRows] = byte(64*i + bits.TrailingZeros64(word))
		}
	}
	dst = append(append(dst, byte(outliers)), places[:outliers]...)
	for _, i := range places[:outliers] {
		dst = binary.AppendUvarint(dst, column[i%ChunkRows]>>width)
	}
	return dst
}

// markWider sets a bit for each value that is wider than width.
func markWider(marks *[ChunkRows / 64]uint64, column *Column, n int, width uint) {
	if hasVectors {
		markVectors(marks, column, n, width)
		return
	}
	for i, v := range column[:n] {
		marks[i/64] |= min(v>>width, 1) << (i % 64)
	}
}

// bestWidth returns the width at which a column is shortest, judging by 32 or so of its values.
func bestWidth(values []uint64) (width uint) {
	var lengths [65]uint8
	sampled, all := 0, uint64(0)
	for i, stride := 0, max(1, len(values)/32); i < len(values); i += stride {
		lengths[bits.Len64(values[i])]++
		sampled, all = sampled+1, all|values[i]
	}
	var varintBytes [64 + 7 + 1]uint16 // What the outliers' high bits take, by width.
	wider, least := uint16(0), math.MaxInt
	for w := bits.Len64(all); w >= 0; w-- {
		varintBytes[w] = wider + varintBytes[w+7]
		if size := sampled*w + 8*int(wider+varintBytes[w]); w <= MaxWidth && size < least {
			width, least = uint(w), size
		}
		wider += uint16(lengths[w])
	}
	return width
}

// appendBits appends the low bits of a column's first n values. The rest must be zero.
func appendBits(dst []byte, column *Column, n int, width uint) []byte {
	w := BitWriter{Bytes: dst}
	if width == 0 || width > narrowWidth {
		w.Write(width, column[:n]...)
		return w.Bytes
	}
	var words [ChunkRows / 4]uint64
	packNarrow(&words, column, n, width)
	w.Write(4*width, words[:(n+3)/4]...)
	return w.Bytes[:len(dst)+(n*int(width)+7)/8]
}

// packNarrow puts the low bits of each four values in a word.
func packNarrow(words *[ChunkRows / 4]uint64, column *Column, n int, width uint) {
	if hasVectors {
		packVectors(words, column, n, width)
		return
	}
	mask, shift := uint64(1)<<width-1, width&63
	for i := range words[:(n+3)/4] {
		v := (*[4]uint64)(column[4*i:])
		words[i] = ((v[3]&mask<<shift|v[2]&mask)<<shift|v[1]&mask)<<shift | v[0]&mask
	}
}

func (r *Reader) column(column *Column, n int) {
	head := r.Byte()
	width, data := uint(head&^hasOutliers), r.Rest
	r.Bytes((n*int(width) + 7) / 8)
	switch {
	case r.Failed || width > MaxWidth:
		r.Fail()
	case width == 0 || width > narrowWidth || len(data) < n*int(width)/8+16:
		ReadBits(column[:n], data, 0, width)
	default:
		readNarrow(column, n, data, width)
	}
	if head&hasOutliers == 0 {
		return
	}
	places := r.Bytes(int(r.Byte()))
	rest := r.Rest
	for _, i := range places {
		high, size := binary.Uvarint(rest)
		if size <= 0 || int(i) >= n {
			r.Fail()
			return
		}
		column[i%ChunkRows] |= high << (width & 63)
		rest = rest[size:]
	}
	r.Rest = rest
}

// readNarrow is ReadBits for four values at a time. Data must go on for two words after them.
func readNarrow(column *Column, n int, data []byte, width uint) {
	if hasVectors {
		unpackVectors(column, n, &data[0], width)
		return
	}
	mask, shift := uint64(1)<<width-1, width&63
	for i := uint(0); i < uint(n); i += 4 {
		at := i * width
		word, v := binary.LittleEndian.Uint64(data[at/8:at/8+8])>>(at%8), (*[4]uint64)(column[i%ChunkRows&^3:])
		v[0], word = word&mask, word>>shift
		v[1], word = word&mask, word>>shift
		v[2], v[3] = word&mask, word>>shift&mask
	}
}

// Zigzag maps numbers near zero, of either sign, to small ones.
func Zigzag(n int64) uint64 { return uint64(n<<1 ^ n>>63) }

// Unzigzag undoes Zigzag.
func Unzigzag(v uint64) int64 { return int64(v>>1) ^ -int64(v&1) }
