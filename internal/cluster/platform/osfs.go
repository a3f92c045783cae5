package platform

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// An osFS is a directory of the operating system's.
type osFS string

// DirFS returns a directory as an FS, without locking it.
func DirFS(dir string) FS { return osFS(dir) }

// path refuses names that lead outside the directory, since some come from peers.
func (d osFS) path(name string) (string, error) {
	if name != "" && !filepath.IsLocal(name) {
		return "", fmt.Errorf("%q is outside the data directory: %w", name, fs.ErrInvalid)
	}
	return filepath.Join(string(d), name), nil
}

// pathWithParent is path for a file that is about to be made.
func (d osFS) pathWithParent(name string) (string, error) {
	p, err := d.path(name)
	if err != nil {
		return "", err
	}
	return p, makeDir(filepath.Dir(p))
}

func (d osFS) Create(name string) (File, error) {
	if _, err := d.pathWithParent(name); err != nil {
		return nil, err
	}
	return d.open(name, os.O_CREATE|os.O_TRUNC)
}

func (d osFS) Open(name string) (File, error) { return d.open(name, 0) }

func (d osFS) OpenDirect(name string) (File, error) {
	f, err := d.open(name, directFlag)
	if errors.Is(err, unix.EINVAL) { // This file system has no direct I/O.
		return d.Open(name)
	}
	return f, err
}

func (d osFS) open(name string, flags int) (File, error) {
	p, err := d.path(name)
	if err != nil {
		return nil, err
	}
	f, err := readTwice(func() (*os.File, error) { return os.OpenFile(p, os.O_RDWR|flags, 0o600) })
	if err != nil {
		return nil, err
	}
	return osFile{f}, nil
}

func (d osFS) Rename(from, to string) error {
	source, err := d.path(from)
	if err != nil {
		return err
	}
	target, err := d.pathWithParent(to)
	if err != nil {
		return err
	}
	return os.Rename(source, target)
}

func (d osFS) Remove(name string) error {
	p, err := d.path(name)
	if err != nil {
		return err
	}
	return os.RemoveAll(p)
}

func (d osFS) List(dir string) ([]string, error) {
	p, err := d.path(dir)
	if err != nil {
		return nil, err
	}
	entries, err := readTwice(func() ([]os.DirEntry, error) { return os.ReadDir(p) })
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var names []string
	for _, e := range entries {
		if e.Name() != lockName || p != filepath.Clean(string(d)) {
			names = append(names, e.Name())
		}
	}
	return names, err
}

func (d osFS) SyncDir(dir string) error {
	p, err := d.path(dir)
	if err != nil {
		return err
	}
	return syncDir(p)
}

func (d osFS) Space() (free, total int64, err error) {
	var s unix.Statfs_t
	if err := unix.Statfs(string(d), &s); err != nil {
		return 0, 0, fmt.Errorf("measure the free space in %s: %w", d, err)
	}
	block := blockBytes(&s)
	return int64(s.Bavail * block), int64(s.Blocks * block), nil
}

// makeDir makes a directory and its parents, and syncs the name of each new one.
func makeDir(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(dir)
	if err := makeDir(parent); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncDir(parent)
}

func syncDir(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer f.Close()
	return f.Sync()
}

type osFile struct{ *os.File }

func (f osFile) ReadAt(p []byte, at int64) (int, error) {
	return readTwice(func() (int, error) { return f.File.ReadAt(p, at) })
}

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// fill allocates by writing zeros, where the system has no quicker way.
func (f osFile) fill(size int64) error {
	at, err := f.Size()
	zeros := AlignedBuffer(nil, bufferBytes)
	for ; err == nil && at < size; at += bufferBytes {
		_, err = f.WriteAt(zeros[:min(bufferBytes, size-at)], at)
	}
	return err
}
