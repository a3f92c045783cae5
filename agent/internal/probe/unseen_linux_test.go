package probe

import (
	"fmt"
	"net"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/leasemap/leasemap/agent/internal/netns"
	"github.com/leasemap/leasemap/agent/internal/rig"
)

// sendTagged sends a datagram on VLAN 5, for which the kernel needs no module.
func sendTagged(t *testing.T, from *rig.Machine, to []byte) {
	frame := slices.Concat(to, []byte{2, 0, 0, 0, 0, 7, 0x81, 0, 0, 5, 8, 0},
		[]byte{0x45, 0, 0, 28, 0, 0, 0, 0, 64, protoUDP, 0x66, 0xb8, 10, 5, 0, 7, 10, 5, 0, 9}, []byte{0x9c, 0x40, 2, 2, 0, 8, 0, 0})
	rig.Check(t, netns.Do(from.Path, func() error {
		link, err := net.InterfaceByName("eth0")
		if err != nil {
			return err
		}
		fd, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return err
		}
		defer unix.Close(fd)
		return unix.Sendto(fd, frame, 0, &unix.SockaddrLinklayer{Ifindex: link.Index})
	}))
}

func TestTaggedFramesThatSkipTheIPHooksAreNamed(t *testing.T) {
	for name, c := range map[string]struct {
		setting, want string
		to            []byte
	}{
		"skipped":   {"0", "bridge-nf-filter-vlan-tagged=1", []byte{2, 0, 0, 0, 0, 9}},
		"shown":     {"1", "", []byte{2, 0, 0, 0, 0, 9}},
		"broadcast": {"0", "", slices.Repeat([]byte{0xff}, 6)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := rig.NewMachine(t)
			m.Track()
			m.Set("bridge/bridge-nf-call-iptables", "1")
			m.Set("bridge/bridge-nf-filter-vlan-tagged", c.setting)
			bridge := m.Bridge("10.0.0.1/24")
			bridge.Join("10.0.0.9").Serve("10.0.0.9:8080")
			caller := bridge.Join("10.0.0.7")
			s := watch(t, m, DefaultBuffer)
			caller.Call("10.0.0.9:8080", 1)
			sendTagged(t, caller, c.to)
			s.take()
			s.awaitBlind(c.want)
		})
	}
}

func TestGuestsTunnelIsNamedWhateverLinksItsHostHas(t *testing.T) {
	for _, link := range []string{"card up master br0 type vxlan id 1 dstport 4789", "own up type vxlan id 1 dstport 8472"} {
		t.Run(link, func(t *testing.T) {
			t.Parallel()
			m := rig.NewMachine(t)
			m.Track()
			m.Set("bridge/bridge-nf-call-iptables", "1")
			bridge := m.Bridge("10.0.0.1/24")
			m.Run("ip link add " + link)
			guests := []*rig.Machine{bridge.Join("10.0.0.7"), bridge.Join("10.0.0.8")}
			for i, g := range guests {
				g.Run(fmt.Sprintf("ip link add overlay up type vxlan id 7 dstport 8472 remote 10.0.0.%d", 8-i))
				g.Run(fmt.Sprintf("ip address add 10.7.0.%d/24 dev overlay", 7+i))
			}
			guests[1].Serve("10.7.0.8:8080")
			s := watch(t, m, DefaultBuffer)
			guests[0].Call("10.7.0.8:8080", 1)
			s.awaitBlind("tunnel on UDP port 8472")
		})
	}
}

// The server's machine is in --probed, and has no probe that could name the client.
func TestClientOnTheLowerPortOfAConnectionJoinedMidwayStaysAPossibleCaller(t *testing.T) {
	t.Parallel()
	router := rig.NewRouter(t)
	router.Guest("10.0.0.9").Serve("10.0.0.9:50051")
	router.Run("ip route replace default via 10.0.0.9") // So it is another machine.
	caller := router.Guest("10.0.0.7")
	caller.Set("ipv4/ip_local_port_range", "10240 30000")
	conn, err := caller.Dial("10.0.0.9:50051")
	rig.Check(t, err)
	defer conn.Close()
	router.FlushConntrack()
	cfg := configFor(router, DefaultBuffer)
	cfg.Fleet.Probed = prefixes("10.0.0.0/8")
	p, err := Open(cfg)
	rig.Check(t, err)
	s := run(t, p)
	rig.Echo(t, conn)
	s.take()
	s.wantWitnesses("10.0.0.7 -- 10.0.0.9")
}
