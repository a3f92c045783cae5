package records

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// identify returns a regular file's inode and time of birth, or "". A new file often gets a deleted one's inode.
func identify(f *os.File) string {
	var stat unix.Statx_t
	if unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &stat) != nil {
		return ""
	}
	return fmt.Sprint(stat.Dev_major, stat.Dev_minor, stat.Ino, stat.Btime.Sec, stat.Btime.Nsec)
}
