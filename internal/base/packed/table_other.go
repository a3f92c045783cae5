//go:build !amd64

package packed

var hasVectors = false

func unpackVectors(*Column, int, *byte, uint)                 {}
func packVectors(*[ChunkRows / 4]uint64, *Column, int, uint)  {}
func markVectors(*[ChunkRows / 64]uint64, *Column, int, uint) {}
