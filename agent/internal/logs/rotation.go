package logs

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// A pool has the files of all logs. A log is the file at a path, and the generations that have been rotated away from there.
//
// Invariant: each text is read by one cursor, which follows it through renaming and copying, to whatever name. A cursor goes on
// only in a file that is proven to have its text. One whose text may have gone on where it can't be followed is reported as a loss.
// A cursor is kept until all its lines are from before the scan's since, so any other text's lines from then on are yet to count.
type pool struct {
	files []*file
	// waiting has the open files that have no line of their own yet, and so no cursor. Each is a copy, or will come to differ.
	waiting []*file
	// forgotten has the First of each cursor that has been dropped, while that is no older than the scan's known.
	forgotten []int64
}

// A scan is one look at the disk.
type scan struct {
	// isHistory says that a log has not been followed before, so what it has does not count.
	isHistory func(log string) bool
	// Each line from before since has counted, has been reported as lost, or is history.
	since time.Time
	// A text that begins from known on has not been read, unless it has a cursor or is forgotten.
	known time.Time
	// quiet is how long a writer may hold a line back.
	quiet time.Duration
	// begins returns the time of the first request in so much of a file, or 0.
	begins func(f *file, size int64) int64
	lose   func(cause error)
	log    *slog.Logger
	// doubt takes a log whose files may have come and gone since the last scan.
	doubt func(log string)
}

func (p *pool) close() {
	for _, f := range slices.Concat(p.files, p.waiting) {
		if f.handle != nil {
			f.close()
		}
	}
}

// cursors returns what a checkpoint keeps. Of a live file that is waiting, that is only its inode,
// and of a log that is no longer followed only what tells that its text has been read.
func (p *pool) cursors() map[string][]cursor {
	logs := map[string][]cursor{}
	for _, f := range p.files {
		if f.log != "" {
			logs[f.log] = append(logs[f.log], f.cursor)
		} else if len(f.Head) > 0 {
			logs[""] = append(logs[""], cursor{Head: f.Head, First: f.First, Size: max(f.Size, f.Offset), Latest: f.Latest, Finished: true})
		}
	}
	for _, f := range p.waiting {
		if f.live {
			logs[f.log] = append(logs[f.log], cursor{Inode: f.Inode, Finished: true})
		}
	}
	return logs
}

// update matches the cursors to the files of some logs. A file that can't be read holds up no other.
func (p *pool) update(logs []string, s scan) error {
	// The cursors are refreshed after the others are opened, so an original has all that its copy has.
	found, err := p.openUnknown(logs, s)
	truncated, failure := p.refresh(s)
	if truncated {
		p.waiting = found
		return p.update(logs, s) // The truncated file is a new one, and must be matched with the rest.
	}
	found = slices.DeleteFunc(found, func(f *file) bool { return p.reopen(f, s) })
	p.doubtGaps(logs, s)
	slices.SortStableFunc(found, func(a, b *file) int { return cmp.Compare(b.rank(), a.rank()) })
	for _, f := range found {
		if f.First == 0 {
			f.First = s.begins(f, f.Size)
		}
		switch {
		case p.adopt(f, s):
		case f.deleted:
			f.close()
		default:
			f.wasBare = f.live && f.First == 0
			p.waiting = append(p.waiting, f)
		}
	}
	p.checkCopies(found, s)
	p.checkTouched()
	if err = errors.Join(err, failure); err != nil {
		for _, f := range p.files {
			f.sought = 0 // Its text may be in the file that can't be read.
		}
	}
	p.files = slices.DeleteFunc(p.files, func(f *file) bool {
		isOver := (err == nil || f.handle != nil) && f.isOver(s)
		if isOver {
			p.forgotten = append(p.forgotten, f.First)
		}
		return isOver
	})
	p.forgotten = slices.DeleteFunc(p.forgotten, func(first int64) bool { return first < s.known.UnixNano() })
	return err
}

// rank puts an original before its copies, and a live file before a generation with the same text.
func (f *file) rank() int64 {
	if f.live {
		return 2*f.Size + 1
	}
	return 2 * f.Size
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

// openUnknown opens the files that no cursor has open, and finds which are live.
func (p *pool) openUnknown(logs []string, s scan) (found []*file, _ error) {
	found = slices.DeleteFunc(p.waiting, func(f *file) bool {
		intact, _ := f.refresh() // Opening it again reports any failure.
		if !intact && f.live {
			s.lose(fmt.Errorf("%s was truncated; rotate it by renaming", f.log))
		}
		if !intact {
			f.close()
		}
		return !intact
	})
	p.waiting = nil
	known := map[fileID]*file{}
	for _, f := range slices.Concat(p.files, found) {
		if f.wasLive, f.live = f.live, false; f.handle != nil {
			known[f.id()] = f
		}
	}
	rotated, failures := generations(logs)
	for _, log := range logs {
		for _, name := range append(rotated[log], log) {
			var f *file
			info, err := os.Stat(name)
			if err == nil {
				if f = known[identify(info)]; f == nil {
					f, err = openFile(name)
				}
			}
			if err != nil {
				if !isAbsent(err) {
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

// takeOver gives a file the first cursor with no file that belongs to it, and returns that cursor or nil.
func (p *pool) takeOver(f *file, belongs func(earlier *file) bool) *file {
	i := slices.IndexFunc(p.files, func(earlier *file) bool { return earlier.handle == nil && belongs(earlier) })
	if i < 0 {
		return nil
	}
	earlier := p.files[i]
	f.resume(earlier)
	p.files[i] = f
	return earlier
}

// reopen reports whether a file is the very one that a cursor had before a restart, and gives it that.
func (p *pool) reopen(f *file, s scan) bool {
	earlier := p.takeOver(f, func(earlier *file) bool { return earlier.Inode == f.Inode && f.continues(earlier) })
	if earlier == nil {
		f.wasLive = f.wasLive || slices.ContainsFunc(p.files, func(c *file) bool { return c.handle == nil && len(c.Head) == 0 && c.Inode == f.Inode })
		return false
	}
	if f.First = s.begins(f, max(earlier.Size, earlier.Offset)); !f.sharesStart(earlier) {
		f.Overwritten = f.Size
	}
	return true
}

// doubtGaps finds the logs that may have had a generation since the last scan which is gone again. A rotation
// compresses and deletes the oldest first, so there was none if the files that were being written then are still there.
func (p *pool) doubtGaps(logs []string, s scan) {
	kept, lost := map[string]bool{}, map[string]bool{}
	for _, f := range p.files {
		switch {
		case f.First == 0 && !f.deleted && (f.handle != nil || len(f.Head) == 0):
		case f.handle != nil && !f.deleted:
			kept[f.log] = true
		case !f.Finished:
			lost[f.log] = true
		}
	}
	for _, log := range logs {
		if lost[log] || !kept[log] {
			s.doubt(log)
		}
	}
}

// adopt gives a new file its cursor, and reports whether it has. It gets none while it has no line of its own.
func (p *pool) adopt(f *file, s scan) bool {
	var open, gone []*file
	for _, other := range p.files {
		switch {
		case !f.mayOverlap(other):
		case other.handle != nil && f.sharesStart(other) && other.hasTailOf(f):
			f.original, f.copied = other, f.Size
			return false
		case other.handle != nil && other.hasTailOf(other):
			open = append(open, other)
		default:
			gone = append(gone, other)
		}
	}
	if !p.resumeElsewhere(f, s) && !p.start(f, gone, s) {
		return false
	}
	for _, other := range open {
		if shared := f.sharedLines(other); shared > f.Offset {
			f.Offset, f.Skipping, f.Latest = shared, false, max(f.Latest, other.Latest)
		}
	}
	return true
}

// resumeElsewhere reports whether a file has the text of a cursor whose own file is not proven to be there, and gives it that.
func (p *pool) resumeElsewhere(f *file, s scan) bool {
	hasText := func(earlier *file) bool { // Any two logs may have the same lines before their first request.
		return f.sharesStart(earlier) && f.continues(earlier) && s.begins(f, max(earlier.Size, earlier.Offset)) != 0
	}
	if earlier := p.takeOver(f, hasText); earlier != nil {
		if !earlier.Finished && !f.live {
			s.lose(fmt.Errorf("%s was copied and truncated; rotate it by renaming", earlier.log))
		}
		return true
	}
	// A file that had no whole line has only its inode to be known by.
	return p.takeOver(f, func(earlier *file) bool {
		return len(earlier.Head) == 0 && earlier.Inode == f.Inode && f.Size >= earlier.Offset && (earlier.Size == 0 || f.hasTailOf(earlier)) &&
			filepath.Dir(earlier.log) == filepath.Dir(f.log) && !slices.ContainsFunc(p.files, f.sharesStart)
	}) != nil
}

// start gives a file a new cursor, unless it is too early to tell whether it is a copy. Gone has the cursors that may have read some of it.
func (p *pool) start(f *file, gone []*file, s scan) bool {
	var isNext, replaces bool
	var latest int64
	for _, other := range p.files {
		if latest = max(latest, other.Latest); other.log != f.log {
			continue
		}
		isNext, replaces = f.live, replaces || other.handle == nil || other.deleted
		f.Inherit(&other.Memory)
	}
	switch history := s.isHistory(f.log); {
	case len(f.Head) == 0 && !isNext && (!f.live || !history): // A copy may have any name, and is empty at first.
		return false
	case history:
		f.skipAll(time.Now())
	case f.original != nil && f.copied == f.Size && f.original.Offset >= f.Size: // The original has gone, and had been read that far.
		f.skipAll(time.Unix(0, f.original.Latest))
		f.Floor, f.original = f.Latest, nil
	case !isNext && f.Modified != 0 && time.Unix(0, f.Modified).Before(s.since):
		f.skipAll(time.Unix(0, f.Modified))
	case !isNext || replaces || len(gone) > 0:
		// A writer may make a new log only as it writes what it has buffered, and for longer than it should.
		isLate := f.wasBare || f.live && !isNext && f.First >= s.known.UnixNano() && !slices.Contains(p.forgotten, f.First)
		if f.First != 0 && time.Unix(0, f.First).Before(s.since) && !isLate {
			s.log.Warn("a new file begins with old lines, as one that is unpacked does, and they are left out", "file", f.handle.Name())
			f.Floor = max(latest, s.since.UnixNano()-1)
		}
		for _, other := range gone {
			f.Floor, other.Tail = max(f.Floor, other.Latest), nil // No other file may go on from there too.
		}
	}
	f.Latest, p.files = max(f.Latest, f.Floor), append(p.files, f)
	return true
}

// checkCopies reports the truncation of a log that had no request at the last scan. Only new lines in a generation beside the same live file show that.
func (p *pool) checkCopies(found []*file, s scan) {
	stayed := map[string]bool{}
	for _, f := range slices.Concat(p.files, p.waiting) {
		stayed[f.log] = stayed[f.log] || f.live && (f.wasLive || f.resumed)
	}
	for _, f := range found {
		isNew := !f.live && !f.resumed && f.Offset < f.Size && slices.Contains(p.files, f)
		if isNew && stayed[f.log] && f.First >= max(f.Floor+1, s.since.UnixNano()) {
			s.lose(fmt.Errorf("%s was copied and truncated; rotate it by renaming", f.log))
		}
	}
}

// isOver reports whether a cursor is to be forgotten, and closes its file if so.
func (f *file) isOver(s scan) bool {
	isPast := time.Unix(0, f.Latest).Before(s.since)
	if f.handle == nil {
		// Its text may have been moved after this scan's listing, so the next one looks too.
		if f.sought++; f.isSought() {
			return false
		}
		if !f.Finished {
			s.lose(fmt.Errorf("%s was truncated, or rotated out of reach, while it was not followed", f.log))
		}
		f.Finished = true
		return isPast
	}
	if f.live || time.Since(f.grew) < s.quiet || f.unread && f.Offset < f.Size {
		return false
	}
	if !f.Finished && (f.Offset < f.Size || len(f.Pieces[0])+len(f.Pieces[1]) > 0) {
		s.lose(fmt.Errorf("a rotation of %s cut a line short", f.log))
	}
	if f.Finished = true; !f.deleted || !isPast {
		return false
	}
	f.close()
	return true
}

// isSought reports whether a cursor has no file, and its text is still being looked for.
func (f *file) isSought() bool { return f.handle == nil && f.log != "" && f.sought < 2 }

// needsScan reports whether the next scan may find lines, or a loss, that progress must not pass.
func (p *pool) needsScan() bool {
	return slices.ContainsFunc(p.files, func(f *file) bool { return f.isSought() && f.sought > 0 || f.isBeingChecked() })
}
