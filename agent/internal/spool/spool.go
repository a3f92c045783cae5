// Package spool keeps a source's batches on disk together with where its reading stood, so that a crash counts nothing twice.
package spool

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

const (
	// A directory has stepVersion from its first batch of version 4 on, which release 0.6.0 can't parse. Until then it has the one before.
	stepVersion = 2
	stepSuffix  = ".step"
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
	version int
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
	s.version = max(stepVersion-1, saved.checkpoint().Version)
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
	if err = json.Unmarshal(line, at); err == nil && (at.checkpoint().Version < 1 || at.checkpoint().Version > stepVersion) {
		err = fmt.Errorf("%s has format version %d, and this release reads up to version %d", s.path(n), at.checkpoint().Version, stepVersion)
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
	if b.Version4 {
		s.version = stepVersion
	}
	at.checkpoint().Version, at.checkpoint().Source, at.checkpoint().Newest = s.version, s.Source, s.newest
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
