//go:build !linux

package platform

// Outside Linux, direct files go through the page cache like any other.
const directFlag = 0

func (f osFile) Allocate(size int64) error { return f.fill(size) }

// StartWriting does nothing on this system.
func StartWriting(File, int64, int64) {}
