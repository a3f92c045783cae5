// Package bulk sorts large slices, and copies them without pausing the process.
//
// Go can't interrupt a copy. One into fresh memory takes up to 3 ms a megabyte, and the allocation
// before it is likely to have started a garbage collection. That can't end until the copy does,
// and meanwhile every goroutine that allocates waits for it. So these copy in pieces.
package bulk

import (
	"runtime/debug"
	"slices"
	"unsafe"
)

const (
	pieceBytes = 256 << 10
	// hugeBytes is the least for which Make looks at the memory limit.
	hugeBytes = 16 << 20
)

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

// Make returns an empty slice with room for n. The runtime lets garbage fill its memory limit, and collects only
// after an allocation. So one that might not fit in what a node keeps spare beyond that limit has the garbage freed first.
func Make[T any](n int) []T {
	if bytes := int64(n) * int64(unsafe.Sizeof(*new(T))); bytes > hugeBytes && bytes > debug.SetMemoryLimit(-1)/8 {
		debug.FreeOSMemory()
	}
	return make([]T, 0, n)
}

// Clone returns a copy of s with room for n more.
func Clone[T any](s []T, n int) []T {
	clone := Make[T](len(s) + n)[:len(s)]
	for at, piece := 0, pieceOf(s); at < len(s); at += piece {
		copyPiece(clone[at:], s[at:min(len(s), at+piece)])
	}
	return clone
}

// A goroutine can be stopped as it enters a function.
//
//go:noinline
func copyPiece[T any](dst, src []T) { copy(dst, src) }
