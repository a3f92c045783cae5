package flowlog

import (
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/control"
)

// namedBehind is how many of the sources that hold the most a report names, of each standing.
const namedBehind = 3

func (s *state) progress(src *source) hop.Time { return src.progress(s.Clock, s.Settings.Slack) }

// summarize returns the part of a report that sums up the sources.
func (s *state) summarize() *control.Report {
	r := &control.Report{HoldAll: hop.Forever, HoldLive: hop.Forever, SkippedFrom: hop.Forever}
	var behind [control.Standings][]*source
	for _, src := range s.Sources {
		progress, idle := s.progress(src), s.Uptime-src.AdvancedAt
		r.Furthest = max(r.Furthest, progress)
		switch {
		case src.stopped():
			continue
		case idle >= s.Settings.MassSilence:
			r.Abandoned++
			r.SkippedFrom = min(r.SkippedFrom, progress)
			continue
		case idle >= s.Settings.Silence:
			r.Silent++
			r.SkippedFrom = min(r.SkippedFrom, progress)
		default:
			r.HoldLive = min(r.HoldLive, progress)
		}
		if idle >= s.Settings.Silence/2 {
			r.Quiet++
		}
		r.Sources++
		r.HoldAll = min(r.HoldAll, progress)
		alike := &behind[control.StandingOf(idle >= s.Settings.Silence, src.Stated > 0)]
		*alike = s.rank(*alike, src, progress)
	}
	for _, src := range slices.Concat(behind[:]...) {
		r.Behind = append(r.Behind, s.describe(src))
	}
	return r
}

// rank puts src among the few sources with the least progress, if it is one of them.
func (s *state) rank(behind []*source, src *source, progress hop.Time) []*source {
	at := len(behind)
	for at > 0 && progress < s.progress(behind[at-1]) {
		at--
	}
	if at == namedBehind {
		return behind
	}
	behind = slices.Insert(behind, at, src)
	return behind[:min(len(behind), namedBehind)]
}

func (s *state) describe(src *source) api.Source {
	idle := s.Uptime - src.AdvancedAt
	d := api.Source{
		Name: src.Name, Kind: api.FlowSource, State: src.State,
		Progress: s.progress(src).UTC(), Stated: src.Stated > 0, IdleSeconds: idle.Seconds(),
	}
	if !src.stopped() && idle >= s.Settings.Silence {
		d.State = api.SourceSilent
	}
	return d
}
