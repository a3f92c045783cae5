package hop

import (
	"encoding/binary"
	"slices"

	"github.com/leasemap/leasemap/internal/base/packed"
)

// Releases up to 0.2.0 wrote rows in two other forms, which have flows only. Nothing writes
// them now.

// ReadOldRows is ReadRows for snapshots and history files of version 1.
//
// An even first number is twice the rise of the caller. An odd one gives the rise of callee
// and port, and then the caller follows.
func ReadOldRows(r *packed.Reader, dst []Row) []Row {
	n := r.Count(2)
	dst = slices.Grow(dst, n)
	var last Key
	for i := range n {
		rise := Key(r.Uint())
		key := last + rise>>1
		if rise&1 == 1 {
			key = (last>>partyBits+rise>>1)<<partyBits | Key(r.Uint())
		}
		if i > 0 && key <= last {
			r.Fail()
		}
		dst, last = append(dst, Row{key, Count{Flows: packed.Unzigzag(r.Uint())}}), key
	}
	return dst
}

// readOldChanges is ReadRows for the deltas of steps up to version 2.
//
// A row is a 32-bit word. From the low end it has the rise of the callee's service, the
// caller in as many bits as the greatest needs, and the signed change. A row that does not
// fit has escape in place of the rise, and two varints after the words: the rise of callee
// and port, and the change.
func readOldChanges(r *packed.Reader, dst []Row) []Row {
	const (
		riseBits = 4
		escape   = 1<<riseBits - 1
	)
	n, width := r.Count(4), r.Uint()
	if width > partyBits {
		r.Fail()
	}
	var endpoint, last Key
	first := true
	for bytes := range slices.Chunk(r.Bytes(4*n), 4) {
		word := binary.LittleEndian.Uint32(bytes)
		rise, flows := Key(word&escape)<<(partyBits+entranceBits), int64(int32(word)>>(riseBits+width))
		if word&escape == escape {
			rise = Key(r.Uint()) << partyBits
			flows = packed.Unzigzag(r.Uint())
		}
		endpoint += rise
		key := endpoint | Key(word>>riseBits&(1<<width-1))
		if key <= last && !first {
			r.Fail()
		}
		dst, last, first = append(dst, Row{key, Count{Flows: flows}}), key, false
	}
	return dst
}
