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
}

func (n *nestedProbes) has(guest netip.Addr) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.running[keyOf(guest)]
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
func (n *nestedProbes) hear(machines []api.ProbedAddress, now time.Time) (doubled periods) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.running, doubled = map[key]bool{}, periods{}
	for _, m := range machines {
		if guest := keyOf(m.Address); m.Until.IsZero() {
			n.running[guest], doubled[guest] = true, n.counted[guest].from(m.Since.UnixNano())
			delete(n.counted, guest)
		}
	}
	maps.DeleteFunc(n.counted, func(_ key, calls period) bool { return calls.last < now.Add(-rememberGuests).UnixNano() })
	return doubled
}
