package probe

import (
	"bytes"
	"os"
	"strconv"
	"strings"

	"github.com/mdlayher/netlink"
	"github.com/ti-mo/netfilter"
	"golang.org/x/sys/unix"
)

// settings are those of the kernel's that bear on what the probe sees.
type settings struct {
	// entries is how many connections conntrack has.
	entries int
	// bridged4 and bridged6 say that every bridge shows its packets to the IP hooks.
	bridged4, bridged6 bool
	// tagged says that those with a VLAN tag are among them.
	tagged bool
	// ipvs says that IPVS has a virtual server, and flowtables that nftables has a flowtable.
	ipvs, flowtables bool
	// queued says that a program has an NFQUEUE, and holding that packets wait in one.
	queued, holding bool
}

// readSettings must run in the watched namespace. A setting that is missing reads as 0.
func readSettings() settings {
	read := func(name string) int {
		text, _ := os.ReadFile("/proc/sys/net/" + name)
		value, _ := strconv.Atoi(strings.TrimSpace(string(text)))
		return value
	}
	queues, _ := os.ReadFile("/proc/thread-self/net/netfilter/nfnetlink_queue")
	return settings{
		entries:  read("netfilter/nf_conntrack_count"),
		bridged4: read("bridge/bridge-nf-call-iptables") != 0, bridged6: read("bridge/bridge-nf-call-ip6tables") != 0,
		tagged: read("bridge/bridge-nf-filter-vlan-tagged") != 0,
		ipvs:   listsVirtualServer(head("/proc/thread-self/net/ip_vs")), flowtables: hasFlowtable(),
		queued: len(queues) > 0, holding: holdsPackets(string(queues)),
	}
}

// head returns the start of a file, which may list thousands of Services.
func head(path string) []byte {
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	text := make([]byte, 1024)
	n, _ := file.Read(text)
	return text[:n]
}

func listsVirtualServer(ipvs []byte) bool {
	const headings = 3
	return bytes.Count(ipvs, []byte("\n")) > headings
}

func hasFlowtable() bool {
	conn, err := netfilter.Dial(nil)
	if err != nil {
		return false
	}
	defer conn.Close()
	const getFlowtable = 23 // NFT_MSG_GETFLOWTABLE
	request, err := netfilter.MarshalNetlink(netfilter.Header{
		SubsystemID: netfilter.NFSubsysNFTables, MessageType: getFlowtable, Family: unix.NFPROTO_UNSPEC, Flags: netlink.Request | netlink.Dump,
	}, nil)
	if err != nil {
		return false
	}
	found, err := conn.Query(request)
	return err == nil && len(found) > 0
}
