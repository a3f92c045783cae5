package platform

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/gofrs/flock"
)

// lockName is the file in a data directory that its process keeps locked.
const lockName = "lock"

// A Machine is the real Env: goroutines, the system's clocks and a data directory
// that no other process is using.
type Machine struct {
	dir     osFS
	log     *slog.Logger
	lock    *flock.Flock
	started time.Time
	running sync.WaitGroup
	cpu     cpuWatch

	mu        sync.Mutex
	executors map[*goExecutor]struct{}
	closed    bool
}

// Open makes dir if need be, and locks it until Close or the end of the process.
func Open(dir string, log *slog.Logger) (*Machine, error) {
	if err := makeDir(filepath.Clean(dir)); err != nil {
		return nil, fmt.Errorf("make the data directory: %w", err)
	}
	lock := flock.New(filepath.Join(dir, lockName))
	locked, err := lock.TryLock()
	if err != nil {
		return nil, fmt.Errorf("lock the data directory %s: %w", dir, err)
	}
	if !locked {
		return nil, fmt.Errorf("the data directory %s is in use by another process: stop it, or choose another directory", dir)
	}
	shareOneCore()
	m := &Machine{dir: osFS(dir), log: log, lock: lock, started: time.Now(), executors: map[*goExecutor]struct{}{}}
	m.running.Go(m.watchCPU)
	return m, nil
}

func (m *Machine) isClosed() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.closed
}

// NewExecutor starts a goroutine, which ends when the executor or the machine is closed.
func (m *Machine) NewExecutor(name string) Executor {
	l := newGoExecutor()
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.closed {
		l.Close()
		return l
	}
	m.executors[l] = struct{}{}
	m.running.Go(func() {
		l.run(name)
		m.mu.Lock()
		defer m.mu.Unlock()
		delete(m.executors, l)
	})
	return l
}

// Now has no monotonic reading, so differences follow the wall clock's jumps, as
// they do in a simulation.
func (m *Machine) Now() time.Time { return time.Now().Round(0) }

// Uptime is the time since Open.
func (m *Machine) Uptime() time.Duration { return time.Since(m.started) }

// Random differs between processes, but is not meant for secrets.
func (m *Machine) Random() uint64 { return rand.Uint64() }

// FS returns the data directory.
func (m *Machine) FS() FS { return m.dir }

// Log returns the logger given to Open.
func (m *Machine) Log() *slog.Logger { return m.log }

// Fail logs err and ends the process with status 1.
func (m *Machine) Fail(err error) {
	m.log.Error("stopping, because going on could lose data or give a wrong answer", "error", err)
	os.Exit(1)
}

// Close closes every executor, waits for the functions that are running on them, and
// unlocks the directory. It must not be called from an executor.
func (m *Machine) Close() error {
	m.mu.Lock()
	m.closed = true
	for l := range m.executors {
		l.Close()
	}
	m.mu.Unlock()
	m.running.Wait()
	return m.lock.Unlock()
}
