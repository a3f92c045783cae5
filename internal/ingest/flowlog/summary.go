package flowlog

import (
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
	"github.com/leasemap/leasemap/internal/leases/control"
)

// namedBehind is how many of the sources that hold the most a report names, of each standing.
const namedBehind = 3

// summarize returns the part of a report that sums up the sources.
func (s *state) summarize() *control.Report {
	r := &control.Report{
		HoldAll: hop.Forever, HoldLive: hop.Forever, WatchingFrom: hop.Forever,
		Onsets: progress.Onsets{}, Watched: s.Watched, Notices: s.Notices,
	}
	var behind [control.Standings][]*source
	for _, src := range s.Sources {
		if src.State != api.SourceDeclared {
			r.Furthest, r.Newest = max(r.Furthest, src.Progress), max(r.Newest, src.Newest)
		}
		for _, gap := range src.gaps() {
			r.Gaps = r.Gaps.With(control.NewNotice(control.FlowsLost, src.Name, gap)).Within(control.MaxGaps)
		}
		src = s.standing(src)
		liveness := src.Liveness(s.Uptime, s.patience())
		if liveness != progress.Stopped {
			s.tally(r, src, liveness)
			alike := &behind[control.StandingOf(liveness >= progress.Silent, src.Stated > 0)]
			*alike = rank(*alike, src)
		}
	}
	for _, src := range slices.Concat(behind[:]...) {
		r.Behind = append(r.Behind, s.describe(src))
	}
	return r
}

// tally counts a source that has not stopped.
func (s *state) tally(r *control.Report, src *source, liveness progress.Liveness) {
	if s.Giving != nil && s.unowned(src) {
		r.Given = control.Given{Move: s.Giving.ID, To: s.Giving.To, Sources: r.Given.Sources + 1}
	}
	switch {
	case liveness >= progress.Silent:
		r.Lagging.Add(control.ZoneLag{Zone: src.Zone, Silent: 1})
	case liveness == progress.Stuck || s.trails(src):
		r.Lagging.Add(control.ZoneLag{Zone: src.Zone, Behind: 1})
	}
	if liveness == progress.PassedOver {
		r.Abandoned++
		return
	}
	r.Sources++
	r.HoldAll = min(r.HoldAll, src.checkedBefore())
	if liveness >= progress.Stuck {
		r.Quiet++
	}
	if liveness >= progress.Stuck && !src.Resumable {
		r.Onsets.Add(s.Uptime-src.AdvancedAt, s.patience())
	}
	if src.Awaited(s.Uptime, s.patience(), false) {
		r.HoldLive = min(r.HoldLive, src.checkedBefore())
	}
	if liveness == progress.Silent {
		r.Silent++
		return
	}
	if src.Skew.Ahead > control.FastClock {
		r.Fast++
	}
	if src.State == api.SourceActive && src.watches() && !s.byName[src.Name].Stopped() { // A run that only may be at work vouches for no time.
		r.WatchingFrom = min(r.WatchingFrom, max(src.watchingFrom(), s.Closed).Floor())
	}
}

// trails reports whether a source's progress is further behind the clock than a sound one's.
func (s *state) trails(src *source) bool {
	reach := src.Progress
	if src.Stated == 0 && reach > 0 {
		reach = reach.Add(s.Settings.Slack)
	}
	return reach < s.Clock.Add(-control.SourceLag)
}

// rank puts src among the few sources with the least progress, if it is one of them.
func rank(behind []*source, src *source) []*source {
	at := len(behind)
	for at > 0 && src.Progress < behind[at-1].Progress {
		at--
	}
	if at == namedBehind {
		return behind
	}
	behind = slices.Insert(behind, at, src)
	return behind[:min(len(behind), namedBehind)]
}

// standing returns a source as it is reported. It is active, and no further, for as long as one of its runs may owe flows.
func (s *state) standing(src *source) *source {
	from := s.owedFrom(src)
	if from == hop.Forever {
		return src
	}
	owing := *src
	if src.Awaited(s.Uptime, s.patience(), false) {
		owing.Progress = min(src.Progress, from)
	} else {
		owing.State, owing.Progress, owing.AdvancedAt, owing.RetireAt = api.SourceActive, from, s.Uptime, 0
	}
	return &owing
}

func (s *state) describe(src *source) api.Source {
	src = s.standing(src)
	d := src.Describe(src.Name, api.FlowSource, s.Uptime)
	if s.replaying() {
		d.Progress = s.progressV1(src).UTC()
	}
	switch src.Liveness(s.Uptime, s.patience()) {
	case progress.Advancing, progress.Stuck:
		d.Blind = src.Blind
	case progress.Silent, progress.PassedOver:
		d.State = api.SourceSilent
	case progress.Stopped:
	}
	return d
}
