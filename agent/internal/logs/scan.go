package logs

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/internal/tools/accesslog"
)

const (
	// timeRounding is how much earlier than its last write a file's time, or a line's, may be.
	timeRounding = 2 * time.Second
	// briefestFile is the least time for which a file is taken to exist. It is four times that between two scans.
	briefestFile = 2 * time.Second
)

// scan finds the logs, and follows their rotations.
func (f *follower) scan(now time.Time) {
	f.blind = ""
	found := find(f.Patterns)
	if found.failures != nil {
		f.goBlind(found.failures)
	}
	isHistory := func(string) bool { return false }
	if !f.started {
		isHistory = f.takePatterns(found)
	}
	for _, file := range f.files {
		if file.handle != nil || file.isSought() {
			f.addLog(file.log)
		}
	}
	isLog := func(path string) bool { return f.logs[path] != nil || found.matches[path] != nil }
	for path := range found.matches {
		if f.logs[path] == nil && !isGeneration(path, isLog) {
			f.addLog(path)
		}
	}
	s := scan{isHistory: isHistory, since: f.since(), known: later(f.began, now.Add(-maxBehind)), quiet: f.Delay, begins: f.begins, lose: f.lose, log: f.Log}
	s.doubt = func(log string) { found.noteDirectory(filepath.Dir(log)) }
	if err := f.update(slices.Sorted(maps.Keys(f.logs)), s); err != nil {
		f.goBlind(err)
	}
	if !f.started {
		f.reportHistory(isHistory)
	}
	f.reportPause(found, now)
	f.checkOverwritten()
	f.forgetLogs(found)
}

// since returns the time before which each line has counted, has been reported as lost, or is history.
func (f *follower) since() time.Time {
	since := later(f.watched, f.began)
	if now := time.Now(); now.UnixNano() < since.UnixNano() { // The clock has been set back.
		since = now
	}
	return since.Add(-timeRounding)
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func (f *follower) addLog(path string) {
	if f.logs[path] == nil {
		f.logs[path] = &log{Parser: f.newParser(&f.answers)}
	}
}

func (f *follower) newParser(answers *accesslog.Answers) accesslog.Parser {
	return accesslog.Parser{Format: f.Format, Middlebox: f.Middlebox, Local: f.Local, Answers: answers}
}

// begins returns the time of the first request in so much of a file, or 0.
func (f *follower) begins(file *file, size int64) int64 {
	n, _ := file.handle.ReadAt(f.text[:min(size, readBytes)], 0) // Reading the log reports any failure.
	parser := f.newParser(nil)
	for line := range strings.Lines(string(f.text[:n])) {
		if r, ok, _ := parser.Parse(line); ok {
			return r.Time
		}
	}
	return 0
}

// takePatterns lets go of the logs that only the last run's patterns name, and tells which logs only this run's do.
func (f *follower) takePatterns(found *search) (isHistory func(log string) bool) {
	if f.watched.IsZero() {
		return func(string) bool { return !f.FromStart }
	}
	former := f.saved.Patterns
	narrowed := former == nil || slices.ContainsFunc(former, func(pattern string) bool { return !slices.Contains(f.Patterns, pattern) })
	dropped := map[string]bool{}
	for _, file := range f.files {
		if !narrowed || file.log == "" || found.matches[file.log] != nil || matchesAny(f.Patterns, file.log) {
			continue
		}
		// Release 0.6.0 kept no patterns, so a link that has moved since may have named the log.
		if !file.Finished && (former == nil || file.Offset < file.Size) {
			f.lose(fmt.Errorf("%s is no longer named, and may not have been read to its end", file.log))
		}
		dropped[file.log], file.log, file.Finished = true, "", true
	}
	for _, log := range slices.Sorted(maps.Keys(dropped)) {
		f.Log.Info("a log is no longer named, and so is not followed", "log", log)
	}
	return func(log string) bool {
		return former != nil && f.saved.Logs[log] == nil && !matchesAny(former, append(found.matches[log], log)...)
	}
}

// reportHistory reports the lines that an added log got since the last run. This run vouches for that time, but another reader may have had them.
func (f *follower) reportHistory(isHistory func(log string) bool) {
	for _, file := range f.files {
		isRecent := file.Modified == 0 || !time.Unix(0, file.Modified).Before(f.looked.Add(-timeRounding))
		if !f.looked.IsZero() && file.handle != nil && !file.resumed && file.Size > 0 && isRecent && isHistory(file.log) {
			f.lose(fmt.Errorf("%s is newly named, and is read from its end", file.log))
		}
	}
}

// reportPause reports a loss if a file can have come and gone since the last scan.
func (f *follower) reportPause(found *search, now time.Time) {
	if limit := f.looked.Add(briefestFile); !f.looked.IsZero() && time.Now().After(limit) && found.changed.After(limit) {
		f.lose(fmt.Errorf("%s changed while it was not watched, so a log may have come and gone", found.place))
	}
	f.looked, f.changed = now, found.changed
}

func (f *follower) checkOverwritten() {
	for _, file := range f.files {
		if file.Overwritten > 0 {
			f.goBlind(fmt.Errorf("%s is being written over from its start; have its writer append, as by a pipe to cat", file.log))
			if file.Size > file.Overwritten || !file.live {
				file.Overwritten = 0
			}
		}
	}
}

// forgetLogs drops the logs that have no file left.
func (f *follower) forgetLogs(found *search) {
	held := map[string]bool{}
	for _, file := range slices.Concat(f.files, f.waiting) {
		held[file.log] = held[file.log] || file.handle != nil || file.isSought()
	}
	for path, l := range f.logs {
		if !held[path] && found.matches[path] == nil {
			f.release(l)
			f.tellOf(path, l)
			delete(f.logs, path)
		}
	}
	if len(f.logs) == 0 {
		f.goBlind(fmt.Errorf("no file matches %q", f.Patterns))
	}
}
