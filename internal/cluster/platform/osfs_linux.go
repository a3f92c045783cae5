package platform

import (
	"cmp"
	"errors"
	"io/fs"

	"golang.org/x/sys/unix"
)

const directFlag = unix.O_DIRECT

// unreadableErrnos are those of a bad sector, a failed checksum and damaged metadata.
var unreadableErrnos = []unix.Errno{unix.EIO, unix.EBADMSG, unix.EUCLEAN}

// Sync leaves out the file's times, which saves a journal commit when overwriting.
func (f osFile) Sync() error { return f.call("fdatasync", unix.Fdatasync) }

// StartWriting asks the kernel to write part of f to the disk, and does not wait for
// that. It promises nothing, so it has no error.
func StartWriting(f File, offset, n int64) {
	if wrapper, ok := f.(interface{ Unwrap() File }); ok {
		f = wrapper.Unwrap()
	}
	if f, ok := f.(osFile); ok {
		_ = unix.SyncFileRange(int(f.Fd()), offset, n, unix.SYNC_FILE_RANGE_WRITE)
	}
}

func (f osFile) Allocate(size int64) error {
	if size == 0 {
		return nil
	}
	err := f.call("fallocate", func(fd int) error { return unix.Fallocate(fd, 0, 0, size) })
	if errors.Is(err, errors.ErrUnsupported) {
		return f.fill(size)
	}
	return err
}

// call makes a system call on the file, again if a signal interrupts it.
func (f osFile) call(op string, syscall func(fd int) error) error {
	for {
		err := syscall(int(f.Fd()))
		if err == nil {
			return nil
		}
		if !errors.Is(err, unix.EINTR) {
			return &fs.PathError{Op: op, Path: f.Name(), Err: err}
		}
	}
}

// blockBytes is the unit of s's counts. Bsize is only the best size for a transfer, which
// some file systems, such as virtiofs, give as far larger.
func blockBytes(s *unix.Statfs_t) uint64 { return uint64(cmp.Or(s.Frsize, s.Bsize)) }
