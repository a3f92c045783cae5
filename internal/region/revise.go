package region

import (
	"slices"
	"strconv"
	"time"

	"github.com/leasemap/leasemap/api"
)

// appendRevisions appends the claims that make those which a source has on one address, or on one service's ports, say
// from a time on just what some others say. It changes nothing before that time. All also appends those that stay as they are.
//
// Each of want is sure throughout, and has no ID. A claim keeps the ID of its first copy for as long as its owner stays.
func appendRevisions(dst, have, want []api.Claim, from time.Time, all bool) []api.Claim {
	want = slices.DeleteFunc(want, func(c api.Claim) bool { return c.Sure.IsZero() || endsBy(c.Sure, from) })
	for i := range want {
		if want[i].Sure.From.Before(from) {
			want[i].Sure.From = from
		}
	}
	first := len(dst)
	for _, old := range have {
		revised := old
		revised.Sure, revised.Possible = before(old.Sure, from), before(old.Possible, from)
		if i := slices.IndexFunc(want, func(c api.Claim) bool { return goesOn(old, c, from) }); i >= 0 {
			revised.Sure, revised.Possible = api.Period{From: old.Sure.From, Until: want[i].Sure.Until}, api.Period{From: old.Possible.From, Until: want[i].Sure.Until}
			revised.Name, revised.Node = want[i].Name, want[i].Node
			want = slices.Delete(want, i, i+1)
		}
		if all || revised != old {
			dst = append(dst, revised)
		}
	}
	for i := range want {
		want[i].ID = strconv.FormatInt(want[i].Sure.From.UnixNano(), 36)
	}
	// One may take the name of a claim that has just been retracted.
	kept := slices.DeleteFunc(dst[first:], func(old api.Claim) bool {
		return slices.ContainsFunc(want, func(c api.Claim) bool { return sameName(old, c) })
	})
	return append(dst[:first+len(kept)], want...)
}

// goesOn reports whether a wanted claim, which begins no earlier than from, is the rest of an old one.
func goesOn(old, wanted api.Claim, from time.Time) bool {
	start := old.Sure.From
	if start.Before(from) {
		start = from
	}
	reaches := !old.Sure.IsZero() && (old.Sure.Until.IsZero() || !old.Sure.Until.Before(from))
	wanted.ID = old.ID
	return reaches && wanted.Sure.From.Equal(start) && sameName(old, wanted) && old.Service == wanted.Service && old.Role == wanted.Role &&
		old.Zone == wanted.Zone && old.Version == wanted.Version
}

func sameName(a, b api.Claim) bool {
	return a.ID == b.ID && a.Workload == b.Workload && a.Port == b.Port && a.Backend == b.Backend && a.BackendPort == b.BackendPort
}

func endsBy(p api.Period, t time.Time) bool { return !p.Until.IsZero() && !p.Until.After(t) }

// before returns the part of a period before a time.
func before(p api.Period, t time.Time) api.Period {
	switch {
	case p.IsZero() || !p.From.Before(t):
		return api.Period{}
	case !endsBy(p, t):
		p.Until = t
	}
	return p
}
