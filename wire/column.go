package wire

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	// maxDictionary keeps a dictionary's indexes within a byte.
	maxDictionary  = 256
	dictionaryFlag = 0x80
)

// packed is numbers stored as their distance from base, in width bits each.
type packed struct {
	base  uint32
	width uint
	data  []byte
}

// A column is one 32-bit field of every flow in a batch. With a dictionary, the
// packed numbers are indexes into it.
type column struct {
	packed
	dictionary packed
	entries    int
}

func (c *column) constant() bool { return c.width == 0 && c.entries == 0 }

// unpack fills dst with the column's first len(dst) values.
func (c *column) unpack(dst []uint32) {
	c.packed.unpack(dst)
	if c.entries == 0 {
		return
	}
	var dictionary [maxDictionary]uint32
	c.dictionary.unpack(dictionary[:c.entries])
	for i, index := range dst {
		dst[i] = dictionary[uint8(index)]
	}
}

func (p *packed) unpack(dst []uint32) {
	p.unpackFrom(dst, unpackVectors(dst, p.data[:cap(p.data)], p.base, p.width))
}

// unpackFrom is the portable form. It fills dst from i on.
func (p *packed) unpackFrom(dst []uint32, i int) {
	base, width, mask := p.base, p.width, uint64(1)<<p.width-1
	// The columns that follow are readable through the capacity, so only the last
	// few values of a buffer can't be fetched by one 8-byte load.
	data := p.data[:cap(p.data)]
	bit := uint(i) * width
	for ; i < len(dst) && bit>>3+8 <= uint(len(data)); i, bit = i+1, bit+width {
		dst[i] = base + uint32(binary.LittleEndian.Uint64(data[bit>>3:bit>>3+8])>>(bit&7)&mask)
	}
	for ; i < len(dst); i, bit = i+1, bit+width {
		var tail [8]byte
		copy(tail[:], data[bit>>3:])
		dst[i] = base + uint32(binary.LittleEndian.Uint64(tail[:])>>(bit&7)&mask)
	}
}

// parse takes a column of n values off data, or returns false.
func (c *column) parse(data []byte, n int) (rest []byte, ok bool) {
	c.entries = 0
	if len(data) >= 2 && data[0] == dictionaryFlag {
		c.entries = int(data[1]) + 1
		if data, ok = c.dictionary.parse(data[2:], c.entries); !ok {
			return nil, false
		}
	}
	return c.packed.parse(data, n)
}

func (p *packed) parse(data []byte, n int) (rest []byte, ok bool) {
	if len(data) == 0 || data[0] > 32 {
		return nil, false
	}
	base, size := binary.Uvarint(data[1:])
	p.base, p.width = uint32(base), uint(data[0])
	start := 1 + size
	end := start + packedBytes(n, p.width)
	if size <= 0 || base>>32 != 0 || end > len(data) {
		return nil, false
	}
	p.data = data[start:end]
	return data[end:], true
}

func packedBytes(n int, width uint) int { return (n*int(width) + 7) / 8 }

func spread(values []uint32) (base uint32, width uint) {
	lo, hi := values[0], values[0]
	for _, v := range values {
		lo, hi = min(lo, v), max(hi, v)
	}
	return lo, uint(bits.Len32(hi - lo))
}

func appendPacked(dst []byte, values []uint32, base uint32, width uint) []byte {
	dst = binary.AppendUvarint(append(dst, byte(width)), uint64(base))
	if width == 0 {
		return dst
	}
	end := len(dst) + packedBytes(len(values), width)
	dst = slices.Grow(dst, end-len(dst)+4)
	var pending uint64
	var held uint
	for _, v := range values {
		pending |= uint64(v-base) << (held & 63)
		if held += width; held >= 32 {
			dst = binary.LittleEndian.AppendUint32(dst, uint32(pending))
			pending, held = pending>>32, held-32
		}
	}
	return binary.LittleEndian.AppendUint32(dst, uint32(pending))[:end]
}

// A columnWriter picks the shorter of a column's two forms.
type columnWriter struct {
	seen    [4 * maxDictionary]uint16 // One more than a value's index in entries.
	entries []uint32
	indexes []uint32
}

func (w *columnWriter) append(dst []byte, values []uint32) []byte {
	base, width := spread(values)
	// A dictionary with more entries than a third of the values seldom pays.
	if width == 0 || !w.index(values, min(maxDictionary, len(values)/3)) {
		return appendPacked(dst, values, base, width)
	}
	indexWidth := uint(bits.Len(uint(len(w.entries) - 1)))
	if 4+packedBytes(len(w.entries), width)+packedBytes(len(values), indexWidth) >= packedBytes(len(values), width) {
		return appendPacked(dst, values, base, width)
	}
	dst = appendPacked(append(dst, dictionaryFlag, byte(len(w.entries)-1)), w.entries, base, width)
	return appendPacked(dst, w.indexes, 0, indexWidth)
}

// index builds a dictionary of values, unless that takes more than limit entries.
func (w *columnWriter) index(values []uint32, limit int) bool {
	clear(w.seen[:])
	w.entries, w.indexes = w.entries[:0], resize(w.indexes, len(values))
	for i, v := range values {
		at := v * 0x9E3779B1 >> 22
		for w.seen[at] != 0 && w.entries[w.seen[at]-1] != v {
			at = (at + 1) % uint32(len(w.seen))
		}
		if w.seen[at] == 0 {
			if len(w.entries) == limit {
				return false
			}
			w.entries = append(w.entries, v)
			w.seen[at] = uint16(len(w.entries))
		}
		w.indexes[i] = uint32(w.seen[at] - 1)
	}
	return true
}

func resize[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }
