package importer

import (
	"cmp"
	"slices"
	"sort"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/tools/records"
)

// A span is the Unix nanoseconds from first to last, both included.
type span struct{ first, last int64 }

func spanOf(f *records.File) span {
	first, last := records.FlowSpan(f)
	return span{first.UnixNano(), last.UnixNano()}
}

func windowOf(t int64) span {
	return span{windowStart(t), windowStart(t) + int64(hop.WindowLength) - 1}
}

func (s span) meets(other span) bool { return max(s.first, other.first) <= min(s.last, other.last) }

// merged sorts spans, and joins each to the one before it if it begins by reach of that one's end.
func merged(spans []span, reach func(last int64) int64) (all []span) {
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.first, b.first) })
	for _, s := range spans {
		if n := len(all) - 1; n >= 0 && s.first <= reach(all[n].last) {
			all[n].last = max(all[n].last, s.last)
		} else {
			all = append(all, s)
		}
	}
	return all
}

// An interval is one of some spans, or the time between two of them.
type interval struct {
	span
	covered bool
}

// stretchAt returns the stretch that t lies in. The spans are sorted, and do not meet.
func stretchAt(spans []span, t int64) interval {
	i := sort.Search(len(spans), func(i int) bool { return spans[i].last >= t })
	if i < len(spans) && spans[i].first <= t {
		return interval{spans[i], true}
	}
	between := span{1, int64(hop.Forever)}
	if i > 0 {
		between.first = spans[i-1].last + 1
	}
	if i < len(spans) {
		between.last = spans[i].first - 1
	}
	return interval{between, false}
}
