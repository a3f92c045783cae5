package records

import (
	"maps"
	"math"
)

// attempts has the handshakes that were unanswered when their captures ended.
type attempts map[connectionKey]attempt

// An attempt runs from its first SYN to its last.
type attempt struct{ began, last int64 }

// reaches reports whether its next SYN may come as late as t. The wait before each at most doubles.
func (a attempt) reaches(t int64) bool { return t-a.last <= a.last-a.began+firstRetry }

func (open attempts) add(c *capture) {
	for key, conn := range c.connections {
		if conn.windows[len(conn.windows)-1].signs&(sawSYN|sawTraffic) != sawSYN {
			continue
		}
		a, ok := open[key]
		for _, w := range conn.windows {
			switch {
			case w.signs&sawSYN == 0:
			case ok && a.reaches(w.first):
				a = attempt{min(a.began, w.first), max(a.last, w.lastSYN)}
			default:
				a, ok = attempt{w.first, w.lastSYN}, true
			}
		}
		open[key] = a
	}
}

// reach forgets those that are over by t, and reports whether any is left.
func (open attempts) reach(t int64) bool {
	maps.DeleteFunc(open, func(_ connectionKey, a attempt) bool { return !a.reaches(t) })
	return len(open) > 0
}

// goOnIn reports whether a capture has one of them repeated or turned down.
func (open attempts) goOnIn(next shelved) bool {
	for key, a := range open {
		if conn := next.capture.connections[key]; conn != nil && conn.windows[0].signs&(sawSYN|sawRefusal|sawLostAnswer) != 0 && a.reaches(conn.windows[0].first) {
			return true
		}
	}
	return false
}

// cutHandshakes marks the windows of the handshakes that may be repeated in a window after the capture's last. The capture
// can't show whether such a call failed, and the next capture, if it comes in another command, counts it again.
func (c *capture) cutHandshakes() []Gap {
	_, last := c.span()
	open, cut := attempts{}, stretch{first: math.MaxInt64, last: last/reportEvery + 1}
	if open.add(c); !open.reach(cut.last * reportEvery) {
		return nil
	}
	for _, a := range open {
		cut.first = min(cut.first, a.began/reportEvery)
	}
	return []Gap{cut.gap(Missed{Blind: "the capture ends within a handshake, which may have failed, and which the next capture may count again"})}
}
