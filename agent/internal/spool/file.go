package spool

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"
)

var errDamaged = errors.New("the file is damaged")

// IsFull reports whether a write has failed for want of room, which sending what is spooled makes.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// WriteFile puts data and its checksum on disk, whole or not at all, and returns the file's size. It may append to data.
func WriteFile(path string, data []byte) (size int64, _ error) {
	data = binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
	if err := renameio.WriteFile(path, data, 0o600, renameio.WithTempDir(filepath.Dir(path))); err != nil {
		return 0, err
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return 0, err
	}
	return int64(len(data)), errors.Join(dir.Sync(), dir.Close())
}

// ReadFile undoes WriteFile. It returns the size of a damaged file too.
func ReadFile(path string) (data []byte, size int64, err error) {
	if data, err = os.ReadFile(path); err != nil {
		return nil, 0, err
	}
	end := len(data) - crc32.Size
	if end < 0 || crc32.ChecksumIEEE(data[:end]) != binary.LittleEndian.Uint32(data[end:]) {
		return nil, int64(len(data)), fmt.Errorf("%s: %w", path, errDamaged)
	}
	return data[:end], int64(len(data)), nil
}
