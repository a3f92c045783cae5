// Package static reads leases from a file, for machines that have no scheduler.
package static

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"strings"
	"time"

	"github.com/leasemap/leasemap/agent/internal/ledger"
	"github.com/leasemap/leasemap/api"
)

// Read returns what the file says now.
func Read(path string) (ledger.Snapshot, error) {
	began := time.Now()
	text, err := os.ReadFile(path)
	if err != nil {
		return ledger.Snapshot{}, err
	}
	s, err := parse(string(text))
	if err != nil {
		return s, fmt.Errorf("%s: %w", path, err)
	}
	s.Known, s.Taken = began, time.Now()
	return s, nil
}

type parser struct {
	ledger.Snapshot
	lines map[netip.Addr]int
	roles map[string]api.Role
}

// parse reads lines of ADDRESS[,ADDRESS...] SERVICE [ROLE [ROUTE...]].
func parse(text string) (ledger.Snapshot, error) {
	p := parser{ledger.Snapshot{Routes: map[ledger.Listener]ledger.Backend{}}, map[netip.Addr]int{}, map[string]api.Role{}}
	for i, line := range strings.Split(strings.TrimPrefix(text, "\ufeff"), "\n") {
		line, _, _ = strings.Cut(line, "#")
		if fields := strings.Fields(line); len(fields) > 0 {
			if err := p.machine(i+1, fields); err != nil {
				return ledger.Snapshot{}, fmt.Errorf("line %d: %w", i+1, err)
			}
		}
	}
	if len(p.Holders) == 0 {
		// An editor empties a file before it writes it.
		return ledger.Snapshot{}, errors.New("no machine is listed")
	}
	return p.Snapshot, nil
}

func (p *parser) machine(line int, fields []string) error {
	if len(fields) < 2 {
		return errors.New("a line needs an address and a service")
	}
	h := ledger.Holder{Owner: ledger.Owner{Service: fields[1], Role: api.RoleService}}
	if len(fields) > 2 {
		h.Role = api.Role(fields[2])
	}
	for text := range strings.SplitSeq(fields[0], ",") {
		address, err := netip.ParseAddr(text)
		if address = address.Unmap(); err != nil {
			return fmt.Errorf("%q is not an IP address", text)
		}
		if other := p.lines[address]; other != 0 {
			return fmt.Errorf("%s is already on line %d", address, other)
		}
		p.lines[address], h.Addresses = line, append(h.Addresses, address)
		h.Workload = h.Service + "@" + h.Addresses[0].String()
		sample := api.Event{Kind: api.Acquire, Time: time.Unix(1, 0), Address: address, Workload: h.Workload, Service: h.Service, Role: h.Role}
		if err := cmp.Or(api.CheckName("service", h.Service), sample.Check()); err != nil {
			return err
		}
	}
	if role, ok := p.roles[h.Service]; ok && role != h.Role {
		return fmt.Errorf("%s has the role %s here, and %s on an earlier line", h.Service, h.Role, role)
	}
	p.roles[h.Service], p.Holders = h.Role, append(p.Holders, h)
	return p.routes(h.Owner, fields[min(3, len(fields)):])
}

func (p *parser) routes(owner ledger.Owner, routes []string) error {
	for _, text := range routes {
		port, backend, err := ledger.ParseRoute(text)
		if err != nil {
			return err
		}
		if owner.Role == api.RoleService {
			return errors.New("only a proxy or a gateway has routes")
		}
		listener := ledger.Listener{Service: owner.Service, Port: port}
		if other, ok := p.Routes[listener]; ok && other != backend {
			return fmt.Errorf("port %d of %s already has another route", port, owner.Service)
		}
		p.Routes[listener] = backend
	}
	return nil
}
