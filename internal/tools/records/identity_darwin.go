package records

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// identify returns a regular file's inode and time of birth, or "".
func identify(f *os.File) string {
	var stat unix.Stat_t
	if unix.Fstat(int(f.Fd()), &stat) != nil {
		return ""
	}
	return fmt.Sprint(stat.Dev, stat.Ino, stat.Btim.Sec, stat.Btim.Nsec)
}
