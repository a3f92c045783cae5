package recompute

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
)

// An interval is the Unix nanoseconds in [from, until).
type interval struct{ from, until int64 }

func spanOf(p api.Period) interval {
	return interval{nanosOr(p.From, never), nanosOr(p.Until, never)}
}

func nanosOr(t time.Time, absent int64) int64 {
	if t.IsZero() {
		return absent
	}
	return t.UnixNano()
}

func (s interval) has(t int64) bool { return s.from <= t && t < s.until }

// A claimName tells a claim from the others on its address or port.
type claimName struct {
	source, workload, id string
	backend              listener
}

// A revision is one statement of a claim.
type revision struct {
	claimName
	party
	sure, possible interval
	// since is 0 if it is not known. The revision counts from from on, unless a later one does.
	since, from int64
	yields      api.Yield
	// unlisted says that the source has begun a resync since.
	unlisted bool
}

func (r revision) rank() int64 {
	if r.sure.from == never {
		return cmp.Or(r.since, r.possible.from)
	}
	return cmp.Or(r.since, r.sure.from)
}

// revisions are those of one address or port, in the order in which they were taken.
type revisions []revision

// leftOut ends the id of what remains possible of a claim that a resync has left out.
const leftOut = "\x00"

// with adds a revision that a source has sent, which also replaces that remainder.
func (all revisions) with(r revision) revisions {
	retraction := revision{claimName: r.claimName, from: r.from}
	if retraction.id += leftOut; slices.ContainsFunc(all, func(o revision) bool { return o.claimName == retraction.claimName }) {
		all = append(all, retraction)
	}
	return append(all, r)
}

// at returns the revision of each claim that counts at t.
func (all revisions) at(t int64) (counting revisions) {
	seen := map[claimName]bool{}
	for _, r := range slices.Backward(all) {
		if r.from <= t && !seen[r.claimName] {
			seen[r.claimName], counting = true, append(counting, r)
		}
	}
	return counting
}

// sourcesAt returns those of the claims that are possible at t.
func (all revisions) sourcesAt(t int64) (sources []string) {
	for _, r := range all.at(t) {
		if r.possible.has(t) {
			sources = append(sources, r.source)
		}
	}
	return sources
}

// latestStart returns the greatest since of any claim whose sure time had begun, at t or before. It leaves out the mere starts of one tenant.
func (all revisions) latestStart(t int64, spared revision) (latest int64) {
	for _, r := range all {
		if r.sure.until-1 == r.sure.from && r.workload != "" && r.workload == spared.workload && r.source == spared.source && r.party == spared.party {
			continue
		}
		if began := max(r.from, r.sure.from); began <= t && r.since > latest && r.sure.from < r.sure.until && slices.Contains(all.at(began), r) {
			latest = r.since
		}
	}
	return latest
}

// standing returns the claims that are possible at t and do not yield. The last acquire that counts has the time
// acquired, and the last that holds has the time held.
func (all revisions) standing(t, acquired, held int64) revisions {
	latest := all.latestStart(t, revision{})
	left := slices.DeleteFunc(all.at(t), func(r revision) bool {
		return !r.possible.has(t) || r.yields == api.YieldForGood && (r.rank() < acquired || r.rank() < latest && r.rank() < all.latestStart(t, r))
	})
	for _, r := range left {
		if r.sure.has(t) {
			held = max(held, r.since)
		}
	}
	return slices.DeleteFunc(left, func(r revision) bool { return r.yields == api.YieldMeanwhile && r.rank() < held })
}

// instants returns the times at which the claims that stand may change.
func (all revisions) instants() (times []int64) {
	for _, r := range all {
		times = append(times, r.from, r.sure.from, r.sure.until, r.possible.from, r.possible.until)
	}
	return times
}

// decide returns what Map.Claims does, given the acquires that hold at t and the claims that stand.
func decide(acquired []Claim, standing revisions, t int64) []Claim {
	all, sure := slices.Clone(acquired), slices.Clone(acquired)
	for _, r := range standing {
		c := Claim{r.workload, r.service, r.role}
		if all = append(all, c); r.sure.has(t) {
			sure = append(sure, c)
		}
	}
	switch {
	case len(standing) == 0 || len(acquired) > 1:
		return all
	case slices.ContainsFunc(all, func(c Claim) bool { return c.Service != all[0].Service || c.Role != all[0].Role }):
		return all
	case len(sure) == 0:
		return []Claim{all[0], {Service: api.Unattributed, Role: api.RoleService}}
	}
	return sure[:1]
}

// AddClaimFrom adds a valid claim, with the source and scope of its request. Add a claim's revisions in the order
// in which they were sent. Unless it is zero, settledBefore is the time that had settled as this one arrived.
func (m *Map) AddClaimFrom(source string, scope api.Scope, c api.Claim, settledBefore time.Time) {
	m.mustTakeEvents()
	r := revision{
		claimName: claimName{source: source, id: c.ID}, party: party{c.Service, cmp.Or(c.Role, api.RoleService)}, yields: c.Yields,
		sure: spanOf(c.Sure), possible: spanOf(cmp.Or(c.Possible, c.Sure)), since: nanosOr(c.Since, 0), from: nanosOr(settledBefore, 0),
	}
	if at := (listener{c.Service, c.Port}); c.Port != 0 {
		if c.Backend != "" {
			r.backend = listener{c.Backend, c.BackendPort}
		}
		if strings.HasPrefix(c.ID, api.LeasedRoleID) && roleOfRoute(at, r.backend) != api.RoleService {
			m.noteRole(party{c.Service, roleOfRoute(at, r.backend)}, c.Sure.From)
			return
		}
		r.role = copiedRole(at, r.backend)
		m.routeClaims[at] = m.routeClaims[at].with(r)
		return
	}
	h := m.historyOf(placeOf(scope, c.Address))
	r.workload = c.Workload
	h.labellings = append(h.labellings, labelling{Claim{c.Workload, r.service, r.role}, Labels{c.Node, c.Zone, c.Version}, min(r.since, r.possible.from)})
	h.revisions = h.revisions.with(r)
}

// noteClaimedRoles gives each service the roles of the revisions that count at some time at which they are possible.
func (m *Map) noteClaimedRoles(all revisions) {
	for _, r := range all {
		if first := max(r.from, r.possible.from); r.middlebox() && r.possible.has(first) && slices.Contains(all.at(first), r) {
			m.noteRole(r.party, time.Unix(0, first))
		}
	}
}

// editClaims calls edit with the revisions of each address and port, and keeps what it returns.
func (m *Map) editClaims(edit func(revisions) revisions) {
	m.mustTakeEvents()
	for _, h := range m.leases {
		h.revisions = edit(h.revisions)
	}
	for at, all := range m.routeClaims {
		m.routeClaims[at] = edit(all)
	}
}

// revise adds the revisions that edit makes of each of a source's claims.
func (m *Map) revise(source string, settledBefore time.Time, resync bool, edit func(revision) revisions) {
	m.editClaims(func(all revisions) revisions {
		for _, r := range all.at(never) {
			if r.from = max(r.from, nanosOr(settledBefore, 0)); r.source == source {
				for _, edited := range edit(r) {
					if !resync || !slices.ContainsFunc(all.at(never), r.endsOwn) {
						edited = edited.begunAs(r)
					}
					all = append(all, edited)
				}
			}
		}
		return all
	})
}

// endsOwn reports whether r's start would end a listed claim of its own source and workload.
func (r revision) endsOwn(o revision) bool {
	return !o.unlisted && o.source == r.source && o.workload == r.workload && o.yields == api.YieldForGood && o.possible.from < o.possible.until && o.rank() < r.since
}

// begunAs gives a revision that no source has sent the first sure instant of the dated tenancy that it replaces.
func (r revision) begunAs(old revision) revision {
	if r.claimName == old.claimName && old.workload != "" && old.since != 0 && old.sure.from < old.sure.until {
		r.sure.until = max(r.sure.until, old.sure.from+1)
		r.possible.until = max(r.possible.until, r.sure.until)
	}
	return r
}

func (r revision) until(end int64) revision {
	r.sure.until, r.possible.until = min(r.sure.until, end), min(r.possible.until, end)
	return r
}

// OpenEpoch says that a source has opened an epoch, and so has begun to list its claims.
func (m *Map) OpenEpoch(source string) {
	m.claimants[source] = true
	m.editClaims(func(all revisions) revisions {
		for i := range all {
			all[i].unlisted = all[i].unlisted || all[i].source == source
		}
		return all
	})
}

// EndResync says that a source's resync was complete at the time now. A claim that it has left out ends at
// the progress that the source had before, and stays possible until now or until a later tenant is sure.
func (m *Map) EndResync(source string, progress, now, settledBefore time.Time) {
	end, from := nanosOr(progress, 0), nanosOr(later(progress, settledBefore), 1)
	m.revise(source, settledBefore, true, func(r revision) revisions {
		if sure := r.sure.until > end && r.sure.until-1 > r.sure.from; !r.unlisted || !sure && r.possible.until <= now.UnixNano() || r.possible.until <= r.from {
			return nil
		}
		rest := r.until(now.UnixNano())
		rest.id, rest.sure, rest.possible.from, rest.since = r.id+leftOut, interval{}, max(from, r.possible.from), r.rank()
		if cmp.Or(r.yields, api.YieldNever) == api.YieldNever {
			rest.since, rest.yields = max(from-1, r.rank()), api.YieldForGood
		}
		return revisions{r.until(end), rest}
	})
}

// Unvouch says that the cluster was restored from a backup in which a source had stopped. From the
// backup's settled time on, that source's claims are only possible until it sends them again.
func (m *Map) Unvouch(source string, settledBefore time.Time) {
	m.revise(source, settledBefore, false, func(r revision) revisions {
		r.sure.until = min(r.sure.until, r.from)
		return revisions{r}
	})
}
