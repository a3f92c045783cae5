package hop

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// Every copy of a shard decodes every row of every step, so a step's rows have a coding
// of their own. It takes a tenth more bytes than AppendRows, and a quarter of the time.
//
// A row is a 32-bit word. From the low end it has the rise of the callee's service, the
// caller in as many bits as the greatest needs, and the signed change. A row that does
// not fit has spilled in place of the rise, and two varints after the words: the rise
// of callee and port, and the change.
const (
	riseBits = 4
	spilled  = 1<<riseBits - 1
	// serviceShift is the place of the callee's service in a key.
	serviceShift = partyBits + portBits + roleBits
)

// appendChanges appends the encoding of rows, whose keys must be strictly rising.
func appendChanges(dst []byte, rows []Row) []byte {
	var callers Party
	for _, r := range rows {
		callers |= r.Key.Caller()
	}
	width := bits.Len32(uint32(callers))
	dst = append(binary.AppendUvarint(dst, uint64(len(rows))), byte(width))
	at := len(dst)
	dst = slices.Grow(dst, 5*len(rows))[:at+4*len(rows)]
	shift := uint(riseBits+width) & 31
	var door Key // The last key, without its caller.
	for _, r := range rows {
		caller := r.Key.Caller()
		rise := r.Key - Key(caller) - door
		word := uint32(caller) << riseBits
		if change := int32(r.Flows) << shift; rise%(1<<serviceShift) == 0 && rise>>serviceShift < spilled && int64(change>>shift) == r.Flows {
			word |= uint32(change) | uint32(rise>>serviceShift)
		} else {
			word |= spilled
			dst = binary.AppendVarint(binary.AppendUvarint(dst, uint64(rise>>partyBits)), r.Flows)
		}
		binary.LittleEndian.PutUint32(dst[at:], word)
		at, door = at+4, door+rise
	}
	return dst
}

// changes reads what appendChanges wrote, into dst's memory.
func (r *reader) changes(dst []Row) []Row {
	n, width := r.uvarint(), r.uvarint()
	if r.failed = r.failed || n > uint64(len(r.data)-r.at)/4 || width > partyBits; r.failed {
		return dst[:0]
	}
	words := r.data[r.at:][:4*n]
	r.at += len(words)
	dst = slices.Grow(dst[:0], int(n))[:n]
	callers, shift := uint32(1)<<width-1, (riseBits+width)&31
	var door, last Key
	for i := range dst {
		word := binary.LittleEndian.Uint32(words[4*i:])
		rise, flows := Key(word&spilled)<<serviceShift, int64(int32(word)>>shift)
		if word&spilled == spilled {
			rise = Key(r.uvarint()) << partyBits
			flows = r.varint()
		}
		door += rise
		key := door | Key(word>>riseBits&callers)
		if key <= last && i > 0 {
			r.failed = true
		}
		dst[i], last = Row{key, flows, 0}, key
	}
	return dst
}
