package probe

import (
	"os"
	"strconv"
	"strings"
)

// settings are those of the kernel's that bear on what the probe sees.
type settings struct {
	// entries is how many connections conntrack has, and maxEntries how many it can.
	entries, maxEntries int
	// bridged4 and bridged6 say that every bridge shows its packets to conntrack.
	bridged4, bridged6 bool
}

// readSettings must run in the watched namespace. A setting that is missing reads as 0.
func readSettings() settings {
	read := func(name string) int {
		text, _ := os.ReadFile("/proc/sys/net/" + name)
		value, _ := strconv.Atoi(strings.TrimSpace(string(text)))
		return value
	}
	return settings{
		entries: read("netfilter/nf_conntrack_count"), maxEntries: read("netfilter/nf_conntrack_max"),
		bridged4: read("bridge/bridge-nf-call-iptables") != 0, bridged6: read("bridge/bridge-nf-call-ip6tables") != 0,
	}
}
