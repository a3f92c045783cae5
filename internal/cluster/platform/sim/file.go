package sim

import (
	"io"
	"io/fs"
	"maps"
	"slices"

	"github.com/leasemap/leasemap/internal/cluster/platform"
)

// sectorBytes is what a power cut keeps or loses as a whole.
const sectorBytes = 512

// An inode is a file's content, with what is needed to undo its unsynced writes.
type inode struct {
	data       []byte // zeros follow, up to size
	size       int64
	syncedSize int64
	// These map a sector's offset to what the disk holds there. A sync saves the
	// dirty ones. Doomed ones were in a failed sync, and need a new write first.
	dirty, doomed map[int64][]byte
	unreadable    []int64 // Offsets at which the disk has failed.
}

func newInode() *inode { return &inode{dirty: map[int64][]byte{}, doomed: map[int64][]byte{}} }

func (n *inode) clone() *inode {
	c := newInode()
	c.data, c.size, c.syncedSize = slices.Clone(n.data), n.size, n.size
	return c
}

// span returns the part of data in a range, which is shorter where zeros follow.
func (n *inode) span(from, to int64) []byte {
	written := int64(len(n.data))
	return n.data[min(from, written):min(to, written)]
}

// touch remembers the sectors of a range that is about to change.
func (n *inode) touch(from, to int64) {
	for at := from - from%sectorBytes; at < to; at += sectorBytes {
		if old, ok := n.doomed[at]; ok {
			n.dirty[at] = old
			delete(n.doomed, at)
		} else if _, ok := n.dirty[at]; !ok {
			n.dirty[at] = append([]byte(nil), n.span(at, at+sectorBytes)...)
		}
	}
}

func (n *inode) put(p []byte, at int64) {
	if grow := at + int64(len(p)) - int64(len(n.data)); grow > 0 {
		n.data = append(n.data, make([]byte, grow)...)
	}
	copy(n.data[at:], p)
}

func (n *inode) truncate(size int64) {
	n.touch(size, int64(len(n.data)))
	n.data, n.size = n.span(0, size), size
}

func (n *inode) crash(keep func() bool) {
	for _, at := range slices.Sorted(maps.Keys(n.dirty)) {
		if !keep() {
			n.doomed[at] = n.dirty[at]
		}
	}
	for at, old := range n.doomed {
		clear(n.span(at, at+sectorBytes))
		n.put(old, at)
	}
	if !keep() {
		n.size = n.syncedSize
	}
	n.data, n.syncedSize = n.span(0, n.size), n.size
	clear(n.dirty)
	clear(n.doomed)
}

// A file is an open inode.
type file struct {
	disk   *Disk
	node   *inode
	boot   int
	direct bool
	closed bool
}

// use runs op with the disk locked, if the file is still good.
func (f *file) use(op func() error) error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if f.closed {
		return fs.ErrClosed
	}
	if f.boot != f.disk.boot {
		return ErrPowerCut
	}
	return op()
}

// change is use for an operation that leaves the file at least size long.
func (f *file) change(size int64, op func()) error {
	return f.use(func() error {
		if err := f.disk.operate(); err != nil {
			return err
		}
		if grow := size - f.node.size; grow > 0 && f.disk.used()+grow > f.disk.capacity {
			return platform.ErrNoSpace
		}
		f.node.size = max(f.node.size, size)
		op()
		return nil
	})
}

func (f *file) misplaced(p []byte, at int64) bool {
	return at < 0 || f.direct && (at|int64(len(p)))%platform.BlockBytes != 0
}

func (f *file) ReadAt(p []byte, at int64) (n int, err error) {
	if f.misplaced(p, at) {
		return 0, fs.ErrInvalid
	}
	err = f.use(func() error {
		f.disk.reads++
		if slices.ContainsFunc(f.node.unreadable, func(bad int64) bool { return at <= bad && bad < at+int64(len(p)) }) {
			return platform.ErrDamaged
		}
		n = int(max(0, min(int64(len(p)), f.node.size-at)))
		clear(p[copy(p, f.node.span(at, at+int64(n))):n])
		if n < len(p) {
			return io.EOF
		}
		return nil
	})
	return n, err
}

func (f *file) WriteAt(p []byte, at int64) (n int, err error) {
	if f.misplaced(p, at) {
		return 0, fs.ErrInvalid
	}
	end := at + int64(len(p))
	err = f.change(end, func() {
		f.node.touch(at, end)
		f.node.put(p, at)
		n = len(p)
	})
	return n, err
}

func (f *file) Truncate(size int64) error { return f.change(size, func() { f.node.truncate(size) }) }
func (f *file) Allocate(size int64) error { return f.change(size, func() {}) }

func (f *file) Size() (size int64, err error) {
	err = f.use(func() error {
		size = f.node.size
		return nil
	})
	return size, err
}

func (f *file) Sync() error {
	return f.use(func() error {
		err := f.disk.startSync()
		if f.disk.ignoreSync {
			return err
		}
		if err == nil {
			f.node.syncedSize = f.node.size
		} else {
			maps.Copy(f.node.doomed, f.node.dirty)
		}
		clear(f.node.dirty)
		return err
	})
}

func (f *file) Close() error {
	f.disk.locked(func() { f.closed = true })
	return nil
}
