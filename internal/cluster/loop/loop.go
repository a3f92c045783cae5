// Package loop is the executor on which a node's cluster layer runs, and the few facts that all
// its parts read. The executor never waits for a state machine or for bulk I/O.
package loop

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/store"
)

// A Tick counts the loop's timer. Unlike the clock it stands still while the process
// is paused or starved, so a node that wakes doesn't blame its peers for the silence.
type Tick int64

const (
	// TickEvery is the time between two ticks.
	TickEvery = 100 * time.Millisecond
	// Second is a second's worth of ticks.
	Second = Tick(time.Second / TickEvery)
	// Crowd is the number of nodes or replicas beyond which they are spared needless messages.
	Crowd = 8
)

// A Stage is how far a node has come towards serving.
type Stage uint8

// The stages.
const (
	Joining  Stage = iota // The store is not a member's yet.
	Checking              // Peers are being asked whether the disk is current.
	Passing               // It is, and the outcome is being saved.
	Running
	Retiring // The store is being given up for a new one.
	Removed
)

// A Loop belongs to its executor, but for Env, Log, Name, Post and RemoveFile.
type Loop struct {
	Env  platform.Env
	Log  *slog.Logger
	Name string // The node's.

	Now      Tick
	Stage    Stage
	Stopping bool
	Self     roster.NodeID
	Store    *store.Store // Nil only while retiring.
	View     *roster.View // The newest that is known to be committed, or nil.

	Executor platform.Executor
	// Files reads and writes what is sent to catch a replica up, and deletes files.
	Files platform.Executor

	flush    func()
	flushing bool // A flush is posted.
	warned   map[string]Tick
}

// New returns a loop that has no executors yet.
func New(env platform.Env, name string) *Loop {
	return &Loop{Env: env, Log: env.Log(), Name: name, Now: 1, warned: map[string]Tick{}}
}

// Start makes the executors. Flush sends and saves what the events before it caused.
func (l *Loop) Start(flush func()) {
	l.flush, l.Executor, l.Files = flush, l.Env.NewExecutor("host"), l.Env.NewExecutor("files")
}

// Post runs f on the executor, and then a flush. Events that are already queued run before
// that, so they share frames and syncs.
func (l *Loop) Post(f func()) {
	l.Executor.Do(func() {
		f()
		l.FlushSoon()
	})
}

// FlushSoon asks for a flush.
func (l *Loop) FlushSoon() {
	if !l.flushing {
		l.flushing = true
		l.Executor.Do(func() {
			l.flushing = false
			l.flush()
		})
	}
}

// Every is true on one tick in n.
func (l *Loop) Every(n Tick) bool { return l.Now%n == 0 }

// Warn logs a recurring trouble at most once in ten seconds.
func (l *Loop) Warn(what string, err error) {
	if at, ok := l.warned[what]; !ok || l.Now-at >= 10*Second {
		l.warned[what] = l.Now
		l.Log.Warn(what, "error", err)
	}
}

// NoteDiskError stops the node after a failed sync. Anything else is logged, and
// the caller tries again later.
func (l *Loop) NoteDiskError(what string, err error) {
	if errors.Is(err, platform.ErrSync) && !errors.Is(err, platform.ErrNoSpace) {
		l.Env.Fail(fmt.Errorf("%s: %w", what, err))
		return
	}
	l.Warn("could not "+what, err)
}

// RemoveFile deletes a file or directory in the background.
func (l *Loop) RemoveFile(name string) {
	l.Files.Do(func() {
		if err := l.Env.FS().Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			l.Log.Warn("could not delete a file", "file", name, "error", err)
		}
	})
}

// Involved reports whether this store may have voted in a group, or acknowledged its entries.
func (l *Loop) Involved(p roster.Placement) bool {
	me, _ := l.View.Holder(l.Store.ID)
	return p.Holds(me) || (l.Store.HasEntries(p.ID) && !l.View.Kind(p.ID.Kind).Everywhere)
}
