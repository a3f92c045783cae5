package platform

import (
	"runtime"
	"unsafe"
)

const cacheLineBytes = 64

// Warm brings s into the processor's cache. Fetched in order, a cache line takes about
// a quarter of the time that it does when a loop happens on it.
func Warm[T any](s []T) {
	if len(s) == 0 {
		return
	}
	bytes := unsafe.Slice((*byte)(unsafe.Pointer(&s[0])), uintptr(len(s))*unsafe.Sizeof(s[0]))
	runtime.KeepAlive(touch(bytes))
}

//go:noinline
func touch(bytes []byte) (sum byte) {
	for i := uint(0); i < uint(len(bytes)); i += cacheLineBytes {
		sum += bytes[i]
	}
	return sum
}
