// Package logs follows access logs, and has a cluster count each of their lines once.
package logs

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"net/netip"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/leasemap/leasemap/agent/internal/spool"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/wait"
	"github.com/leasemap/leasemap/internal/tools/accesslog"
	"github.com/leasemap/leasemap/wire"
)

const (
	// A batch is cut once it has batchRequests. One more read adds at most a line for every 30 bytes, and so stays under the limit.
	batchRequests = api.MaxRequests / 2
	readBytes     = 2 * accesslog.MaxLine
	// A line that is further ahead of the clock, or behind the stated progress, would get its whole batch refused.
	maxAhead, maxBehind = 30 * time.Second, time.Hour
	logEvery            = 10 * time.Second
	// answersFile is written before any batch whose lines added to it, and otherwise each answersEvery.
	answersFile, answersEvery = "answers", time.Minute
)

// Config says which logs to follow.
type Config struct {
	Client *client.Client
	// Source is the name to send under. If it is empty, Dir keeps the one that it has, and a new Dir takes NewName.
	Source, NewName string
	Scope           api.Scope
	Dir             string
	SpoolBytes      int64
	// Patterns are paths, which may have the wildcards of [filepath.Match].
	Patterns []string
	Format   accesslog.Format
	// Middlebox and Local are as for an [accesslog.Parser].
	Middlebox, Local netip.Addr
	// FromStart has a new Dir read what the logs already have.
	FromStart bool
	// Last has a stop end the source, so that no window waits for lines that are written after it.
	Last bool
	// Delay is how long after a request's end its line may be written. Progress trails by it.
	Delay time.Duration
	// Interval is the time between two looks at the logs, while they have nothing new.
	Interval time.Duration
	// Beat is called after each look.
	Beat func()
	Log  *slog.Logger
}

// A checkpoint has a cursor for each generation of each followed path.
type checkpoint struct {
	spool.Checkpoint
	Logs map[string][]cursor `json:"logs"`
}

// A follower turns logs into spooled batches.
type follower struct {
	Config
	spool *spool.Spool
	pool
	// logs has each followed path.
	logs map[string]*log
	// saved is the newest checkpoint. Watched is as in one, and is zero until the first.
	saved   checkpoint
	watched time.Time
	run     string
	seq     uint64

	answers      accesslog.Answers
	answersSaved time.Time

	// These are for the next batch.
	requests []wire.Request
	lost     uint64
	blind    string

	text, batch []byte
	encoder     wire.Encoder
	complaints  rate.Sometimes
	// inVersion3 means that the cluster may have nodes of release 0.6.0.
	inVersion3 bool
}

// Run follows the logs until ctx ends, or they prove to lack a needed field.
func Run(ctx context.Context, cfg Config) error {
	lock, err := spool.Lock(cfg.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	f, err := open(cfg)
	if err != nil {
		return err
	}
	defer f.close()
	return f.spool.Deliver(ctx, f.Client, f.Log, f.follow)
}

func open(cfg Config) (*follower, error) {
	var saved checkpoint
	s, err := spool.Open(cfg.Dir, cfg.Source, cfg.NewName, &saved)
	if err != nil {
		return nil, err
	}
	f := &follower{
		Config: cfg, spool: s, logs: map[string]*log{}, saved: saved, watched: saved.Watched, run: s.NextRun(time.Now()),
		text: make([]byte, readBytes), complaints: rate.Sometimes{Interval: logEvery},
	}
	f.Source = s.Source
	answers, _, err := spool.ReadFile(filepath.Join(cfg.Dir, answersFile))
	if f.answers.Load(answers); err != nil && !errors.Is(err, fs.ErrNotExist) {
		f.Log.Warn("it is unknown when each backend last answered, until it does again", "reason", err)
	}
	for path, cursors := range saved.Logs {
		for _, c := range cursors {
			f.files = append(f.files, &file{cursor: c, log: path})
		}
	}
	return f, nil
}

func (f *follower) close() {
	for _, file := range f.files {
		if file.handle != nil {
			file.close()
		}
	}
}

// follow spools batches until ctx ends. It then spools what the logs have.
//
// Invariant: a stop vouches for no later time unless Last says so. The proxy goes on writing, and the next run reads those lines.
func (f *follower) follow(ctx context.Context) error {
	for running := time.Now(); ; {
		stopping := ctx.Err() != nil
		if !stopping {
			running = time.Now()
		}
		f.inVersion3 = !f.Client.IsFinalized(ctx)
		more, err := f.step(stopping)
		if f.Beat(); err != nil || stopping && (!more || time.Since(running) > spool.FlushTimeout) {
			return err
		}
		if !more {
			wait.For(ctx, f.Interval)
		}
	}
}

// step reads one batch and spools it. More says that the logs have more to read now.
func (f *follower) step(stopping bool) (more bool, err error) {
	began := time.Now()
	if f.scan(); f.seq == 0 {
		if f.watched.IsZero() && !f.FromStart {
			f.recall()
		}
		f.sample()
	}
	// While the spool is full the logs keep the lines, and scanning keeps rotated files open.
	if f.spool.Size() >= f.SpoolBytes && f.seq > 0 && !stopping {
		return false, nil
	}
	more = f.read() || f.needsScan()
	if err := f.checkFormats(); err != nil {
		return false, err
	}
	f.tell(stopping && !more)
	if f.watched.IsZero() {
		f.watched = began
		for _, r := range f.requests {
			f.watched = time.Unix(0, min(f.watched.UnixNano(), r.Time))
		}
	}
	header := wire.Header{Source: f.Source, WatchingSince: f.watched.UnixNano(), Blind: f.blind, Run: f.run, Scope: wire.ScopeFrom(f.Scope)}
	if complete := began.Add(-f.Delay); !more && complete.After(f.watched) {
		f.watched = complete
	}
	header.CompleteBefore, header.Last = f.watched.UnixNano(), f.Last && stopping && !more
	return more, f.commit(header)
}

// commit spools the next batch with the cursors, or leaves a heartbeat if there is nothing to keep.
func (f *follower) commit(header wire.Header) error {
	at := checkpoint{Checkpoint: spool.Checkpoint{Watched: f.watched}, Logs: map[string][]cursor{}}
	for _, file := range f.files {
		at.Logs[file.log] = append(at.Logs[file.log], file.cursor)
	}
	if f.seq > 0 && f.lost == 0 && !header.Last && len(f.requests) == 0 && reflect.DeepEqual(at.Logs, f.saved.Logs) {
		header.Seq = 0
		f.spool.Beat(f.encoder.AppendLog(nil, header, nil))
		return nil
	}
	if f.answers.Grown || time.Since(f.answersSaved) > answersEvery {
		if _, err := spool.WriteFile(filepath.Join(f.Dir, answersFile), f.answers.Append(nil)); err != nil {
			return fmt.Errorf("keep the backends' answers: %w", err)
		}
		f.answers.Grown, f.answersSaved = false, time.Now()
	}
	header.Seq, header.Lost = f.seq+1, f.lost
	if f.inVersion3 {
		f.requests = wire.InVersion3(f.requests)
	}
	f.batch = f.encoder.AppendLog(f.batch[:0], header, f.requests)
	if err := f.spool.Add(&at, f.batch); err != nil {
		return fmt.Errorf("spool a batch: %w", err)
	}
	if f.seq == 0 {
		f.Log.Info("following access logs", "source", f.Source, "files", len(f.logs))
	}
	f.saved, f.seq, f.requests, f.lost = at, header.Seq, f.requests[:0], 0
	return nil
}

// lose reports a line, or an unknown number of them, as missed.
func (f *follower) lose(cause error) {
	f.lost++
	f.complaints.Do(func() { f.Log.Warn("some requests are missed, and their windows get a notice", "reason", cause) })
}

func (f *follower) goBlind(cause error) {
	f.blind = "an access log can't be read"
	f.complaints.Do(func() { f.Log.Warn("requests may be missed, and their windows get a notice", "reason", cause) })
}

// scan finds the logs, and follows their rotations.
func (f *follower) scan() {
	f.blind = ""
	paths := map[string]bool{}
	for _, pattern := range f.Patterns {
		matches, _ := filepath.Glob(pattern) // The pattern has been checked.
		for _, match := range matches {
			if path, err := resolve(match); err == nil {
				paths[path] = true
			} else if !errors.Is(err, fs.ErrNotExist) {
				f.goBlind(err)
			}
		}
	}
	for _, file := range f.files {
		f.addLog(file.log)
	}
	known := slices.AppendSeq(slices.Collect(maps.Keys(paths)), maps.Keys(f.logs))
	for path := range paths {
		if f.logs[path] == nil && !isGeneration(path, known) {
			f.addLog(path)
		}
	}
	s := scan{first: f.watched.IsZero() && !f.FromStart, watched: f.watched, quiet: f.Delay, lose: f.lose}
	if err := f.update(slices.Sorted(maps.Keys(f.logs)), s); err != nil {
		f.goBlind(err)
	}
	for _, file := range f.files {
		paths[file.log] = true
		if file.Overwritten > 0 {
			f.goBlind(fmt.Errorf("%s is being written over from its start; have its writer append, as by a pipe to cat", file.log))
			if file.Size > file.Overwritten || !file.live {
				file.Overwritten = 0
			}
		}
	}
	for path, l := range f.logs {
		if !paths[path] {
			f.tellOf(path, l)
			delete(f.logs, path)
		}
	}
	if len(f.logs) == 0 {
		f.goBlind(fmt.Errorf("no file matches %q", f.Patterns))
	}
}

func (f *follower) addLog(path string) {
	if f.logs[path] == nil {
		f.logs[path] = &log{Parser: accesslog.Parser{Format: f.Format, Middlebox: f.Middlebox, Local: f.Local, Answers: &f.answers}}
	}
}

func resolve(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(path)
}

// isGeneration reports whether a path has been rotated from another log's, as a wide pattern would also match.
func isGeneration(path string, paths []string) bool {
	return slices.Contains([]string{".tmp", ".gz", ".zst", ".xz", ".bz2"}, filepath.Ext(path)) ||
		slices.ContainsFunc(paths, func(log string) bool { return isRotated(path, log) })
}

// read fills the batch, with a piece of each file in turn.
func (f *follower) read() (more bool) {
	files := slices.Clone(f.files)
	ends := make(map[*file]int64, len(files)) // A file that is written without pause is read as far as the scan saw it.
	for _, file := range files {
		ends[file] = file.Size
	}
	for turn := int(f.seq); ; turn++ {
		files = slices.DeleteFunc(files, func(file *file) bool { return file.handle == nil || !file.unread || file.Offset >= ends[file] })
		if len(files) == 0 || len(f.requests) >= batchRequests {
			return more || len(files) > 0
		}
		file := files[turn%len(files)]
		lines, long, err := file.next(f.text)
		switch {
		case errors.Is(err, errTruncated):
			ends[file], more = 0, true
		case err != nil:
			f.goBlind(err)
			ends[file] = 0
		case long:
			f.lose(fmt.Errorf("%s: %w", file.handle.Name(), f.logs[file.log].Lose(accesslog.ErrLong)))
		}
		f.parse(file, string(lines))
	}
}

// parse adds the requests of some lines to the batch.
func (f *follower) parse(file *file, lines string) {
	l, first := f.logs[file.log], len(f.requests)
	earliest, latest := f.watched.Add(-maxBehind), time.Now().Add(maxAhead).UnixNano()
	l.Memory, l.Check = file.Memory, func(r wire.Request) error {
		if r.Time > latest || !f.watched.IsZero() && !f.FromStart && r.Time < earliest.UnixNano() {
			return fmt.Errorf("the line's time, %s, is far from the clock's", time.Unix(0, r.Time).UTC().Format(time.RFC3339))
		}
		return nil
	}
	amend := func() {
		if err := l.Amend(f.requests[first:]); err != nil {
			f.lose(fmt.Errorf("%s: %w", file.handle.Name(), err))
		}
	}
	for line := range strings.Lines(lines) {
		r, ok, err := l.Parse(line)
		if l.judge(file, line, ok, err); ok {
			if f.requests = append(append(f.requests, l.Earlier...), r); len(f.requests)%accesslog.LateBy <= len(l.Earlier) {
				amend()
			}
		} else if err != nil {
			f.lose(fmt.Errorf("%s: %w", file.handle.Name(), err))
		}
	}
	amend()
	file.Memory = l.Memory
}
