package hop

import (
	"golang.org/x/sys/cpu"

	"github.com/leasemap/leasemap/internal/base/packed"
)

// joinVectors is joinRows for as many rows as make fours, and returns how many that is.
func joinVectors(rows []Row, last Key, keys *[keyColumns]packed.Column, counts *CountColumns) (done, risen int) {
	if done = len(rows) &^ 3; !cpu.X86.HasAVX2 || Measures != 2 || done == 0 {
		return 0, 0
	}
	return done, joinAVX2(rows[:done], last, &keys[0], &keys[1], &counts[0], &counts[1])
}

//go:noescape
func joinAVX2(rows []Row, last Key, endpoints, callers, flows, failed *packed.Column) (risen int)
