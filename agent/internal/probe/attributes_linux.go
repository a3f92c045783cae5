package probe

import (
	"encoding/binary"
	"iter"

	"golang.org/x/sys/unix"
)

// netfilterHeaderBytes lie between a netlink message's header and its attributes.
const netfilterHeaderBytes = 4

// attributes yields the types and values of netlink attributes. Unlike the library's
// decoder, it copies nothing.
func attributes(b []byte) iter.Seq2[uint16, []byte] {
	return func(yield func(uint16, []byte) bool) {
		for len(b) >= unix.SizeofNlAttr {
			size := int(binary.NativeEndian.Uint16(b))
			if size < unix.SizeofNlAttr || size > len(b) || !yield(binary.NativeEndian.Uint16(b[2:])&^unix.NLA_F_NESTED, b[unix.SizeofNlAttr:size]) {
				return
			}
			b = b[min(len(b), (size+unix.NLA_ALIGNTO-1)&^(unix.NLA_ALIGNTO-1)):]
		}
	}
}

// attribute follows a path through nested attributes. It returns nil if there is none.
func attribute(b []byte, path ...uint16) []byte {
	if len(path) == 0 {
		return b
	}
	for typ, value := range attributes(b) {
		if typ == path[0] {
			return attribute(value, path[1:]...)
		}
	}
	return nil
}

// number reads a big-endian value of up to 8 bytes. A missing one is 0.
func number(value []byte) (n uint64) {
	for _, b := range value {
		n = n<<8 | uint64(b)
	}
	return n
}
