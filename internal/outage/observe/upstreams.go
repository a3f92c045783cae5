package observe

import (
	"maps"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/history"
)

// maxUpstreams bounds those that are remembered of one middlebox, since its clients may choose their names.
// The errors of any other that finds no backend stay the middlebox's.
const maxUpstreams = 10_000

// withRoom returns the recent backends without a full middlebox's upstreams that have had no request in this hour or the last.
// It counts the upstreams that each has left.
func (old recentBackends) withRoom(now hop.Window) (recentBackends, map[Name]int) {
	held := map[Name]int{}
	for d := range old {
		if d.Port == 0 {
			held[d.Entry]++
		}
	}
	kept, left := old, maps.Clone(held)
	for d, h := range old {
		if d.Port == 0 && held[d.Entry] >= maxUpstreams && h.Hour < now-history.Hour {
			if len(kept) == len(old) {
				kept = maps.Clone(old)
			}
			delete(kept, d)
			left[d.Entry]--
		}
	}
	return kept, left
}

// admit returns the recent backends that are kept, and those of some sorted upstreams that are among them or have room.
func (old recentBackends) admit(all []served, now hop.Window) (kept recentBackends, admitted []served) {
	if len(old)+len(all) <= maxUpstreams {
		return old, all
	}
	kept, held := old.withRoom(now)
	for _, s := range all {
		_, known := kept[s.Upstream.endpoint()]
		if n := len(admitted); known || n > 0 && admitted[n-1].Upstream.compare(s.Upstream) == 0 {
			admitted = append(admitted, s)
		} else if held[s.Upstream.Box] < maxUpstreams {
			admitted = append(admitted, s)
			held[s.Upstream.Box]++
		}
	}
	return kept, admitted
}
