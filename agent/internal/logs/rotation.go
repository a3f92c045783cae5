package logs

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

// rotatedSuffix is what a rotation adds to a name: a number or a date.
var rotatedSuffix = regexp.MustCompile(`^[._-]\d[\d._:TZ-]*$`)

// timeRounding is how much earlier than its last write a file's time may be.
const timeRounding = 2 * time.Second

// A log is the file at a path, and the generations that have been rotated away from there.
//
// Invariant: each of them is read by one cursor, which follows its text through renaming and copying.
// A cursor whose text may have gone on where it can't be followed is reported as a loss.
type log struct {
	path  string
	files []*file
	// live is the file at path, or nil.
	live *file
}

// A scan is one look at the disk.
type scan struct {
	// first says that nothing has been followed before, so what is there is history.
	first bool
	// A rotated file that is new to the log, and was last written before watched, is history too.
	watched time.Time
	// quiet is how long a writer may hold a line back.
	quiet time.Duration
	lose  func(cause error)
}

// update matches the cursors to the files that are now there.
func (l *log) update(s scan) error {
	names, err := l.generations()
	if err != nil {
		return err
	}
	// The cursors are refreshed after the others are opened, so an original has all that its copy has.
	found, live, err := l.openUnknown(names)
	truncated, failure := l.refresh(s)
	if err = errors.Join(err, failure); err != nil || truncated {
		for _, f := range found {
			f.close()
		}
		if err == nil {
			return l.update(s) // The truncated file is a new one, and must be matched with the rest.
		}
		for _, f := range l.files {
			f.sought = false
		}
		l.live = nil
		return err
	}
	l.live = live
	l.adopt(found, s)
	l.files = slices.DeleteFunc(l.files, func(f *file) bool { return l.isOver(f, s) })
	return nil
}

// refresh notes what the open files have gained, and closes those that have been truncated.
func (l *log) refresh(s scan) (truncated bool, err error) {
	for _, f := range l.files {
		if f.handle == nil {
			continue
		}
		if intact, failure := f.refresh(); failure != nil {
			err = errors.Join(err, failure)
		} else if !intact {
			// Lines that were written just before a truncation are in no file.
			s.lose(fmt.Errorf("%s was truncated; rotate it by renaming", l.path))
			f.close()
			f.Inode, f.Finished, truncated = 0, true, true
		}
	}
	return truncated, err
}

// generations lists the paths of the rotated files that are plain text, and last the live one.
func (l *log) generations() (names []string, err error) {
	dir, base := filepath.Split(l.path)
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, e := range entries {
		if suffix, ok := strings.CutPrefix(e.Name(), base); ok && e.Type().IsRegular() && rotatedSuffix.MatchString(suffix) {
			names = append(names, dir+e.Name())
		}
	}
	return append(names, l.path), nil
}

// openUnknown opens the files that no cursor has open.
func (l *log) openUnknown(names []string) (found []*file, live *file, err error) {
	for _, name := range names {
		var f *file
		info, err := os.Stat(name)
		if err == nil {
			if f = withInode(l.files, inodeOf(info)); f == nil {
				f, err = openFile(name)
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return found, nil, err
		}
		// A rotation since the listing can put one file under two of the names.
		if known := withInode(slices.Concat(l.files, found), f.Inode); known == nil {
			found = append(found, f)
		} else if known != f {
			f.close()
			f = known
		}
		if name == l.path {
			live = f
		}
	}
	return found, live, nil
}

func withInode(files []*file, inode uint64) *file {
	if i := slices.IndexFunc(files, func(f *file) bool { return f.handle != nil && f.Inode == inode }); i >= 0 {
		return files[i]
	}
	return nil
}

// adopt gives each found file the cursor that belongs to its text, or a new one. It closes those that are only copies.
func (l *log) adopt(found []*file, s scan) {
	takeOver := func(belongs func(earlier, f *file) bool) {
		found = slices.DeleteFunc(found, func(f *file) bool {
			i := slices.IndexFunc(l.files, func(earlier *file) bool { return belongs(earlier, f) })
			if i < 0 {
				return false
			}
			if f.resume(l.files[i]); l.files[i].handle != nil {
				l.files[i].close()
			}
			l.files[i] = f
			return true
		})
	}
	takeOver(func(earlier, f *file) bool {
		return earlier.handle == nil && earlier.Inode == f.Inode && f.size >= earlier.Offset && f.sharesStart(earlier)
	})
	// The text is in another file after a truncation, or if an editor has replaced it.
	takeOver(func(earlier, f *file) bool {
		if earlier.handle == nil && !earlier.Finished && f != l.live && f.sharesStart(earlier) {
			s.lose(fmt.Errorf("%s was copied and truncated; rotate it by renaming", l.path))
		}
		return (earlier.handle == nil || f == l.live && f.size >= earlier.Offset && earlier.isDeleted()) && f.sharesStart(earlier)
	})
	// A file that had no whole line has only its inode to be known by.
	takeOver(func(earlier, f *file) bool {
		return earlier.handle == nil && earlier.Inode == f.Inode && len(earlier.Head) == 0 && f.size >= earlier.Offset && !slices.ContainsFunc(l.files, f.sharesStart)
	})
	for _, f := range slices.Backward(found) { // The live file comes first, so that it is never taken for the copy.
		if f != l.live && (len(f.Head) == 0 || slices.ContainsFunc(l.files, f.sharesStart)) {
			f.close()
			continue
		}
		if info, err := f.handle.Stat(); s.first || f != l.live && err == nil && info.ModTime().Add(timeRounding).Before(s.watched) {
			f.skipAll()
			f.Finished = f != l.live
		}
		l.files = append(l.files, f)
	}
}

// isOver reports whether a cursor is to be forgotten, and closes its file if so.
func (l *log) isOver(f *file, s scan) bool {
	if f.handle == nil {
		// Its text may have been moved after this scan's listing, so the next one looks too.
		if f.sought = !f.sought; f.sought {
			return false
		}
		if !f.Finished {
			s.lose(fmt.Errorf("%s was truncated, or rotated out of reach, while it was not followed", l.path))
		}
		return true
	}
	if f == l.live || time.Since(f.grew) < s.quiet || f.unread && f.Offset < f.size {
		return false
	}
	if !f.Finished && (f.Offset < f.size || len(f.Pieces[0])+len(f.Pieces[1]) > 0) {
		s.lose(fmt.Errorf("a rotation of %s cut a line short", l.path))
	}
	if f.Finished = true; !f.isDeleted() {
		return false
	}
	f.close()
	return true
}

// needsScan reports whether the next scan may find lines, or a loss, that progress must not pass.
func (l *log) needsScan() bool {
	return slices.ContainsFunc(l.files, func(f *file) bool { return f.handle == nil && f.sought })
}
