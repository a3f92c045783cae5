package wire

import (
	"encoding/binary"
	"math/bits"
)

const (
	// storedVersion is the form that a node keeps and replicates. No sender may use it.
	storedVersion = 3
	checksumBytes = 4

	// A column is patched if all but one of patchSamples of its values need leastSaving bits
	// less than it gives them. A smaller gain is not worth the time.
	patchSamples = 16
	leastSaving  = 3
)

// ParseStored is Parse for a batch that a node has stored, whether or not it was repacked.
func ParseStored(data []byte) (Batch, error) {
	if len(data) <= checksumBytes || data[0] != storedVersion {
		return Parse(data)
	}
	end := len(data) - checksumBytes
	b, err := parse(data[:end])
	b.repacked, b.checksum = true, binary.LittleEndian.Uint32(data[end:])
	return b, err
}

// A Repacker turns batches into their stored form, in which a column's few outliers don't widen
// all its values. The checksum stays that of the batch as it was sent, so how a batch is
// stored never decides whether a retry matches it. The zero Repacker is ready to use.
type Repacker struct {
	values, places, highs []uint32
}

// AppendFrame appends a frame with the stored form of data, which b was parsed from and which
// has passed its Check.
func (r *Repacker) AppendFrame(dst, data []byte, b *Batch) []byte {
	start := len(dst)
	dst = r.append(AppendFrame(dst, nil), data, b)
	binary.LittleEndian.PutUint32(dst[start:], uint32(len(dst)-start-FrameHeaderBytes))
	return dst
}

func (r *Repacker) append(dst, data []byte, b *Batch) []byte {
	if b.Flows == 0 {
		return append(dst, data...)
	}
	start, rest := len(dst), b.body[columnsAt:]
	dst = append(dst, data[:len(data)-len(rest)]...)
	if dst[start] == 1 {
		dst[start+1] &= lastFlag
	}
	dst[start] = storedVersion
	for len(rest) > 0 {
		var c column
		after, _ := c.parse(rest, b.Flows, false)
		dst, rest = r.appendColumn(dst, &c, rest[:len(rest)-len(after)], b.Flows), after
	}
	return binary.LittleEndian.AppendUint32(dst, b.Checksum())
}

// appendColumn appends c, which is n values and came as sent, in the shorter of its forms.
func (r *Repacker) appendColumn(dst []byte, c *column, sent []byte, n int) []byte {
	if c.entries > 0 || c.width < leastSaving || n < 4*patchSamples {
		return append(dst, sent...)
	}
	r.values = resize(r.values, n)
	c.unpack(r.values)
	usual, width := usualBits(r.values)
	if width+leastSaving > c.width {
		return append(dst, sent...)
	}
	mask := uint32(1)<<width - 1
	base := usual &^ mask
	r.places, r.highs = r.places[:0], r.highs[:0]
	for i, v := range r.values {
		if v-base > mask {
			r.places, r.highs = append(r.places, uint32(i)), append(r.highs, v>>width)
			r.values[i] = base | v&mask
		}
	}
	start := len(dst)
	if len(r.places) > 0 {
		dst = binary.AppendUvarint(append(dst, patchedFlag), uint64(len(r.places)))
		dst = appendSpread(appendSpread(dst, r.places), r.highs)
	}
	if dst = appendPacked(dst, r.values, base, width); len(dst)-start >= len(sent) {
		return append(dst[:start], sent...)
	}
	return dst
}

// usualBits returns one of some values, and in how many low bits nearly all of a sample differ from it.
func usualBits(values []uint32) (usual uint32, width uint) {
	a, b, c := values[1], values[len(values)/2], values[len(values)-1]
	usual = max(min(a, b), min(max(a, b), c))
	var first, second uint32
	for i := range patchSamples {
		differ := values[len(values)/patchSamples*i] ^ usual
		first, second = max(first, differ), max(second, min(first, differ))
	}
	return usual, uint(bits.Len32(second))
}

func appendSpread(dst []byte, values []uint32) []byte {
	base, width := spread(values)
	return appendPacked(dst, values, base, width)
}
