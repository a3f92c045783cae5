package records

import (
	"cmp"
	"fmt"
	"net/netip"
	"regexp"
	"strconv"
	"strings"

	"github.com/leasemap/leasemap/api"
)

// endpoint reads an address with its port, which may be in a cell of its own. If
// the address's column is named as an IP, an IPv6 address there is whole.
func endpoint(field string, address, port cell, namedIP bool, defaultPort cell) (netip.AddrPort, error) {
	if address != "" && port == "" && (!namedIP || !isBareAddress(address)) {
		both, err := netip.ParseAddrPort(string(address))
		if err == nil {
			return both, nil
		}
		// Without brackets, the last group of an IPv6 address might be a port.
		if !namedIP && (defaultPort == "" || strings.Contains(string(address), ":")) {
			return both, fmt.Errorf("%s %q is not an address and port, such as 10.4.0.7:443 or [2001:db8::2]:443", field, address)
		}
	}
	ip, ipErr := parseAddress(field, address)
	number, portErr := parsePort(field, "_port", cmp.Or(port, defaultPort))
	return netip.AddrPortFrom(ip, number), cmp.Or(ipErr, portErr)
}

func isBareAddress(c cell) bool {
	_, err := parseAddress("", c)
	return err == nil
}

// setAddress reads the address or the prefix of a lease.
func setAddress(e *api.Event, c cell) (err error) {
	if !strings.Contains(string(c), "/") {
		e.Address, err = parseAddress("address", c)
		return err
	}
	if e.SetAddress(string(c)) != nil {
		return fmt.Errorf("address %q is not a prefix, such as 203.0.113.0/24", c)
	}
	return nil
}

// parseBool takes what people type, and what spreadsheets make of true and false.
func parseBool(f field, c cell) (bool, error) {
	switch strings.ToLower(string(c)) {
	case "", "false", "f", "no", "n", "0", "0.0", "falsch", "faux", "falso":
		return false, nil
	case "true", "t", "yes", "y", "1", "1.0", "wahr", "vrai", "verdadero", "vero":
		return true, nil
	}
	return false, fmt.Errorf("%v %q is not true or false", f, c)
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
