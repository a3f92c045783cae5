// Package logs follows access logs, and has a cluster count each of their lines once.
package logs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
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
	// maxDrains is the longest that a reader goes on after its source has ended, in multiples of Delay.
	maxDrains = 4
	// answersFile is written before any batch whose lines added to it, and otherwise each answersEvery.
	answersFile, answersEvery = "answers", time.Minute
)

// These are for a request that is no later than its cursor's floor.
var (
	errRead      = errors.New("the line is from a time that has been read")
	errMayBeRead = errors.New("the line may have counted already, and is left out")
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
	// Patterns are those of the run, from the root. Began is when the directory was first used, and Looked when the last scan began.
	Patterns []string  `json:"patterns,omitempty"`
	Began    time.Time `json:"began,omitzero"`
	Looked   time.Time `json:"looked,omitzero"`
	// Forgotten is as in a pool.
	Forgotten []int64 `json:"forgotten,omitempty"`
	// Held is a batch of the requests that have been read, and are in no spooled one.
	Held []byte `json:"held,omitempty"`
}

// A follower turns logs into spooled batches.
type follower struct {
	Config
	spool *spool.Spool
	pool
	// logs has each followed path.
	logs map[string]*log
	// saved is the newest checkpoint. The times are as in one, and are zero until the first step.
	saved                  checkpoint
	watched, began, looked time.Time
	// changed is as in the last search.
	changed time.Time
	// started says that this run has scanned, stuck that its next batch has found no room on the disk, and ended that its last one ends the source.
	started, stuck, ended bool
	run                   string
	seq                   uint64

	answers      accesslog.Answers
	answersSaved time.Time

	// These are for the next batch.
	requests []wire.Request
	lost     uint64
	blind    string

	// held counts the requests that the logs hold back.
	held int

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
	patterns, err := absolute(cfg.Patterns)
	if err != nil {
		return nil, err
	}
	var saved checkpoint
	s, err := spool.Open(cfg.Dir, cfg.Source, cfg.NewName, &saved)
	if err != nil {
		return nil, err
	}
	f := &follower{
		Config: cfg, spool: s, logs: map[string]*log{}, saved: saved, watched: saved.Watched, run: s.NextRun(time.Now()),
		text: make([]byte, readBytes), complaints: rate.Sometimes{Interval: logEvery},
	}
	f.Source, f.Patterns, f.began, f.looked = s.Source, patterns, saved.Began, saved.Looked
	f.forgotten = saved.Forgotten
	isOld := saved.Patterns == nil && !saved.Watched.IsZero() // Release 0.6.0 kept neither the time of its last scan nor that of a last line.
	if isOld {
		f.looked = saved.Watched.Add(cfg.Delay)
	}
	if held, err := wire.Parse(saved.Held); err == nil {
		f.requests = held.AppendRequests(nil)
	}
	answers, _, err := spool.ReadFile(filepath.Join(cfg.Dir, answersFile))
	if f.answers.Load(answers); err != nil && !errors.Is(err, fs.ErrNotExist) {
		f.Log.Warn("it is unknown when each backend last answered, until it does again", "reason", err)
	}
	for path, cursors := range saved.Logs {
		for _, c := range cursors {
			if isOld {
				c.Latest = f.looked.Add(timeRounding).UnixNano()
			}
			f.files = append(f.files, &file{cursor: c, log: path})
		}
	}
	return f, nil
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
		if f.Beat(); err == nil && f.ended {
			return f.drain()
		} else if err != nil || stopping && (!more || time.Since(running) > spool.FlushTimeout) {
			return err
		}
		if !more {
			wait.For(ctx, f.Interval)
		}
	}
}

// drain spools what a proxy logs as it finishes its requests, until the logs have been quiet for Delay.
// The source has ended already, so a kill meanwhile holds no window.
func (f *follower) drain() error {
	for began, heard := time.Now(), time.Now(); time.Since(heard) < f.Delay; {
		time.Sleep(f.Interval)
		seq, overdue := f.seq, time.Since(began) > maxDrains*f.Delay
		if overdue {
			f.lose(errors.New("the proxy goes on after a stop with --last"))
		}
		for more := true; more; f.Beat() {
			var err error
			if more, err = f.step(true); err != nil {
				return err
			}
		}
		if overdue {
			break
		} else if f.seq > seq {
			heard = time.Now()
		}
	}
	return nil
}

// step reads one batch and spools it. More says that the logs have more to read now.
func (f *follower) step(stopping bool) (more bool, err error) {
	now := time.Now()
	if f.scan(now); !f.started {
		if f.watched.IsZero() && !f.FromStart {
			f.recall()
		}
		f.sample()
	}
	f.started = true
	// While the spool is full the logs keep the lines, and scanning keeps rotated files open.
	if f.spool.Size() >= f.SpoolBytes && f.seq > 0 && !stopping {
		return false, nil
	}
	more = f.stuck || f.read() || f.needsScan()
	if err := f.checkFormats(); err != nil {
		return false, err
	}
	held := f.releaseQuiet(stopping || f.inVersion3) // Release 0.6.0 would drop them.
	f.tell(stopping && !more && !f.ended)
	if f.watched.IsZero() {
		f.began = now
		for _, r := range f.requests {
			f.began = time.Unix(0, min(f.began.UnixNano(), r.Time))
		}
		if f.watched = now.Add(-f.Delay); f.began.Before(f.watched) { // Lines from before the start may yet be written.
			f.watched = f.began
		}
	}
	complete := now.Add(-f.Delay)
	for _, r := range held {
		complete = time.Unix(0, min(complete.UnixNano(), r.Time))
	}
	if more || complete.Before(f.watched) {
		complete = f.watched
	}
	err = f.commit(wire.Header{
		Source: f.Source, Run: f.run, Scope: wire.ScopeFrom(f.Scope), Blind: f.blind,
		WatchingSince: later(f.watched, f.began).UnixNano(), CompleteBefore: complete.UnixNano(), Last: f.Last && stopping && !more,
	}, held, stopping)
	if f.stuck = spool.IsFull(err); f.stuck {
		f.complaints.Do(func() { f.Log.Warn("lines wait in their logs until the spool's disk has room", "reason", err) })
		return false, nil
	}
	f.watched = complete
	return more, err
}

// commit spools the next batch with the cursors, or leaves a heartbeat if there is nothing to keep.
func (f *follower) commit(header wire.Header, held []wire.Request, stopping bool) error {
	at := checkpoint{Logs: f.cursors(), Patterns: f.Patterns, Began: f.began, Looked: f.looked, Forgotten: f.forgotten}
	if at.Watched = time.Unix(0, header.CompleteBefore); len(held) > 0 {
		at.Held = f.encoder.AppendLog(nil, wire.Header{}, held)
	}
	// The next run doubts a directory that has changed since the last scan that it knows of.
	isKnown := !stopping && (f.changed.Before(f.saved.Looked) || f.changed.After(time.Now())) && reflect.DeepEqual(at.Logs, f.saved.Logs)
	if isEmpty := f.seq > 0 && f.lost == 0 && len(f.requests) == 0; isEmpty && f.ended {
		return nil
	} else if isEmpty && isKnown {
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
	f.saved, f.seq, f.requests, f.lost, f.ended = at, header.Seq, f.requests[:0], 0, header.Last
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
		if len(lines) > 0 {
			f.parse(file, string(lines))
		}
	}
}

// parse adds the requests of some lines to the batch.
func (f *follower) parse(file *file, lines string) {
	l, first := f.logs[file.log], len(f.requests)
	f.release(l)
	defer f.hold(l, len(f.requests))
	earliest, latest := f.watched.Add(-maxBehind), time.Now().Add(maxAhead).UnixNano()
	since, tally := f.since().UnixNano(), l.Tally
	l.Memory, l.Check = file.Memory, func(r wire.Request) error {
		if r.Time <= file.Floor && r.Time < since {
			return errRead
		} else if r.Time <= file.Floor {
			return errMayBeRead
		}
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
		if line[0] == 0 && !f.watched.IsZero() {
			f.lose(fmt.Errorf("%s has zeros where lines may have been; rotate it by renaming", file.handle.Name()))
		}
		r, ok, err := l.Parse(line)
		if ok && f.Format.IsTorn(line) {
			f.lose(fmt.Errorf("%s has a line that was cut short, as by a full disk", file.handle.Name()))
		}
		switch l.judge(file, line, ok, err); {
		case ok:
			file.First, file.Latest, file.Floor = cmp.Or(file.First, r.Time), max(file.Latest, r.Time), 0
			if f.requests = append(append(f.requests, l.Earlier...), r); len(f.requests)%accesslog.LateBy <= len(l.Earlier) {
				amend()
			}
		case errors.Is(err, errRead):
			l.Tally = tally
		case err != nil && file.Floor == 0, errors.Is(err, errMayBeRead):
			f.lose(fmt.Errorf("%s: %w", file.handle.Name(), err))
		}
	}
	amend()
	file.Memory = l.Memory
}
