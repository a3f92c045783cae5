package static

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/leasemap/leasemap/agent/internal/ledger"
	"github.com/leasemap/leasemap/api"
)

// A file is what the lines of one say.
type file struct {
	// holders has one for each line. Its Name is the host name, if the line has one.
	holders []*ledger.Holder
	routes  map[ledger.Listener]ledger.Backend
	// lines and hostLines give the line of each address, range and host name.
	lines     map[netip.Prefix]int
	hostLines map[string]int
	roles     map[string]api.Role
	labels    map[string]*api.Labels
}

var (
	lineEnd = regexp.MustCompile(`\r\n?|\n`)
	// hostName needs a dot, so that a heading or a service in the wrong place is not taken
	// for one. Its last part starts with a letter, unlike that of a mistyped address.
	hostName = regexp.MustCompile(`^(?i)(([\w-]+\.)+[a-z][\w-]*\.?|[a-z][\w-]*\.)$`)
	// addressLike matches an address or a range, and a mistyped one.
	addressLike = regexp.MustCompile(`^(\d+(\.\d+){2,}|\[?[[:xdigit:]]*(:[[:xdigit:].]*){2,})([-/%:\]].*)?$`)
)

// parse reads lines of ADDRESS[,ADDRESS...] SERVICE [ROLE [ROUTE...]] [LABEL=VALUE...]. If some have a mistake, it returns the first, and also what the others say.
func parse(data []byte) (*file, error) {
	data, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err != nil {
		return nil, err
	}
	text := string(data)
	if strings.ContainsRune(text, 0) {
		return nil, errors.New("it is not text, or is UTF-16 with no byte order mark; save it as UTF-8")
	}
	if json.Valid(data) {
		return nil, errors.New("it is JSON, not lines of addresses and services; for pods, run leasemap-agent kubernetes")
	}
	f := &file{routes: map[ledger.Listener]ledger.Backend{}, lines: map[netip.Prefix]int{}, hostLines: map[string]int{}, roles: map[string]api.Role{}}
	f.labels = map[string]*api.Labels{}
	var mistake error
	for i, line := range lineEnd.Split(text, -1) {
		line, _, _ = strings.Cut(line, "#")
		fields := ledger.Fields(line)
		// A spreadsheet may name its separator in the first line.
		if len(fields) == 0 || i == 0 && slices.Equal(fields, []string{"sep="}) {
			continue
		}
		if err := f.addLine(i+1, line, fields); err != nil && mistake == nil {
			mistake = fmt.Errorf("line %d: %w", i+1, err)
		}
	}
	if len(f.holders) == 0 && mistake == nil {
		// An editor empties a file before it writes it.
		return nil, errors.New("no machine is listed")
	}
	f.shareLabels()
	return f, mistake
}

func (f *file) addLine(line int, text string, fields []string) error {
	h := &ledger.Holder{Owner: ledger.Owner{Role: api.RoleService}}
	rest, err := f.readAddresses(h, line, fields)
	if err != nil {
		return err
	}
	if len(rest) == 0 {
		return errors.New("a line needs an address and a service")
	}
	h.Service = rest[0]
	unlabelled, err := f.readLabels(h, rest[1:])
	if err != nil {
		return err
	}
	if len(unlabelled) > 0 {
		h.Role = api.Role(strings.ToLower(unlabelled[0]))
	}
	h.Workload = strings.Replace(h.Service, api.Unattributed, "nobody", 1) + "@" + firstOf(h)
	if err := check(h); err != nil && hostName.MatchString(h.Service) && len(rest) > 1 {
		return fmt.Errorf("%w; a line takes one host name, at its start", err)
	} else if err != nil {
		return err
	}
	if err := checkCell(gapsBefore(text, fields)[len(fields)-len(rest):], rest); err != nil {
		return err
	}
	if role, ok := f.roles[h.Service]; ok && role != h.Role {
		return fmt.Errorf("%s has the role %s here, and %s on an earlier line", h.Service, h.Role, role)
	}
	f.roles[h.Service], f.holders = h.Role, append(f.holders, h)
	return f.addRoutes(h.Owner, unlabelled[min(1, len(unlabelled)):])
}

// gapsBefore returns what comes before each of a line's fields.
func gapsBefore(line string, fields []string) []string {
	gaps := make([]string, len(fields))
	for i, field := range fields {
		gaps[i], line, _ = strings.Cut(line, field)
	}
	return gaps
}

// checkCell refuses a service, the first of fields, that a spreadsheet's cell does not
// mean: the "API" of "API Gateway", or the role that follows an empty cell.
func checkCell(gaps, fields []string) error {
	breaks := func(gap string) int { return strings.Count(gap, ",") + strings.Count(gap, ";") }
	role := api.Role(strings.ToLower(fields[0]))
	if breaks(gaps[0]) > 1 && (role == api.RoleService || role == api.RoleProxy || role == api.RoleGateway) {
		return fmt.Errorf("the cell before %q is empty, and a line needs a service", fields[0])
	}
	if len(fields) == 1 || strings.Contains(fields[1], "=") || strings.ContainsAny(gaps[1], ",;\"\t") {
		return nil
	}
	if breaks(gaps[0]) > 0 || strings.HasSuffix(gaps[0], `"`) || fields[1] != strings.ToLower(fields[1]) {
		return fmt.Errorf("%.60q has a space; a service is one word, and a role needs its own cell, or small letters", fields[0]+gaps[1]+fields[1])
	}
	return nil
}

// readAddresses takes a host name if the line starts with one, and then the addresses
// and ranges. It returns the other fields.
func (f *file) readAddresses(h *ledger.Holder, line int, fields []string) ([]string, error) {
	if hostName.MatchString(fields[0]) {
		h.Name, fields = strings.ToLower(fields[0]), fields[1:]
		if other := f.hostLines[h.Name]; other != 0 {
			return nil, fmt.Errorf("%s is already on line %d", h.Name, other)
		}
		f.hostLines[h.Name] = line
	} else if !addressLike.MatchString(fields[0]) {
		return nil, fmt.Errorf("%.60q is not an IP address, a range or a host name with a dot; a title or heading needs a # before it", fields[0])
	}
	for ; len(fields) > 0 && addressLike.MatchString(fields[0]); fields = fields[1:] {
		p, err := api.ParseRange(fields[0])
		if err != nil {
			return nil, fmt.Errorf("%.60q is not an IP address or a range: %w", fields[0], err)
		}
		if other := f.lines[p]; other != 0 {
			return nil, fmt.Errorf("%s is already on line %d", fields[0], other)
		}
		f.lines[p], h.Addresses = line, append(h.Addresses, ledger.Address{Range: p, Basis: ledger.Heard})
	}
	return fields, nil
}

// firstOf returns what h's line starts with.
func firstOf(h *ledger.Holder) string {
	switch {
	case h.Name != "":
		return h.Name
	case h.Addresses[0].Range.IsSingleIP():
		return h.Addresses[0].Range.Addr().String()
	}
	return h.Addresses[0].Range.String()
}

// check returns why the cluster would refuse h's leases, which would stop the source.
func check(h *ledger.Holder) error {
	sample := api.Claim{Workload: h.Workload, Name: h.Name, Service: h.Service, Role: h.Role}
	var err error
	if h.Service != api.Unattributed {
		err = api.CheckName("service", h.Service) // Before the workload, which is named after it.
	}
	if h.Name != "" {
		sample.Address = api.Range(netip.IPv6Loopback())
		err = cmp.Or(err, sample.Check())
	}
	for _, a := range h.Addresses {
		sample.Address = a.Range
		err = cmp.Or(err, sample.Check())
	}
	return err
}

func (f *file) addRoutes(owner ledger.Owner, routes []string) error {
	for _, text := range routes {
		port, backend, err := ledger.ParseRoute(text)
		if err != nil {
			return err
		}
		if owner.Role == api.RoleService || owner.Service == api.Unattributed {
			return errors.New("only a proxy, a gateway or a front has routes")
		}
		listener := ledger.Listener{Service: owner.Service, Port: port}
		if other, ok := f.routes[listener]; ok && other != backend {
			return fmt.Errorf("port %d of %s already has another route", port, owner.Service)
		}
		f.routes[listener] = backend
	}
	return nil
}
