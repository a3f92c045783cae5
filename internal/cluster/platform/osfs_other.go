//go:build !linux

package platform

import "golang.org/x/sys/unix"

// Outside Linux, direct files go through the page cache like any other.
const directFlag = 0

var unreadableErrnos = []unix.Errno{unix.EIO}

func (f osFile) Allocate(size int64) error { return f.fill(size) }

// StartWriting does nothing on this system.
func StartWriting(File, int64, int64) {}

// blockBytes is the unit of s's counts.
func blockBytes(s *unix.Statfs_t) uint64 { return uint64(s.Bsize) }
