package platform

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"
)

// rereadAfter lets a passing fault of the device, such as a reset, go by.
const rereadAfter = 20 * time.Millisecond

// readTwice marks as ErrDamaged a read that the disk or the file system fails twice: a bad sector,
// or a block that fails the file system's own checksum.
func readTwice[T any](read func() (T, error)) (T, error) {
	result, err := read()
	if !isUnreadable(err) {
		return result, err
	}
	time.Sleep(rereadAfter)
	if result, err = read(); isUnreadable(err) {
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return result, err
}

func isUnreadable(err error) bool {
	errno, ok := errors.AsType[syscall.Errno](err)
	return ok && slices.Contains(unreadableErrnos, errno)
}
