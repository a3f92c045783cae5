package query

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/outage/judge"
)

// maxHoldingBack bounds the sources of each kind in a status.
const maxHoldingBack = 10

// judgeBehindAfter is the lag at which LeasemapJudgeBehind pages.
const judgeBehindAfter = time.Minute

// Status answers GET /v1/status.
func (e *Engine) Status(done func(*api.Status, *api.Error)) {
	p, _ := e.plan(shard.Hops, Filter{own: true}) // The default range is never refused.
	p.empty = true
	e.read(p, func(r *reading) {
		s := e.status(r)
		e.judgeStatus(r, s, func() { e.highWater.raise(s, e.cfg.Notes, func() { e.cfg.Resume(func() { done(s, nil) }) }) })
	})
}

// judgeStatus makes do with a view that is a little older than the counts, so that polling costs an idle judge little.
func (e *Engine) judgeStatus(r *reading, s *api.Status, done func()) {
	if r.view == nil {
		done()
		return
	}
	e.cfg.Node.Outages(judge.Need{AsOf: r.asOf.Add(-2 * time.Second)}, func(v *judge.View) {
		if v != nil {
			s.Judge = &api.JudgeStatus{AsOf: v.AsOf.UTC(), BacklogSeconds: v.Backlog().Seconds(), Trouble: cmp.Or(v.Trouble, v.Stuck())}
			if v.Final > 0 {
				s.Judge.FinalBefore = v.Final.Start().UTC()
			}
			if s.Healthy && v.AsOf > 0 && v.AsOf < r.asOf.Add(-judgeBehindAfter) { // Any other problem may be why.
				problem := fmt.Sprintf("outages have not been judged for %s, so new ones don't page", age(r.asOf, v.AsOf))
				s.Healthy, s.Problems = false, append(s.Problems, strings.TrimSuffix(problem+": "+v.Trouble, ": "))
			}
		}
		e.cfg.Resume(done)
	})
}

func (e *Engine) status(r *reading) *api.Status {
	now, _ := e.now()
	local, c := e.cfg.Host.Status(), e.coverage(r)
	// A young cluster has watched little, and nothing is wrong with it.
	c.Warnings = slices.DeleteFunc(c.Warnings, func(w api.Warning) bool { return w.Code == api.WarnNotObserved })
	if r.view != nil {
		for _, w := range summarize(r.view.NewNotices()) {
			if !slices.ContainsFunc(c.Warnings, func(o api.Warning) bool { return o.Code == w.Code }) {
				c.Warnings = append(c.Warnings, w)
			}
		}
	}
	s := &api.Status{
		Node: local.Name, Clock: now.UTC(), AsOf: c.AsOf, Warnings: c.Warnings, SettledBefore: c.SettledBefore, FinalBefore: c.FinalBefore,
		HoldingBack: []api.Source{}, Awaited: c.Awaited,
	}
	s.Nodes, s.Groups = e.layout(local)
	s.Problems, s.Troubles = briefly(e.cfg.Host.Health(), s.Nodes, s.Groups), []string{}
	if members := e.cfg.Host.Roster(); members != nil {
		s.Troubles = append(s.Troubles, members.Troubles()...)
	}
	if r.missing != nil {
		s.Problems = append(s.Problems, r.missing.Error())
	} else if why := e.whyStale(r.view, r.asOf); why != "" {
		s.Problems = append(s.Problems, why)
	}
	if r.view != nil {
		f := &r.view.Fleet
		if why := e.refusal(r.view, e.whyStale(r.view, r.asOf) != ""); why != "" {
			s.Problems = append(s.Problems, "ingest is refusing: "+why)
		}
		s.Troubles = append(s.Troubles, f.Troubles...)
		s.FinalBefore = r.question.Final.Start().UTC()
		s.Flows, s.LateFlows, s.AddressChurn = f.Flows, f.LateFlows, r.view.Handovers
		s.Names, s.Paused = r.view.Names, f.Paused || r.view.PausedFor > 0
		s.Parked = parkedFlows(r.view)
		if r.view.ProxiesFrom > 0 {
			s.ProxiesFrom = r.view.ProxiesFrom.UTC()
		}
		if r.view.UpgradedAt > 0 {
			s.UpgradedAt = r.view.UpgradedAt.UTC()
		}
		if r.view.MatchingFrom > 0 {
			s.MatchingFrom = r.view.MatchingFrom.UTC()
		}
		if r.view.PausedFor > 0 {
			s.PausedUntil = r.view.Clock.Add(r.view.PausedFor).UTC()
		}
		// Once every lease source has stopped, settling follows the flows.
		if f.DiskLasts > 0 && (len(r.view.LeaseSources) == 0 || slices.ContainsFunc(s.Warnings, holdsSettling)) {
			s.DiskLastsSeconds = new(f.DiskLasts.Truncate(time.Second).Seconds())
		}
		s.FlowSources = f.Sources + f.Abandoned - f.Given.Sources
		s.SilentSources = min(s.FlowSources, f.Silent+f.Abandoned)
		noteProbeCapacity(s, f.MaxStreams)
		s.CorrectionLagSeconds, s.CorrectionBacklog = f.CorrectionLag.Seconds(), f.CorrectionBacklog
		s.HoldingBack = append(append(s.HoldingBack, head(holdingLeaseSources(r.view), maxHoldingBack)...), head(f.Behind, maxHoldingBack)...)
		slices.SortStableFunc(s.HoldingBack, control.ByProgress)
	}
	s.Healthy = len(s.Problems) == 0
	return s
}

func holdsSettling(w api.Warning) bool {
	return w.Code == api.WarnLeaseSourceBehind || w.Code == api.WarnRivalLeaseSource || w.Code == api.WarnLeasesStale
}

// layout lists the members, and the groups that they hold.
func (e *Engine) layout(local replica.Status) ([]api.NodeStatus, []api.GroupStatus) {
	nodes, groups := []api.NodeStatus{}, []api.GroupStatus{}
	view := e.cfg.Host.Roster()
	if view == nil {
		return nodes, groups
	}
	name := func(id roster.NodeID) string {
		member, _ := view.Member(id)
		return member.Name
	}
	leads := map[roster.NodeID]int{}
	for _, placement := range view.Groups {
		g := api.GroupStatus{Name: groupName(view, placement.ID), Replicas: []string{}}
		if leader, ok := e.cfg.Host.Leader(placement.ID); ok {
			g.Leader = name(leader)
			leads[leader]++
		}
		for _, id := range placement.Replicas {
			g.Replicas = append(g.Replicas, name(id))
		}
		if i := slices.IndexFunc(local.Groups, func(own replica.GroupStatus) bool { return own.ID == placement.ID }); i >= 0 {
			own := local.Groups[i]
			g.Lag = own.Commit - min(own.Commit, own.Applied)
		}
		groups = append(groups, g)
	}
	for _, m := range view.Members {
		if m.State == roster.Removed {
			continue
		}
		up := m.ID == local.Node || slices.ContainsFunc(local.Peers, func(p replica.PeerStatus) bool { return p.Node == m.ID && p.Up })
		nodes = append(nodes, api.NodeStatus{
			Name: m.Name, Address: m.ClientAddr, Zone: m.Zone, State: string(m.State), Up: up, Slow: m.Trouble.Slow,
			Copies: len(view.Held(m)), Leads: leads[m.ID],
			Build: m.Build.Name, OldestVersion: int(m.Build.Oldest), NewestVersion: int(m.Build.Newest),
		})
	}
	return nodes, groups
}

func groupName(view *roster.View, id roster.GroupID) string {
	switch kind := view.Kind(id.Kind); {
	case id == roster.Group:
		return "roster"
	case kind.Everywhere:
		return kind.Name
	default:
		return fmt.Sprintf("%s %d", kind.Name, id.N)
	}
}
