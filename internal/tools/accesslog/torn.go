package accesslog

import "strings"

// IsTorn reports whether a line begins with part of another, whose writer then found its disk full. Only a marked field shows that.
// Envoy lets a client write such a field, and nginx and HAProxy do not.
func (f Format) IsTorn(line string) bool {
	if f != "nginx" && f != "haproxy" {
		return false
	}
	first := strings.Index(line, marker)
	if first < 0 {
		return false
	}
	// A client's text may end like a marker, but a space or the line's end follows its quote.
	if rest := line[first+len(marker):]; rest != "" && rest[0] != ' ' {
		for next := strings.Index(rest, marker); next >= 0; next = strings.Index(rest, marker) {
			if rest = rest[next+len(marker):]; rest != "" && '0' <= rest[0] && rest[0] <= '9' {
				return true
			}
		}
	}
	return first > 0 && strings.HasPrefix(marker, line[:first])
}
