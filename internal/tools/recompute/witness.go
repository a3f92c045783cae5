package recompute

import (
	"fmt"

	"github.com/leasemap/leasemap/api"
)

// The rule for witnesses and undirected flows:
//
//  1. In each window, a hop that only witnesses show is unmatched. So is a hop on which only they show
//     a failure, and every hop of an undirected flow. A translated witness shows its hop as a flow does.
//  2. An unmatched hop is followed through middleboxes as a flow would be, but is no evidence of
//     where a proxy forwards to.
//  3. In a range, it is a possible call, unless it is directed and flows of the range show the same call. If it
//     failed, some of those must have failed too.

// A recordKind says what a record can show.
type recordKind string

const (
	counted    recordKind = ""
	witnessed             = recordKind(api.Witnessed)
	undirected            = recordKind(api.Undirected)
	translated recordKind = "translated"
	byPort     recordKind = "by port"
)

// A Sighting is a call that a witness or an undirected flow shows. Via is the first
// middlebox that it was followed through, if any.
type Sighting struct {
	Caller, Callee, Via string
	Reason              api.Possibility
}

func (s Sighting) String() string {
	return fmt.Sprintf("%v (%s)", Edge{Caller: s.Caller, Callee: s.Callee, Via: Path(s.Via)}, s.Reason)
}

// hopsOf returns the hops that a record between two parties shows.
func hopsOf(f api.Flow, src, dst party) []wireHop {
	h := newHop(src, dst, f.Dst.Port())
	switch {
	case f.Translated:
		h.kind, h.failed = translated, f.Failed
	case f.Undirected:
		h.kind = undirected
	case f.Kind == api.KindWitness:
		h.kind, h.failed = witnessed, f.Failed
	default:
		h.failed, h.lookup = f.Failed, src.role == api.RoleProxy && f.Dst.Port() == 53
	}
	if !f.Undirected {
		return []wireHop{h}
	}
	back := newHop(dst, src, f.Src.Port())
	back.kind, back.failed = h.kind, h.failed
	return []wireHop{h, back}
}

func newHop(caller, callee party, port uint16) wireHop {
	if caller.role == api.RoleFront {
		caller.role = api.RoleService
	}
	if callee.role == api.RoleService {
		port = 0
	}
	return wireHop{caller: caller, callee: callee, port: port}
}

// unmatched reports whether a hop shows a call that no other of its window accounts for.
// Loose is the rule of release 0.5.1.
func unmatched(h wireHop, window map[wireHop]int64, loose bool) bool {
	has := func(kind recordKind, failed bool) bool {
		same := wireHop{caller: h.caller, callee: h.callee, port: h.port, failed: failed, kind: kind}
		lookup := same
		lookup.lookup = true
		return window[same]+window[lookup] > 0
	}
	shows := func(kind recordKind) bool { return has(kind, true) || !h.failed && has(kind, false) }
	switch {
	case h.kind == translated, h.kind == byPort, loose && has(translated, false):
		return false
	case h.kind == undirected && !loose:
		return true
	}
	return !shows(counted) && !shows(translated)
}

// sighting returns the call that an unmatched hop shows.
func (c collapser) sighting(h wireHop) Sighting {
	e := Edge{Caller: h.caller.service, Callee: h.callee.service}
	if !h.caller.middlebox() {
		e = c.follow(h)
	}
	return e.sighting(api.Possibility(h.kind))
}

func (e Edge) sighting(reason api.Possibility) Sighting {
	return Sighting{e.Caller, e.Callee, append(e.Via.Names(), "")[0], reason}
}

// Possible returns the possible calls, each with 1 if a witness of it failed, and otherwise 0.
func (c Counts) Possible() map[Sighting]int64 {
	possible := map[Sighting]int64{}
	if len(c.Unmatched) == 0 {
		return possible
	}
	failed := map[Sighting]int64{} // Of each call that flows show.
	for e := range c.Edges {
		failed[e.sighting("")] += c.FailedEdges[e]
	}
	for r := range c.Relays {
		failed[Sighting{Caller: r.Caller, Callee: r.Callee}] += c.FailedRelays[r]
	}
	for s := range c.Unmatched {
		if n, shown := failed[Sighting{s.Caller, s.Callee, s.Via, ""}]; !shown || s.Reason == api.Undirected || n == 0 && c.FailedUnmatched[s] > 0 {
			possible[s] = min(c.FailedUnmatched[s], 1)
		}
	}
	return possible
}

// diffPossible returns a line for each possible call that only one of the counts has, or has as failed.
func (c Counts) diffPossible(got Counts) []string {
	listed := func(calls map[Sighting]int64) map[Sighting]int64 {
		once := map[Sighting]int64{}
		for s := range calls {
			once[s] = 1
		}
		return once
	}
	want, has := c.Possible(), got.Possible()
	return append(diff("possible call", listed(want), listed(has)), diff("failure of possible call", want, has)...)
}
