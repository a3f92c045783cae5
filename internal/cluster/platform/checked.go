package platform

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"path"
)

// A checked file is its content, then a trailer: the content's length (8 bytes) and
// CRC-32C (4 bytes), little-endian, and checkedMagic, which ends in a version.
const (
	checkedMagic = "LMF1"
	trailerBytes = 8 + 4 + len(checkedMagic)
	bufferBytes  = 256 << 10
)

// TempSuffix ends the name of a file that is still being written. One found at
// start was left by a crash, and can be removed.
const TempSuffix = ".tmp"

// ErrDamaged means that a file's content doesn't match its checksum, or that the disk can't read it.
var ErrDamaged = errors.New("the file is damaged")

// ErrSync marks a failure from the sync onwards, after which a crash may leave
// either the old file or the new. Unless it matches ErrNoSpace too, call Env.Fail.
var ErrSync = errors.New("sync failed")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum continues sum, which starts at 0, over data. It is CRC-32C.
func Checksum(sum uint32, data []byte) uint32 { return crc32.Update(sum, castagnoli, data) }

// WriteAtomic durably makes or replaces a file with what write produces. A crash
// leaves the old file or the new one, never a mix. It adds no checksum.
func WriteAtomic(fsys FS, name string, write func(io.Writer) error) error {
	temp := name + TempSuffix
	if err := writeSynced(fsys, temp, write); err != nil {
		_ = fsys.Remove(temp) // Only to free the space: the next attempt empties it anyway.
		return fmt.Errorf("write %s: %w", name, err)
	}
	if err := fsys.Rename(temp, name); err != nil {
		return fmt.Errorf("write %s: %w", name, err)
	}
	if err := fsys.SyncDir(path.Dir(name)); err != nil {
		return fmt.Errorf("write %s: %w: %w", name, ErrSync, err)
	}
	return nil
}

func writeSynced(fsys FS, name string, write func(io.Writer) error) error {
	f, err := fsys.Create(name)
	if err != nil {
		return err
	}
	defer f.Close()
	w := bufio.NewWriterSize(io.NewOffsetWriter(f, 0), 32<<10)
	if err := write(w); err != nil {
		return err
	}
	if err := w.Flush(); err != nil {
		return err
	}
	if err := f.Sync(); err != nil {
		return fmt.Errorf("%w: %w", ErrSync, err)
	}
	return nil
}

// A summer keeps the length and checksum of what is written to it.
type summer struct {
	size uint64
	sum  uint32
}

func (s *summer) Write(p []byte) (int, error) {
	s.size += uint64(len(p))
	s.sum = Checksum(s.sum, p)
	return len(p), nil
}

func (s *summer) trailer() []byte {
	b := binary.LittleEndian.AppendUint64(nil, s.size)
	return append(binary.LittleEndian.AppendUint32(b, s.sum), checkedMagic...)
}

// WriteChecked is WriteAtomic with a checksum after the content, for OpenChecked.
func WriteChecked(fsys FS, name string, write func(io.Writer) error) error {
	return WriteAtomic(fsys, name, func(w io.Writer) error {
		var s summer
		if err := write(io.MultiWriter(w, &s)); err != nil {
			return err
		}
		_, err := w.Write(s.trailer())
		return err
	})
}

// WriteFile is WriteChecked for content that is in memory.
func WriteFile(fsys FS, name string, data []byte) error {
	return WriteChecked(fsys, name, func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	})
}

// A CheckedFile reads the verified content of a file, without its trailer.
type CheckedFile struct {
	*io.SectionReader
	io.Closer
}

// OpenChecked verifies the whole of a file from WriteChecked, then opens its
// content. The error matches ErrDamaged or fs.ErrNotExist where those are the cause.
func OpenChecked(fsys FS, name string) (*CheckedFile, error) {
	f, err := fsys.Open(name)
	if err != nil {
		return nil, err
	}
	size, err := verify(f)
	if err != nil {
		f.Close()
		return nil, fmt.Errorf("read %s: %w", name, err)
	}
	return &CheckedFile{io.NewSectionReader(f, 0, size), f}, nil
}

// Verify reads the whole of a file from WriteChecked. Its errors are those of OpenChecked.
func Verify(fsys FS, name string) error {
	f, err := OpenChecked(fsys, name)
	if err != nil {
		return err
	}
	return f.Close()
}

// verify returns the length of f's content, if it matches the trailer.
func verify(f File) (int64, error) {
	size, err := f.Size()
	if err != nil {
		return 0, err
	}
	size -= int64(trailerBytes)
	if size < 0 {
		return 0, ErrDamaged
	}
	trailer := make([]byte, trailerBytes)
	if _, err := f.ReadAt(trailer, size); err != nil {
		return 0, err
	}
	var s summer
	if _, err := io.CopyBuffer(&s, io.NewSectionReader(f, 0, size), make([]byte, min(size+1, bufferBytes))); err != nil {
		return 0, err
	}
	if !bytes.Equal(trailer, s.trailer()) {
		return 0, fmt.Errorf("%w, or is not in format %s", ErrDamaged, checkedMagic)
	}
	return size, nil
}

// ReadFile returns the verified content of a file from WriteFile or WriteChecked.
func ReadFile(fsys FS, name string) ([]byte, error) {
	f, err := OpenChecked(fsys, name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	data := make([]byte, f.Size())
	if _, err := io.ReadFull(f, data); err != nil {
		return nil, fmt.Errorf("read %s: %w", name, err)
	}
	return data, nil
}
