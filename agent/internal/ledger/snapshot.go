// Package ledger turns successive snapshots of who holds which address into lease
// events. It claims only the time for which a workload surely held an address, and
// remembers its claims across restarts so that it can end them.
package ledger

import (
	"fmt"
	"net/netip"
	"strconv"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
)

// A Snapshot is a fleet as its scheduler describes it.
type Snapshot struct {
	// Known is a time up to which every change is surely included. Later ones may be.
	Known time.Time
	// Taken is a time after every included change.
	Taken   time.Time
	Holders []Holder
	Routes  map[Listener]Backend
}

// A Holder is a workload and the addresses that it is said to hold.
type Holder struct {
	Workload string
	Owner
	// Unsure marks the Owner as a fallback. One that is already on record is kept.
	Unsure bool
	// Wait puts off new leases, for an Owner that will soon be known.
	Wait      bool
	Addresses []netip.Addr
	// From is a time from which it surely held the addresses, or zero if none is known.
	From time.Time
	// Until is the last time at which it surely held them, or zero if it still does.
	Until time.Time
}

// An Owner is the service that a workload belongs to.
type Owner struct {
	Service string   `json:"service"`
	Role    api.Role `json:"role,omitempty"`
}

// A Listener is a port of a middlebox.
type Listener struct {
	Service string `json:"service"`
	Port    uint16 `json:"port"`
}

// A Backend is where a Listener forwards to. Port is 0 if it is not known.
type Backend struct {
	Service string `json:"backend"`
	Port    uint16 `json:"backend_port,omitempty"`
}

// ParseRoute reads PORT=BACKEND or PORT=BACKEND:PORT.
func ParseRoute(text string) (uint16, Backend, error) {
	listens, target, _ := strings.Cut(text, "=")
	name, forwards, hasPort := strings.Cut(target, ":")
	port, backend := parsePort(listens), Backend{name, parsePort(forwards)}
	if port == 0 || hasPort && backend.Port == 0 || api.CheckName("backend", name) != nil {
		return 0, Backend{}, fmt.Errorf("route %q is not PORT=BACKEND or PORT=BACKEND:PORT", text)
	}
	return port, backend, nil
}

// parsePort returns 0 for anything but a port.
func parsePort(text string) uint16 {
	port, err := strconv.ParseUint(text, 10, 16)
	if err != nil {
		return 0
	}
	return uint16(port)
}
