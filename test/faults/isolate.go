package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// With -isolate the test runs in network, mount and process namespaces of its own, so that
// nothing that it makes outlives it. Each node gets a network namespace on a bridge, real
// credentials, and an ext4 disk on a loop device.

const (
	maxNodes  = 100
	diskSize  = "4G"
	insideEnv = "FAULTS_IN_NAMESPACES"
	blkio     = "/sys/fs/cgroup/blkio"
)

func host(index int) string { return fmt.Sprint("192.0.2.", 10+index) }

// enterNamespaces runs this program again inside new namespaces. It returns only there, or on failure.
func enterNamespaces() error {
	if os.Getenv(insideEnv) != "" {
		return nil
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	unshare, err := exec.LookPath("unshare")
	if err != nil {
		return err
	}
	args := append([]string{unshare, "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc", self}, os.Args[1:]...)
	return syscall.Exec(unshare, args, append(os.Environ(), insideEnv+"=1"))
}

func (c *cluster) makeNetwork() error {
	shell(`mkdir -p /run/netns; mount -t tmpfs none /run/netns; ip link set lo up
		ip link add bridge0 type bridge; ip addr add 192.0.2.1/24 dev bridge0; ip link set bridge0 up`)
	var hosts []string
	for i := range maxNodes {
		hosts = append(hosts, host(i))
	}
	credentials := filepath.Join(c.dir, "credentials")
	shell("%q credentials %q %s", c.binary, credentials, strings.Join(hosts, " "))
	c.ca, c.options.token = filepath.Join(credentials, "ca.pem"), "@"+filepath.Join(credentials, "admin.token")
	c.listen = func(i int) (string, string) { return host(i) + ":7400", host(i) + ":7500" }
	_, err := os.Stat(c.ca)
	return err
}

func (c *cluster) isolateNode(n *node) {
	shell(`ip netns add %[1]s; ip link add %[1]s type veth peer name eth0 netns %[1]s; ip link set %[1]s master bridge0 up
		ip -n %[1]s addr add %[2]s/24 dev eth0; ip -n %[1]s link set eth0 up; ip -n %[1]s link set lo up
		ip netns exec %[1]s nft 'add table ip cut; add chain ip cut in { type filter hook input priority 0; }'`, n.name, host(n.index))
	shell("truncate -s %s %[2]q; mkfs.ext4 -q -m 0 %[2]q", diskSize, n.image())
	n.mount()
	n.command = append([]string{"nsenter", "--net=/run/netns/" + n.name}, n.command...)
	n.command = append(n.command, "--credentials", filepath.Join(c.dir, "credentials", "hosts", host(n.index)))
}

func (n *node) image() string { return filepath.Join(n.dir, "disk.img") }

func (n *node) mount() {
	n.device = shell("mount -o loop %q %[2]q; findmnt -n -r -o MAJ:MIN %[2]q", n.image(), n.disk)
}

func (c *cluster) removeDisk(n *node) {
	if n.device != "" {
		shell("umount %q", n.disk)
		n.device = ""
	}
}

// deafen makes n drop all that the others send to it.
func deafen(n *node, others ...*node) {
	for _, other := range others {
		shell("ip netns exec %s nft add rule ip cut in ip saddr %s drop", n.name, host(other.index))
	}
}

func (c *cluster) heal() {
	for _, n := range c.nodes {
		shell("ip netns exec %s nft flush chain ip cut in", n.name)
	}
}

// throttle caps the writes of n's process to its own disk, until undo.
func (n *node) throttle(iops int) (undo func()) {
	group := filepath.Join(blkio, "leasemap-faults-"+strings.ReplaceAll(n.device, ":", "-"))
	shell("mkdir -p %[1]s; echo '%s %d' > %[1]s/blkio.throttle.write_iops_device; echo %[4]d > %[1]s/cgroup.procs", group, n.device, iops, n.process.Pid)
	return func() {
		shell(`echo '%[2]s 0' > %[1]s/blkio.throttle.write_iops_device
			for p in $(cat %[1]s/cgroup.procs); do echo $p > %[1]s/../cgroup.procs; done; rmdir %[1]s`, group, n.device)
	}
}

// cutPower makes n's own file system drop all that is not synced, and fail from now on.
func (n *node) cutPower() {
	const ext4Shutdown, noLogFlush = 0x8004587d, 2
	if shell("findmnt -n -r -o MAJ:MIN --mountpoint %q", n.disk) != n.device {
		panic("BUG: " + n.disk + " is not the node's own file system")
	}
	disk, err := os.Open(n.disk)
	must(err)
	defer disk.Close()
	n.exitExpected.Store(true)
	must(unix.IoctlSetPointerInt(int(disk.Fd()), ext4Shutdown, noLogFlush))
}

func (n *node) remount() {
	shell("umount %q", n.disk)
	n.mount()
}
