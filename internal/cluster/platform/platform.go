// Package platform is the seam between a node and the world: its threads, clock,
// randomness and disk. Code written against it runs unchanged on a real machine
// and inside a seeded, single-threaded simulation.
package platform

import (
	"io"
	"log/slog"
	"syscall"
	"time"
)

// ErrNoSpace matches, with errors.Is, the error of a write to a full disk.
var ErrNoSpace error = syscall.ENOSPC

// An Executor runs functions one at a time, in the order they were posted. State that
// only one executor touches needs no lock. Both methods are safe from anywhere, never
// block, and do nothing once the executor is closed.
type Executor interface {
	Do(func())
	// After posts f once d has passed.
	After(d time.Duration, f func())
	// Close drops whatever is still queued.
	Close()
}

// Env is all that a node knows of its machine, apart from the network.
type Env interface {
	NewExecutor(name string) Executor
	// Now is this machine's wall clock, which may be wrong or jump.
	Now() time.Time
	// Uptime is monotonic, and keeps running while the process is paused.
	Uptime() time.Duration
	// CPU is the processor time that the process has used.
	CPU() time.Duration
	// CPUWait is how long some work would wait because the process is kept from its cores, to
	// judge by the last second. The process's own load does not count.
	CPUWait(work time.Duration) time.Duration
	// Cores is how many executors can run at once.
	Cores() int
	// Contended reports whether some of the process's work is waiting for one of those cores at this moment.
	Contended() bool
	Memory() Memory
	// SpareFiles is how many files may be kept open only to save opening them again.
	SpareFiles() int
	Random() uint64
	FS() FS
	Log() *slog.Logger
	// Fail stops the node, because going on could give a wrong answer. Callers
	// return at once and touch nothing more.
	Fail(error)
}

// FS is a node's data directory. Names are slash-separated and relative to it. A
// missing file gives an error that matches fs.ErrNotExist.
type FS interface {
	// Create makes or empties a file, and its parent directories. The directories
	// are durable at once; the file's name is after SyncDir.
	Create(name string) (File, error)
	// Open opens an existing file for reading and writing.
	Open(name string) (File, error)
	// OpenDirect is Open without the page cache. Offsets and lengths must be
	// multiples of BlockBytes, and buffers must come from AlignedBuffer.
	OpenDirect(name string) (File, error)
	Rename(from, to string) error
	// Remove deletes a file, or a directory with all in it. It may be missing.
	Remove(name string) error
	// List returns the sorted names in dir, and none if dir is missing.
	List(dir string) ([]string, error)
	// SyncDir makes the creations, renames and removals in dir durable.
	SyncDir(dir string) error
	// Space returns the disk's free and total bytes.
	Space() (free, total int64, err error)
}

// A File keeps, through a power cut, only what was written before its last Sync.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Truncate(size int64) error
	// Allocate grows the file to at least size with zeros, and reserves the disk
	// space, so that writes below size can't fail with ErrNoSpace.
	Allocate(size int64) error
	Sync() error
}
