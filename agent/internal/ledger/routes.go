package ledger

import (
	"fmt"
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
	for l := range b.routes {
		if to, stays := routes[l]; !stays || to.Service != "" && to != b.lastChange(l).To {
			b.endRoute(l)
		}
	}
	for l, to := range routes {
		if last := b.lastChange(l); to.Service != "" && to != last.To {
			b.changeRoute(l, routeChange{At: max(now, last.At+1), To: to})
		}
	}
}

// endRoute vetoes l's route, if it has one, from the last snapshot on. It is sure only up to that.
func (b *book) endRoute(l Listener) {
	if b.lastChange(l).routed() {
		b.veto(l, b.Known, hop.Forever, routeChange.routed)
	}
}

func (b *book) emitRoute(l Listener, c routeChange, again bool) {
	for backend := range strings.SplitSeq(c.To.Service, ",") {
		b.emit(c.At, api.Event{
			Kind: api.Route, Service: l.Service, Port: l.Port, Backend: backend, BackendPort: c.To.Port, UntilReleased: !c.Silent, Restated: again,
		})
	}
}
