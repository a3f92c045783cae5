package ledger

import (
	"fmt"
	"strconv"
	"strings"
	"unicode"

	"github.com/leasemap/leasemap/api"
)

// A Listener is a port of a middlebox, or of an address in front of some services.
type Listener struct {
	Service string `json:"service"`
	Port    uint16 `json:"port"`
}

// A Backend is where a Listener forwards to. Port is 0 if it is not known. Service may list several,
// parted by commas. In a snapshot, the zero Backend keeps the route that is on record.
type Backend struct {
	Service string `json:"backend"`
	Port    uint16 `json:"backend_port,omitempty"`
}

// each yields the backends that b lists.
func (b Backend) each(yield func(Backend) bool) {
	for service := range strings.SplitSeq(b.Service, ",") {
		if service != "" && !yield(Backend{service, b.Port}) {
			return
		}
	}
}

func (b Backend) has(one Backend) bool {
	for backend := range b.each {
		if backend == one {
			return true
		}
	}
	return false
}

// Fields splits a list that a person has typed or a spreadsheet has saved. Spaces,
// commas, semicolons and double quotes all part its items.
func Fields(text string) []string {
	return strings.FieldsFunc(text, func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(`,;"`, r) })
}

// ParseRoute reads PORT=BACKEND or PORT=BACKEND:PORT.
func ParseRoute(text string) (uint16, Backend, error) {
	listens, target, _ := strings.Cut(text, "=")
	name, forwards, hasPort := strings.Cut(target, ":")
	port, backend := parsePort(listens), Backend{Service: name, Port: parsePort(forwards)}
	if port == 0 || hasPort && backend.Port == 0 || strings.Contains(name, "=") || api.CheckName("backend", name) != nil {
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
