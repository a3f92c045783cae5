package probe

import (
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

// rememberGuests is how long after a guest's last call its own probe may still bring that call into an open window.
const rememberGuests = time.Hour

// nestedProbes knows which of the machine's guests run a probe of their own. It is safe for concurrent use.
type nestedProbes struct {
	mu sync.Mutex
	// running has when each of those probes began to watch.
	running map[key]int64
	// behind has the ranges of their own guests, each with its running one. Lengths has the lengths of those ranges.
	behind  map[netip.Prefix]key
	lengths []int
	// counted has the calls of the other guests that this probe has counted.
	counted intervals
	// left has the calls from and to the running ones that no answer has yet vouched for.
	left intervals
	// former has the guests whose probes have stopped or gone quiet, with the newest link that the machine had
	// as they last ran. NewestLink is that at the last answer.
	former     map[key]uint32
	newestLink uint32
}

// has reports whether a guest's probe counts the calls of an address: that guest's own, or one of its guests'.
func (n *nestedProbes) has(address netip.Addr) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	_, found := n.probeOf(address)
	return found
}

func (n *nestedProbes) probeOf(address netip.Addr) (guest key, found bool) {
	if _, found = n.running[keyOf(address)]; found {
		return keyOf(address), true
	}
	for _, bits := range n.lengths {
		if guest, found = n.behind[netip.PrefixFrom(address, bits).Masked()]; found {
			break
		}
	}
	return guest, found
}

// runs reports whether an address is that of a guest whose probe is running.
func (n *nestedProbes) runs(guest netip.Addr) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	_, found := n.running[keyOf(guest)]
	return found
}

// knows reports whether a guest runs a probe, or has run one.
func (n *nestedProbes) knows(guest netip.Addr) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	_, running := n.running[keyOf(guest)]
	_, former := n.former[keyOf(guest)]
	return running || former
}

func (n *nestedProbes) isFormer(guest netip.Addr) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	_, found := n.former[keyOf(guest)]
	return found
}

func (n *nestedProbes) isEmpty() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return len(n.running) == 0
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

// leave reports whether an end of a call is a probed guest's, and then notes that the call rests on that.
func (n *nestedProbes) leave(end netip.Addr, nanos int64) (isGuest bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	guest, isGuest := n.probeOf(end)
	if isGuest {
		n.left[guest] = n.left[guest].with(interval{nanos, nanos})
	}
	return isGuest
}

// takeUnwatched follows hear, whose answer shows the time known. It returns the calls that were left to probes which no longer run.
func (n *nestedProbes) takeUnwatched(known int64) (unwatched intervals) {
	n.mu.Lock()
	defer n.mu.Unlock()
	unwatched = intervals{}
	for guest, calls := range n.left {
		_, running := n.running[guest]
		if !running {
			unwatched[guest] = calls
		}
		if n.left[guest] = calls.from(known); !running || calls.last < known {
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
		n.counted[keyOf(guest)] = calls.with(interval{nanos, nanos})
	}
}

// hear takes an answer. It returns the calls that this probe counted while a guest's was watching too.
func (n *nestedProbes) hear(answer *api.ProbedAnswer, m *machine, now time.Time) (doubled intervals) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for guest := range n.running {
		if len(n.former) < maxAudited {
			n.former[guest] = n.newestLink
		}
	}
	n.newestLink = m.newestLink()
	n.running, n.behind, n.lengths, doubled = map[key]int64{}, map[netip.Prefix]key{}, nil, intervals{}
	for _, e := range answer.Machines {
		if guest := keyOf(e.Address); e.Until.IsZero() {
			n.running[guest] = e.Since.UnixNano()
			delete(n.former, guest)
		}
	}
	for _, r := range answer.Nested {
		if r.Unstated && slices.ContainsFunc(m.guests, r.Range.Overlaps) { // Both may have Docker's default bridge.
			continue
		}
		if n.behind[r.Range] = keyOf(r.Machine); !slices.Contains(n.lengths, r.Range.Bits()) {
			n.lengths = append(n.lengths, r.Range.Bits())
		}
	}
	cutShort := len(answer.Nested) >= wire.MaxMachineRanges
	maps.DeleteFunc(n.counted, func(address key, calls interval) bool {
		guest, found := n.probeOf(address.addr())
		if found = found || cutShort; found {
			doubled[address] = calls.from(n.running[guest])
		}
		return found || calls.last < now.Add(-rememberGuests).UnixNano()
	})
	return doubled
}
