package platform

import "unsafe"

// BlockBytes is the unit of direct reads and writes. It covers disks with sectors
// of 512 bytes and of 4 KiB.
const BlockBytes = 4096

// WholeBlocks rounds n up to a multiple of BlockBytes.
func WholeBlocks(n int64) int64 { return (n + BlockBytes - 1) &^ (BlockBytes - 1) }

// AlignedBuffer returns n bytes that start on a block boundary in memory. It reuses
// old, an earlier result or nil, if that has room; the contents are then stale.
func AlignedBuffer(old []byte, n int64) []byte {
	if int64(cap(old)) >= n {
		return old[:n]
	}
	b := make([]byte, n+n/4+BlockBytes)
	skip := int64(-uintptr(unsafe.Pointer(unsafe.SliceData(b))) & (BlockBytes - 1))
	return b[skip : skip+n]
}
