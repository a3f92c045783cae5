package logs

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"
)

var (
	// rotatedSuffix is what a rotation adds to a name: a number or a date.
	rotatedSuffix = regexp.MustCompile(`^[._-]\d[\d._:TZ-]*$`)
	// rotatedInfix is what it puts before an extension that it keeps last. It is narrower, since access-8080.log is a log of its own.
	rotatedInfix = regexp.MustCompile(`^(\.\d{1,2}|[._-]\d{4}-?\d\d-?\d\d[\d._:TZ-]*)$`)
)

// rotatedFrom returns the logs to which a rotation may give a path.
func rotatedFrom(path string, isLog func(string) bool) (logs []string) {
	extension := filepath.Ext(path)
	end := len(path) - len(extension)
	for i := strings.LastIndexByte(path, filepath.Separator) + 1; i < len(path); i++ {
		if c := path[i]; c != '.' && c != '_' && c != '-' {
			continue
		}
		if isLog(path[:i]) && rotatedSuffix.MatchString(path[i:]) {
			logs = append(logs, path[:i])
		}
		if i < end && isLog(path[:i]+extension) && rotatedInfix.MatchString(path[i:end]) {
			logs = append(logs, path[:i]+extension)
		}
	}
	return logs
}

// isGeneration reports whether a path has been rotated from another log's, as a wide pattern would also match.
func isGeneration(path string, isLog func(string) bool) bool {
	return slices.Contains([]string{".tmp", ".gz", ".zst", ".xz", ".bz2"}, filepath.Ext(path)) || len(rotatedFrom(path, isLog)) > 0
}

// generations lists the paths of each log's rotated files that are plain text. It reads each directory once.
func generations(logs []string) (names map[string][]string, failures error) {
	names, dirs := map[string][]string{}, map[string]bool{}
	for _, log := range logs {
		names[log], dirs[filepath.Dir(log)] = nil, true
	}
	isLog := func(path string) bool { _, is := names[path]; return is }
	for dir := range dirs {
		entries, err := os.ReadDir(dir)
		if !isAbsent(err) {
			failures = errors.Join(failures, err)
		}
		for _, e := range entries {
			if path := filepath.Join(dir, e.Name()); e.Type().IsRegular() {
				for _, log := range rotatedFrom(path, isLog) {
					names[log] = append(names[log], path)
				}
			}
		}
	}
	return names, failures
}

func isAbsent(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}

// A search finds what some absolute patterns match. Unlike [filepath.Glob] it tells an absent file from one that it may not see.
type search struct {
	// matches has the names by which each path was matched. A path has no symbolic link.
	matches  map[string][]string
	failures error
	// changed is the last time at which a match may have come or gone, by the directories and links on the way. That was at place.
	changed time.Time
	place   string
}

func find(patterns []string) *search {
	const root = string(filepath.Separator)
	s := &search{matches: map[string][]string{}}
	for _, pattern := range patterns {
		s.walk(root, root, strings.Split(pattern, root)[1:])
	}
	return s
}

// walk matches the rest of a pattern in a directory, which it has reached by a name.
func (s *search) walk(name, dir string, rest []string) {
	if len(rest) == 0 {
		s.matches[dir] = append(s.matches[dir], name)
		return
	}
	for _, base := range s.candidates(dir, rest[0]) {
		path := filepath.Join(dir, base)
		info, err := os.Lstat(path)
		if err == nil && info.Mode()&fs.ModeSymlink != 0 {
			s.note(path, info.ModTime())
			if path, err = filepath.EvalSymlinks(path); err == nil {
				info, err = os.Stat(path)
			}
		}
		switch {
		case isAbsent(err):
			s.noteDirectory(dir)
		case err != nil:
			s.failures = errors.Join(s.failures, err)
		case len(rest) == 1 || info.IsDir():
			s.walk(filepath.Join(name, base), path, rest[1:])
		}
	}
}

// candidates returns the names in a directory that one part of a pattern may stand for.
func (s *search) candidates(dir, part string) (names []string) {
	if !strings.ContainsAny(part, `*?[\`) {
		return []string{part}
	}
	entries, err := os.ReadDir(dir)
	if s.noteDirectory(dir); !isAbsent(err) {
		s.failures = errors.Join(s.failures, err)
	}
	for _, e := range entries {
		if matchesAny([]string{part}, e.Name()) {
			names = append(names, e.Name())
		}
	}
	return names
}

// noteDirectory takes a directory in which a match may have come and gone. If that has gone itself, the one above it has changed.
func (s *search) noteDirectory(dir string) {
	if info, err := os.Stat(dir); err == nil {
		s.note(dir, info.ModTime())
	} else if dir != filepath.Dir(dir) {
		s.noteDirectory(filepath.Dir(dir))
	}
}

func (s *search) note(place string, changed time.Time) {
	if changed.After(s.changed) {
		s.place, s.changed = place, changed
	}
}

// matchesAny reports whether any of some patterns matches any of some names.
func matchesAny(patterns []string, names ...string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		return slices.ContainsFunc(names, func(name string) bool {
			matches, _ := filepath.Match(pattern, name) // The pattern has been checked.
			return matches
		})
	})
}

// absolute returns patterns that begin at the root.
func absolute(patterns []string) ([]string, error) {
	var all []string
	for _, pattern := range patterns {
		if !filepath.IsAbs(pattern) {
			dir, err := os.Getwd()
			if err != nil {
				return nil, err
			}
			pattern = filepath.Join(strings.NewReplacer(`*`, `\*`, `?`, `\?`, `[`, `\[`, `\`, `\\`).Replace(dir), pattern)
		}
		all = append(all, filepath.Clean(pattern))
	}
	return all, nil
}
