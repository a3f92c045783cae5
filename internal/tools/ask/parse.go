package ask

import (
	"errors"
	"fmt"
	"net/netip"
	"strconv"
	"strings"
	"time"
)

// ParseLength reads a length of time, which may be in days.
func ParseLength(text string) (time.Duration, error) {
	d, err := time.ParseDuration(text)
	if days, ok := strings.CutSuffix(text, "d"); ok {
		var n int64
		n, err = strconv.ParseInt(days, 10, 16)
		d = time.Duration(n) * 24 * time.Hour
	}
	if err != nil || d <= 0 {
		return 0, errors.New("want a length of time such as 90s, 5m, 24h or 7d")
	}
	return d, nil
}

// ParseMoment reads an instant, or a time ago.
func ParseMoment(text string) (time.Time, error) {
	if ago, err := ParseLength(text); err == nil {
		return time.Now().Add(-ago), nil
	}
	t, err := time.Parse(time.RFC3339Nano, text)
	if err != nil {
		return t, fmt.Errorf("want a time such as %s, or a time ago such as 10m", time.Now().UTC().Format(time.RFC3339))
	}
	return t, nil
}

// ParseAddress also takes ADDRESS:PORT, as pasted from a log or a sample flow.
func ParseAddress(text string) (netip.Addr, error) {
	if endpoint, err := netip.ParseAddrPort(text); err == nil {
		return endpoint.Addr(), nil
	}
	address, err := netip.ParseAddr(text)
	if err != nil {
		return address, fmt.Errorf("%q is not an IP address", text)
	}
	return address, nil
}
