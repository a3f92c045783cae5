package hop

import (
	"errors"

	"github.com/leasemap/leasemap/internal/base/packed"
)

// A Row is a hop's count in one window, or a signed change to that count.
type Row struct {
	Key Key
	Count
}

// ErrMalformed means that encoded rows or steps are cut short or out of order.
var ErrMalformed = errors.New("malformed hop rows")

// Rows are a table with two columns for the key, and then one for each measure. The first
// is the rise of callee and port. The second is the caller, or its rise if the first is zero.
// Roles and ports are nearly always zero, so both are rotated to put those bits at the top.
const (
	keyColumns   = 2
	doorBits     = partyBits + portBits
	entranceBits = roleBits + portBits // All of a door but its service.
)

// rotate moves the low bits of a number of the given width to its top.
func rotate(v uint64, low, width uint) uint64 { return (v>>low | v<<(width-low)) & (1<<width - 1) }

// ifZero has every bit set if v, which is below 2^63, is zero, and otherwise none.
func ifZero(v uint64) uint64 { return uint64(int64(v-1) >> 63) }

// AppendRows appends the encoding of rows, whose keys must be strictly rising.
func AppendRows(dst []byte, rows []Row) []byte {
	var previous Key
	return packed.AppendTable(dst, rows, keyColumns+Measures, func(rows []Row, columns []packed.Column) {
		doors, callers, last := columns[0][:len(rows)], columns[1][:len(rows)], previous
		for i := range rows {
			key := rows[i].Key
			rise := uint64(key>>partyBits - last>>partyBits)
			doors[i] = rotate(rise, entranceBits, doorBits)
			callers[i] = rotate(uint64(key.Caller())-uint64(last.Caller())&ifZero(rise), roleBits, partyBits)
			last = key
		}
		previous = last
		for m := range Measures {
			for i := range columns[keyColumns+m][:len(rows)] {
				columns[keyColumns+m][i] = packed.Zigzag(*rows[i].Measure(m))
			}
		}
	})
}

// ReadRows appends to dst the rows that AppendRows wrote.
func ReadRows(r *packed.Reader, dst []Row) []Row {
	var previous Key
	start, read, risen := len(dst), 0, 0
	dst = packed.ReadTable(r, dst, keyColumns+Measures, func(rows []Row, columns []packed.Column) {
		doors, callers, last, rises := columns[0][:len(rows)], columns[1][:len(rows)], previous, 0
		for i := range rows {
			rise := rotate(doors[i], doorBits-entranceBits, doorBits)
			kept := Key(ifZero(rise)) | ^Key(1<<partyBits-1)
			key := last&kept + Key(rise<<partyBits+rotate(callers[i], partyBits-roleBits, partyBits))
			if key > last {
				rises++
			}
			rows[i].Key, last = key, key
		}
		previous, read, risen = last, read+len(rows), risen+rises
		for m := range Measures {
			for i, v := range columns[keyColumns+m][:len(rows)] {
				*rows[i].Measure(m) = packed.Unzigzag(v)
			}
		}
	})
	if read > 0 && dst[start].Key == 0 {
		risen++ // Only the first key may be zero.
	}
	if risen < read {
		r.Fail()
	}
	return dst
}
