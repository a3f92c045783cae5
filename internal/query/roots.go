package query

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/digraph"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// Failing answers GET /v1/failing. It shares the whole graph, and its verdicts, with blast radii.
func (e *Engine) Failing(f Filter, done func(*api.FailingAnswer, *api.Error)) {
	limit := f.Limit
	f.Limit, f.failing = 0, ongoingFailures
	p, refusal := e.plan(shard.Edges, f)
	if refusal != nil {
		done(nil, refusal)
		return
	}
	p.question.Quiet = true
	e.readGraph(p, func(g graph) {
		r := &g.reading
		list := func([]*stops) {
			e.listKind(r, slices.Clone(g.ongoing), ongoingFailures, 0, func(failures api.Failures) {
				rows := append(r.stoppedRelays(), failures.Failing...)
				services := g.withIsolated(failingServices(rows, len(g.links), g.cutOff(rows), r.rangeNames(&g)), rows)
				spared := sparedServices(failures.Failing, len(g.links), services)
				services, spared = r.withLabels(services, f.Listed), r.withLabels(spared, f.Listed)
				a := &api.FailingAnswer{
					Coverage: e.coverage(r), Services: head(services, limit), Total: len(services),
					Spared: head(spared, limit), TotalSpared: len(spared), ConnectionsOnly: failures.ConnectionsOnly,
				}
				for _, list := range [][]api.FailingService{a.Services, a.Spared} {
					for i := range list {
						list[i].Victims = head(list[i].Victims, limit)
					}
				}
				done(a, nil)
			})
		}
		if r.merged != nil && (r.merged.judged || len(g.troubles) > 0) { // Each region dates its own.
			e.findStops(r, list)
			return
		}
		list(nil)
	})
}

// stoppedRelays returns a row with no flows for each caller that a stopped relay leaves stranded.
func (r *reading) stoppedRelays() (rows []api.Failing) {
	stranded, _ := r.listUnrelayed(0)
	for _, u := range stranded {
		rows = append(rows, api.Failing{Caller: u.Behind, Callee: u.Callee, Relay: true, Confirmed: true, Ongoing: true, Since: u.Since, Behind: []string{u.Caller}})
	}
	return rows
}

// hasStopped reports whether a row is one of stoppedRelays. Any other has failures.
func hasStopped(row *api.Failing) bool { return row.Relay && row.Failed+row.Errors == 0 }

// Among over manyPairs, some are ongoing by chance: at a background of 2%, one of 300,000 in every few minutes.
const manyPairs = 1000

// meantFor returns the services that an alarming row counts for, and where its calls failed.
func meantFor(row *api.Failing) (targets []string, at string) {
	switch {
	case !row.Confirmed || !row.Ongoing || row.Spared:
		return nil, ""
	case row.RefusedAt() != "":
		return []string{row.RefusedAt()}, row.RefusedAt()
	case row.Uncertain || len(row.Targets) == 0:
		return []string{row.Callee}, row.Callee
	}
	return row.Targets, row.Callee
}

// standingOut returns the services whose rows, together, chance would give in a fleet of so many pairs no more
// often than it gives one alarm among 100.
func standingOut(rows []api.Failing, pairs int) map[string]bool {
	sums, found := map[string]sum{}, map[string]bool{}
	least := math.Sqrt(conclusive*conclusive + 2*math.Log(float64(pairs)/100))
	for _, row := range rows {
		row = row.AsJudged()
		targets, _ := meantFor(&row)
		for _, name := range targets {
			s := sum{sums[name].all.Plus(hop.Count{Flows: row.Flows, Failed: row.Failed}), sums[name].recent.Plus(hop.Count{Flows: row.RecentFlows, Failed: row.RecentFailed})}
			sums[name] = s
			found[name] = found[name] || pairs <= manyPairs || hasStopped(&row) || failsBeyond(s.recent, maxUsualShare, least) || failsBeyond(s.all, maxUsualShare, least)
		}
	}
	return found
}

// sparedServices sums the spared rows, for the services that are not failing.
func sparedServices(rows []api.Failing, pairs int, failing []api.FailingService) (list []api.FailingService) {
	var spared []api.Failing
	for _, row := range rows {
		if row.Spared {
			row.Spared = false
			spared = append(spared, row)
		}
	}
	for _, s := range failingServices(spared, pairs, nil, nil) {
		if s.Root, s.Needs = false, nil; !slices.ContainsFunc(failing, func(f api.FailingService) bool { return f.Service == s.Service }) {
			list = append(list, s)
		}
	}
	return list
}

// failingServices sums rows by the service that their calls were meant for. The fleet has so many pairs. See graph.cutOff for cutOff.
// Ranges has the names of those.
func failingServices(rows []api.Failing, pairs int, cutOff map[string][]string, ranges map[string]bool) []api.FailingService {
	services, victims, needs := map[string]*api.FailingService{}, map[string]map[string]int64{}, map[string][]string{}
	listed := standingOut(rows, pairs)
	maps.DeleteFunc(cutOff, func(name string, _ []string) bool { return stopKind(name, ranges[name]) != "" })
	for _, row := range rows {
		row = row.AsJudged()
		targets, at := meantFor(&row)
		targets = slices.DeleteFunc(slices.Clone(targets), func(name string) bool { return !listed[name] })
		callers := row.Behind
		if len(callers) == 0 {
			callers = []string{row.Caller}
		}
		for _, name := range targets {
			s := services[name]
			if s == nil {
				s, victims[name] = &api.FailingService{Service: name, OrBeyond: true}, map[string]int64{}
				services[name] = s
			}
			addRow(s, &row, at)
			for _, caller := range callers {
				victims[name][caller] += row.RecentFailed
			}
			for _, caller := range append(slices.Clip(callers), row.Caller) {
				if caller != name && stopKind(caller, ranges[caller]) == "" {
					needs[caller] = append(needs[caller], name)
				}
			}
		}
	}
	var list []api.FailingService
	roots := digraph.Sinks(slices.Sorted(maps.Keys(services)), withPassedOn(causes(needs, cutOff, listed), rows, services))
	for name, s := range services {
		s.Victims = slices.SortedFunc(maps.Keys(victims[name]), func(a, b string) int {
			return cmp.Or(cmp.Compare(victims[name][b], victims[name][a]), cmp.Compare(a, b))
		})
		s.Callers, s.Root, s.Needs, s.RejectedAt = len(s.Victims), roots[name], union([][]string{needs[name]}), union([][]string{s.RejectedAt})
		s.UnrelayedBy = union([][]string{s.UnrelayedBy})
		list = append(list, *s)
	}
	return rootsFirst(list)
}

// addRow counts for a service a row whose calls failed at some stop.
func addRow(s *api.FailingService, row *api.Failing, at string) {
	if s.Since.IsZero() || row.Since.Before(s.Since) || row.Since.Equal(s.Since) && row.OrEarlier {
		s.Since, s.OrEarlier = row.Since, row.OrEarlier
	}
	s.OrBeyond = s.OrBeyond && row.ByRequests && row.Uncertain
	if s.Failed += row.Failed; s.Service != at {
		s.RejectedAt = append(s.RejectedAt, at)
	}
	if hasStopped(row) {
		s.UnrelayedBy = append(s.UnrelayedBy, row.Caller)
	}
}

func rootsFirst(list []api.FailingService) []api.FailingService {
	slices.SortFunc(list, func(a, b api.FailingService) int {
		return cmp.Or(collapse.CompareFlags(b.Root, a.Root), collapse.CompareFlags(a.MayBeCutOff, b.MayBeCutOff),
			cmp.Compare(b.Callers, a.Callers), a.Since.Compare(b.Since), cmp.Compare(a.Service, b.Service))
	})
	return list
}

// causes returns what may explain each service's failures: those that it needs, and a cut-off service that alone fails to reach it.
// One such call may have failed at either end. Several are that service's fault.
func causes(needs, cutOff map[string][]string, listed map[string]bool) map[string][]string {
	all := maps.Clone(needs)
	for name, unreached := range cutOff {
		if !listed[name] {
			continue
		}
		for _, callee := range unreached {
			all[callee] = append(slices.Clip(all[callee]), name)
		}
		if len(unreached) > 1 {
			all[name] = slices.DeleteFunc(slices.Clone(all[name]), func(callee string) bool { return slices.Contains(unreached, callee) })
		}
	}
	return all
}

// withPassedOn adds to some causes the services that a middlebox's errors were followed to, if each of those is failing or
// fails to reach another. If even one is not, the errors may be the middlebox's own, and nothing else would page for them.
func withPassedOn(causes map[string][]string, rows []api.Failing, services map[string]*api.FailingService) map[string][]string {
	all, beyond := maps.Clone(causes), map[string][]string{}
	for i := range rows {
		if _, at := meantFor(&rows[i]); services[at] != nil && services[at].OrBeyond {
			beyond[at] = append(beyond[at], rows[i].Callee)
		}
	}
	for at, callees := range beyond {
		if !slices.ContainsFunc(callees, func(name string) bool { return name == at || services[name] == nil && len(causes[name]) == 0 }) {
			all[at] = slices.Concat(all[at], callees)
		}
	}
	return all
}
