package rig

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ti-mo/conntrack"

	"github.com/leasemap/leasemap/agent/internal/netns"
)

// A Machine is a network namespace that a test made. It has no link to the outside.
type Machine struct {
	t    testing.TB
	name string
	// Path names the namespace.
	Path    string
	bridges int
}

// NewMachine returns a machine with no link and no rule, and the kernel's default settings,
// but that it forwards.
func NewMachine(t testing.TB) *Machine {
	t.Helper()
	if os.Geteuid() != 0 {
		Unsupported(t, "this test needs root, to make network namespaces")
	}
	Need(t, "ip", "nft")
	name := "leasemap-" + rand.Text()[:6]
	if out, err := exec.Command("ip", "netns", "add", name).CombinedOutput(); err != nil {
		Unsupported(t, fmt.Sprintf("can't make a network namespace: %s", out))
	}
	t.Cleanup(func() { Run(t, "ip", "netns", "delete", name) })
	m := &Machine{t: t, name: name, Path: "/run/netns/" + name}
	m.Set("ipv4/ip_forward", "1")
	m.Set("ipv6/conf/all/forwarding", "1")
	m.Set("ipv6/conf/default/accept_dad", "0")
	m.Run("ip link set lo up")
	return m
}

// Track turns conntrack on, as a firewall would.
func (m *Machine) Track() {
	m.Nft(`table inet tracking { chain forward { type filter hook forward priority 0; ct state new counter; }; }`)
}

// Entries returns how many connections conntrack has.
func (m *Machine) Entries() (entries int) {
	m.t.Helper()
	Check(m.t, netns.Do(m.Path, func() error {
		text, err := os.ReadFile("/proc/sys/net/netfilter/nf_conntrack_count")
		if err == nil {
			_, err = fmt.Sscan(string(text), &entries)
		}
		return err
	}))
	return entries
}

// NeedKernel skips a test unless Linux has this version or a later one.
func NeedKernel(t testing.TB, major, minor int, purpose string) {
	t.Helper()
	var have [2]int
	release, _ := os.ReadFile("/proc/sys/kernel/osrelease")
	if _, err := fmt.Sscanf(string(release), "%d.%d", &have[0], &have[1]); err != nil || slices.Compare(have[:], []int{major, minor}) < 0 {
		t.Skipf("this test needs Linux %d.%d, %s", major, minor, purpose)
	}
}

// NewRouter returns a machine that forwards between its guests, and tracks their
// connections. It sends 10.96.0.1:80 to 10.0.0.9:8080, and hides 10.0.0.3 behind itself.
func NewRouter(t testing.TB) *Machine {
	t.Helper()
	r := NewMachine(t)
	r.Nft(`
		table inet test {
			chain forward { type filter hook forward priority 0; ct state new counter; }
			chain before { type nat hook prerouting priority -100; ip daddr 10.96.0.1 tcp dport 80 dnat ip to 10.0.0.9:8080; }
			chain after { type nat hook postrouting priority 100; ip saddr 10.0.0.3 masquerade; }
		}`)
	return r
}

// Nft runs an nftables script on the machine, and returns what it printed.
func (m *Machine) Nft(script string) string {
	m.t.Helper()
	out, err := m.command("nft", script).CombinedOutput()
	if err != nil {
		Unsupported(m.t, fmt.Sprintf("this kernel refuses the test's rules: %s", out))
	}
	return string(out)
}

// A Bridge is one of a machine's.
type Bridge struct {
	machine *Machine
	name    string
	// address is the machine's own on the bridge, with the length of the bridge's range.
	address netip.Prefix
}

// Bridge gives the machine a bridge with an address, such as 10.244.1.1/24.
func (m *Machine) Bridge(address string) Bridge {
	m.t.Helper()
	// Without an address of its own, a bridge would change it as ports come and go.
	name := fmt.Sprint("br", m.bridges)
	m.bridges++
	m.Run("ip link add " + name + " address 02:00:00:00:00:01 up type bridge")
	m.addAddress(address, name)
	return Bridge{m, name, netip.MustParsePrefix(address)}
}

// Join returns a new machine that has an address on the bridge, and the bridge for its gateway.
func (b Bridge) Join(address string) *Machine {
	b.machine.t.Helper()
	g := b.machine.plug()
	b.machine.Run("ip link set " + g.name + " master " + b.name)
	g.addAddress(fmt.Sprintf("%s/%d", address, b.address.Bits()), "eth0")
	g.Run("ip route add default via " + b.address.Addr().String())
	return g
}

// addAddress gives a link an address that can be bound at once.
// Without nodad, an IPv6 address is tentative until a kernel worker has run, even where accept_dad is 0.
func (m *Machine) addAddress(prefix, link string) {
	m.t.Helper()
	line := "ip address add " + prefix + " dev " + link
	if strings.Contains(prefix, ":") {
		line += " nodad"
	}
	m.Run(line)
}

// plug returns a new machine whose eth0 leads to this one.
func (m *Machine) plug() *Machine {
	g := NewMachine(m.t)
	m.Run("ip link add " + g.name + " up type veth peer name eth0 netns " + g.name)
	g.Run("ip link set eth0 up")
	return g
}

// Guest returns a new machine that has an address behind the router.
func (m *Machine) Guest(address string) *Machine {
	m.t.Helper()
	g, gateway, bits := m.plug(), "10.0.0.254", "/32"
	if strings.Contains(address, ":") {
		gateway, bits = "fd00::fe", "/128"
	}
	m.addAddress(gateway+bits, g.name)
	m.Run("ip route add " + address + " dev " + g.name)
	g.addAddress(address+bits, "eth0")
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

// Start starts a program on the machine, as the function Start does.
func (m *Machine) Start(args ...string) *Process {
	cmd := m.command(args...)
	return Start(m.t, cmd.Path, cmd.Args[1:]...)
}

// Set changes one of the namespace's own settings under /proc/sys/net.
func (m *Machine) Set(name, value string) {
	m.t.Helper()
	Check(m.t, netns.Do(m.Path, func() error { return os.WriteFile("/proc/sys/net/"+name, []byte(value), 0) }))
}

// Serve echoes on a TCP address until the test ends.
func (m *Machine) Serve(address string) { m.serve(address, net.KeepAliveConfig{}) }

// ServeWithKeepalives is Serve with a keepalive each second, for as long as a test lasts.
func (m *Machine) ServeWithKeepalives(address string) {
	m.serve(address, net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 127})
}

func (m *Machine) serve(address string, keepalives net.KeepAliveConfig) {
	m.accept(address, keepalives, func(conn net.Conn) { _, _ = io.Copy(conn, conn) })
}

// Relay passes connections to loopback addresses of the machine on to the test's own.
func (m *Machine) Relay(addresses ...string) {
	for _, address := range addresses {
		m.Forward(address, address)
	}
}

// Forward passes connections to an address of the machine on to one of the test's own.
func (m *Machine) Forward(address, to string) {
	m.accept(address, net.KeepAliveConfig{}, func(inside net.Conn) {
		outside, err := net.Dial("tcp", to)
		if err != nil {
			return
		}
		go func() {
			defer outside.Close()
			_, _ = io.Copy(outside, inside)
		}()
		_, _ = io.Copy(inside, outside)
	})
}

func (m *Machine) accept(address string, keepalives net.KeepAliveConfig, handle func(net.Conn)) {
	var l net.Listener
	Check(m.t, netns.Do(m.Path, func() (err error) {
		l, err = (&net.ListenConfig{KeepAlive: -1, KeepAliveConfig: keepalives}).Listen(m.t.Context(), "tcp", address)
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
				handle(conn)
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

// Datagram sends one UDP datagram from a new port.
func (m *Machine) Datagram(to string) net.Conn { return m.send(to, []byte{1}) }

// Query sends the header of a DNS query from a new port.
func (m *Machine) Query(to string) net.Conn { return m.send(to, make([]byte, 12)) }

func (m *Machine) send(to string, datagram []byte) net.Conn {
	m.t.Helper()
	var conn net.Conn
	Check(m.t, netns.Do(m.Path, func() (err error) {
		conn, err = net.Dial("udp", to)
		return err
	}))
	m.t.Cleanup(func() { conn.Close() })
	// That is how a machine's own firewall refuses.
	if _, err := conn.Write(datagram); !errors.Is(err, os.ErrPermission) {
		Check(m.t, err)
	}
	return conn
}

// Flood returns a function that sends one datagram on each of so many connections to an IPv4 address.
func (m *Machine) Flood(to string, connections int) func() {
	const ports = 50_000
	ip, sockets := netip.MustParseAddr(to), make([]*net.UDPConn, 1+connections/ports)
	for i := range sockets {
		Check(m.t, netns.Do(m.Path, func() (err error) {
			sockets[i], err = net.ListenUDP("udp4", nil)
			return err
		}))
		m.t.Cleanup(func() { sockets[i].Close() })
	}
	return func() {
		for i := range connections {
			_, err := sockets[i/ports].WriteToUDPAddrPort([]byte{1}, netip.AddrPortFrom(ip, uint16(1+i%ports)))
			Check(m.t, err)
		}
	}
}

// Sink takes datagrams on an address until the test ends, and answers none.
func (m *Machine) Sink(address string) (conn net.PacketConn) {
	m.t.Helper()
	Check(m.t, netns.Do(m.Path, func() (err error) {
		conn, err = net.ListenPacket("udp", address)
		return err
	}))
	m.t.Cleanup(func() { conn.Close() })
	return conn
}

// ServeUDP echoes datagrams until the test ends.
func (m *Machine) ServeUDP(address string) {
	conn := m.Sink(address)
	go func() {
		for buffer := make([]byte, 1<<16); ; {
			n, from, err := conn.ReadFrom(buffer)
			if err != nil {
				return
			}
			_, _ = conn.WriteTo(buffer[:n], from)
		}
	}()
}

// FlushConntrack deletes the entries of the machine's own namespace.
func (m *Machine) FlushConntrack() {
	m.t.Helper()
	Check(m.t, netns.Do(m.Path, func() error {
		table, err := conntrack.Dial(nil)
		if err != nil {
			return err
		}
		defer table.Close()
		return table.Flush()
	}))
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
func Echo(t testing.TB, conn net.Conn) {
	t.Helper()
	b := []byte{1}
	_, err := conn.Write(b)
	Check(t, err)
	_, err = io.ReadFull(conn, b)
	Check(t, err)
}
