//go:build !amd64

package wire

func unpackVectors([]uint32, []byte, uint32, uint) int { return 0 }
