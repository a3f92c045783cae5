package sim

import (
	"errors"
	"maps"
	"path"
	"slices"
	"time"
)

// ErrPowerCut is what a disk without power returns, and files opened before a cut.
var ErrPowerCut = errors.New("the power was cut")

// faults are what is wrong with a disk.
type faults struct {
	capacity   int64
	syncDelay  time.Duration
	syncErr    error
	ignoreSync bool
	fuse       int // operations until the power is cut; 0 for never
	off        bool
}

func (d *Disk) locked(f func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	f()
}

// SetCapacity changes the disk's size. At or below Used, it is full; 0 restores
// the default, 1 TiB.
func (d *Disk) SetCapacity(bytes int64) {
	if bytes == 0 {
		bytes = defaultCapacity
	}
	d.locked(func() { d.capacity = bytes })
}

// Used is the total size of the files.
func (d *Disk) Used() (n int64) {
	d.locked(func() { n = d.used() })
	return n
}

// SetSyncDelay makes each sync hold up its executor for that long, on a node's disk.
func (d *Disk) SetSyncDelay(delay time.Duration) { d.locked(func() { d.syncDelay = delay }) }

// FailSyncs makes syncs return err, or work again if it is nil. As on Linux, what
// a failed sync covered stays readable, but later syncs don't save it.
func (d *Disk) FailSyncs(err error) { d.locked(func() { d.syncErr = err }) }

// IgnoreSyncs makes syncs succeed without saving anything. It is for proving that
// a test notices lost data.
func (d *Disk) IgnoreSyncs(ignore bool) { d.locked(func() { d.ignoreSync = ignore }) }

// CrashAfter lets n more changes or syncs work, and cuts the power at the next. That
// ends the node's process. The disk stays off until PowerOn, or the node's Boot.
func (d *Disk) CrashAfter(n int) { d.locked(func() { d.fuse = n + 1 }) }

// PowerOn ends a cut made by CrashAfter.
func (d *Disk) PowerOn() { d.locked(func() { d.off = false }) }

// Crash loses a seeded share of what is unsynced, and invalidates open files. It
// cancels CrashAfter.
func (d *Disk) Crash() { d.locked(d.crash) }

func (d *Disk) crash() {
	share := []float64{0, 0.5, 0.9, 1}[d.rand.IntN(4)]
	keep := func() bool { return d.rand.Float64() < share }
	for _, c := range d.pending {
		if keep() {
			c.apply(d.durable)
		}
	}
	d.pending, d.fuse = nil, 0
	d.boot++
	seen := map[*inode]bool{}
	for _, name := range slices.Sorted(maps.Keys(d.durable)) {
		node := d.durable[name]
		if seen[node] { // Half of a chain of renames survived: the names part ways.
			d.durable[name] = node.clone()
		} else {
			node.crash(keep)
		}
		seen[node] = true
	}
	d.files = maps.Clone(d.durable)
	d.makeParents(d.files)
}

// operate counts a change, and fails if the power is off or goes now.
func (d *Disk) operate() error {
	if d.fuse == 1 {
		d.crash()
		d.off = true
		if d.onPowerCut != nil {
			d.onPowerCut()
		}
	}
	if d.off {
		return ErrPowerCut
	}
	d.fuse = max(0, d.fuse-1)
	if d.onStall != nil {
		d.onStall(0)
	}
	return nil
}

func (d *Disk) startSync() error {
	if err := d.operate(); err != nil {
		return err
	}
	if d.onStall != nil {
		d.onStall(d.syncDelay)
	}
	return d.syncErr
}

// Clone returns a faultless disk with the files as they are now, all synced: a
// backup, which is an old disk when it is put back later.
func (d *Disk) Clone() *Disk {
	d.mu.Lock()
	defer d.mu.Unlock()
	c := NewSeededDisk(d.rand.Uint64())
	for name, node := range d.files {
		c.files[name] = node.clone()
	}
	c.durable, c.dirs = maps.Clone(c.files), maps.Clone(d.dirs)
	return c
}

// Files returns the sorted names of all files, in every directory.
func (d *Disk) Files() (names []string) {
	d.locked(func() { names = slices.Sorted(maps.Keys(d.files)) })
	return names
}

// Corrupt flips a bit of a file for good, and reports whether there was one. The
// offset wraps around at the end of what has been written, so any number will do.
func (d *Disk) Corrupt(name string, offset uint64) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	node := d.files[path.Clean(name)]
	if node == nil || len(node.data) == 0 {
		return false
	}
	node.data[offset%uint64(len(node.data))] ^= 1 << d.rand.IntN(8)
	return true
}

// FailReads makes every read of a file that takes in an offset fail, as a bad sector does.
func (d *Disk) FailReads(name string, offset int64) {
	d.locked(func() {
		node := d.files[path.Clean(name)]
		node.unreadable = append(node.unreadable, offset)
	})
}

// Reads returns how many reads of files there have been.
func (d *Disk) Reads() (n int) {
	d.locked(func() { n = d.reads })
	return n
}
