// Package spool keeps a source's batches on disk together with where its reading stood, so that a crash counts nothing twice.
package spool

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/wait"
	"github.com/leasemap/leasemap/wire"
)

const (
	stepVersion = 1
	stepSuffix  = ".step"
	// retryAfter is the wait after a refusal that an operator can cure, such as of a token.
	retryAfter = 5 * time.Second
	// FlushTimeout bounds the last sending at exit. What is left stays in the spool.
	FlushTimeout = 10 * time.Second
)

// A Checkpoint is where reading stood once a batch had been made. Each reader embeds it in a struct with the rest of its place.
type Checkpoint struct {
	Version int    `json:"version"`
	Source  string `json:"source"`
	// Watched is the time before which every record is in a batch, or has been reported as lost.
	Watched time.Time `json:"watched"`
	// Newest is the latest record's time in Unix nanoseconds, since a run last ended.
	Newest int64 `json:"newest,omitempty"`
}

// A Place is a pointer to a struct that embeds a Checkpoint.
type Place interface{ checkpoint() *Checkpoint }

func (c *Checkpoint) checkpoint() *Checkpoint { return c }

// A Spool keeps steps on disk until the cluster has their batches. A step is a batch and its checkpoint.
//
// Invariant: a step is written whole or not at all, before its batch is sent, and the newest is never removed. So after
// a crash, reading goes on just past the spooled batches, and the cluster knows each of those by its name.
type Spool struct {
	// Source is the name to send under.
	Source string
	dir    string
	// resumed says that the directory had steps as it was opened, and lastRun made the newest.
	resumed bool
	lastRun string
	// newest is as in a checkpoint, and inherited is that of the runs that were killed.
	newest, inherited int64

	mu sync.Mutex
	// The steps from first up to next are yet to be acknowledged, and take so many bytes.
	first, next uint64
	bytes       int64
	// heartbeat, if set, may be sent once there is no such step.
	heartbeat []byte
	// finished says that no step will be added.
	finished bool
	changed  chan struct{}
}

// Lock makes a directory, and keeps other processes out of it until the lock is closed.
func Lock(dir string) (*flock.Flock, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(dir, "lock"))
	got, err := lock.TryLock()
	if err == nil && !got {
		err = fmt.Errorf("another process is using %s", dir)
	}
	return lock, err
}

// Open returns the spool in a directory, and reads its newest checkpoint into saved, if it has one.
// If source is empty, the directory keeps the name that it has, and a new one takes newName.
func Open(dir, source, newName string, saved Place) (*Spool, error) {
	s := &Spool{dir: dir, first: 1, next: 1, changed: make(chan struct{}, 1)}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	for _, e := range entries {
		n, err := strconv.ParseUint(strings.TrimSuffix(e.Name(), stepSuffix), 16, 64)
		if info, failure := e.Info(); err == nil && failure == nil && strings.HasSuffix(e.Name(), stepSuffix) {
			if s.first == s.next {
				s.first = n
			}
			s.next, s.bytes = n+1, s.bytes+info.Size()
		} else if strings.HasPrefix(e.Name(), ".") && strings.Contains(e.Name(), stepSuffix) {
			_ = os.Remove(filepath.Join(dir, e.Name())) // A write that a crash cut short.
		}
	}
	if s.resumed = s.first < s.next; s.resumed {
		batch, _, err := s.read(s.next-1, saved)
		if err != nil {
			return nil, fmt.Errorf("%w. To go on from the present, empty %s", err, dir)
		}
		if b, err := wire.Parse(batch); err == nil {
			s.lastRun = string(b.Run)
		}
		s.newest, s.inherited = saved.checkpoint().Newest, saved.checkpoint().Newest
	}
	if s.Source = cmp.Or(saved.checkpoint().Source, source, newName); source != "" && source != s.Source {
		return nil, fmt.Errorf("%s belongs to the source %q, not %q", dir, s.Source, source)
	}
	return s, api.CheckName("source", s.Source)
}

func (s *Spool) path(n uint64) string {
	return filepath.Join(s.dir, fmt.Sprintf("%016x", n)+stepSuffix)
}

func (s *Spool) read(n uint64, at Place) (batch []byte, size int64, err error) {
	data, size, err := ReadFile(s.path(n))
	if err != nil {
		return nil, size, err
	}
	line, batch, _ := bytes.Cut(data, []byte("\n"))
	if err = json.Unmarshal(line, at); err == nil && at.checkpoint().Version != stepVersion {
		err = fmt.Errorf("%s has format version %d, and this release reads version %d", s.path(n), at.checkpoint().Version, stepVersion)
	}
	return batch, size, err
}

// Waiting returns the batches that are yet to be acknowledged.
func (s *Spool) Waiting() (batches [][]byte, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for n := s.first; n < s.next; n++ {
		batch, _, err := s.read(n, new(Checkpoint))
		if err != nil {
			return nil, err
		}
		batches = append(batches, batch)
	}
	return batches, nil
}

// Add returns once a step is on disk. It is called by one goroutine.
func (s *Spool) Add(at Place, batch []byte) error {
	b, err := wire.Parse(batch)
	if err != nil {
		return err
	}
	if s.newest = max(s.newest, b.Latest); b.Last {
		// The cluster awaits a killed run that has got further than the one that ends, since that may have come first.
		if s.newest = 0; s.inherited >= max(1, b.CompleteBefore, b.Latest+1) {
			wire.Restamp(batch, s.inherited+1, 0)
		}
	}
	at.checkpoint().Version, at.checkpoint().Source, at.checkpoint().Newest = stepVersion, s.Source, s.newest
	data, err := json.Marshal(at)
	if err != nil {
		return err
	}
	size, err := WriteFile(s.path(s.next), append(append(data, '\n'), batch...))
	if err != nil {
		return err
	}
	s.change(func() { s.next, s.bytes, s.heartbeat = s.next+1, s.bytes+size, nil })
	return nil
}

func (s *Spool) change(do func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	do()
	select {
	case s.changed <- struct{}{}:
	default:
	}
}

// Beat leaves a heartbeat, which is sent if no step is waiting or added first.
func (s *Spool) Beat(heartbeat []byte) { s.change(func() { s.heartbeat = heartbeat }) }

// Size returns the bytes of the steps that are yet to be acknowledged.
func (s *Spool) Size() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.bytes
}

// Deliver sends the steps while fill adds them. If fill returns no error, it goes on for up to FlushTimeout.
// If the directory is an old copy, it sends nothing, stops fill, and returns an error.
func (s *Spool) Deliver(ctx context.Context, c *client.Client, log *slog.Logger, fill func(context.Context) error) error {
	sender := c.NewSender(s.Source)
	defer sender.Close()
	sending, stopSending := context.WithCancel(context.WithoutCancel(ctx))
	defer stopSending()
	ctx, stopFilling := context.WithCancel(ctx)
	defer stopFilling()
	var sent sync.WaitGroup
	var outdated error
	sent.Go(func() {
		defer stopFilling()
		if outdated = s.checkCurrent(sending, c, log); outdated == nil {
			s.deliver(sending, sender, log)
		}
	})
	err := fill(ctx)
	if err == nil {
		s.change(func() { s.finished = true })
		defer time.AfterFunc(FlushTimeout, stopSending).Stop()
	} else {
		stopSending()
	}
	if sent.Wait(); err == nil && sending.Err() != nil {
		log.Warn("the cluster has not taken all batches; they stay in the spool until the next start")
	}
	return cmp.Or(outdated, err)
}

// deliver sends the batches in order, so that each one's progress is true. It returns once the last has been acknowledged, or ctx ends.
func (s *Spool) deliver(ctx context.Context, sender *client.Sender, log *slog.Logger) {
	for ctx.Err() == nil {
		s.mu.Lock()
		n, waiting, heartbeat, finished := s.first, s.first < s.next, s.heartbeat, s.finished
		if !waiting {
			s.heartbeat = nil
		}
		s.mu.Unlock()
		switch {
		case waiting:
			s.deliverStep(ctx, sender, n, log)
		case finished:
			return
		case heartbeat != nil:
			send(ctx, sender, heartbeat, log)
		default:
			select {
			case <-s.changed:
			case <-ctx.Done():
			}
		}
	}
}

func (s *Spool) deliverStep(ctx context.Context, sender *client.Sender, n uint64, log *slog.Logger) {
	batch, size, err := s.read(n, new(Checkpoint))
	switch {
	case errors.Is(err, errDamaged), errors.Is(err, fs.ErrNotExist):
		log.Error("a spooled batch is lost; the cluster will mark its time, since its number is missing", "reason", err)
	case err != nil:
		log.Warn("reading the spool", "reason", err)
		wait.For(ctx, retryAfter)
		return
	case !send(ctx, sender, batch, log):
		return
	}
	// The step before is kept until now, since it may have been the newest.
	_ = os.Remove(s.path(n - 1)) // If it stays, it is sent again after a restart, as a duplicate.
	s.change(func() { s.first, s.bytes = n+1, s.bytes-size })
}

// send reports whether the cluster has a batch, or else word that its records are lost.
func send(ctx context.Context, sender *client.Sender, batch []byte, log *slog.Logger) bool {
	b, err := wire.Parse(batch)
	if err != nil {
		panic(fmt.Sprintf("BUG: a batch with a right checksum does not parse: %v", err))
	}
	wire.Restamp(batch, b.CompleteBefore, time.Now().UnixNano())
	outcome := sender.Send(ctx, batch)
	switch code := api.CodeOf(outcome.Err); {
	case outcome.Fate == client.Late && b.Requests:
		log.Warn("some requests came after their windows had closed; if the proxy buffers its log, raise --delay", "closed_before", outcome.ClosedBefore)
	case outcome.Fate.Stored(), code == api.CodeConflict: // A conflict is with the word that was sent in its place before a crash.
	case (code == api.CodeExpired || code == api.CodeInvalid) && b.Flows > 0:
		log.Error("the cluster will never take a batch, so its records are reported as lost", "records", b.Flows, "reason", outcome.Err)
		return send(ctx, sender, new(wire.Encoder).AppendLog(nil, wire.Header{
			Source: string(b.Source), Run: string(b.Run), Seq: b.Seq, CompleteBefore: b.CompleteBefore, Last: b.Last,
			Lost: b.Lost + uint64(b.Flows), WatchingSince: b.WatchingSince, Blind: string(b.Blind),
		}, nil), log)
	case code == api.CodeExpired:
	default:
		if ctx.Err() == nil {
			log.Warn("sending a batch", "reason", outcome.Err)
		}
		wait.For(ctx, retryAfter)
		return false
	}
	return true
}
