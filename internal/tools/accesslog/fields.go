package accesslog

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"strconv"
	"strings"
	"time"

	"github.com/tidwall/gjson"
)

// none is how all these programs write a missing value.
const none = "-"

// marker opens the field that a remedy adds. A client can't forge it: nginx's access log escapes quotes,
// HAProxy's request has no spaces to spare, and in Envoy's line the true one comes last.
const marker = `leasemap="`

// marked splits the last marked field of a line into parts. The last part takes all that is left.
func marked(line string, parts []string) error {
	i := strings.LastIndex(line, marker)
	if i < 0 {
		return errOther
	}
	rest, _, ok := strings.Cut(line[i+len(marker):], `"`)
	for i := 0; ok && i < len(parts)-1; i++ {
		parts[i], rest, ok = strings.Cut(rest, " ")
	}
	if parts[len(parts)-1] = rest; !ok {
		return errOther
	}
	return nil
}

// A reader converts a line's fields, and keeps the first error.
type reader struct{ err error }

func (r *reader) fail(what, text string) {
	r.err = cmp.Or(r.err, fmt.Errorf("%.60q is not %s", text, what))
}

func (r *reader) number(text string) int64 {
	n, err := strconv.ParseInt(text, 10, 40)
	if err != nil {
		r.fail("a number", text)
	}
	return n
}

func (r *reader) milliseconds(text string) time.Duration {
	return time.Duration(r.number(text)) * time.Millisecond
}

// seconds reads a decimal exactly. A Unix time fits.
func (r *reader) seconds(text string) time.Duration {
	whole, fraction, _ := strings.Cut(text, ".")
	s, err := strconv.ParseUint(whole, 10, 33)
	unit, d := time.Second, time.Duration(s)*time.Second
	for _, digit := range []byte(fraction) {
		if digit < '0' || digit > '9' {
			err = strconv.ErrSyntax
		}
		unit /= 10
		d += time.Duration(digit-'0') * unit
	}
	if err != nil {
		r.fail("a number of seconds", text)
	}
	return d
}

func (r *reader) unix(text string) time.Time { return time.Unix(0, int64(r.seconds(text))) }

func (r *reader) time(layout, text string) time.Time {
	t, err := time.Parse(layout, text)
	if err != nil {
		r.fail("a time with its zone", text)
	}
	return t
}

// address reads an address with or without a port.
func (r *reader) address(text string) netip.AddrPort {
	a, ok := parseAddress(text)
	if !ok {
		r.fail("an IP address", text)
	}
	return a
}

// optional is address for a field that may be missing, or name a Unix socket.
func (r *reader) optional(text string) netip.AddrPort {
	if text == "" || text == none || text[0] == '/' || text[0] == '@' || strings.HasPrefix(text, "unix") {
		return netip.AddrPort{}
	}
	return r.address(text)
}

func (r *reader) withPort(a netip.AddrPort, port string) netip.AddrPort {
	if n, err := strconv.ParseUint(port, 10, 16); err == nil && a.IsValid() {
		return netip.AddrPortFrom(a.Addr(), uint16(n))
	}
	return a
}

func parseAddress(text string) (a netip.AddrPort, ok bool) {
	var err error
	if strings.Count(text, ":") == 1 || strings.HasPrefix(text, "[") {
		a, err = netip.ParseAddrPort(text)
	} else {
		var bare netip.Addr
		bare, err = netip.ParseAddr(text)
		a = netip.AddrPortFrom(bare, 0)
	}
	return netip.AddrPortFrom(a.Addr().Unmap().WithZone(""), a.Port()), err == nil
}

// members sets each value to that of the member of an object with the same place among names.
// A null is none, and a value stays empty if its member is missing.
func members(object string, names map[string]int, values []string) error {
	if !gjson.Valid(object) {
		return errors.New("the line is not whole JSON")
	}
	gjson.Parse(object).ForEach(func(name, value gjson.Result) bool {
		if i, ok := names[name.Str]; ok {
			switch value.Type {
			case gjson.String:
				values[i] = cmp.Or(value.Str, none)
			case gjson.Null:
				values[i] = none
			case gjson.Number: // Some releases of Envoy write each as a float.
				if values[i] = strings.TrimSuffix(value.Raw, ".0"); strings.ContainsAny(value.Raw, "eE") {
					values[i] = strconv.FormatFloat(value.Num, 'f', -1, 64)
				}
			default:
				values[i] = value.Raw
			}
		}
		return true
	})
	return nil
}

// cutLast is strings.Cut at the last separator.
func cutLast(text, separator string) (before, after string) {
	i := strings.LastIndex(text, separator)
	if i < 0 {
		return "", text
	}
	return text[:i], text[i+len(separator):]
}
