package wire

import "encoding/binary"

// A cursor takes fields off the front of some bytes. Past their end it gives zeros, and sets short.
type cursor struct {
	rest  []byte
	short bool
}

func (c *cursor) take(n int) []byte {
	if n > len(c.rest) {
		c.rest, c.short = nil, true
		return nil
	}
	field := c.rest[:n]
	c.rest = c.rest[n:]
	return field
}

// number takes a little-endian number of up to 8 bytes.
func (c *cursor) number(bytes int) uint64 {
	var word [8]byte
	copy(word[:], c.take(bytes))
	return binary.LittleEndian.Uint64(word[:])
}

func (c *cursor) time() int64 { return int64(c.number(8)) }

// sized takes what appendSized wrote.
func (c *cursor) sized() []byte { return c.take(int(c.number(2))) }

func appendSized(dst []byte, field string) []byte {
	return append(binary.LittleEndian.AppendUint16(dst, uint16(len(field))), field...)
}
