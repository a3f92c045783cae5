package impair

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"syscall"
)

const (
	insideEnv = "IMPAIR_IN_NAMESPACES"
	subnet    = "192.0.2.0/24"
	mtu       = "9000" // As in a data centre. It also keeps a delay line's work small.
)

// Isolate runs this program again in network, mount and process namespaces of its own, so that
// nothing that it makes outlives it. It returns only there, with a bridge for hosts, or on failure.
func Isolate() error {
	if os.Getenv(insideEnv) != "" && os.Getpid() == 1 {
		return run(`mkdir -p /run/netns; mount -t tmpfs none /run/netns; ip link set lo up
			echo 1 > /proc/sys/net/ipv4/ip_forward; for f in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 > $f; done
			ip link add bridge0 mtu $1 type bridge; ip addr add 192.0.2.1/24 dev bridge0; ip link set bridge0 up`, mtu)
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

// A Host is a network namespace on the bridge.
type Host struct {
	name, address string
}

// Address gives the IP address of the host with an index, which is under 240.
func Address(index int) string { return fmt.Sprint("192.0.2.", 10+index) }

// NewHost makes a host. The program must have called Isolate.
func NewHost(index int) (*Host, error) {
	if os.Getenv(insideEnv) == "" || os.Getpid() != 1 {
		return nil, errors.New("hosts can be made only in a program that has isolated itself")
	}
	h := &Host{name: fmt.Sprint("host-", index), address: Address(index)}
	return h, run(`ip netns add $1; ip link add $1 mtu $3 type veth peer name eth0 mtu $3 netns $1; ip link set $1 master bridge0 up
		ip netns exec $1 sh -c 'for f in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 > $f; done'
		ip -n $1 addr add $2/24 dev eth0 metric 100; ip -n $1 link set eth0 up; ip -n $1 link set lo up
		ip netns exec $1 nft 'add table ip cut; add chain ip cut in { type filter hook input priority 0; }'`, h.name, h.address, mtu)
}

// Wrap gives a command that replaces itself with its arguments, run on the host.
func (h *Host) Wrap() []string { return []string{"nsenter", "--net=/run/netns/" + h.name} }

// Ignore makes the host drop all that another sends to it, until Heal.
func (h *Host) Ignore(other *Host) error {
	return run(`ip netns exec $1 nft add rule ip cut in ip saddr $2 drop`, h.name, other.address)
}

// Lose makes the host drop so many percent of the packets that come to it, until Heal.
func (h *Host) Lose(percent int) error {
	return run(`ip netns exec $1 nft add rule ip cut in numgen random mod 100 '<' $2 drop`, h.name, strconv.Itoa(percent))
}

// StallLinks drops all that hosts send to each other, from one instant until end is called.
// They still reach this program.
func StallLinks() (end func() error, err error) {
	const isolate = `ip -brief link show master bridge0 | sed "s/@.*/ type bridge_slave isolated $1/; s/^/link set /" | ip -batch -`
	return func() error { return run(isolate, "off") }, run(isolate, "on")
}

// Heal makes the host take every packet again.
func (h *Host) Heal() error { return run(`ip netns exec $1 nft flush chain ip cut in`, h.name) }
