package static

import (
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/leasemap/leasemap/agent/internal/ledger"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// This file dates the edits that the ledger would not see by comparing two snapshots, as they may have been undone.

// dateEdits dates the lines of f, which was read at a time. If the file was written while it
// was not being read, any line may have changed. If it had a mistake, those that it contradicted have.
// It returns when the file was written, unless it was being read all along.
func (s *Source) dateEdits(f *file, at time.Time, good bool) (written time.Time) {
	if at.Sub(s.readAt) > ledger.WatchedWithin {
		written = at
		if placed, err := placedAt(s.path); err == nil && placed.Before(at) {
			written = placed
		}
	}
	for _, h := range f.holders {
		if h.Edited = hop.At(written); good && s.disowned[h.Workload] {
			h.Edited, h.Resolved = hop.At(at), false
		}
	}
	if s.readAt = at; good {
		clear(s.disowned)
	}
	return written
}

// placedAt returns a time by which a path has had its present text. A file that is moved keeps its modification
// time, so its change time counts too, and so does that of each link and moved directory on the way to it.
func placedAt(path string) (time.Time, error) {
	whole, err := filepath.Abs(path)
	if err != nil {
		return time.Time{}, err
	}
	var stat unix.Stat_t
	if err := unix.Stat(path, &stat); err != nil {
		return time.Time{}, err
	}
	return time.Unix(0, max(stat.Mtim.Nano(), stat.Ctim.Nano(), linkedAt(whole, &stat, maxLinks))), nil
}

// maxLinks bounds a chain of symbolic links, which may have been made a loop just now.
const maxLinks = 8

// linkedAt returns the last change time of the links and moved directories in a path to a file, and of those that the links lead through.
func linkedAt(path string, file *unix.Stat_t, depth int) (changed int64) {
	for ; depth > 0 && path != filepath.Dir(path); path = filepath.Dir(path) {
		var stat unix.Stat_t
		target, err := os.Readlink(path)
		if err != nil || unix.Lstat(path, &stat) != nil {
			changed = max(changed, movedAt(path, file))
			continue
		}
		if dir, err := filepath.EvalSymlinks(filepath.Dir(path)); err == nil && !filepath.IsAbs(target) {
			target = filepath.Join(dir, target)
		}
		changed = max(changed, stat.Ctim.Nano(), linkedAt(target, file, depth-1))
	}
	return changed
}

// movedAt returns when a directory of a file's own file system may have been moved into place, or 0. A move changes
// both it and its parent. A later change to its entries, such as a new log, hides that, so it counts too. But a parent
// that everybody shares, such as /tmp, always changes, and there only a change that left the entries alone counts.
func movedAt(path string, file *unix.Stat_t) int64 {
	var dir, parent unix.Stat_t
	if unix.Stat(path, &dir) != nil || unix.Stat(filepath.Dir(path), &parent) != nil || dir.Dev != file.Dev || parent.Dev != file.Dev {
		return 0
	}
	if parent.Mode&unix.S_ISVTX != 0 && dir.Ctim == dir.Mtim {
		return 0
	}
	return min(dir.Ctim.Nano(), parent.Ctim.Nano())
}

// noteContradictions notes the good lines that a file with a mistake has given another service or another route.
func (s *Source) noteContradictions(good, flawed *file) {
	if flawed == nil {
		return
	}
	owners, rerouted := map[string]ledger.Owner{}, map[string]bool{}
	for _, h := range flawed.holders {
		for _, subject := range subjectsOf(h) {
			owners[subject] = h.Owner
		}
	}
	for l, to := range flawed.routes {
		if was, ok := good.routes[l]; ok && was != to {
			rerouted[l.Service] = true
		}
	}
	for _, h := range good.holders {
		for _, subject := range subjectsOf(h) {
			if owner, ok := owners[subject]; ok && owner != h.Owner || rerouted[h.Service] {
				s.disowned[h.Workload] = true
			}
		}
	}
}

// subjectsOf returns the host name and the addresses of a line.
func subjectsOf(h *ledger.Holder) (subjects []string) {
	if h.Name != "" {
		subjects = append(subjects, h.Name)
	}
	for _, a := range h.Addresses {
		subjects = append(subjects, a.Range.String())
	}
	return subjects
}
