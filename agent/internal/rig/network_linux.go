package rig

import (
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/leasemap/leasemap/agent/internal/netns"
)

// A Machine is a network namespace that a test made. It has no link to the outside.
type Machine struct {
	t    *testing.T
	name string
	// Path names the namespace.
	Path string
}

func newMachine(t *testing.T) *Machine {
	t.Helper()
	name := "leasemap-" + rand.Text()[:6]
	if out, err := exec.Command("ip", "netns", "add", name).CombinedOutput(); err != nil {
		Unsupported(t, fmt.Sprintf("can't make a network namespace: %s", out))
	}
	t.Cleanup(func() { Run(t, "ip", "netns", "delete", name) })
	return &Machine{t, name, "/run/netns/" + name}
}

// NewRouter returns a machine that forwards between its guests, and tracks their
// connections. It sends 10.96.0.1:80 to 10.0.0.9:8080, and hides 10.0.0.3 behind itself.
func NewRouter(t *testing.T) *Machine {
	t.Helper()
	if os.Geteuid() != 0 {
		Unsupported(t, "this test needs root, to make network namespaces")
	}
	Need(t, "ip", "nft")
	r := newMachine(t)
	if out, err := r.command("nft", `
		table inet test {
			chain forward { type filter hook forward priority 0; ct state new counter; }
			chain before { type nat hook prerouting priority -100; ip daddr 10.96.0.1 tcp dport 80 dnat ip to 10.0.0.9:8080; }
			chain after { type nat hook postrouting priority 100; ip saddr 10.0.0.3 masquerade; }
		}`).CombinedOutput(); err != nil {
		Unsupported(t, fmt.Sprintf("this kernel can't track connections: %s", out))
	}
	r.Set("ipv4/ip_forward", "1")
	r.Set("ipv6/conf/all/forwarding", "1")
	r.Set("ipv6/conf/default/accept_dad", "0")
	r.Run("ip link set lo up")
	return r
}

// Guest returns a new machine that has an address behind the router.
func (m *Machine) Guest(address string) *Machine {
	m.t.Helper()
	g, gateway, bits := newMachine(m.t), "10.0.0.254", "/32"
	if strings.Contains(address, ":") {
		gateway, bits = "fd00::fe", "/128"
	}
	g.Set("ipv6/conf/default/accept_dad", "0")
	m.Run("ip link add " + g.name + " type veth peer name eth0 netns " + g.name)
	g.Run("ip link set eth0 up")
	m.Run("ip link set " + g.name + " up")
	m.Run("ip address add " + gateway + bits + " dev " + g.name)
	m.Run("ip route add " + address + " dev " + g.name)
	g.Run("ip address add " + address + bits + " dev eth0")
	g.Run("ip route add default via " + gateway + " dev eth0 onlink")
	return g
}

// Unplug takes a guest's address away.
func (m *Machine) Unplug() { m.Run("ip link delete eth0") }

func (m *Machine) command(args ...string) *exec.Cmd {
	return exec.Command("ip", append([]string{"netns", "exec", m.name}, args...)...)
}

// Run runs a command line on the machine.
func (m *Machine) Run(line string) {
	m.t.Helper()
	cmd := m.command(strings.Fields(line)...)
	Run(m.t, cmd.Path, cmd.Args[1:]...)
}

// Set changes one of the namespace's own settings under /proc/sys/net.
func (m *Machine) Set(name, value string) {
	m.t.Helper()
	Check(m.t, netns.Do(m.Path, func() error { return os.WriteFile("/proc/sys/net/"+name, []byte(value), 0) }))
}

// Serve echoes on a TCP address until the test ends.
func (m *Machine) Serve(address string) {
	var l net.Listener
	Check(m.t, netns.Do(m.Path, func() (err error) {
		l, err = (&net.ListenConfig{KeepAlive: -1}).Listen(m.t.Context(), "tcp", address)
		return err
	}))
	m.t.Cleanup(func() { l.Close() })
	go func() {
		for {
			conn, err := l.Accept()
			if err != nil {
				return
			}
			go func() {
				defer conn.Close()
				_, _ = io.Copy(conn, conn)
			}()
		}
	}()
}

// Dial opens a TCP connection from the machine. It sends no keepalives.
func (m *Machine) Dial(to string) (conn net.Conn, err error) {
	err = netns.Do(m.Path, func() error {
		conn, err = (&net.Dialer{KeepAlive: -1, Timeout: patience}).Dial("tcp", to)
		return err
	})
	return conn, err
}

// Call makes so many short connections.
func (m *Machine) Call(to string, times int) {
	m.t.Helper()
	for range times {
		conn, err := m.Dial(to)
		Check(m.t, err)
		Check(m.t, conn.Close())
	}
}

// Echo sends a byte, and waits for it to come back.
func Echo(t *testing.T, conn net.Conn) {
	t.Helper()
	b := []byte{1}
	_, err := conn.Write(b)
	Check(t, err)
	_, err = io.ReadFull(conn, b)
	Check(t, err)
}
