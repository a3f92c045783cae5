package metrics

import (
	"fmt"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// ongoing returns the rows of the outages that go on, and that are confirmed or not. A row with no recent calls has
// the range's counts in their place, since an alert starts over whenever its series is absent.
func ongoing(live *api.EdgesAnswer, confirmed bool) (rows []api.Failing) {
	for _, f := range live.Failing {
		if f = f.AsJudged(); f.Ongoing && f.Confirmed == confirmed && (confirmed || f.Likely != api.LikelyGhost) {
			if f.RecentFlows == 0 {
				f.RecentFlows, f.RecentFailed = f.Flows, f.Failed
			}
			rows = append(rows, f)
		}
	}
	return rows
}

// victims has up to maxCallers of each kind.
type victims struct {
	failing map[string]api.Failing // By caller.
	// beyond has, by caller and callee, the relays that fail after their calls have passed the service.
	beyond map[[2]string]api.Failing
	// hit and unrelayed have pairs of a caller and a middlebox that it is behind.
	hit, unrelayed map[[2]string]bool
}

// victimsOf sums a caller's rows, since it may have failed at the service's fronts too, or a pattern
// may match several callees. A front's row repeats the flows that got through.
func victimsOf(callee string, live *api.EdgesAnswer, rows []api.Failing) victims {
	v := victims{map[string]api.Failing{}, map[[2]string]api.Failing{}, map[[2]string]bool{}, map[[2]string]bool{}}
	served := map[[2]string]int64{} // By caller and target, and by their regions.
	for _, f := range rows {
		switch {
		case f.Uncertain && isOnlyPossible(f.Caller, live):
			continue
		case isBeyond(callee, live, f):
			addRow(v.beyond, [2]string{f.Caller, f.Callee}, f, repeated(served, f))
		default:
			addRow(v.failing, f.Caller, f, repeated(served, f))
		}
		for i := 0; i < len(f.Behind) && !f.Spared; i++ {
			note(v.hit, f.Behind[i], f.Caller)
		}
	}
	for _, u := range live.Unrelayed {
		note(v.unrelayed, u.Caller, u.Behind)
	}
	return v
}

func note(pairs map[[2]string]bool, caller, middlebox string) {
	if len(pairs) < maxCallers {
		pairs[[2]string{caller, middlebox}] = true
	}
}

// repeated returns how many of a row's good flows earlier rows have had, and adds them to served.
func repeated(served map[[2]string]int64, f api.Failing) (flows int64) {
	good, targets := f.RecentFlows-f.RecentFailed, f.Targets
	if !f.Front {
		targets = []string{f.Callee}
	}
	if !f.Front && f.Onward != nil { // The rows of a relay's ports share no flows.
		targets = []string{fmt.Sprintf("%q", f.Onward)}
	}
	for _, target := range targets {
		pair := [2]string{f.Caller, target + fmt.Sprint(regionsOf(f))}
		flows, served[pair] = max(flows, min(good, served[pair])), max(good, served[pair])
	}
	return flows
}

func regionsOf(f api.Failing) (pair [2]string) {
	for _, r := range f.Regions {
		pair = [2]string{r.Caller, r.Callee}
	}
	return pair
}

func addRow[K comparable](sums map[K]api.Failing, key K, f api.Failing, repeated int64) {
	if sum, has := sums[key]; has {
		sum.RecentFlows, sum.RecentFailed = sum.RecentFlows+f.RecentFlows-repeated, sum.RecentFailed+f.RecentFailed
		sums[key] = sum
	} else if len(sums) < maxCallers {
		sums[key] = f
	}
}

// isBeyond reports whether a row is of a relay that a watched middlebox makes, or one after it.
func isBeyond(callee string, live *api.EdgesAnswer, f api.Failing) bool {
	watched := func(s string) bool { return picks(callee, s) }
	return f.Relay && !watched(f.Callee) && !slices.ContainsFunc(f.Targets, watched) && (watched(f.Caller) || slices.ContainsFunc(live.Edges, func(e api.Edge) bool {
		return slices.ContainsFunc(e.Via[:slices.Index(e.Via, f.Caller)+1], watched)
	}))
}

// picks reports whether a watched name, which may be a pattern, stands for a service.
func picks(name, service string) bool {
	return name == service || strings.Contains(name, api.Wildcard) && lease.NewPattern(name).Matches(service)
}

// isOnlyPossible reports whether all that ties a caller to the service is a middlebox that they share.
func isOnlyPossible(caller string, live *api.EdgesAnswer) bool {
	return slices.ContainsFunc(live.PossibleCallers, func(c api.PossibleCaller) bool { return c.Caller == caller }) &&
		!slices.ContainsFunc(live.Edges, func(e api.Edge) bool { return e.Caller == caller }) &&
		!slices.ContainsFunc(live.QuietCallers, func(c api.QuietCaller) bool { return c.Caller == caller })
}
