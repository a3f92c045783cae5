package lease

import (
	"sort"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// RoutesIn returns the routes of a port that stand all through a window, and the first later window that may have others.
func (t *Table) RoutesIn(s hop.ServiceID, number uint16, w hop.Window) (routes []Route, until hop.Window) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	h := t.routes.ports[newPort(s, number)]
	if h == nil {
		return nil, hop.Forever.Window()
	}
	next := sort.Search(len(h.spans), func(i int) bool { return h.spans[i].From > w.Start() })
	if next > 0 && spanStart(h.spans, next) >= w.End() && h.spans[next-1].Backend != hop.Unattributed {
		routes = append(routes, h.spans[next-1].Route)
	}
	return routes, max(w+1, spanStart(h.spans, next).Window())
}
