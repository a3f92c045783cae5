package sim

import (
	"io/fs"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/platform"
)

const defaultCapacity = 1 << 40

// A Disk is a platform.FS in memory that can lose power, fill up, rot and fail. It
// is stricter than most real ones: a power cut keeps any subset of the unsynced
// sectors and directory changes, whatever their order.
type Disk struct {
	onPowerCut func()
	reads      int
	onStall    func(time.Duration)

	mu      sync.Mutex
	rand    *rand.Rand
	files   map[string]*inode // as programs see them
	durable map[string]*inode // as of each directory's last sync
	pending []change          // from durable to files, in order
	dirs    map[string]bool
	boot    int // handles from an earlier boot are dead
	faults
}

// A change gives names new files, or none, all at once.
type change struct {
	dir   string // whose sync makes it durable
	names map[string]*inode
}

func (c change) apply(files map[string]*inode) {
	for name, node := range c.names {
		if node == nil {
			delete(files, name)
		} else {
			files[name] = node
		}
	}
}

// NewDisk returns an empty disk.
func NewDisk() *Disk { return NewSeededDisk(0) }

// NewSeededDisk returns an empty disk whose power cuts follow seed.
func NewSeededDisk(seed uint64) *Disk {
	return &Disk{
		rand:  rand.New(rand.NewPCG(seed, 1)),
		files: map[string]*inode{}, durable: map[string]*inode{}, dirs: map[string]bool{".": true},
		faults: faults{capacity: defaultCapacity},
	}
}

func (d *Disk) record(dir string, names map[string]*inode) {
	c := change{dir, names}
	c.apply(d.files)
	d.pending = append(d.pending, c)
	d.makeParents(names)
}

func (d *Disk) makeParents(names map[string]*inode) {
	for name, node := range names {
		for dir := path.Dir(name); node != nil && !d.dirs[dir]; dir = path.Dir(dir) {
			d.dirs[dir] = true
		}
	}
}

// within returns what follows dir in name, if name is dir or is inside it.
func within(name, dir string) (string, bool) {
	if dir == "." {
		return "/" + name, true
	}
	rest, ok := strings.CutPrefix(name, dir)
	return rest, ok && (rest == "" || rest[0] == '/')
}

func missing(op, name string) error { return &fs.PathError{Op: op, Path: name, Err: fs.ErrNotExist} }

// Create implements platform.FS.
func (d *Disk) Create(name string) (platform.File, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.operate(); err != nil {
		return nil, err
	}
	name = path.Clean(name)
	if d.files[name] == nil {
		d.record(path.Dir(name), map[string]*inode{name: newInode()})
	}
	d.files[name].truncate(0)
	return &file{disk: d, node: d.files[name], boot: d.boot}, nil
}

// Open implements platform.FS.
func (d *Disk) Open(name string) (platform.File, error) { return d.open(name, false) }

// OpenDirect implements platform.FS. Its files refuse unaligned reads and writes.
func (d *Disk) OpenDirect(name string) (platform.File, error) { return d.open(name, true) }

func (d *Disk) open(name string, direct bool) (platform.File, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.off {
		return nil, ErrPowerCut
	}
	node := d.files[path.Clean(name)]
	if node == nil {
		return nil, missing("open", name)
	}
	return &file{disk: d, node: node, boot: d.boot, direct: direct}, nil
}

// Rename implements platform.FS.
func (d *Disk) Rename(from, to string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.operate(); err != nil {
		return err
	}
	from, to = path.Clean(from), path.Clean(to)
	if d.files[from] == nil && !d.dirs[from] {
		return missing("rename", from)
	}
	if d.dirs[to] {
		return &fs.PathError{Op: "rename", Path: to, Err: fs.ErrExist}
	}
	names := d.unlink(from)
	for name, node := range d.files {
		if rest, ok := within(name, from); ok {
			names[to+rest] = node
		}
	}
	d.record(path.Dir(to), names)
	return nil
}

// Remove implements platform.FS.
func (d *Disk) Remove(name string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.operate(); err != nil {
		return err
	}
	name = path.Clean(name)
	// A tree is removed a file at a time, so a power cut may leave any part of it.
	for _, gone := range slices.Sorted(maps.Keys(d.unlink(name))) {
		d.record(path.Dir(name), map[string]*inode{gone: nil})
	}
	return nil
}

// unlink forgets the directories at and under root, and returns the files there,
// each mapped to nil.
func (d *Disk) unlink(root string) map[string]*inode {
	maps.DeleteFunc(d.dirs, func(dir string, _ bool) bool {
		_, ok := within(dir, root)
		return ok && dir != "."
	})
	names := map[string]*inode{}
	for name := range d.files {
		if _, ok := within(name, root); ok {
			names[name] = nil
		}
	}
	return names
}

// List implements platform.FS.
func (d *Disk) List(dir string) ([]string, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.off {
		return nil, ErrPowerCut
	}
	dir = path.Clean(dir)
	var names []string
	for _, name := range slices.AppendSeq(slices.Collect(maps.Keys(d.files)), maps.Keys(d.dirs)) {
		if name != "." && path.Dir(name) == dir {
			names = append(names, path.Base(name))
		}
	}
	slices.Sort(names)
	return names, nil
}

// SyncDir implements platform.FS.
func (d *Disk) SyncDir(dir string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.startSync(); err != nil || d.ignoreSync {
		return err
	}
	dir = path.Clean(dir)
	if !d.dirs[dir] {
		return missing("sync", dir)
	}
	var rest []change
	for _, c := range d.pending {
		if c.dir != dir {
			rest = append(rest, c)
			continue
		}
		c.apply(d.durable)
		for _, earlier := range rest { // Overtaken, so a crash must not replay them.
			for name := range c.names {
				delete(earlier.names, name)
			}
		}
	}
	d.pending = rest
	return nil
}

// Space implements platform.FS.
func (d *Disk) Space() (free, total int64, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return max(0, d.capacity-d.used()), d.capacity, nil
}

func (d *Disk) used() (n int64) {
	for _, node := range d.files {
		n += node.size
	}
	return n
}
