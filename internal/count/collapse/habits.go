package collapse

import (
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// Habits has the hops that proxies made in some settled windows, each with the last of those.
//
// In an open window, a proxy's hop to a second service is far more often a previous tenant's
// ghost than a second backend. So a proxy that has kept to any of its habits is followed on
// those hops alone, and its others are set aside. Habits are immutable, and nil has none.
type Habits struct {
	byProxy []uint64
	last    []hop.Window // Beside byProxy.
}

// NewHabits takes the last window of each hop.
func NewHabits(last map[hop.Key]hop.Window) *Habits {
	h := &Habits{make([]uint64, 0, len(last)), make([]hop.Window, len(last))}
	for k := range last {
		h.byProxy = append(h.byProxy, callerFirst(k))
	}
	slices.Sort(h.byProxy)
	for i, rotated := range h.byProxy {
		h.last[i] = last[keyOf(rotated)]
	}
	return h
}

// Len returns the number of hops.
func (h *Habits) Len() int {
	if h == nil {
		return 0
	}
	return len(h.byProxy)
}

// CopyTo sets the last window of each of the hops.
func (h *Habits) CopyTo(last map[hop.Key]hop.Window) {
	for i, rotated := range h.byProxy {
		last[keyOf(rotated)] = h.last[i]
	}
}

// narrow returns those of one proxy's hops that it also made from window since on, in dst's
// memory. If there are none, it returns them all.
func (h *Habits) narrow(dst, hops []uint64, since hop.Window) []uint64 {
	if h == nil || len(hops) < 2 {
		return hops
	}
	first, end := madeBy(h.byProxy, keyOf(hops[0]).Caller())
	for i := first; i < end; i++ {
		if _, kept := slices.BinarySearch(hops, h.byProxy[i]); kept && h.last[i] >= since {
			dst = append(dst, h.byProxy[i])
		}
	}
	if len(dst) == 0 {
		return hops
	}
	return dst
}

// SetAside returns the hops that were set aside so that a proxy, or every proxy for Any,
// could be followed. Each proxy's are together.
func (f Forwarding) SetAside(proxy hop.ServiceID) (aside []hop.Key) {
	rest := f.Evidence.byProxy
	if proxy != Any {
		rest = f.Evidence.of(hop.NewParty(proxy, hop.Proxy))
	}
	var space [4]uint64
	for len(rest) > 0 && f.Habits != nil && f.Evidence.mixed {
		hops := f.Evidence.of(keyOf(rest[0]).Caller())
		rest = rest[len(hops):]
		followed := f.Habits.narrow(space[:0], hops, f.Since)
		if _, ok := backend(followed); !ok {
			continue
		}
		for _, rotated := range hops {
			if !slices.Contains(followed, rotated) {
				aside = append(aside, keyOf(rotated))
			}
		}
	}
	return aside
}

// StoppingAt returns f, but with flows ending unresolved where they would be followed on
// the hops of one proxy.
func (f Forwarding) StoppingAt(proxy hop.Party) Forwarding {
	f.unfollowed = proxy
	return f
}
