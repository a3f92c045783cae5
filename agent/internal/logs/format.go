package logs

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/internal/tools/accesslog"
	"github.com/leasemap/leasemap/wire"
)

// tellEvery is the least time between two reports on the lines that a log has had left out.
const tellEvery = 10 * time.Minute

// A log has what the lines of one followed path have shown in this run.
type log struct {
	accesslog.Parser
	// proven is true once a line has had all that is needed. Until then, lack is the error of the last that had not.
	proven bool
	lack   error
	// told is the last report, which was made at toldAt.
	told   []string
	toldAt time.Time
	// held has its newest requests, which were read at heldAt, and are in no batch yet.
	held   []wire.Request
	heldAt time.Time
}

// judge takes what a line shows of the log's format.
func (l *log) judge(f *file, line string, counts bool, err error) {
	if err == nil && l.lack == nil && l.OnStandardError() {
		err = accesslog.ErrStandardError
	}
	if counts {
		l.proven, l.lack = true, nil
	} else if !l.proven && accesslog.IsLack(err) {
		l.lack = fmt.Errorf("%s has the line %.120q: %w", f.handle.Name(), strings.TrimSpace(line), err)
	}
}

// sample judges each log by its newest lines, since older ones may be from before a remedy. They also show its pod.
func (f *follower) sample() {
	for _, file := range f.files {
		if !file.live {
			continue
		}
		from := max(0, file.Size-int64(len(f.text)))
		n, _ := file.handle.ReadAt(f.text, from) // Reading the log reports any failure.
		text := string(f.text[:n])
		if from > 0 {
			_, text, _ = strings.Cut(text, "\n")
		}
		l := f.logs[file.log]
		for line := range strings.Lines(text[:strings.LastIndexByte(text, '\n')+1]) {
			_, ok, err := l.Parse(line)
			l.judge(file, line, ok, err)
		}
		if !file.Pod.IsValid() && len(file.Down) == 0 {
			file.Inherit(&l.Memory)
		}
		l.Memory, l.Tally = accesslog.Memory{}, accesslog.Tally{}
	}
}

// recallBytes bounds what a first start reads of the logs' past. That takes a few seconds of one core.
const recallBytes = 256 << 20

// recall learns who has answered before the first start, from the end of each file. The smaller ones leave their share to the others.
func (f *follower) recall() {
	files, left := slices.SortedFunc(slices.Values(f.files), func(a, b *file) int { return cmp.Compare(a.Size, b.Size) }), int64(recallBytes)
	shares := map[*file]int64{}
	for i, file := range files {
		shares[file] = min(file.Size, left/int64(len(files)-i))
		left -= shares[file]
	}
	slices.SortFunc(files, func(a, b *file) int {
		return cmp.Compare(cmp.Or(a.Modified, math.MaxInt64), cmp.Or(b.Modified, math.MaxInt64))
	})
	for _, file := range files { // The last answer that is read stands.
		parser := f.newParser(&f.answers)
		lines := bufio.NewReaderSize(io.NewSectionReader(file.handle, file.Size-shares[file], shares[file]), accesslog.MaxLine)
		for line, err := lines.ReadSlice('\n'); err == nil || errors.Is(err, bufio.ErrBufferFull); line, err = lines.ReadSlice('\n') {
			_, _, _ = parser.Parse(string(line)) // None of them counts.
		}
	}
}

// checkFormats returns an error if every log lacks a needed field. If only some do, their lines are reported as lost.
func (f *follower) checkFormats() (lack error) {
	for _, path := range slices.Sorted(maps.Keys(f.logs)) {
		if lack = f.logs[path].lack; lack == nil {
			return nil
		}
	}
	if lack != nil && f.seq == 0 {
		return fmt.Errorf("%w\nIf you have done that, let one request through first", lack)
	}
	if errors.Is(lack, accesslog.ErrStandardError) {
		return nil // A client can write there before its request's own line comes.
	}
	return lack
}

// tell reports on the logs whose turn it is, or that have a new reason to leave lines out. At the end it reports on all.
func (f *follower) tell(all bool) {
	for path, l := range f.logs {
		if all || time.Since(l.toldAt) >= tellEvery || len(l.Notes()) > len(l.told) {
			f.tellOf(path, l)
		}
	}
}

// tellOf reports the lines that a log has had left out in this run, unless nothing has changed.
func (f *follower) tellOf(path string, l *log) {
	notes, level := l.Notes(), slog.LevelInfo
	if slices.Equal(notes, l.told) {
		return
	}
	if l.Harmful() {
		level = slog.LevelWarn
	}
	l.told, l.toldAt = notes, time.Now()
	attributes := []any{"log", path, "requests", l.Requests, "others", strings.Join(notes, "; ")}
	if l.lack != nil {
		attributes = append(attributes, "reason", l.lack)
	}
	f.Log.Log(context.Background(), level, "not every line of a log counts in full", attributes...)
}
