package ledger

import (
	"fmt"
	"maps"
	"strconv"
	"strings"
	"unicode"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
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

// Fields splits a list that a person has typed or a spreadsheet has saved. Spaces,
// commas, semicolons and double quotes all part its items.
func Fields(text string) []string {
	return strings.FieldsFunc(text, func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(`,;"`, r) })
}

// ParseRoute reads PORT=BACKEND or PORT=BACKEND:PORT.
func ParseRoute(text string) (uint16, Backend, error) {
	listens, target, _ := strings.Cut(text, "=")
	name, forwards, hasPort := strings.Cut(target, ":")
	port, backend := parsePort(listens), Backend{name, parsePort(forwards)}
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

// setRoutes adds the events that make routes the only ones from now on.
func (b *book) setRoutes(routes map[Listener]Backend, now hop.Time) {
	routes = maps.Clone(routes)
	for l, to := range routes {
		if to.Service == "" {
			if routes[l] = b.routes[l]; b.routes[l].Service == "" {
				delete(routes, l)
			}
		}
	}
	b.forgetRoutes()
	for l, was := range b.routes {
		if routes[l] != was {
			b.cutRoute(l, b.Known, hop.Forever, Backend{}, now) // The old route is sure only up to the last snapshot.
		}
	}
	for l, to := range routes {
		if b.routes[l] != to {
			past := b.pastOf(l)
			b.changeRoute(l, routeChange{max(now, past[len(past)-1].At+1), to}, now)
		}
	}
}

func (b *book) emitRoute(at hop.Time, l Listener, to Backend) {
	for backend := range strings.SplitSeq(to.Service, ",") {
		b.emit(at, api.Event{Kind: api.Route, Service: l.Service, Port: l.Port, Backend: backend, BackendPort: to.Port, UntilReleased: true})
	}
	if to.Service == "" {
		b.Vetoes = append(b.Vetoes, veto{l, at})
	}
}
