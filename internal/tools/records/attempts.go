package records

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/leasemap/leasemap/wire"
)

// attempts has the handshakes that were unanswered when their captures ended.
type attempts map[connectionKey]attempt

// An attempt runs from its first SYN to its last.
type attempt struct{ began, last int64 }

// reaches reports whether its next SYN may come as late as t. The wait before each at most doubles.
func (a attempt) reaches(t int64) bool { return t <= a.until() }

func (a attempt) until() int64 { return a.last + a.last - a.began + firstRetry }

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
		if conn := next.capture.connections[key]; conn != nil && conn.beginsInHandshake() && a.reaches(conn.windows[0].first) {
			return true
		}
	}
	return false
}

func (c *connection) beginsInHandshake() bool {
	return c.windows[0].signs&(sawSYN|sawRefusal|sawLostAnswer) != 0
}

func (k connectionKey) hash() uint32 {
	return uint32(xxhash.Sum64(AppendForHash(nil, []wire.Flow{k.Flow})))
}

const (
	// namedAttempts fit in a label. More stand for any connection.
	namedAttempts = 16
	// longestRetry is above the 64 s that Linux waits at most before it repeats a SYN.
	longestRetry = int64(2 * time.Minute)
)

// label gives the times between which the attempts may go on, and a hash of each. Clusters keep it.
func (open attempts) label(from int64) string {
	var hashes []string
	until := from
	for key, a := range open {
		hashes, until = append(hashes, fmt.Sprintf(" %08x", key.hash())), max(until, a.until())
	}
	if slices.Sort(hashes); len(hashes) > namedAttempts {
		hashes = nil
	}
	return fmt.Sprint(from, until) + strings.Join(hashes, "")
}

// Resumes reports whether a capture may repeat or turn down one of another's Handshakes, between two times.
func (f *File) Resumes(handshakes string, first, last int64) bool {
	var from, until int64
	if len(f.opened) == 0 || handshakes == "" {
		return false
	}
	_, _ = fmt.Sscan(handshakes, &from, &until)
	if from, until = max(from, first), min(until, last); until < from {
		return false
	}
	words := strings.Fields(handshakes)
	for hash, at := range f.opened {
		if from <= at && at <= until && (len(words) == 2 || slices.Contains(words, fmt.Sprintf("%08x", hash))) {
			return true
		}
	}
	return false
}

// TieDelay is how long after a window an event may still be tied to one of its calls, as its error or another view of it.
const TieDelay = max(errorDelay, translationDelay)

// A Pending call has had no answer. It has the time of its flow, and the latest at which an event may still change that.
type Pending struct{ Began, Until int64 }

// pending returns the calls that events after the capture's end may change, given its open handshakes.
func (c *capture) pending(open attempts, last int64) (all []Pending) {
	for key, conn := range c.connections {
		w := conn.windows[len(conn.windows)-1]
		a, inHandshake := open[key]
		p := Pending{w.first, max((w.first/reportEvery+1)*reportEvery-1, w.first+errorDelay)}
		decided := key.protocol == tcp && w.showsOpen() || key.protocol != tcp && w.signs&sawTraffic != 0
		if inHandshake {
			p, decided = Pending{a.began, a.until()}, w.signs&(sawRefusal|sawAnswer) == sawRefusal || a.last-a.began >= handshakePatience
		}
		if !decided && p.Until >= last {
			all = append(all, p)
		}
	}
	return all
}

// CutHandshake is why the windows around a capture's end are blind, unless its last handshakes are held back.
const CutHandshake = "the capture ends within a handshake, which may have failed"

// cutHandshakes marks the windows of the handshakes that may be repeated in a window after the capture's last. The capture
// can't show whether such a call failed. It notes in the file what Resumes needs.
func (c *capture) cutHandshakes(file *File) []Gap {
	first, last := c.span()
	file.opened = map[uint32]int64{}
	for key, conn := range c.connections {
		if at := conn.windows[0].first; conn.beginsInHandshake() && at-first <= longestRetry {
			file.opened[key.hash()] = at
		}
	}
	open, cut := attempts{}, windowInterval{first: math.MaxInt64, last: last/reportEvery + 1}
	open.add(c)
	file.Pending = c.pending(open, last)
	if !open.reach(cut.last * reportEvery) {
		return nil
	}
	file.Handshakes = open.label(cut.last * reportEvery)
	for _, a := range open {
		cut.first = min(cut.first, a.began/reportEvery)
	}
	return []Gap{cut.gap(Missed{Blind: CutHandshake})}
}
