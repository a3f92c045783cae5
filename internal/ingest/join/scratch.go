package join

import (
	"errors"
	"fmt"
	"slices"

	"github.com/leasemap/leasemap/internal/cluster/platform"
)

const (
	// scratchFileBytes is the size past which a file takes no more. A log's share of
	// 5M flows a second fills one in 3 s.
	scratchFileBytes = 64 << 20
	// Indexes leave this share of the disk, up to freeBytes, to data that can't be recomputed.
	freeShare = 10
	freeBytes = 1 << 30
)

var errNoRoom = errors.New("the disk has no room to spare for an address index")

// scratch keeps indexes in files that are never synced, and mean nothing to any other
// joiner. An emptied file is written over, which spares the kernel finding new pages.
type scratch struct {
	fs  platform.FS
	dir string
	// files is in the order that they were filled.
	files []*scratchFile
	// filling is the file that takes the next index.
	filling *scratchFile
	made    int
}

type scratchFile struct {
	platform.File
	name string
	// Of the used bytes, the first written are on their way to the disk.
	used, written int64
	indexes       int
}

// A place is where one index's records are.
type place struct {
	file   *scratchFile
	offset int64
}

func (p place) read(buf []byte, at int) error {
	_, err := p.file.ReadAt(buf, p.offset+int64(at))
	return err
}

func (p place) write(records []byte, at uint32) error {
	_, err := p.file.WriteAt(records, p.offset+int64(at))
	return err
}

// keep follows the last write of an index.
func (p place) keep(size uint32) {
	p.file.used += int64(size)
	p.file.indexes++
}

// nextPlace returns the same place until an index is kept there.
func (s *scratch) nextPlace() (place, error) {
	if s.filling == nil || s.filling.used >= scratchFileBytes {
		if err := s.nextFile(); err != nil {
			return place{}, err
		}
	}
	return place{s.filling, s.filling.used}, nil
}

func (s *scratch) nextFile() error {
	if i := slices.IndexFunc(s.files, func(f *scratchFile) bool { return f.indexes == 0 }); i >= 0 {
		f := s.files[i]
		f.used, f.written = 0, 0
		s.filling, s.files = f, append(slices.Delete(s.files, i, i+1), f)
		return nil
	}
	if !s.hasRoom() {
		return errNoRoom
	}
	s.made++
	name := fmt.Sprintf("%s/%d", s.dir, s.made)
	file, err := s.fs.Create(name)
	if err != nil {
		return err
	}
	s.filling = &scratchFile{File: file, name: name}
	s.files = append(s.files, s.filling)
	return nil
}

func (s *scratch) hasRoom() bool {
	free, total, err := s.fs.Space()
	return err == nil && free > min(total/freeShare, freeBytes)
}

// trim deletes the empty files beyond spare.
func (s *scratch) trim(spare int) {
	s.files = slices.DeleteFunc(s.files, func(f *scratchFile) bool {
		if f.indexes > 0 {
			return false
		}
		if spare--; spare >= 0 {
			return false
		}
		if f == s.filling {
			s.filling = nil
		}
		// A file that can't be deleted now goes with its directory at the next start.
		_, _ = f.Close(), s.fs.Remove(f.name)
		return true
	})
}
