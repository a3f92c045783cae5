package query

import (
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/control"
)

// A middlebox whose probe has stopped has the same flows as one that has given up on its only backend. The flow
// sources tell them apart. Invariant: silence counts against a middlebox only if whoever reported it is still reporting.

// stoppedProbes has how far each flow source that is not at work had got. It is immutable.
type stoppedProbes struct {
	reached []hop.Window
	// blank is when the last of the others was heard of. Those are still awaited, or were listed by release 0.5.0.
	blank   hop.Window
	missing error
}

func (e *Engine) readStoppedProbes(done func(*stoppedProbes)) {
	const keepFromSources = 256 // A shorter list is cheap, and better fresh.
	now, _ := e.now()
	e.stoppedProbes.get(shard.Question{}, now, func(loaded func(*stoppedProbes, bool)) {
		found, listed := &stoppedProbes{}, 0
		e.gather(1, func(_ int, finish func()) {
			e.cfg.Node.FlowSources(func(sources []api.Source, refusal *api.Error) {
				if listed = len(sources); refusal != nil {
					found.missing = refusal
				}
				for _, s := range sources {
					switch reached := hop.At(s.Progress); {
					case s.State == api.SourceActive:
					case reached > 0:
						found.reached = append(found.reached, reached.Window())
					case !s.Reached.IsZero():
						found.reached = append(found.reached, hop.At(s.Reached).Window())
					default:
						found.blank = max(found.blank, hop.At(now.Add(-time.Duration(s.IdleSeconds)*time.Second)).Window())
					}
				}
				finish()
			})
		}, func() { loaded(found, listed >= keepFromSources) })
	}, done)
}

// mayBeUnwatched reports whether a middlebox's flows may have gone unreported since a suspect's last one.
// A probe that was still there once the stop had shown is no excuse.
func (s *relaySearcher) mayBeUnwatched(middlebox hop.ServiceID, u *suspect, probes *stoppedProbes) bool {
	settings, since := s.r.view.Settings.WithDefaults(), max(u.since, u.halts[0].tried) // One that is silent is not lost.
	near := func(w hop.Window) bool {                                                   // A source's progress may be behind its newest flow.
		return (since-1).Start().Add(-settings.Slack).Window() <= w && w < u.shown
	}
	hides := func(n control.Notice) bool {
		return n.From.Window() < since+hop.WindowSetSpan && n.To.Window() > s.final-2*minUnrelayed &&
			slices.Contains([]control.NoticeCode{control.SourcesSilent, control.FlowsLost, control.ProbeBlind}, n.Code)
	}
	unprobed, _ := s.cfg.Node.Unprobed(s.r.names.Name(middlebox), false, control.Span{From: since.Start(), To: s.final.Start()})
	forgotten := since.Start() < s.r.now.Add(-settings.DuplicateMemory) || // A backup has no flow sources either.
		slices.ContainsFunc(s.r.view.NoticesIn(since.Start(), hop.Forever), func(n control.Notice) bool { return n.Code == control.Restored })
	return unprobed || forgotten || probes.blank >= since-1 ||
		slices.ContainsFunc(probes.reached, near) || slices.ContainsFunc(s.r.view.NoticesIn(since.Start(), s.final.Start()), hides)
}
