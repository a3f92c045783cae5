package packed

import "golang.org/x/sys/cpu"

// These do what readNarrow, packNarrow and markWider do, eight values at a time. They take 1 to ChunkRows
// values, and go on to the end of the last eight.

var hasVectors = cpu.X86.HasAVX2

//go:noescape
func unpackVectors(column *Column, n int, data *byte, width uint)

//go:noescape
func packVectors(words *[ChunkRows / 4]uint64, column *Column, n int, width uint)

//go:noescape
func markVectors(marks *[ChunkRows / 64]uint64, column *Column, n int, width uint)
