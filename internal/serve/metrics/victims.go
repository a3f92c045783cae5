package metrics

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// An alert starts over whenever its series is absent. Invariant: a series lasts as long as its outage, through the
// time between a rare caller's calls and the time that its flows may be missing, and its labels stay the same.

// minSpell is how long failures must have gone on to keep their series without newer ones. A shorter burst pages nobody.
const minSpell = time.Minute

// alertWait is the wait of the shipped rule. A series that is kept for a shorter spell could start an alert, and not only hold one.
const alertWait = 2 * time.Minute

// alarming returns the confirmed rows that are ongoing. A caller with none has those that only lack recent flows, with the range's counts as recent.
func alarming(live *api.EdgesAnswer, dead bool) (rows []api.Failing) {
	served, ongoing := servedIn(live, func(api.Edge) bool { return true }), map[string]bool{}
	all := slices.Clone(live.Failing)
	for i := range all {
		if all[i] = all[i].AsJudged(); dead && all[i].OrEarlier { // Else a rare caller's start would move with each call that leaves the range, as a ghost's does.
			all[i].Since = live.From
		}
	}
	for _, f := range all {
		if f.Confirmed && f.Ongoing {
			rows, ongoing[f.Caller] = append(rows, f), true
		}
	}
	for _, f := range all {
		neverServed := !served[f.ByRequests][f.Caller] && f.Failed == f.Flows && (f.Failed >= api.MinRecentFailed || dead) // Five such are always more than chance.
		// Until its silence is final, its calls may be going to an address whose lease is late, or be with a probe that is behind.
		unseen := f.Unrecovered && f.RecentFlows == 0 && f.LastFailed.Sub(f.Since) >= alertWait && live.FinalBefore.Before(f.LastFailed.Add(api.RecentSpan))
		if f.Confirmed && !ongoing[f.Caller] && (neverServed || unseen) {
			f.RecentFlows, f.RecentFailed, f.RecentRequests, f.RecentErrors = f.Flows, f.Failed, f.Requests, f.Errors
			rows = append(rows, f)
		}
	}
	return rows
}

// servedIn has the callers that had a request get through, under true, and those that had a flow, under false. It takes only some edges' flows.
func servedIn(live *api.EdgesAnswer, counts func(api.Edge) bool) map[bool]map[string]bool {
	served := map[bool]map[string]bool{false: {}, true: {}}
	add := func(caller string, flow bool, requests api.Logged) {
		if flow {
			served[false][caller] = true
		}
		if requests.Errors < requests.Requests {
			served[true][caller] = true
		}
	}
	for _, e := range live.Edges {
		add(e.Caller, counts(e) && e.Failed < e.Flows, e.Logged)
	}
	for _, r := range live.Relays {
		add(r.Caller, r.Failed < r.Flows, r.Logged)
	}
	return served
}

// isDead reports whether no call has got through to a service, and its last ones were an outage. Its callers may all be rare.
// A connection that got through says nothing against errors.
func (w *Watch) isDead(callee string, live *api.EdgesAnswer) (bool, error) {
	served := servedIn(live, func(e api.Edge) bool { return len(e.Via) == 0 })
	errs := slices.ContainsFunc(live.Failing, func(f api.Failing) bool { return f.Confirmed && f.ByRequests })
	if len(served[true]) > 0 || len(served[false]) > 0 && !errs {
		return false, nil
	}
	first, last := live.To, live.From
	for _, f := range live.Failing {
		if f.Confirmed && f.Since.Before(first) {
			first = f.Since
		}
		if f.Confirmed && f.LastFailed.After(last) {
			last = f.LastFailed
		}
	}
	if long := last.Sub(first) >= minSpell; !long || live.TotalOngoing > 0 {
		return long, nil
	}
	then, err := w.ask(callee, last.Add(-api.DefaultRange), last)
	if err == nil && then.Partial {
		err = errNotWhole
	}
	return err == nil && then.TotalOngoing > 0, err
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
		f = f.AsJudged()
		switch proxy := f.RefusedAt(); {
		case f.Served, f.Uncertain && isOnlyPossible(f.Caller, live):
			continue
		case proxy != "" && !picks(callee, proxy): // The alarm is the proxy's.
			note(v.hit, f.Caller, proxy)
		case f.Uncertain && f.Front && !picks(callee, f.Callee) && isReachedSince(callee, live, f):
			note(v.hit, f.Caller, f.Callee)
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

// isReachedSince reports whether the proxy that refuses a row's calls has reached each watched target since that began, with no failure.
// Such a target may be its DNS server, and is not the backend whose death the refusals show.
func isReachedSince(callee string, live *api.EdgesAnswer, f api.Failing) bool {
	watched := slices.DeleteFunc(slices.Clone(f.Targets), func(target string) bool { return !picks(callee, target) })
	return len(watched) > 0 && !slices.ContainsFunc(watched, func(target string) bool {
		if slices.Contains(f.Reached, target) {
			return false
		}
		return !slices.ContainsFunc(live.Relays, func(r api.Relay) bool { return r.Caller == f.Callee && r.Callee == target && r.Failed == 0 }) ||
			!slices.ContainsFunc(live.Edges, func(e api.Edge) bool {
				return e.Callee == target && slices.Contains(e.Via, f.Callee) && e.LastSeen.Sub(f.Since) > api.RecentSpan
			})
	})
}

// isOnlyPossible reports whether all that ties a caller to the service is a middlebox that they share.
func isOnlyPossible(caller string, live *api.EdgesAnswer) bool {
	return slices.ContainsFunc(live.PossibleCallers, func(c api.PossibleCaller) bool { return c.Caller == caller }) &&
		!slices.ContainsFunc(live.Edges, func(e api.Edge) bool { return e.Caller == caller }) &&
		!slices.ContainsFunc(live.QuietCallers, func(c api.QuietCaller) bool { return c.Caller == caller })
}
