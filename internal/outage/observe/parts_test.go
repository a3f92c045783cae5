package observe

import (
	"bytes"
	"testing"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/outage"
)

func TestWindowsAreJudgedAlikeInParts(t *testing.T) {
	defer func(was int) { rowsInPart = was }(rowsInPart)
	var told [2]bytes.Buffer
	for i, rows := range []int{rowsInPart, 100} {
		rowsInPart = rows
		f := newFleet(t, 60, 4)
		f.share = faults
		var final, open *State
		for at := first; at < first+40; at++ {
			open, final = final.Step(f.input(t, at, outage.Open)), final.Step(f.input(t, at, outage.Final))
			told[i].Write(codec.Append(nil, [][]outage.Record{open.Ongoing(), open.Ended(), final.Ongoing(), final.Ended()}))
		}
		if in := f.input(t, first, outage.Open); final.Encode(&told[i], compat.Newest) != nil || len(divide(in.count, len(in.parties), func(p int) uint32 { return in.starts[p].rows })) > 2 != (i == 1) {
			t.Fatalf("with parts of %d rows, it was not divided as meant", rows)
		}
	}
	if !bytes.Equal(told[0].Bytes(), told[1].Bytes()) {
		t.Error("the outages or the states differ")
	}
}

func TestAPanicInAPartIsTheCallers(t *testing.T) {
	defer func() {
		if cause := recover(); cause != "second" {
			t.Errorf("it got %v", cause)
		}
	}()
	inParts([]int{0, 1, 2}, func(from, _ int) int {
		if from == 1 {
			panic("second")
		}
		return from
	})
}
