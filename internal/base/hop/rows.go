package hop

import (
	"encoding/binary"
	"errors"
	"slices"
)

// A Row is a hop's count in one window, or a signed change to that count.
type Row struct {
	Key           Key
	Flows, Failed int64
}

// ErrMalformed means that encoded rows or steps are cut short or out of order.
var ErrMalformed = errors.New("malformed hop rows")

// AppendRows appends the encoding of rows, whose keys must be strictly rising.
//
// Each key is coded against the one before it. An even first number is twice the
// rise of the caller; an odd one gives the rise of callee and port, and then the
// caller follows.
func AppendRows(dst []byte, rows []Row) []byte {
	dst = binary.AppendUvarint(slices.Grow(dst, 4*len(rows)), uint64(len(rows)))
	var last Key
	for _, r := range rows {
		if rise := uint64(r.Key>>partyBits - last>>partyBits); rise == 0 {
			dst = binary.AppendUvarint(dst, uint64(r.Key-last)<<1)
		} else {
			dst = binary.AppendUvarint(dst, rise<<1|1)
			dst = binary.AppendUvarint(dst, uint64(r.Key.Caller()))
		}
		dst = binary.AppendVarint(dst, r.Flows)
		last = r.Key
	}
	return dst
}

// DecodeRows appends the rows at the start of data to dst, and returns the bytes
// that follow them.
func DecodeRows(dst []Row, data []byte) (rows []Row, rest []byte, err error) {
	r := reader{data: data}
	n := r.uvarint()
	if n > uint64(len(data))/2 {
		return dst, nil, ErrMalformed
	}
	dst = slices.Grow(dst, int(n))
	var last Key
	for i := range n {
		rise := Key(r.uvarint())
		key := last + rise>>1
		if rise&1 == 1 {
			key = (last>>partyBits+rise>>1)<<partyBits | Key(r.uvarint())
		}
		r.failed = r.failed || i > 0 && key <= last
		dst = append(dst, Row{key, r.varint(), 0})
		last = key
	}
	if r.failed {
		return dst, nil, ErrMalformed
	}
	return dst, data[r.at:], nil
}

// A reader takes numbers off data. After the end it gives zeros and sets failed.
type reader struct {
	data   []byte
	at     int
	failed bool
}

func (r *reader) uvarint() uint64 {
	var v uint64
	for shift := uint(0); r.at < len(r.data) && shift < 64; shift += 7 {
		b := r.data[r.at]
		r.at++
		v |= uint64(b&0x7f) << shift
		if b < 0x80 {
			return v
		}
	}
	r.failed = true
	return 0
}

func (r *reader) varint() int64 {
	v := r.uvarint()
	return int64(v>>1) ^ -int64(v&1)
}
