package node

import (
	"sync"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/platform"
)

// hungAfter is far longer than a read waits in a busy disk's queue.
const hungAfter = 5 * time.Second

// waitingReads counts the reads that the disk has yet to answer, by when they began. Its time
// passes only as the node ticks, so a pause of the process is no hang.
type waitingReads struct {
	mu    sync.Mutex
	now   time.Duration
	began map[time.Duration]int
}

// tick lets a step of time pass, and returns how long the oldest read has hung, or 0.
func (w *waitingReads) tick(step time.Duration) (hung time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.now += step
	for at, reads := range w.began {
		if reads == 0 {
			delete(w.began, at)
		} else if w.now-at >= hungAfter {
			hung = max(hung, w.now-at)
		}
	}
	return hung
}

// A watchedFile's reads are counted while they wait.
type watchedFile struct {
	platform.File
	reads *waitingReads
}

// Unwrap is for package platform.
func (f watchedFile) Unwrap() platform.File { return f.File }

func (f watchedFile) ReadAt(p []byte, offset int64) (int, error) {
	w := f.reads
	w.mu.Lock()
	at := w.now
	w.began[at]++
	w.mu.Unlock()
	n, err := f.File.ReadAt(p, offset)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.began[at]--
	return n, err
}

func (d *watchedDisk) Open(name string) (platform.File, error) { return d.watch(d.FS.Open(name)) }

func (d *watchedDisk) OpenDirect(name string) (platform.File, error) {
	return d.watch(d.FS.OpenDirect(name))
}

func (d *watchedDisk) watch(f platform.File, err error) (platform.File, error) {
	if err != nil {
		return nil, err
	}
	return watchedFile{f, &d.reads}, nil
}
