package collapse

import (
	"slices"
	"sync"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// RecentBackends has the hops that proxies made in some settled windows, each with the last of those.
//
// In an open window, a proxy's hop to a second service is far more often a previous tenant's
// ghost than a second backend. So a proxy that has kept to any of its recent backends is followed on
// those hops alone, and its others are set aside. Recent backends are immutable, and nil has none.
type RecentBackends struct {
	byProxy []hop.Key
	last    []hop.Window // Beside byProxy.
	hops    []hop.Key    // One from each proxy into each service, in their own order.
	callees Sieve

	evidence struct {
		sync.Once
		Evidence
	}
}

// NewRecentBackends takes the last window of each hop.
func NewRecentBackends(last map[hop.Key]hop.Window) *RecentBackends {
	h := &RecentBackends{byProxy: make([]hop.Key, 0, len(last)), last: make([]hop.Window, len(last)), hops: make([]hop.Key, 0, len(last))}
	for k := range last {
		h.hops = append(h.hops, hop.NewKey(k.Caller(), hop.NewParty(k.Callee().Service(), hop.Plain), 0))
		h.byProxy = append(h.byProxy, callerFirst(k))
		h.callees.Add(k.Callee().Service())
	}
	slices.Sort(h.byProxy)
	slices.Sort(h.hops)
	h.hops = slices.Compact(h.hops)
	for i, rotated := range h.byProxy {
		h.last[i] = last[keyOf(rotated)]
	}
	return h
}

// Len returns the number of hops.
func (h *RecentBackends) Len() int {
	if h == nil {
		return 0
	}
	return len(h.byProxy)
}

// into returns a hop from each proxy that has any into a service.
func (h *RecentBackends) into(s hop.ServiceID) []hop.Key {
	if h == nil || !h.callees.MayHave(s) {
		return nil
	}
	keys := ServiceKeys(s)
	first, _ := slices.BinarySearch(h.hops, keys.First)
	return h.hops[first:][:keys.Leading(h.hops[first:])]
}

// CopyTo sets the last window of each of the hops.
func (h *RecentBackends) CopyTo(last map[hop.Key]hop.Window) {
	for i, rotated := range h.byProxy {
		last[keyOf(rotated)] = h.last[i]
	}
}

// A RecentBackend is a proxy's hop, and the last window that had it.
type RecentBackend struct {
	Hop  hop.Key
	Last hop.Window
}

// List returns the recent backends by proxy.
func (h *RecentBackends) List() []RecentBackend {
	list := make([]RecentBackend, h.Len())
	for i := range list {
		list[i] = RecentBackend{keyOf(h.byProxy[i]), h.last[i]}
	}
	return list
}

// A proxy with over manyRecentBackends has most likely scanned some ports, and has far fewer hops in one window.
const manyRecentBackends = 64

// habitual returns where those of a proxy's hops went that are among its recent backends.
func (f *Forwarding) habitual(proxy hop.Party) (d destination) {
	if d.lookups = f.LooseProxies; f.RecentBackends == nil {
		return d
	}
	h, own := f.RecentBackends, madeBy(proxy)
	i, _ := slices.BinarySearch(h.byProxy, own.First)
	if i+manyRecentBackends < len(h.byProxy) && h.byProxy[i+manyRecentBackends] <= own.Last {
		for rotated := range f.Evidence.byProxy.in(own) {
			if at, usual := slices.BinarySearch(h.byProxy, rotated); usual && h.last[at] >= f.Since {
				if d.add(keyOf(rotated), f.Leases); d.several {
					break
				}
			}
		}
		return d
	}
	for ; i < len(h.byProxy) && h.byProxy[i] <= own.Last && !d.several; i++ {
		if h.last[i] >= f.Since && f.Evidence.byProxy.has(h.byProxy[i]) {
			d.add(keyOf(h.byProxy[i]), f.Leases)
		}
	}
	return d
}

// SetAside returns the hops that were set aside so that a proxy, or every proxy for Any,
// could be followed. Each proxy's are together.
func (f Forwarding) SetAside(proxy hop.ServiceID) (aside []hop.Key) {
	if f.RecentBackends == nil {
		return nil
	}
	h, asked := f.RecentBackends, AllKeys
	if proxy != Any {
		asked = madeBy(hop.NewParty(proxy, hop.Proxy))
	}
	at, _ := slices.BinarySearch(h.byProxy, asked.First)
	for at < len(h.byProxy) && h.byProxy[at] <= asked.Last {
		caller := keyOf(h.byProxy[at]).Caller()
		own, first := madeBy(caller), at
		at += own.Leading(h.byProxy[at:])
		if d := f.habitual(caller); !d.single() || f.onlyRouted(caller) {
			continue
		}
		for rotated := range f.Evidence.byProxy.in(own) {
			i, usual := slices.BinarySearch(h.byProxy[first:at], rotated)
			if (!usual || h.last[first+i] < f.Since) && (f.LooseProxies || !keyOf(rotated).Lookup()) {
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
