// Package packed reads and writes hand-packed formats: varints, and tables of packed bits.
package packed

import "encoding/binary"

// Append appends each value to dst as an unsigned varint.
func Append(dst []byte, values ...uint64) []byte {
	for _, v := range values {
		dst = binary.AppendUvarint(dst, v)
	}
	return dst
}

// AppendString appends the length of s, and s.
func AppendString(dst []byte, s string) []byte { return append(Append(dst, uint64(len(s))), s...) }

// Bit returns 1 for true and 0 for false.
func Bit(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}

// A Reader takes values off the front of Rest. Once one is cut short it gives
// zeros and sets Failed, so a decoder need check only at its end.
type Reader struct {
	Rest   []byte
	Failed bool
}

// Uint reads an unsigned varint.
func (r *Reader) Uint() uint64 {
	if len(r.Rest) > 0 && r.Rest[0] < 0x80 {
		v := r.Rest[0]
		r.Rest = r.Rest[1:]
		return uint64(v)
	}
	v, n := binary.Uvarint(r.Rest)
	if n <= 0 {
		r.Fail()
		return 0
	}
	r.Rest = r.Rest[n:]
	return v
}

// Count reads the length of a list. It fails if the rest could not hold that many
// items of itemBytes each, so the result is safe to allocate.
func (r *Reader) Count(itemBytes int) int {
	n := r.Uint()
	if n > uint64(len(r.Rest)/itemBytes) {
		r.Fail()
		return 0
	}
	return int(n)
}

// Bytes reads n bytes, without copying them.
func (r *Reader) Bytes(n int) []byte {
	if n > len(r.Rest) {
		r.Fail()
		return nil
	}
	b := r.Rest[:n]
	r.Rest = r.Rest[n:]
	return b
}

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if b := r.Bytes(1); len(b) > 0 {
		return b[0]
	}
	return 0
}

// Text reads what AppendString wrote.
func (r *Reader) Text() string { return string(r.Bytes(r.Count(1))) }

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.Rest, r.Failed = nil, true }

// Done reports whether all the input was read, and nothing failed.
func (r *Reader) Done() bool { return !r.Failed && len(r.Rest) == 0 }
