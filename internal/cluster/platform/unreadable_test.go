package platform

import (
	"errors"
	"io/fs"
	"syscall"
	"testing"
)

func TestOnlyAReadThatTheDiskFailsTwiceIsDamage(t *testing.T) {
	for _, c := range []struct {
		errno    syscall.Errno
		failures int
		damaged  bool
	}{{syscall.EIO, 1, false}, {syscall.EIO, 2, true}, {syscall.EMFILE, 2, false}} {
		_, err := readTwice(func() (int, error) {
			if c.failures--; c.failures < 0 {
				return 1, nil
			}
			return 0, &fs.PathError{Op: "read", Err: c.errno}
		})
		if errors.Is(err, ErrDamaged) != c.damaged {
			t.Errorf("%v gave %v", c.errno, err)
		}
	}
}
