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

var (
	// rotatedSuffix is what a rotation adds to a name: a number or a date.
	rotatedSuffix = regexp.MustCompile(`^[._-]\d[\d._:TZ-]*$`)
	// rotatedInfix is what it puts before an extension that it keeps last. It is narrower, since access-8080.log is a log of its own.
	rotatedInfix = regexp.MustCompile(`^(\.\d{1,2}|[._-]\d{4}-?\d\d-?\d\d[\d._:TZ-]*)$`)
)

// isRotated reports whether a name is one that a rotation gives to a log.
func isRotated(name, log string) bool {
	if suffix, ok := strings.CutPrefix(name, log); ok {
		return rotatedSuffix.MatchString(suffix)
	}
	extension := filepath.Ext(log)
	rest, starts := strings.CutPrefix(name, strings.TrimSuffix(log, extension))
	infix, ends := strings.CutSuffix(rest, extension)
	return starts && ends && rotatedInfix.MatchString(infix)
}

// timeRounding is how much earlier than its last write a file's time may be.
const timeRounding = 2 * time.Second

// A pool has the files of all logs. A log is the file at a path, and the generations that have been rotated away from there.
//
// Invariant: each file is read by one cursor, which follows its text through renaming and copying, to whatever name.
// A cursor whose text may have gone on where it can't be followed is reported as a loss.
type pool struct{ files []*file }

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

// update matches the cursors to the files of some logs. A file that can't be read holds up no other.
func (p *pool) update(logs []string, s scan) error {
	// The cursors are refreshed after the others are opened, so an original has all that its copy has.
	found, err := p.openUnknown(logs)
	truncated, failure := p.refresh(s)
	if truncated {
		for _, f := range found {
			f.close()
		}
		return p.update(logs, s) // The truncated file is a new one, and must be matched with the rest.
	}
	p.adopt(p.resume(found, s), s)
	if err = errors.Join(err, failure); err != nil {
		for _, f := range p.files {
			f.sought = false // Its text may be in the file that can't be read.
		}
	}
	p.files = slices.DeleteFunc(p.files, func(f *file) bool { return (err == nil || f.handle != nil) && f.isOver(s) })
	return err
}

// refresh notes what the open files have gained, and closes those that have been truncated.
func (p *pool) refresh(s scan) (truncated bool, err error) {
	for _, f := range p.files {
		if f.handle == nil {
			continue
		}
		if intact, failure := f.refresh(); failure != nil {
			err = errors.Join(err, failure)
		} else if !intact {
			// Lines that were written just before a truncation are in no file.
			s.lose(fmt.Errorf("%s was truncated; rotate it by renaming", f.log))
			f.close()
			f.Inode, f.Finished, truncated = 0, true, true
		}
	}
	return truncated, err
}

// generations lists the paths of a log's rotated files that are plain text, and last its own.
func generations(log string) (names []string, err error) {
	dir, base := filepath.Split(log)
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	for _, e := range entries {
		if e.Type().IsRegular() && isRotated(e.Name(), base) {
			names = append(names, dir+e.Name())
		}
	}
	return append(names, log), err
}

// openUnknown opens the files that no cursor has open, and finds which are live.
func (p *pool) openUnknown(logs []string) (found []*file, failures error) {
	known := map[fileID]*file{}
	for _, f := range p.files {
		if f.live = false; f.handle != nil {
			known[f.id()] = f
		}
	}
	for _, log := range logs {
		names, err := generations(log)
		failures = errors.Join(failures, err)
		for _, name := range names {
			var f *file
			info, err := os.Stat(name)
			if err == nil {
				if f = known[identify(info)]; f == nil {
					f, err = openFile(name)
				}
			}
			if err != nil {
				if !errors.Is(err, fs.ErrNotExist) {
					failures = errors.Join(failures, err)
				}
				continue
			}
			// A rotation since the listing can put one file under two of the names.
			if same := known[f.id()]; same == nil {
				f.log, known[f.id()], found = log, f, append(found, f)
			} else if same != f {
				f.close()
				f = same
			}
			f.live = f.live || name == f.log
		}
	}
	return found, failures
}

// resume gives each found file the cursor that belongs to its text, and returns those that have none.
func (p *pool) resume(found []*file, s scan) []*file {
	takeOver := func(belongs func(earlier, f *file) bool) {
		found = slices.DeleteFunc(found, func(f *file) bool {
			i := slices.IndexFunc(p.files, func(earlier *file) bool { return belongs(earlier, f) })
			if i < 0 {
				return false
			}
			f.live = f.live && f.log == p.files[i].log
			if f.resume(p.files[i]); p.files[i].handle != nil {
				p.files[i].close()
			}
			p.files[i] = f
			return true
		})
	}
	takeOver(func(earlier, f *file) bool {
		return earlier.handle == nil && earlier.Inode == f.Inode && f.Size >= earlier.Offset && f.sharesStart(earlier)
	})
	takeOver(func(earlier, f *file) bool {
		writtenOver := earlier.handle == nil && earlier.Inode == f.Inode && f.hasTailOf(earlier)
		if writtenOver {
			earlier.Overwritten = f.Size
		}
		return writtenOver
	})
	// The text is in another file after a truncation, or if an editor has replaced it.
	takeOver(func(earlier, f *file) bool {
		if !f.sharesStart(earlier) {
			return false
		}
		if earlier.handle == nil && !earlier.Finished && (!f.live || f.log != earlier.log) {
			s.lose(fmt.Errorf("%s was copied and truncated; rotate it by renaming", earlier.log))
		}
		return earlier.handle == nil || f.live && f.log == earlier.log && f.Size >= earlier.Offset && earlier.isDeleted()
	})
	// A file that had no whole line has only its inode to be known by, and a copy of a live one may have got that since.
	live := slices.DeleteFunc(slices.Clone(found), func(f *file) bool { return !f.live })
	takeOver(func(earlier, f *file) bool {
		return earlier.handle == nil && earlier.Inode == f.Inode && len(earlier.Head) == 0 && f.Size >= earlier.Offset &&
			filepath.Dir(earlier.log) == filepath.Dir(f.log) && !slices.ContainsFunc(p.files, f.sharesStart) &&
			(f.live || !slices.ContainsFunc(live, f.sharesStart))
	})
	return found
}

// adopt gives new files their cursors. It closes those that are only copies.
func (p *pool) adopt(found []*file, s scan) {
	for _, f := range slices.Backward(found) { // A live file comes before its generations, so that it is never taken for the copy.
		// A copy may have any name, and is empty at first. A log's next file may begin as its last did.
		isNext := f.live && slices.ContainsFunc(p.files, func(other *file) bool { return other.log == f.log })
		isOriginal := func(other *file) bool { return (!f.live || other.log != f.log) && f.sharesStart(other) }
		if len(f.Head) == 0 && !isNext && (!f.live || !s.first) || slices.ContainsFunc(p.files, isOriginal) {
			f.close()
			continue
		}
		if info, err := f.handle.Stat(); s.first || !isNext && err == nil && info.ModTime().Add(timeRounding).Before(s.watched) {
			f.skipAll()
			f.Finished = !f.live
		}
		for _, earlier := range p.files {
			if earlier.log == f.log && earlier.Pod.IsValid() {
				f.Pod, f.Gateway = earlier.Pod, earlier.Gateway
			}
		}
		p.files = append(p.files, f)
	}
}

// isOver reports whether a cursor is to be forgotten, and closes its file if so.
func (f *file) isOver(s scan) bool {
	if f.handle == nil {
		// Its text may have been moved after this scan's listing, so the next one looks too.
		if f.sought = !f.sought; f.sought {
			return false
		}
		if !f.Finished {
			s.lose(fmt.Errorf("%s was truncated, or rotated out of reach, while it was not followed", f.log))
		}
		return true
	}
	if f.live || time.Since(f.grew) < s.quiet || f.unread && f.Offset < f.Size {
		return false
	}
	if !f.Finished && (f.Offset < f.Size || len(f.Pieces[0])+len(f.Pieces[1]) > 0) {
		s.lose(fmt.Errorf("a rotation of %s cut a line short", f.log))
	}
	if f.Finished = true; !f.isDeleted() {
		return false
	}
	f.close()
	f.Inode, f.sought = 0, true
	return len(f.Head) == 0 // Its text may have been copied, and the copy then takes the cursor.
}

// needsScan reports whether the next scan may find lines, or a loss, that progress must not pass.
func (p *pool) needsScan() bool {
	return slices.ContainsFunc(p.files, func(f *file) bool { return f.handle == nil && f.sought })
}
