package probe

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/mdlayher/netlink"
	"github.com/ti-mo/netfilter"
	"golang.org/x/sys/unix"

	"github.com/leasemap/leasemap/agent/internal/netns"
	"github.com/leasemap/leasemap/agent/internal/rig"
)

// bindQueue takes a machine's NFQUEUE 1, and judges none of its packets.
func bindQueue(t *testing.T, m *rig.Machine) {
	var conn *netlink.Conn
	const messageConfig, configCommand, configParameters, commandBind, copyHeaders = 2, 1, 2, 1, 1
	rig.Check(t, netns.Do(m.Path, func() (err error) {
		conn, err = netlink.Dial(unix.NETLINK_NETFILTER, nil)
		return err
	}))
	t.Cleanup(func() { conn.Close() })
	request, err := netfilter.MarshalNetlink(
		netfilter.Header{SubsystemID: netfilter.NFSubsysQueue, MessageType: messageConfig, ResourceID: 1, Flags: netlink.Request | netlink.Acknowledge},
		[]netfilter.Attribute{{Type: configCommand, Data: []byte{commandBind, 0, 0, 0}}, {Type: configParameters, Data: []byte{4: copyHeaders}}})
	rig.Check(t, err)
	_, err = conn.Execute(request)
	rig.Check(t, err)
}

func wantOneQueued(t *testing.T, m *rig.Machine) {
	t.Helper()
	rig.Eventually(t, func() error {
		return netns.Do(m.Path, func() error {
			var queue, listener, waiting int
			text, _ := os.ReadFile("/proc/thread-self/net/netfilter/nfnetlink_queue")
			_, err := fmt.Sscan(string(text), &queue, &listener, &waiting)
			return rig.Unless(waiting == 1, "%d packets wait: %v", waiting, err)
		})
	})
}

func TestPacketsWaitOnInAQueueWhileProbesComeAndGo(t *testing.T) {
	router, caller := pair(t)
	rig.Need(t, "iptables")
	router.Run("iptables -A FORWARD -p udp --dport 9000 -j NFQUEUE --queue-num 1")
	bindQueue(t, router)
	caller.Datagram("10.0.0.9:9000")
	wantOneQueued(t, router)

	killed, err := Open(configFor(router, DefaultBuffer))
	rig.Check(t, err)
	rig.Check(t, kill(killed))
	for range 2 {
		t.Run("the next", func(t *testing.T) {
			s := watch(t, router, DefaultBuffer)
			caller.Call("10.0.0.9:8080", 1)
			s.want(map[string]int{toCheckout: 1})
		})
	}
	wantOneQueued(t, router)
	if left := router.Nft("list ruleset"); strings.Contains(left, "log") || strings.Contains(left, "set ") {
		t.Errorf("it left more than its hooks:\n%s", left)
	}
}

// The probe never finds that queue empty.
func TestPacketsWaitOnInAQueueThatIsYoungerThanTheProbe(t *testing.T) {
	for _, killed := range []bool{false, true} {
		t.Run(fmt.Sprint("killed: ", killed), func(t *testing.T) {
			router, caller := pair(t)
			rig.Need(t, "iptables")
			router.Run("iptables -A FORWARD -p udp --dport 9000 -j NFQUEUE --queue-num 1")
			p, err := Open(configFor(router, DefaultBuffer))
			rig.Check(t, err)
			bindQueue(t, router)
			caller.Datagram("10.0.0.9:9000")
			if wantOneQueued(t, router); killed {
				p.closers = p.closers[:len(p.closers)-1]
			}
			rig.Check(t, p.Close())
			s := watch(t, router, DefaultBuffer)
			caller.Call("10.0.0.9:8080", 1)
			s.want(map[string]int{toCheckout: 1})
			wantOneQueued(t, router)
		})
	}
}
