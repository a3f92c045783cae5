package query

import (
	"cmp"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/control"
)

// fleetCoverage is coverage for a reading of the fleet. Its watermarks are the least of the regions'.
func (e *Engine) fleetCoverage(r *reading) api.Coverage {
	q := &r.question
	c := api.Coverage{
		From: q.From.Start().UTC(), To: q.To.Start().UTC(), Partial: r.missing != nil, Stale: r.missing != nil,
		WatchedSeconds: r.watchedSeconds(q.From, q.To), Patterns: r.patterns,
	}
	var w warnings
	if c.Partial {
		w.add(api.WarnPartial, "Some data could not be read, so callers may be missing: %v.", r.missing)
	}
	c.Awaited = awaitedInFleet(r.view, r.merged.replies)
	var notices []control.Notice
	stale := false
	least := r.leastMarks()
	least.AsOf = r.asOf
	var outsiders []reply // They hold nothing back, so their times are the answer's.
	for _, reply := range r.merged.replies {
		if _, counts := r.loggedMarks(reply.Name); !counts || reply.RetiredAt != 0 {
			outsiders = append(outsiders, reply)
			continue
		}
		reply = r.untrailed(reply)
		marks := reply.Marks
		if share := reply.share; share != nil {
			notices, stale = append(notices, share.Notices...), stale || share.Coverage.Stale
			c.Parking, c.AsDialled = joinParking(c.Parking, share.Coverage.Parking), c.AsDialled || share.Coverage.AsDialled
		}
		c.Regions = append(c.Regions, api.RegionCoverage{
			Name: reply.Name, Reached: reply.share != nil, Partial: reply.behind || reply.share != nil && reply.share.Missing != "", AsOf: marks.AsOf.UTC(), SettledBefore: marks.Settled.UTC(), FinalBefore: marks.Final.UTC(),
		})
		least = Marks{AsOf: min(least.AsOf, marks.AsOf), Settled: min(least.Settled, marks.Settled), Final: min(least.Final, marks.Final)}
	}
	c.AsOf, c.SettledBefore, c.FinalBefore = least.AsOf.UTC(), least.Settled.UTC(), least.Final.UTC()
	for _, reply := range outsiders {
		c.Regions = append(c.Regions, api.RegionCoverage{Name: reply.Name, Retired: reply.RetiredAt != 0, AsOf: c.AsOf, SettledBefore: c.SettledBefore, FinalBefore: c.FinalBefore})
	}
	slices.SortFunc(c.Regions, func(a, b api.RegionCoverage) int { return cmp.Compare(a.Name, b.Name) })
	regional := regionalWarnings(r.merged.replies, func(s *Share) []api.Warning { return s.Coverage.Warnings })
	// Shares that were fresh have travelled since. A stale one has said why, but not whether this node is behind too.
	// Nothing else speaks for the shares of later rounds, or for the kept stops.
	asOf := r.asOf
	if stale || c.Partial && asOf == 0 {
		asOf = hop.Forever
	}
	if why := e.whyStale(r.view, asOf); why != "" && !slices.ContainsFunc(regional, func(said api.Warning) bool { return strings.HasSuffix(said.Message, why) }) {
		stale = true
		w.add(api.WarnStale, "%s", why)
	}
	c.Stale = c.Stale || stale
	unheard := r.unheardNotices()
	w, notices = slices.Concat(w, regional, summarize(unheard)), append(notices, unheard...)
	w.ofRetreat(r)
	_, table := e.state()
	w.ofStrayEdges(r, table)
	w.ofUnknownServices(r)
	r.warnOfLateFlows(&w)
	w = append(w, r.verdicts.warnings...)
	slices.SortStableFunc(notices, func(a, b control.Notice) int { return cmp.Compare(a.From, b.From) })
	c.Warnings, c.Windows = append([]api.Warning{}, w...), r.windows(notices)
	return c
}

// unheardNotices returns those about the leases of the regions that have given no share, since the others' flows are named by them too.
func (r *reading) unheardNotices() (notices []control.Notice) {
	regions := &r.view.Regions
	for _, p := range append([]control.Peer{{Name: regions.Name}}, regions.Peers...) {
		if !slices.ContainsFunc(r.merged.replies, func(one reply) bool { return one.Name == p.Name && one.share != nil }) {
			notices = append(notices, r.view.LeaseNoticesIn(p.Name, r.question.From.Start(), r.question.To.Start())...)
		}
	}
	return notices
}

// regionalWarnings says in which regions each of their warnings holds. It leaves out those that only
// the merged answer can give, and what a region repeats of another's services.
func regionalWarnings(replies []reply, of func(*Share) []api.Warning) (w warnings) {
	regions := map[api.Warning][]string{}
	for _, reply := range replies {
		if reply.share == nil {
			continue
		}
		for _, warning := range of(reply.share) {
			copied := (warning.Code == api.WarnNoReadyWorkloads || warning.Code == api.WarnCountedElsewhere) && strings.Contains(warning.Message, `service "`+api.RegionPrefix)
			if copied || warning.Code == api.WarnPartial || warning.Code == api.WarnLateFlows {
				continue
			}
			if regions[warning] == nil {
				w = append(w, warning)
			}
			regions[warning] = append(regions[warning], reply.Name)
		}
	}
	for i, warning := range w {
		w[i].Message = "In " + strings.Join(union([][]string{regions[warning]}), ", ") + ": " + warning.Message
	}
	return w
}
