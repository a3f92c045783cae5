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
	endpointBits = partyBits + portBits
	entranceBits = roleBits + portBits // All of an endpoint but its service.
)

// rotate moves the low bits of a number of the given width to its top.
func rotate(v uint64, low, width uint) uint64 { return (v>>low | v<<(width-low)) & (1<<width - 1) }

// ifZero has every bit set if v, which is below 2^63, is zero, and otherwise none.
func ifZero(v uint64) uint64 { return uint64(int64(v-1) >> 63) }

// AppendRows appends the encoding of rows, whose keys must be strictly rising.
func AppendRows(dst []byte, rows []Row) []byte {
	var last Key
	return packed.AppendTable(dst, rows, keyColumns+Measures, func(rows []Row, columns []packed.Column) {
		last = splitRows(rows, last, (*[keyColumns]packed.Column)(columns), (*CountColumns)(columns[keyColumns:]))
	})
}

// splitRows fills the columns of the rows that follow a key, and returns their last key.
func splitRows(rows []Row, last Key, keys *[keyColumns]packed.Column, counts *CountColumns) Key {
	for i := range keys[0][:len(rows)] {
		key := rows[i].Key
		rise := uint64(key>>partyBits - last>>partyBits)
		keys[0][i] = rotate(rise, entranceBits, endpointBits)
		keys[1][i] = rotate(uint64(key.Caller())-uint64(last.Caller())&ifZero(rise), roleBits, partyBits)
		counts.Put(i, rows[i].Count)
		last = key
	}
	return last
}

// ReadRows appends to dst the rows that AppendRows wrote.
func ReadRows(r *packed.Reader, dst []Row) []Row {
	var last Key
	start, unrisen := len(dst), 0
	dst = packed.ReadTable(r, dst, keyColumns+Measures, func(rows []Row, columns []packed.Column) {
		unrisen += len(rows) - joinRows(rows, last, (*[keyColumns]packed.Column)(columns), (*CountColumns)(columns[keyColumns:]))
		last = rows[len(rows)-1].Key
	})
	if len(dst) > start && dst[start].Key == 0 {
		unrisen-- // The first key alone may be zero.
	}
	if unrisen > 0 {
		r.Fail()
	}
	return dst
}

// joinRows undoes splitRows, and returns how many keys are above the one before.
func joinRows(rows []Row, last Key, keys *[keyColumns]packed.Column, counts *CountColumns) int {
	done, risen := joinVectors(rows, last, keys, counts)
	if done > 0 {
		last = rows[done-1].Key
	}
	for i := done; i < len(rows); i++ {
		rise := rotate(keys[0][i], endpointBits-entranceBits, endpointBits)
		kept := Key(ifZero(rise)) | ^Key(1<<partyBits-1)
		key := last&kept + Key(rise<<partyBits+rotate(keys[1][i], partyBits-roleBits, partyBits))
		if key > last {
			risen++
		}
		rows[i], last = Row{key, counts.At(i)}, key
	}
	return risen
}
