package platform

import "unsafe"

const cacheLineBytes = 64

// Prefetch starts to bring some elements of a table into the processor's cache, and on amd64
// does not wait for them. A place outside the table does no harm.
func Prefetch[T any, P ~uint32](table []T, places []P) {
	if len(table) > 0 && len(places) > 0 {
		prefetch(bytesOf(table), unsafe.Sizeof(table[0]), unsafe.Slice((*uint32)(unsafe.Pointer(&places[0])), len(places)))
	}
}

// PrefetchStart is Prefetch for the first 4 KiB of a list.
func PrefetchStart[T any](list []T) {
	if len(list) > 0 {
		data, before := bytesOf(list), int(uintptr(unsafe.Pointer(&list[0]))%cacheLineBytes)
		prefetch(data, cacheLineBytes, firstLines[:min(len(firstLines), 1+(before+len(data)-1)/cacheLineBytes)])
	}
}

// PrefetchValue is PrefetchStart for one value.
func PrefetchValue[T any](value *T) { PrefetchStart(unsafe.Slice(value, 1)) }

// PrefetchString is PrefetchStart for a string.
func PrefetchString(s string) { PrefetchStart(unsafe.Slice(unsafe.StringData(s), len(s))) }

func bytesOf[T any](list []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(&list[0])), uintptr(len(list))*unsafe.Sizeof(list[0]))
}

var firstLines = func() (lines [64]uint32) {
	for i := range lines {
		lines[i] = uint32(i)
	}
	return lines
}()
