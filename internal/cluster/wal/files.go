package wal

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/leasemap/leasemap/internal/cluster/platform"
)

const (
	segmentSuffix = ".wal"
	spareSuffix   = ".spare"
	// minSpares are allocated ahead. They are the reserve that takes writes between
	// the disk filling and callers refusing work: a second's worth at full rate.
	minSpares = 2
	// maxSpares bounds the deleted segments kept for reuse. Overwriting a file
	// changes no file system metadata, which makes each sync cheaper.
	maxSpares = 16
)

func segmentName(dir string, s Segment) string {
	return path.Join(dir, fmt.Sprintf("%010d%s", s, segmentSuffix))
}

// files are a log's segments and its spares.
type files struct {
	fs  platform.FS
	dir string
	// segments are in order. Only those that were freed are missing between the first and the last.
	segments []segment
	spares   []int // the next to use is at the end
}

type segment struct {
	n    Segment
	size int64
	// groups has those with records in it. Cut says that it is freed, and that only its head is left.
	groups []uint32
	cut    bool
}

// first and last are 0 while there is no segment.
func (f *files) first() Segment {
	if len(f.segments) == 0 {
		return 0
	}
	return f.segments[0].n
}

func (f *files) last() Segment {
	if len(f.segments) == 0 {
		return 0
	}
	return f.segments[len(f.segments)-1].n
}

// find returns nil if the segment is not on disk.
func (f *files) find(n Segment) *segment {
	if i, ok := slices.BinarySearchFunc(f.segments, n, func(s segment, n Segment) int { return cmp.Compare(s.n, n) }); ok {
		return &f.segments[i]
	}
	return nil
}

func (s *segment) note(records []Stored) {
	for _, r := range records {
		if !slices.Contains(s.groups, r.Group) {
			s.groups = append(s.groups, r.Group)
		}
	}
}

func listFiles(fsys platform.FS, dir string) (*files, error) {
	names, err := fsys.List(dir)
	if err != nil {
		return nil, err
	}
	f := &files{fs: fsys, dir: dir}
	for _, name := range names {
		suffix := path.Ext(name)
		n, err := strconv.ParseUint(strings.TrimSuffix(name, suffix), 10, 32)
		switch {
		case err != nil || n == 0: // Not ours.
		case suffix == spareSuffix:
			f.spares = append(f.spares, int(n))
		case suffix == segmentSuffix:
			size, err := f.size(path.Join(dir, name))
			if err != nil {
				return nil, err
			}
			f.push(Segment(n), size)
		}
	}
	return f, nil
}

func (f *files) size(name string) (int64, error) {
	file, err := f.fs.Open(name)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.Size()
}

// dropShortSpares removes spares whose allocation a crash has undone. They would
// pass for a reserve without holding any space.
func (f *files) dropShortSpares(want int64) error {
	var kept []int
	for _, n := range f.spares {
		size, err := f.size(f.spareName(n))
		if err != nil {
			return err
		}
		if size >= want {
			kept = append(kept, n)
		} else if err := f.fs.Remove(f.spareName(n)); err != nil {
			return err
		}
	}
	f.spares = kept
	return nil
}

func (f *files) push(s Segment, size int64) {
	f.segments = append(f.segments, segment{n: s, size: size})
}

func (f *files) spareName(n int) string {
	return path.Join(f.dir, strconv.Itoa(n)+spareSuffix)
}

func (f *files) unusedSpare() int {
	n := 1
	for slices.Contains(f.spares, n) {
		n++
	}
	return n
}

// addSpare allocates a new spare, to be used after the ones that exist.
func (f *files) addSpare(size int64) error {
	n := f.unusedSpare()
	file, err := f.fs.Create(f.spareName(n))
	if err != nil {
		return err
	}
	if err := errors.Join(file.Allocate(size), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, f.fs.Remove(f.spareName(n)))
	}
	f.spares = slices.Insert(f.spares, 0, n)
	return nil
}

func (f *files) removeSpare() error {
	name := f.spareName(f.spares[0])
	f.spares = f.spares[1:]
	return f.fs.Remove(name)
}

// addSegment turns a spare into the next segment, of the given size. Fresh prefers a new one. If the error
// matches platform.ErrNoSpace, there is no new segment and it may be tried again.
func (f *files) addSegment(size int64, fresh bool) (platform.File, error) {
	if fresh || len(f.spares) == 0 {
		switch err := f.addSpare(size); {
		case err == nil:
			f.spares = append(f.spares[1:], f.spares[0])
		case len(f.spares) == 0 || !errors.Is(err, platform.ErrNoSpace):
			return nil, err
		}
	}
	spare := f.spareName(f.spares[len(f.spares)-1])
	file, err := f.fs.OpenDirect(spare)
	if err != nil {
		return nil, err
	}
	if err = resize(file, size); err == nil {
		err = f.fs.Rename(spare, segmentName(f.dir, f.last()+1))
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	f.spares = f.spares[:len(f.spares)-1]
	f.push(f.last()+1, size)
	return file, nil
}

func resize(file platform.File, size int64) error {
	old, err := file.Size()
	if err != nil || old == size {
		return err
	}
	if old > size {
		return file.Truncate(size)
	}
	return file.Allocate(size)
}

// remove durably deletes a segment, so that a crash leaves no gap that is not accounted for.
func (f *files) remove(i int, reuse bool) error {
	name, spare := segmentName(f.dir, f.segments[i].n), f.unusedSpare()
	f.segments = slices.Delete(f.segments, i, i+1)
	if reuse && f.fs.Rename(name, f.spareName(spare)) == nil {
		f.spares = append(f.spares, spare)
	} else if err := f.fs.Remove(name); err != nil {
		return err
	}
	return f.fs.SyncDir(f.dir)
}
