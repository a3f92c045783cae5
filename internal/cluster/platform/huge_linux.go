package platform

import (
	"os"
	"runtime/debug"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePageBytes = 2 << 20

// MakeTable returns n zeroed elements that will be used in random order. It asks for
// huge pages, which spare most of those accesses a walk of the page tables.
func MakeTable[T any](n int) []T {
	table := make([]T, n)
	if n == 0 {
		return table
	}
	bytes := unsafe.Slice((*byte)(unsafe.Pointer(&table[0])), uintptr(n)*unsafe.Sizeof(table[0]))
	if skip := int(-uintptr(unsafe.Pointer(&bytes[0])) % hugePageBytes); len(bytes) >= skip+hugePageBytes {
		whole := bytes[skip : len(bytes)-(len(bytes)-skip)%hugePageBytes]
		// The heap may hand out pages that are mapped already. Dropping them keeps them
		// zero, and lets the next touch map a huge one. Both calls are only advice.
		_, _ = unix.Madvise(whole, unix.MADV_HUGEPAGE), unix.Madvise(whole, unix.MADV_DONTNEED)
	}
	return table
}

// reserveHuge maps so many bytes for the heap without touching them, and asks for huge pages there.
// Go keeps the mapping, and so the advice, when it gives the pages back.
func reserveHuge(bytes int64) {
	if mode, err := os.ReadFile("/proc/sys/vm/overcommit_memory"); err != nil || string(mode) == "2\n" {
		return // Untouched pages would count.
	}
	MakeTable[byte](int(bytes))
	debug.FreeOSMemory()
}
