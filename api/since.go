package api

import (
	"fmt"
	"strings"
	"time"
)

// ParseSince reads the length of a range: a Go duration, or a number of days such as 7d.
func ParseSince(text string) (time.Duration, error) {
	d, err := time.ParseDuration(text)
	if days, ok := strings.CutSuffix(text, "d"); ok {
		const longest = 100 * 365 * time.Hour
		d, err = time.ParseDuration(days + "h")
		d = min(d, longest) * 24
	}
	if err != nil || d <= 0 {
		return 0, fmt.Errorf("%q is not a duration such as 90s, 5m, 24h or 7d", text)
	}
	return d, nil
}
