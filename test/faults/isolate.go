package main

import (
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/leasemap/leasemap/internal/tools/impair"
)

// With -isolate the test runs in network, mount and process namespaces of its own, so that
// nothing that it makes outlives it. Each node gets a network namespace on a bridge, real
// credentials, and an ext4 disk on a loop device.

const (
	maxNodes = 100
	diskSize = "4G"
)

func (c *cluster) makeCredentials() error {
	var hosts []string
	for i := range maxNodes {
		hosts = append(hosts, impair.Address(i))
	}
	credentials := filepath.Join(c.dir, "credentials")
	shell("%q credentials %q %s", c.binary, credentials, strings.Join(hosts, " "))
	c.ca, c.options.token = filepath.Join(credentials, "ca.pem"), "@"+filepath.Join(credentials, "admin.token")
	c.listen = func(i int) (string, string) { return impair.Address(i) + ":7400", impair.Address(i) + ":7500" }
	_, err := os.Stat(c.ca)
	return err
}

func (c *cluster) isolateNode(n *node) {
	var err error
	n.host, err = impair.NewHost(n.index)
	must(err)
	n.device, err = impair.NewDisk(filepath.Join(n.dir, "disk.img"), n.disk, diskSize)
	must(err)
	n.command = append(n.host.Wrap(), n.command...)
	n.command = append(n.command, "--credentials", filepath.Join(c.dir, "credentials", "hosts", impair.Address(n.index)))
}

func (c *cluster) removeDisk(n *node) {
	if n.device != nil {
		must(n.device.Unmount())
	}
}

// deafen makes n drop all that the others send to it.
func deafen(n *node, others ...*node) {
	for _, other := range others {
		must(n.host.Ignore(other.host))
	}
}

func (c *cluster) heal() {
	for _, n := range c.nodes {
		must(n.host.Heal())
	}
}

// cutPower makes n's own file system drop all that is not synced, and fail from now on.
func (n *node) cutPower() {
	const ext4Shutdown, noLogFlush = 0x8004587d, 2
	if shell("findmnt -n -r -o MAJ:MIN --mountpoint %q", n.disk) != n.device.Device {
		panic("BUG: " + n.disk + " is not the node's own file system")
	}
	disk, err := os.Open(n.disk)
	must(err)
	defer disk.Close()
	n.exitExpected.Store(true)
	must(unix.IoctlSetPointerInt(int(disk.Fd()), ext4Shutdown, noLogFlush))
}

func (n *node) remount() {
	must(n.device.Unmount())
	must(n.device.Mount())
}
