package report

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/leasemap/leasemap/api"
)

// Status prints the cluster's health, how far its answers reach, and who holds them back.
func (p *Page) Status(s *api.Status) {
	p.doubts(withoutChurn(s.Warnings), s.Awaited)
	p.health(s)
	p.heading(plain, "Answers reach  %s", behind(s.AsOf, s.Clock))
	p.line(plain, "Settled before %s", behind(s.SettledBefore, s.Clock))
	p.line(plain, "Final before   %s", behind(s.FinalBefore, s.Clock))
	if j := s.Judge; j != nil {
		p.line(plain, "Outages reach  %s", behind(j.AsOf, s.Clock))
		if j.BacklogSeconds > 0 {
			p.line(alarm, "Outages lack   %s of older time, which has yet to be judged", duration(j.BacklogSeconds))
		}
		if j.Trouble != "" {
			p.line(alarm, "Judging fails  %s", j.Trouble)
		}
	}
	p.line(plain, "Flows          %s acknowledged, %s late", count(s.Flows), count(s.LateFlows))
	p.line(plain, "Probes         %s, %s silent", count(s.FlowSources), count(s.SilentSources))
	p.line(plain, "Corrections    %s behind, %s to check", duration(s.CorrectionLagSeconds), several(s.CorrectionBacklog, "flow"))
	p.line(plain, "Addresses      %s changed hands in the last minute", count(s.AddressChurn))
	p.line(plain, "Service names  %s within retention", count(s.Names))
	p.clusterVersion(s)
	if s.Parked != nil {
		p.parked(s.Parked)
	}
	if s.DiskLastsSeconds != nil {
		p.line(alarm, "Disks last     about %s more, unless leases catch up or their source is retired", forecast(*s.DiskLastsSeconds))
	}
	title := "Sources that finality waits for"
	if s.Paused {
		title = "Sources"
		p.line(notice, "Finality       paused after an outage, so that backlogs get in first; %s", pauseEnd(s))
	}
	p.section(sourceTable(s.HoldingBack), "%s, furthest behind first", title)
	p.section(nodeTable(s.Nodes), "Nodes")
	if s.Credentials != nil {
		p.credentials(s)
	}
}

func (p *Page) credentials(s *api.Status) {
	p.section(tabulate(s.Nodes, []string{"NODE", "EXPIRES", "SIGNED BY"}, func(n api.NodeStatus) []string {
		if n.CertificateExpires.IsZero() {
			return []string{n.Name, "ask that node", ""}
		}
		return []string{n.Name, n.CertificateExpires.Format(time.DateOnly), n.CertificateIssuer}
	}), "Certificates; %s trusts %s", s.Node, strings.Join(s.Credentials.Authorities, " and "))
	p.section(tabulate(s.Credentials.Tokens, []string{"ROLE", "NAME", "LAST USED"}, func(t api.TokenUse) []string {
		if t.LastUsed.IsZero() {
			return []string{t.Role, t.Name, "not since it started"}
		}
		return []string{t.Role, t.Name, instant(t.LastUsed)}
	}), "Tokens on %s", s.Node)
}

func pauseEnd(s *api.Status) string {
	if s.PausedUntil.IsZero() {
		return "it lasts about as long as the outage did"
	}
	return "until about " + instant(s.PausedUntil)
}

// Nodes prints the cluster's members, and the groups that they hold.
func (p *Page) Nodes(s *api.Status) {
	p.health(s)
	p.section(nodeTable(s.Nodes), "Nodes")
	p.section(tabulate(s.Groups, []string{"GROUP", "LEADER", "COPIES ON", ">LAG HERE"}, func(g api.GroupStatus) []string {
		return []string{g.Name, cmp.Or(g.Leader, "NONE"), strings.Join(g.Replicas, ", "), count(g.Lag)}
	}), "Groups")
}

// Sources prints the senders of leases and flows.
func (p *Page) Sources(a *api.SourcesAnswer) {
	if a.Total == 0 {
		p.line(plain, "No sources.")
	}
	p.section(sourceTable(a.Sources).of(a.Total), "%s, furthest behind first", several(a.Total, "source"))
}

func (p *Page) health(s *api.Status) {
	switch {
	case !s.Healthy:
		p.heading(alarm, "NOT HEALTHY, says %s", s.Node)
	case slices.ContainsFunc(s.HoldingBack, func(s api.Source) bool {
		return s.Kind == api.LeaseSource && s.State == api.SourceSilent && !s.PassedOver
	}):
		p.heading(alarm, "Healthy nodes, but A LEASE SOURCE IS SILENT and nothing settles, says %s", s.Node)
	case slices.ContainsFunc(s.Awaited, func(a api.Awaited) bool { return a.PassedOver }):
		p.heading(alarm, "Healthy nodes, but A LEASE SOURCE IS PASSED OVER and flows in its scope are parked, says %s", s.Node)
	default:
		p.heading(strong, "Healthy, says %s", s.Node)
	}
	for _, problem := range s.Problems {
		p.line(notice, "  %s", problem)
	}
	for _, trouble := range s.Troubles {
		p.line(notice, "  Working around: %s", trouble)
	}
	if j := s.Judge; j != nil && j.BacklogSeconds > 0 {
		p.line(notice, "  Outages have yet to be judged in %s of history", duration(j.BacklogSeconds))
	}
}

func behind(t, now time.Time) string {
	switch {
	case !isSet(t):
		return "nothing yet"
	case !isSet(now) || t.After(now):
		return instant(t)
	}
	return instant(t) + ", " + duration(now.Sub(t).Seconds()) + " ago"
}

func nodeTable(nodes []api.NodeStatus) table {
	return tabulate(nodes, []string{"NODE", "ADDRESS", "ZONE", "STATE", "REACHED", ">COPIES", ">LEADS", "BUILD"}, func(n api.NodeStatus) []string {
		reached := "DOWN"
		if n.Up {
			reached = "up"
		}
		if n.Up && n.Slow != "" {
			reached += ", slow " + n.Slow
		}
		return []string{n.Name, n.Address, n.Zone, n.State, reached, count(n.Copies), count(n.Leads), n.Build}
	})
}

func sourceTable(sources []api.Source) table {
	return tabulate(sources, []string{"SOURCE", "KIND", "STATE", "COMPLETE BEFORE", "PROGRESS", ">IDLE", "NOTE"}, func(s api.Source) []string {
		progress := "inferred"
		if s.Stated {
			progress = "stated"
		}
		return []string{s.Name, string(s.Kind), string(s.State), instant(s.Progress), progress, duration(s.IdleSeconds), sourceNote(s)}
	})
}

func sourceNote(s api.Source) string {
	switch {
	case s.Contested:
		return "CONTESTED: a second sender under this name is being refused"
	case s.PassedOver:
		return "PASSED OVER: flows in its scope are parked until it returns or is retired"
	case s.MustList:
		return "STALE: its leases are out of date, as after a restore, and it has yet to list them again"
	case s.Blind != "":
		return "BLIND: " + s.Blind
	}
	return ""
}

func (p *Page) parked(parked *api.ParkedFlows) {
	p.line(notice, "Parked         %s in %s, of the %s of park-budget",
		several(parked.Flows, "flow"), humanize.Bytes(uint64(parked.Bytes)), humanize.Bytes(uint64(parked.BudgetBytes)))
	then := "ingest refuses flows"
	if parked.Overflow != "refuse" {
		then = "the oldest ends in doubt are given up"
	}
	if parked.LastsSeconds != nil {
		p.line(alarm, "Budget lasts   about %s more, and then %s", forecast(*parked.LastsSeconds), then)
	}
}

// forecast gives a long time in whole days, which a duration lacks.
func forecast(seconds float64) string {
	if days := int(seconds / (24 * 60 * 60)); days >= 2 {
		return count(days) + " days"
	}
	return duration(seconds)
}
