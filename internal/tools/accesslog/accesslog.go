// Package accesslog reads the lines of nginx, HAProxy, Traefik, Envoy and Istio as requests.
//
// A line becomes a request only if it has the request's own time, its client, and its backend's
// address or the word that there was none. Nothing is filled in but the middlebox's own address.
//
// A request's status tells how it ended for its client, by its proxy's own rule, and so may differ from the line's.
// Its backend is the one that was meant, which need not be the line's last address.
package accesslog

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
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

	// ErrStandardError says that a container's nginx has a request's line on standard error.
	ErrStandardError = errors.New("nginx's standard error gives no requests, since a client can write there; send the access log to standard output")

	// errOther is for a line that no reader knows.
	errOther = errors.New("another kind of line")
)

// IsLack reports whether a line's error is one that all lines of its format have.
func IsLack(err error) bool {
	_, lacks := errors.AsType[*LackError](err)
	return lacks || errors.Is(err, ErrNoMiddlebox) || errors.Is(err, ErrStandardError)
}

// An entry is a request as its line gives it. Middlebox and backend may be invalid.
type entry struct {
	end                        time.Time
	took, precision            time.Duration
	client, middlebox, backend netip.AddrPort
	status                     int64
	upstream                   string
	sidecar, interrupted       bool
	// unanswered says that the proxy made the status itself, for want of a reply, though it is none of [isGateways].
	unanswered bool
	// covered says that the backend gave no reply, though a page or a cache may have given the client any status.
	covered bool
	// own says that the proxy made its error, and unnamed that nginx has no $proxy_host for its attempts.
	own, unnamed bool
	// midUpload says that it had that cause.
	midUpload bool
	// attempts are those of nginx's that decided it. Earlier are those that other backends answered first, as with X-Accel-Redirect.
	attempts group
	earlier  []group
	// connection is nginx's number for the client's, with a star before it.
	connection string
	// long is from [hashOfLong], and whole says that the reply had the length that its backend stated.
	long  uint64
	whole bool
	// forwarded is the client that nginx took from a header, if the line has that too.
	forwarded netip.Addr
}

// A Parser reads the lines of one log, in order.
type Parser struct {
	Format Format
	// Middlebox stands in where a line lacks the middlebox's own address, or may have a balancer's. Local does where it
	// lacks one, unless a container runtime wrote the line: the reader of such a file is seldom at the container's address.
	Middlebox, Local netip.Addr
	// Check, if set, may refuse a request, whose line is then unreadable.
	Check func(wire.Request) error
	// Answers is made by the first line, if it is nil.
	Answers *Answers
	Memory
	Tally
	// Earlier has the requests that other backends answered on the way to the one that Parse last returned. They count too, before it.
	Earlier []wire.Request

	outcasts []outcast
	// hasHosts says that some object of Envoy's had upstream_host, so that one without it had no backend.
	hasHosts bool
	// served has nginx's latest requests, and returned counts all.
	served   []served
	returned int
	// stamp is the last time in whole seconds that was read, and stamped is its value.
	stamp   string
	stamped time.Time
}

// A Memory is all that earlier lines mean for later ones. A reader that stops keeps it beside its offset.
type Memory struct {
	// Pieces has the start of a line that a container runtime has split, for standard output and standard error.
	Pieces [2][]byte `json:"pieces,omitzero"`
	// Gateway says that an Istio log's last line with a backend was a gateway's. Pod is the address that an Envoy calls on from.
	Gateway bool       `json:"gateway,omitempty"`
	Pod     netip.Addr `json:"pod,omitzero"`
	// Nested is where a sidecar sees a client that is inside its pod, as a virtual machine is.
	Nested netip.Addr `json:"nested,omitzero"`
	// Down has the backends that HAProxy has said to have no server.
	Down []string `json:"down,omitempty"`
	// Breaks are those in nginx's error log that no request has had yet.
	Breaks []replyBreak `json:"breaks,omitempty"`
}

// Inherit takes what another file of the same log has shown of its proxy.
func (m *Memory) Inherit(other *Memory) {
	if other.Pod.IsValid() {
		m.Pod, m.Gateway, m.Nested = other.Pod, other.Gateway, other.Nested
	}
	m.Down = other.Down
}

// Parse reads a line, and adds it to the tally. It returns false and no error for one that stands for no request, such as a diagnostic.
func (p *Parser) Parse(line string) (wire.Request, bool, error) {
	if p.Answers == nil {
		p.Answers = new(Answers)
	}
	p.Earlier = p.Earlier[:0]
	line, stream, err := p.unwrap(strings.TrimLeft(line, "\x00\ufeff"))
	if line = strings.TrimSpace(line); err == nil && line == "" {
		return wire.Request{}, false, nil
	}
	var r wire.Request
	if err == nil {
		r, err = p.read(line, stream)
	}
	if err == nil {
		p.Requests += 1 + len(p.Earlier)
		return r, true, nil
	}
	why, known := errors.AsType[remark](err)
	if !known {
		return wire.Request{}, false, p.Lose(err)
	}
	p.lines[why]++
	return wire.Request{}, false, nil
}

// Lose adds an unreadable line to the tally, and returns its error.
func (p *Parser) Lose(err error) error {
	p.lines[unreadable]++
	return err
}

func (p *Parser) read(line, stream string) (wire.Request, error) {
	if stream == standardError && p.Format == "nginx" {
		return wire.Request{}, p.nginxStandardError(line)
	}
	e, err := p.entry(line)
	if err != nil {
		return wire.Request{}, err
	}
	wrapped := stream != ""
	r, err := p.request(&e, wrapped)
	if err == nil && p.Check != nil {
		err = p.Check(r)
	}
	if err != nil {
		return r, err
	}
	for _, g := range e.earlier {
		if before := r; !staysLocal(g.backend(), e.middlebox) {
			before.Backend, before.BackendPort, before.Status = wire.AddrFrom(g.backend().Addr()), g.backend().Port(), uint16(g.status())
			before.Upstream, before.Interrupted = 0, false
			before.SilentSeconds = p.Answers.silence(&before, false)
			p.Earlier = append(p.Earlier, before)
		}
	}
	p.noteServed(&e, wrapped)
	return r, nil
}

func (p *Parser) entry(line string) (entry, error) {
	if _, rest, several := strings.Cut(line, "\r"); several && mentionsRequest.MatchString(rest) {
		return entry{}, errors.New("several lines are parted by a carriage return alone; end each with a line feed")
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
		return e, p.lacks("the client's address, the backend's, or an exact time")
	case errors.Is(err, errOther):
		return e, noRequest
	}
	return e, err
}

var (
	// mentionsRequest matches a request's line, HAProxy's timers, a status in an object, or a marked field.
	mentionsRequest = regexp.MustCompile(`leasemap="|HTTP/\d| -?\d+/-?\d+/-?\d+/-?\d+/\+?\d+ |(?i)"\w*(status|response_code)":\s*"?\d`)
	// isDiagnostic matches the error logs that share a container's output: nginx's, HAProxy's, Envoy's and Go programs'.
	// If a message of nginx's has several lines, the last has no date, but has the client and the server.
	isDiagnostic = regexp.MustCompile(`^(\d{4}/\d\d/\d\d \S+ \[[a-z]+\]|\[[A-Z]+\] |\[[\d :.-]+\]\[\d+\]|[IWEF]\d{4} |\S+Z\t[a-z]+\t)|Server \S+ is (UP|DOWN)|Health check for |, client: \S+, server: `)
)

func (p *Parser) lacks(field string) error { return &LackError{p.Format, field} }

// given returns the middlebox's address for a line that has the one that its client called. The PROXY protocol makes that a balancer's.
func (p *Parser) given(called netip.AddrPort) netip.AddrPort {
	if p.Middlebox.IsValid() {
		return netip.AddrPortFrom(p.Middlebox, called.Port())
	}
	return called
}

// fromNetwork leaves out a request that came over a Unix socket.
func fromNetwork(e entry, err error) (entry, error) {
	if err == nil && !e.client.IsValid() {
		return e, unixClient
	}
	return e, err
}

func (p *Parser) request(e *entry, wrapped bool) (wire.Request, error) {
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
	if isLocalhost(e.middlebox.Addr()) {
		e.middlebox = p.given(e.middlebox)
	}
	if p.tieToServers(e); staysLocal(e.backend, e.middlebox) {
		e.backend = netip.AddrPort{}
	}
	if staysLocal(e.client, e.middlebox) {
		e.client = netip.AddrPortFrom(netip.IPv6Unspecified(), e.client.Port())
		p.lines[hiddenClient]++
	}
	if e.status < 0 || e.status > api.MaxStatus {
		return wire.Request{}, fmt.Errorf("%d is no status", e.status)
	}
	p.takeBreak(e)
	r := api.Request{
		Interrupted: e.interrupted,
		Time:        e.end, Src: e.client, Dst: e.middlebox, Backend: e.backend, Status: uint16(e.status), Sidecar: e.sidecar,
		Seconds: e.took.Seconds(), PrecisionSeconds: e.precision.Seconds(),
	}
	if err := r.Check(); err != nil {
		return wire.Request{}, err
	}
	converted := wire.RequestFrom(r)
	if e.upstream != none {
		converted.Upstream = wire.UpstreamID([]byte(e.upstream))
	}
	converted.SilentSeconds = p.Answers.silence(&converted, e.covered || e.unanswered && e.failed())
	if e.midUpload && p.Answers.isAnswering(&converted) {
		converted.Status = http.StatusBadRequest
	}
	return converted, nil
}

var (
	localhost = netip.AddrFrom4([4]byte{127, 0, 0, 1})
	// Istio's sidecar calls into its pod from these.
	sidecar4, sidecar6 = netip.AddrFrom4([4]byte{127, 0, 0, 6}), netip.AddrFrom16([16]byte{15: 6})
)

func isLocalhost(a netip.Addr) bool {
	return a == localhost || a == netip.IPv6Loopback() || a == sidecar4 || a == sidecar6
}

// staysLocal reports whether an end is on the middlebox's own machine, at an address that means nothing elsewhere.
func staysLocal(end, middlebox netip.AddrPort) bool {
	return isLocalhost(end.Addr()) && !middlebox.Addr().IsLoopback()
}
