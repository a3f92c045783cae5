package query

import (
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// A service that the network has cut off can't be reached, and its own calls get no reply. By the failing
// calls alone, all that it calls would be roots, and it would not.

// cutOff returns, for each service that seems cut off, the services that only it fails to reach. It seems
// so if connections to it fail, and one of those services has gone on taking its other callers' connections.
func (g *graph) cutOff(rows []api.Failing) map[string][]string {
	into := map[string][]*api.Failing{}
	for i := range rows {
		targets, _ := meantFor(&rows[i])
		for _, name := range targets {
			into[name] = append(into[name], &rows[i])
		}
	}
	unreached, seems := map[string][]string{}, map[string]bool{}
	for name, rows := range into {
		row := rows[0]
		unreachable := func(f *api.Failing) bool { return !f.ByRequests && f.Callee == row.Caller }
		if len(rows) == 1 && !row.ByRequests && !row.Relay && row.Callee == name && slices.ContainsFunc(into[row.Caller], unreachable) {
			unreached[row.Caller], seems[row.Caller] = append(unreached[row.Caller], name), seems[row.Caller] || g.servesOthers(row)
		}
	}
	for name := range unreached {
		if !seems[name] {
			delete(unreached, name)
		}
	}
	return unreached
}

// servesOthers reports whether a row's callee has had confirmed flows from other callers since the row's first window, and those are not failing.
func (g *graph) servesOthers(row *api.Failing) bool {
	q, after := &g.question, hop.At(row.Since).Window()+1
	callee, _ := g.table.Service(row.Callee)
	var recent hop.Count
	served := false
	for _, l := range g.into(callee) {
		if l.Marks&shard.Confirmed != 0 && l.Recent.Flows > 0 && g.names.Name(l.Caller) != row.Caller {
			recent = recent.Plus(l.Recent)
			served = served || after <= q.Recent || q.To-q.From <= hop.WindowSetSpan && after < q.To && l.Edge().Windows[0].From(after)&(1<<(q.To-after)-1) != 0
		}
	}
	return served && !isFailing(recent)
}

// withIsolated adds to the roots each isolated service that needs only roots which no other kind of service fails to
// reach. Those calls may have failed at either end. It takes no root away: a dead database's exporter goes on taking connections.
func (g *graph) withIsolated(services []api.FailingService, rows []api.Failing) []api.FailingService {
	isolated := g.isolated(rows)
	doubtful := map[string]bool{}
	for _, s := range services {
		doubtful[s.Service] = s.Root && len(s.Needs) == 0
	}
	for i := range rows {
		targets, _ := meantFor(&rows[i])
		for _, name := range targets {
			doubtful[name] = doubtful[name] && isDirect(&rows[i]) && isolated[rows[i].Caller]
		}
	}
	for i := range services {
		s := &services[i]
		if !s.Root && isolated[s.Service] && !slices.ContainsFunc(s.Needs, func(name string) bool { return !doubtful[name] }) {
			s.Root, s.MayBeCutOff = true, true
		}
	}
	return rootsFirst(services)
}

// isDirect reports whether a row is an alarm about connections between two plain services.
func isDirect(row *api.Failing) bool {
	targets, _ := meantFor(row)
	return !row.ByRequests && !row.Relay && !row.Front && slices.Equal(targets, []string{row.Callee})
}

// isolated returns the services that connections fail to reach, and whose own fail too, if none of those that it
// makes or fails to take has got through after the window of the first failure. A cascade seldom is so sudden and whole.
func (g *graph) isolated(rows []api.Failing) map[string]bool {
	first, failing, reached, found := map[hop.ServiceID]hop.Window{}, map[shard.Pair]bool{}, map[hop.ServiceID]bool{}, map[hop.ServiceID]bool{}
	for i := range rows {
		if row := &rows[i]; isDirect(row) {
			caller, _ := g.table.Service(row.Caller)
			callee, _ := g.table.Service(row.Callee)
			failing[shard.NewPair(caller, callee)], reached[callee] = true, true
			for _, s := range [...]hop.ServiceID{caller, callee} {
				if since := hop.At(row.Since).Window(); first[s] == 0 || since < first[s] {
					first[s] = since
				}
			}
		}
	}
	served := map[hop.ServiceID]bool{}
	for i := 0; i < len(g.links) && len(reached) > 1; i++ {
		l := &g.links[i]
		if l.Marks&shard.Confirmed == 0 || l.Caller == l.Callee {
			continue
		}
		if reached[l.Caller] {
			failed, through := g.outcomesAfter(l, first[l.Caller])
			found[l.Caller], served[l.Caller] = found[l.Caller] || failed, served[l.Caller] || through
		}
		if l.Failed > 0 && failing[shard.NewPair(l.Caller, l.Callee)] {
			_, through := g.outcomesAfter(l, first[l.Callee])
			served[l.Callee] = served[l.Callee] || through
		}
	}
	names := map[string]bool{}
	for s, failed := range found {
		names[g.names.Name(s)] = failed && !served[s]
	}
	return names
}

// outcomesAfter reports whether a link is known to have had flows that failed after a window, and others.
func (g *graph) outcomesAfter(l *shard.Link, w hop.Window) (failed, through bool) {
	q := &g.question
	if w < q.Recent {
		failed, through = l.Recent.Failed > 0, l.Recent.Flows > 2*l.Recent.Failed // A hung connection's flows don't fail.
	}
	if q.To-q.From > hop.WindowSetSpan || w+1 >= q.To {
		return failed, through
	}
	windows, later := l.Edge().Windows, uint32(1)<<(q.To-w-1)-1
	failures := windows[1].From(w+1) & later
	return failures != 0, through || windows[0].From(w+1)&later&^failures != 0
}
