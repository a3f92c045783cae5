package node

import (
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/platform"
)

const (
	// trialDir holds empty files for a moment. A trial makes trialFiles of them, so that a disk with a few inodes left fails it.
	trialDir   = "disk-trial" + platform.TempSuffix
	trialFiles = 16
	trialEvery = time.Second
)

// A watchedDisk knows whether it can create files, which its free space does not show, and whether its reads hang.
//
// Invariant: from a failure to create any file, it is tried until a trial passes. A sound disk is never tried.
type watchedDisk struct {
	platform.FS
	executor platform.Executor
	suspect  atomic.Bool
	fault    atomic.Value // The string that unwritable returns.
	reads    waitingReads
}

func newWatchedDisk(fsys platform.FS, executor platform.Executor) *watchedDisk {
	return &watchedDisk{FS: fsys, executor: executor, reads: waitingReads{began: map[time.Duration]int{}}}
}

// A watchedEnv is a machine whose disk is watched.
type watchedEnv struct {
	platform.Env
	disk *watchedDisk
}

func (e watchedEnv) FS() platform.FS { return e.disk }

func (d *watchedDisk) Create(name string) (platform.File, error) {
	f, err := d.FS.Create(name)
	if err != nil && !d.suspect.Swap(true) {
		d.executor.Do(d.try)
	}
	return d.watch(f, err)
}

// unwritable says why the last trial failed, or is "".
func (d *watchedDisk) unwritable() string {
	fault, _ := d.fault.Load().(string)
	return fault
}

func (d *watchedDisk) try() {
	defer func() { _ = d.Remove(trialDir) }() // What stays is empty, and the next start removes it.
	for i := range trialFiles {
		f, err := d.FS.Create(fmt.Sprint(trialDir, "/", i))
		if named, ok := errors.AsType[*fs.PathError](err); ok {
			err = named.Err // The roster records each change of the text.
		}
		if err != nil {
			d.fault.Store(err.Error())
			d.executor.After(trialEvery, d.try)
			return
		}
		f.Close()
	}
	d.fault.Store("")
	d.suspect.Store(false)
}
