package collapse

import (
	"slices"
	"strings"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// FollowLogged returns the path of requests from the backend that their log names, which is k's callee. That may be a virtual IP
// or a middlebox, so the path goes on for as long as the window shows exactly one way. Its Entry is where it ends.
// It goes on from a middlebox only if passes allows that.
func (f Forwarding) FollowLogged(k hop.Key, passes func(middlebox hop.ServiceID) bool) Path {
	var (
		via    Via
		parked bool
		passed [maxSteps]listener
	)
	at := Endpoint{k.Callee(), k.Port()}
	for steps := 0; at.Party.KeepsPort() && (!at.Party.Middlebox() || passes(at.Party.Service())) && steps < maxSteps; steps++ {
		next, _, sole := f.onward(at)
		if parked = parked || f.doubts(at); !sole || slices.Contains(passed[:steps], at.listener()) {
			break
		}
		if at.Party.Middlebox() {
			via += NewVia(at.Party.Service())
		}
		passed[steps], at = at.listener(), next
	}
	path := Unfollowed(hop.NewKey(0, at.Party, at.Port))
	path.Via, path.Parked = via, parked
	return path
}

// GradeTarget returns the Target of a path of requests, which is their grade.
func GradeTarget(g hop.Grade) Target {
	if g == 0 {
		return ""
	}
	return Target([]byte{byte(g)})
}

// Grade undoes GradeTarget.
func (t Target) Grade() hop.Grade {
	if t == "" {
		return 0
	}
	return hop.Grade(t[0])
}

// LoggedCandidates is Candidates for the paths of FollowLogged to or through one service.
func (f Forwarding) LoggedCandidates(callee hop.ServiceID) (all []KeyRange) {
	reached := []hop.ServiceID{callee}
	for i := 0; i < len(reached); i++ { //nolint:intrange // The list grows.
		ranges := f.Candidates(nil, Filter{Caller: Any, Callee: reached[i]})
		all = append(all, ranges...)
		var backends []hop.ServiceID
		for _, keys := range ranges {
			for s := keys.First.Callee().Service(); s <= keys.Last.Callee().Service(); s++ {
				backends = append(backends, s)
			}
		}
		for _, s := range f.Leases.Routers(backends) {
			if len(reached) == maxLookedUp || strings.Contains(f.Leases.Name(s), api.Wildcard) {
				return []KeyRange{AllKeys}
			}
			if f.Routes.roleOf(s) == hop.Plain && !slices.Contains(reached, s) {
				reached = append(reached, s)
			}
		}
	}
	return Coalesce(all)
}
