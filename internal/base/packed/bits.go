package packed

import (
	"encoding/binary"
	"slices"
)

// MaxWidth is the most bits that a packed value takes. It and a partial byte share a word.
const MaxWidth = 56

// A BitWriter appends values of any width to Bytes, low bits first. The last byte is
// always padded with zeros.
type BitWriter struct {
	Bytes []byte
	used  uint // The bits in use of the last byte, or 0 if it is full.
}

// Write appends the low bits of each value.
func (w *BitWriter) Write(width uint, values ...uint64) {
	if width == 0 {
		return
	}
	at, held, pending := len(w.Bytes), w.used, uint64(0)
	if held > 0 {
		at--
		pending = uint64(w.Bytes[at])
	}
	data := slices.Grow(w.Bytes, len(values)*int(width)/8+2*8)
	data, mask := data[:cap(data)], uint64(1)<<width-1
	for _, v := range values {
		pending |= v & mask << (held & 7)
		binary.LittleEndian.PutUint64(data[at:at+8], pending)
		held += width
		at, pending, held = at+int(held/8), pending>>(held&56), held&7
	}
	w.Bytes, w.used = data[:at+int(min(held, 1))], held
}

// Len returns how many bits there are in Bytes.
func (w *BitWriter) Len() uint { return uint(len(w.Bytes))*8 - -w.used&7 }

// Copy appends n bits of data, from bit at on.
func (w *BitWriter) Copy(data []byte, at, n uint) {
	for n > 0 {
		var word [1]uint64
		width := min(n, MaxWidth)
		ReadBits(word[:], data, at, width)
		w.Write(width, word[:]...)
		at, n = at+width, n-width
	}
}

// ReadBits fills values with what a BitWriter wrote from bit at of data on. Bits past the
// end of data are zero.
func ReadBits(values []uint64, data []byte, at, width uint) {
	if width == 0 {
		clear(values)
		return
	}
	mask := uint64(1)<<width - 1
	for i := range values {
		var word uint64
		if start := at / 8; start+8 <= uint(len(data)) {
			word = binary.LittleEndian.Uint64(data[start : start+8])
		} else {
			var last [8]byte
			copy(last[:], data[min(start, uint(len(data))):])
			word = binary.LittleEndian.Uint64(last[:])
		}
		values[i] = word >> (at % 8) & mask
		at += width
	}
}
