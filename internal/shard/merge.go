package shard

import (
	"fmt"
	"math/bits"
	"slices"

	"github.com/leasemap/leasemap/internal/hop"
)

// A merger adds sorted changes to sorted rows, in place. It keeps scratch memory.
type merger struct {
	inserts []insert
}

// An insert is a new row, and the number of old rows that sort before it.
type insert struct {
	at  int
	row hop.Row
}

// merge returns rows with delta added, and how many counts fell to zero. Those rows
// stay. Most changes find their row, so it first updates those, and then moves each
// row at most once to make room for the rest.
func (m *merger) merge(rows, delta []hop.Row) (merged []hop.Row, emptied int) {
	m.inserts = m.inserts[:0]
	at := 0
	for _, d := range delta {
		at = seek(rows, at, d.Key)
		flows := d.Flows
		if at < len(rows) && rows[at].Key == d.Key {
			flows += rows[at].Flows
			rows[at].Flows = flows
			at++
		} else {
			m.inserts = append(m.inserts, insert{at, d})
		}
		if flows == 0 {
			emptied++
		} else if flows < 0 {
			panic(fmt.Sprintf("BUG: a step leaves the hop from service %d to %d with %d flows",
				d.Key.Caller().Service(), d.Key.Callee().Service(), flows))
		}
	}
	end := len(rows)
	rows = slices.Grow(rows, len(m.inserts))[:end+len(m.inserts)]
	for i, in := range slices.Backward(m.inserts) {
		copy(rows[in.at+i+1:], rows[in.at:end])
		rows[in.at+i], end = in.row, in.at
	}
	return rows, emptied
}

// seek returns the first place from at on whose key is not below k. A count's rows are
// a few places apart, so it counts the lesser of the next eight keys, which takes no
// branch to mispredict. A correction's rows are far apart, so it strides first.
func seek(rows []hop.Row, at int, k hop.Key) int {
	const near, far = 8, 64
	for at+far < len(rows) && rows[at+far].Key < k {
		at += far
	}
	for ; at+near <= len(rows); at += near {
		if r := (*[near]hop.Row)(rows[at:]); r[near-1].Key >= k {
			return at + below(r[0], k) + below(r[1], k) + below(r[2], k) + below(r[3], k) + below(r[4], k) + below(r[5], k) + below(r[6], k)
		}
	}
	for at < len(rows) && rows[at].Key < k {
		at++
	}
	return at
}

// below is 1 if r sorts before k, and otherwise 0.
func below(r hop.Row, k hop.Key) int {
	_, borrow := bits.Sub64(uint64(r.Key), uint64(k), 0)
	return int(borrow)
}

// dropZeros is slices.DeleteFunc without a branch, which a correction's scattered
// zeros would keep mispredicting.
func dropZeros(rows []hop.Row) []hop.Row {
	kept := 0
	for _, r := range rows {
		rows[kept] = r
		kept += int(uint64(-r.Flows) >> 63)
	}
	return rows[:kept]
}

// sumRows returns the sum of two sorted lists of signed changes.
func sumRows(a, b []hop.Row) []hop.Row {
	sum := make([]hop.Row, 0, len(a)+len(b))
	for _, r := range b {
		n := seek(a, 0, r.Key)
		if sum, a = append(sum, a[:n]...), a[n:]; len(a) > 0 && a[0].Key == r.Key {
			r.Flows, a = r.Flows+a[0].Flows, a[1:]
		}
		sum = append(sum, r)
	}
	return append(sum, a...)
}
