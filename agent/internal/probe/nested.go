package probe

import (
	"maps"
	"net/netip"
	"sync"
	"time"

	"github.com/leasemap/leasemap/api"
)

// rememberGuests is how long after a guest's last call its own probe may still bring that call into an open window.
const rememberGuests = time.Hour

// nestedProbes knows which of the machine's guests run a probe of their own. It is safe for concurrent use.
type nestedProbes struct {
	mu      sync.Mutex
	running map[key]bool
	// counted has the calls of the other guests that this probe has counted.
	counted periods
	// left has the calls from and to the running ones that no answer has yet vouched for.
	left periods
	// former has the guests whose probes have stopped or gone quiet, with the newest link that the machine then had.
	former map[key]uint32
}

func (n *nestedProbes) has(guest netip.Addr) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.running[keyOf(guest)]
}

// had reports whether a guest that a link leads to has run a probe, and now runs none. On a newer link its address has a new tenant.
func (n *nestedProbes) had(guest netip.Addr, link uint32) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	newest, found := n.former[keyOf(guest)]
	if found && link > newest {
		delete(n.former, keyOf(guest))
	}
	return found && link <= newest
}

// leave reports whether an end of a call is a guest with a probe, and then notes that the call rests on that.
func (n *nestedProbes) leave(end netip.Addr, nanos int64) (isGuest bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	guest := keyOf(end)
	if n.running[guest] {
		n.left[guest] = n.left[guest].with(period{nanos, nanos})
	}
	return n.running[guest]
}

// takeUnwatched follows hear, whose answer shows the time known. It returns the calls that were left to probes which no longer run.
func (n *nestedProbes) takeUnwatched(known int64) (unwatched periods) {
	n.mu.Lock()
	defer n.mu.Unlock()
	unwatched = periods{}
	for guest, calls := range n.left {
		if !n.running[guest] {
			unwatched[guest] = calls
		}
		if n.left[guest] = calls.from(known); !n.running[guest] || calls.last < known {
			delete(n.left, guest)
		}
	}
	return unwatched
}

// count notes that this probe has counted a call for a guest.
func (n *nestedProbes) count(guest netip.Addr, nanos int64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if calls, found := n.counted[keyOf(guest)]; found || len(n.counted) < maxAudited {
		n.counted[keyOf(guest)] = calls.with(period{nanos, nanos})
	}
}

// hear takes the machines in an answer. It returns the calls that this probe counted while their guest's own was watching too.
func (n *nestedProbes) hear(machines []api.ProbedAddress, newestLink uint32, now time.Time) (doubled periods) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for guest := range n.running {
		if len(n.former) < maxAudited {
			n.former[guest] = newestLink
		}
	}
	n.running, doubled = map[key]bool{}, periods{}
	for _, m := range machines {
		if guest := keyOf(m.Address); m.Until.IsZero() {
			n.running[guest], doubled[guest] = true, n.counted[guest].from(m.Since.UnixNano())
			delete(n.counted, guest)
			delete(n.former, guest)
		}
	}
	maps.DeleteFunc(n.counted, func(_ key, calls period) bool { return calls.last < now.Add(-rememberGuests).UnixNano() })
	return doubled
}
