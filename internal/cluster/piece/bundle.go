package piece

import (
	"encoding/binary"
	"iter"
)

// bundleMarker is a bundle's first byte. No other entry may start with it.
const bundleMarker = 0xfe

// Bundle returns one entry with as many of the given ones as fit in a piece, and at least
// the first. A sender that waits for each answer then keeps up however long those take.
func Bundle(entries [][]byte) []byte {
	if len(entries) == 1 || len(entries[0])+len(entries[1]) > maxBytes {
		return entries[0]
	}
	bundle, size := []byte{bundleMarker}, 0
	for _, entry := range entries {
		if size += len(entry); size > maxBytes {
			break
		}
		bundle = append(binary.AppendUvarint(bundle, uint64(len(entry))), entry...)
	}
	return bundle
}

// Unbundle yields the entries in a bundle, or the entry itself if it is none. A malformed
// bundle ends with an empty entry, which no reader takes.
func Unbundle(entry []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if len(entry) < 2 || entry[0] != bundleMarker {
			yield(entry)
			return
		}
		for rest := entry[1:]; len(rest) > 0; {
			size, n := binary.Uvarint(rest)
			if n <= 0 || size > uint64(len(rest)-n) {
				yield(nil)
				return
			}
			if rest = rest[n:]; !yield(rest[:size]) {
				return
			}
			rest = rest[size:]
		}
	}
}
