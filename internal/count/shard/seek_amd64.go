package shard

import (
	"unsafe"

	"golang.org/x/sys/cpu"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// seekVectors is seek for as many of the rows as are 16 keys short of the end, and returns how
// many. It compares as signed numbers, which is right for the first two million services.
func seekVectors(places []uint32, keys []hop.Key, from int, rows []hop.Row) int {
	if !cpu.X86.HasAVX2 || len(rows) == 0 || from+16 > len(keys) || int64(keys[len(keys)-1]|rows[len(rows)-1].Key) < 0 {
		return 0
	}
	return seekAVX2(places[:len(rows)], keys, from, &rows[0].Key, unsafe.Sizeof(rows[0]))
}

//go:noescape
func seekAVX2(places []uint32, keys []hop.Key, from int, sought *hop.Key, stride uintptr) int
