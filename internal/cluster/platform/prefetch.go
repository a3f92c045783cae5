package platform

import "unsafe"

// Prefetch starts to bring some elements of a table into the processor's cache, and on amd64
// does not wait for them. A place outside the table does no harm.
func Prefetch[T any, P ~uint32](table []T, places []P) {
	if len(table) > 0 && len(places) > 0 {
		size := unsafe.Sizeof(table[0])
		bytes := unsafe.Slice((*byte)(unsafe.Pointer(&table[0])), uintptr(len(table))*size)
		prefetch(bytes, size, unsafe.Slice((*uint32)(unsafe.Pointer(&places[0])), len(places)))
	}
}
