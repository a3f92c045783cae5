package records

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

// A row is a flow or a lease event as written, in whichever format.
type row struct {
	Time    cell `json:"time"`
	Src     cell `json:"src"`
	SrcIP   cell `json:"src_ip"`
	SrcPort cell `json:"src_port"`
	Dst     cell `json:"dst"`
	DstIP   cell `json:"dst_ip"`
	DstPort cell `json:"dst_port"`

	Kind          cell `json:"kind"`
	Address       cell `json:"address"`
	Workload      cell `json:"workload"`
	Service       cell `json:"service"`
	Role          cell `json:"role"`
	Port          cell `json:"port"`
	Backend       cell `json:"backend"`
	BackendPort   cell `json:"backend_port"`
	EffectiveFrom cell `json:"effective_from"`
}

// A cell is one value of a row, without the spaces around it.
type cell string

// field returns the cell for a column's name, or nil if no column has that name.
func (r *row) field(name string) *cell {
	return map[string]*cell{
		"time": &r.Time, "timestamp": &r.Time,
		"src": &r.Src, "src_ip": &r.SrcIP, "src_port": &r.SrcPort,
		"dst": &r.Dst, "dst_ip": &r.DstIP, "dst_port": &r.DstPort,
		"kind": &r.Kind, "address": &r.Address, "workload": &r.Workload, "service": &r.Service, "role": &r.Role,
		"port": &r.Port, "backend": &r.Backend, "backend_port": &r.BackendPort, "effective_from": &r.EffectiveFrom,
	}[name]
}

func (r *row) isFlow() bool {
	return (r.Src != "" || r.SrcIP != "" || r.Dst != "" || r.DstIP != "") && r.Address == ""
}

func (r *row) isEvent() bool { return r.Kind != "" || r.Address != "" }

// addTo adds the row to p as a flow or an event.
func (r *row) addTo(p *parsed, opts *Options) error {
	switch {
	case r.isFlow():
		f, err := r.flow(opts)
		if err == nil {
			p.flows = append(p.flows, f)
		}
		return err
	case r.isEvent():
		e, err := r.event(opts)
		if err == nil {
			p.events = append(p.events, e)
		}
		return err
	}
	return errors.New("this is neither a flow (time, src, dst) nor a lease event (kind, time, address)")
}

func (r *row) flow(opts *Options) (wire.Flow, error) {
	at, timeErr := opts.recordTime(r.Time)
	// The source port never matters, so it may be left out.
	src, srcErr := endpoint("src", cmp.Or(r.Src, r.SrcIP), r.SrcPort, r.Src == "", "0")
	dst, dstErr := endpoint("dst", cmp.Or(r.Dst, r.DstIP), r.DstPort, r.Dst == "", "")
	f := api.Flow{Time: at, Src: src, Dst: dst}
	if err := cmp.Or(timeErr, srcErr, dstErr, f.Check()); err != nil {
		return wire.Flow{}, err
	}
	return wire.FlowFrom(f), nil
}

// endpoint reads an address with its port, which may be in a cell of its own.
func endpoint(field string, address, port cell, apart bool, defaultPort cell) (netip.AddrPort, error) {
	if !apart && port == "" {
		both, err := netip.ParseAddrPort(string(address))
		if err == nil {
			return both, nil
		}
		// Without brackets, the last group of an IPv6 address might be a port.
		if defaultPort == "" || strings.Contains(string(address), ":") {
			return both, fmt.Errorf("%s %q is not an address and port, such as 10.4.0.7:443 or [2001:db8::2]:443", field, address)
		}
	}
	ip, ipErr := parseAddress(field, address)
	number, portErr := parsePort(field, "_port", cmp.Or(port, defaultPort))
	return netip.AddrPortFrom(ip, number), cmp.Or(ipErr, portErr)
}

func (r *row) event(opts *Options) (Event, error) {
	var e Event
	var timeErr, effectiveErr, placeErr, backendErr error
	e.Kind = api.EventKind(strings.ToLower(string(r.Kind)))
	e.Time, timeErr = opts.recordTime(r.Time)
	if r.EffectiveFrom != "" {
		e.EffectiveFrom, effectiveErr = opts.parseTime("effective_from", r.EffectiveFrom)
	}
	switch e.Kind {
	case api.Acquire:
		e.Service, e.Role = string(r.Service), api.Role(strings.ToLower(string(r.Role)))
		fallthrough
	case api.Release:
		e.Workload = string(r.Workload)
		e.Address, placeErr = parseAddress("address", r.Address)
	case api.Route:
		e.Service, e.Backend = string(r.Service), string(r.Backend)
		e.Port, placeErr = parsePort("", "port", r.Port)
		e.BackendPort, backendErr = parsePort("backend", "_port", cmp.Or(r.BackendPort, "0"))
	}
	if names := e.Workload + e.Service + e.Backend; strings.ContainsRune(names, utf8.RuneError) {
		return e, errors.New("a name is not valid UTF-8; save the file as UTF-8")
	}
	return e, cmp.Or(timeErr, effectiveErr, placeErr, backendErr, e.Check())
}

func (o *Options) recordTime(c cell) (time.Time, error) {
	t, err := o.parseTime("time", c)
	if err == nil && !o.NotAfter.IsZero() && t.After(o.NotAfter) {
		err = fmt.Errorf("time %q is in the future, and a cluster would refuse it; check its zone", c)
	}
	return t, err
}

func parseAddress(field string, c cell) (netip.Addr, error) {
	if c == "" {
		return netip.Addr{}, fmt.Errorf("%s is missing", field)
	}
	a, err := netip.ParseAddr(strings.TrimSuffix(strings.TrimPrefix(string(c), "["), "]"))
	if err != nil {
		return a, fmt.Errorf("%s %q is not an IP address", field, c)
	}
	return a, nil
}

// spreadsheetPort matches a whole number with a thousands separator or empty decimals.
var spreadsheetPort = regexp.MustCompile(`^(\d+)(?:([.,'’ \x{a0}\x{202f}])(\d{3}))?([.,]00?)?$`)

// parsePort reads a port. Its field's name is in two parts, to be joined only on error.
func parsePort(prefix, suffix string, c cell) (uint16, error) {
	port, err := strconv.ParseUint(string(c), 10, 16)
	if err == nil {
		return uint16(port), nil
	}
	if c == "" {
		return 0, fmt.Errorf("%s is missing", prefix+suffix)
	}
	if m := spreadsheetPort.FindStringSubmatch(string(c)); m != nil {
		if m[3] == "000" && m[4] == "" && (m[2] == "." || m[2] == ",") {
			return 0, fmt.Errorf("%s %q could be %s or %s000; write it without a separator", prefix+suffix, c, m[1], m[1])
		}
		port, err = strconv.ParseUint(m[1]+m[3], 10, 16)
	}
	if err != nil {
		return 0, fmt.Errorf("%s %q is not a port from 0 to 65535", prefix+suffix, c)
	}
	return uint16(port), nil
}
