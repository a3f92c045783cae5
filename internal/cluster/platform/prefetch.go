package platform

import "unsafe"

const cacheLineBytes = 64

// Prefetch starts to bring some elements of a table into the processor's cache, and on amd64
// does not wait for them. A place outside the table does no harm.
func Prefetch[T any, P ~uint32](table []T, places []P) {
	if len(table) > 0 && len(places) > 0 {
		size := unsafe.Sizeof(table[0])
		bytes := unsafe.Slice((*byte)(unsafe.Pointer(&table[0])), uintptr(len(table))*size)
		prefetch(bytes, size, unsafe.Slice((*uint32)(unsafe.Pointer(&places[0])), len(places)))
	}
}

// PrefetchStart is Prefetch for the first 4 KiB of data.
func PrefetchStart(data []byte) {
	if len(data) > 0 {
		prefetch(data, cacheLineBytes, firstLines[:min(len(firstLines), 1+len(data)/cacheLineBytes)])
	}
}

var firstLines = func() (lines [64]uint32) {
	for i := range lines {
		lines[i] = uint32(i)
	}
	return lines
}()
