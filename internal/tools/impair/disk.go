package impair

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

const blkio = "/sys/fs/cgroup/blkio"

// A Disk is an ext4 file system on a loop device of its own, so that slowing it slows nothing else.
type Disk struct {
	Image, Dir string
	// Device is MAJOR:MINOR while it is mounted.
	Device string
}

// NewDisk makes a sparse image of a size such as 4G, and mounts it, empty, at dir.
func NewDisk(image, dir, size string) (*Disk, error) {
	if err := run(`mkdir -p "$2"; truncate -s "$3" "$1"; mkfs.ext4 -q -m 0 -i 262144 "$1"`, image, dir, size); err != nil {
		return nil, err
	}
	d := &Disk{Image: image, Dir: dir}
	if err := d.Mount(); err != nil {
		return nil, err
	}
	return d, os.Remove(filepath.Join(dir, "lost+found"))
}

// Mount mounts the disk again.
func (d *Disk) Mount() (err error) {
	d.Device, err = shell(`mount -o loop "$1" "$2"; findmnt -n -r -o MAJ:MIN "$2"`, d.Image, d.Dir)
	return err
}

// Unmount does nothing if the disk is not mounted.
func (d *Disk) Unmount() error {
	if d.Device == "" {
		return nil
	}
	d.Device = ""
	return run(`umount "$1"`, d.Dir)
}

// A Unit is what a throttle counts.
type Unit string

// These are the kernel's names.
const (
	Bytes      Unit = "bps"
	Operations Unit = "iops"
)

// Throttle caps a process's reads of the disk, and its writes, at so many units a second until end
// is called. Writes that wait in the page cache are capped when the process syncs them.
func (d *Disk) Throttle(pid int, unit Unit, perSecond int) (end func() error, err error) {
	const limit = `for way in read write; do echo "$2 $4" > "$1/blkio.throttle.${way}_$3_device"; done`
	home, err := shell(`sed -n 's/^[0-9]*:blkio://p' /proc/$1/cgroup`, strconv.Itoa(pid))
	if err != nil {
		return nil, err
	}
	if home == "" {
		return nil, fmt.Errorf("a slow disk needs the blkio controller at %s", blkio)
	}
	group := blkio + home + "/leasemap-impair-" + strings.ReplaceAll(d.Device, ":", "-")
	end = func() error {
		return run(limit+`; for p in $(cat "$1/cgroup.procs"); do echo $p > "$1/../cgroup.procs"; done; rmdir "$1"`, group, d.Device, string(unit), "0")
	}
	return end, run(`mkdir -p "$1"; `+limit+`; echo $5 > "$1/cgroup.procs"`, group, d.Device, string(unit), strconv.Itoa(perSecond), strconv.Itoa(pid))
}
