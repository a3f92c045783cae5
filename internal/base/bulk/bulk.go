// Package bulk sorts large slices, and copies them without pausing the process.
//
// Go can't interrupt a copy. One into fresh memory takes up to 3 ms a megabyte, and the allocation
// before it is likely to have started a garbage collection. That can't end until the copy does,
// and meanwhile every goroutine that allocates waits for it. So these copy in pieces.
package bulk

import (
	"slices"
	"unsafe"
)

const pieceBytes = 256 << 10

// Grow is slices.Grow. It keeps nothing that is past the length of s.
func Grow[T any](s []T, n int) []T {
	if n > cap(s)-len(s) {
		return grow(s, n)
	}
	return s
}

func grow[T any](s []T, n int) []T {
	if len(s)+n <= pieceOf(s) {
		return slices.Grow(s, n)
	}
	return Clone(s, n+len(s)/4)
}

func pieceOf[T any](s []T) int { return 1 + pieceBytes/int(max(1, unsafe.Sizeof(s[0]))) }

// Clone returns a copy of s with room for n more.
func Clone[T any](s []T, n int) []T {
	clone := make([]T, len(s), len(s)+n)
	for at, piece := 0, pieceOf(s); at < len(s); at += piece {
		copyPiece(clone[at:], s[at:min(len(s), at+piece)])
	}
	return clone
}

// A goroutine can be stopped as it enters a function.
//
//go:noinline
func copyPiece[T any](dst, src []T) { copy(dst, src) }
