package shard

import (
	"fmt"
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

// merge returns rows with delta added and zero counts dropped, and whether any key
// came or went. Most changes find their row, so it first updates those, and then
// moves the rest of the rows at most once each way.
func (m *merger) merge(rows, delta []hop.Row) (merged []hop.Row, rekeyed bool) {
	m.inserts = m.inserts[:0]
	at, emptied := 0, false
	for _, d := range delta {
		at = seek(rows, at, d.Key)
		flows := d.Flows
		if at < len(rows) && rows[at].Key == d.Key {
			flows += rows[at].Flows
			rows[at].Flows = flows
			emptied = emptied || flows == 0
		} else if flows != 0 {
			m.inserts = append(m.inserts, insert{at, d})
		}
		if flows < 0 {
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
	if emptied {
		rows = dropZeros(rows)
	}
	return rows, emptied || len(m.inserts) > 0
}

// seek returns the first place from at on whose key is not below k.
func seek(rows []hop.Row, at int, k hop.Key) int {
	const stride = 16
	for at+stride < len(rows) && rows[at+stride].Key < k {
		at += stride
	}
	for at < len(rows) && rows[at].Key < k {
		at++
	}
	return at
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
