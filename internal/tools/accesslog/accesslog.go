// Package accesslog reads the lines of nginx, HAProxy, Traefik, Envoy and Istio as requests.
//
// A line becomes a request only if it has the request's own time, its client, and its backend's
// address or the word that there was none. Nothing is filled in but the middlebox's own address.
package accesslog

import (
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

// A Format names the program that wrote a log.
type Format string

type syntax struct {
	// text and object read a line of each form. They return errOther if they don't know it.
	text, object func(*Parser, string) (entry, error)
	// remedy is what to add to the program's configuration.
	remedy string
}

var syntaxes = map[Format]syntax{
	"nginx":   {(*Parser).nginxText, (*Parser).nginxObject, nginxRemedy},
	"haproxy": {(*Parser).haproxyText, nil, haproxyRemedy},
	"traefik": {nil, (*Parser).traefikObject, traefikRemedy},
	"envoy":   {(*Parser).envoyText, (*Parser).envoyObject, envoyRemedy},
	"istio":   {(*Parser).istioText, (*Parser).istioObject, envoyRemedy},
}

// Formats lists them in order.
func Formats() []Format { return slices.Sorted(maps.Keys(syntaxes)) }

// Check returns an error unless the format is known.
func (f Format) Check() error {
	if _, ok := syntaxes[f]; !ok {
		return fmt.Errorf("the format %.40q is not one of %s", f, Formats())
	}
	return nil
}

// Remedy returns the configuration that makes the program write all that is needed.
func (f Format) Remedy() string { return syntaxes[f].remedy }

// A LackError says that a log's format leaves out a needed field, so its other lines will too.
type LackError struct {
	Format Format
	Field  string
}

func (e *LackError) Error() string {
	return fmt.Sprintf("read as a log of %s, the line lacks %s. %s", e.Format, e.Field, e.Format.Remedy())
}

var (
	// ErrNoMiddlebox says that a line needs [Parser.Middlebox].
	ErrNoMiddlebox = errors.New("the line does not give the proxy's own address; give that with --address")

	// errOther is for a line that no reader knows, and errUncounted for one that is known to be no request.
	errOther     = errors.New("another kind of line")
	errUncounted = errors.New("not a request that counts")
)

// An entry is a request as its line gives it. Middlebox and backend may be invalid.
type entry struct {
	end                        time.Time
	took, precision            time.Duration
	client, middlebox, backend netip.AddrPort
	status                     int64
	upstream                   string
	sidecar                    bool
}

// A Parser reads the lines of one log, in order.
type Parser struct {
	Format Format
	// Middlebox stands in where a line lacks the middlebox's own address. Local is used in its place, unless
	// a container runtime wrote the line: the reader of such a file is seldom at the container's address.
	Middlebox, Local netip.Addr
	Memory

	// stamp is the last time in whole seconds that was read, and stamped is its value.
	stamp   string
	stamped time.Time
}

// A Memory is all that earlier lines mean for later ones. A reader that stops keeps it beside its offset.
type Memory struct {
	// Pieces has the start of a line that a container runtime has split, for standard output and standard error.
	Pieces [2][]byte `json:"pieces,omitzero"`
	// Gateway says that an Istio log's last line with a backend was a gateway's. Otherwise Pod is that line's client.
	Gateway bool       `json:"gateway,omitempty"`
	Pod     netip.Addr `json:"pod,omitzero"`
}

// Parse reads a line. It returns false and no error for one that stands for no request, such as a diagnostic.
func (p *Parser) Parse(line string) (wire.Request, bool, error) {
	line, wrapped, err := p.unwrap(strings.TrimLeft(line, "\x00\ufeff"))
	if line = strings.TrimSpace(line); err != nil || line == "" {
		return wire.Request{}, false, err
	}
	s, e, err := syntaxes[p.Format], entry{}, errOther
	if line[0] == '{' && s.object != nil {
		e, err = s.object(p, line)
	}
	if errors.Is(err, errOther) && s.text != nil {
		e, err = s.text(p, line)
	}
	switch {
	case errors.Is(err, errOther) && mentionsRequest.MatchString(line) && !isDiagnostic.MatchString(line):
		return wire.Request{}, false, p.lacks("the client's address, the backend's, or an exact time")
	case errors.Is(err, errOther), errors.Is(err, errUncounted):
		return wire.Request{}, false, nil
	case err != nil:
		return wire.Request{}, false, err
	}
	r, err := p.request(e, wrapped)
	return r, err == nil, err
}

var (
	// mentionsRequest matches a request's line, HAProxy's timers, a status in an object, or a marked field.
	mentionsRequest = regexp.MustCompile(`leasemap="|HTTP/\d| -?\d+/-?\d+/-?\d+/-?\d+/\+?\d+ |(?i)"\w*(status|response_code)":\s*"?\d`)
	// isDiagnostic matches the error logs that share a container's output: nginx's, HAProxy's, Envoy's and Go programs'.
	isDiagnostic = regexp.MustCompile(`^(\d{4}/\d\d/\d\d \S+ \[[a-z]+\]|\[[A-Z]+\] |\[[\d :.-]+\]\[\d+\]|[IWEF]\d{4} |\S+Z\t[a-z]+\t)|Server \S+ is (UP|DOWN)|Health check for `)
)

func (p *Parser) lacks(field string) error { return &LackError{p.Format, field} }

// clientClosed is the status that nginx and Traefik log for a client that left before any reply.
const clientClosed = 499

func (p *Parser) request(e entry, wrapped bool) (wire.Request, error) {
	if !e.middlebox.IsValid() {
		own := p.Middlebox
		if !own.IsValid() && !wrapped {
			if own = p.Local; e.client.Addr().IsLoopback() {
				own = localhost
			}
		}
		if !own.IsValid() {
			return wire.Request{}, ErrNoMiddlebox
		}
		e.middlebox = netip.AddrPortFrom(own, 0)
	}
	if a := e.backend.Addr(); (a == localhost || a == netip.IPv6Loopback()) && !e.middlebox.Addr().IsLoopback() {
		e.backend = netip.AddrPort{} // The request stayed on the middlebox's own machine.
	}
	if e.status == clientClosed || e.status == -1 {
		e.status = 0
	}
	if e.status < 0 || e.status > api.MaxStatus {
		return wire.Request{}, fmt.Errorf("%d is no status", e.status)
	}
	r := api.Request{
		Time: e.end, Src: e.client, Dst: e.middlebox, Backend: e.backend, Status: uint16(e.status), Sidecar: e.sidecar,
		Seconds: e.took.Seconds(), PrecisionSeconds: e.precision.Seconds(),
	}
	if err := r.Check(); err != nil {
		return wire.Request{}, err
	}
	converted := wire.RequestFrom(r)
	if e.upstream != none {
		converted.Upstream = wire.UpstreamID([]byte(e.upstream))
	}
	return converted, nil
}

var localhost = netip.AddrFrom4([4]byte{127, 0, 0, 1})
