package shard

import "github.com/leasemap/leasemap/internal/base/hop"

// As release 0.5.0 took over from 0.4.1, each replica sealed the minutes since its own snapshot again, with targets, and nothing
// recorded when that was. So each tells control how far its files lack them, and all ignore the targets before the furthest.

// A targetSurvey finds how far that is for one replica.
type targetSurvey struct {
	begun  bool
	before hop.Window
}

func (m *Machine) reportUntargeted(s *state) {
	view := m.config.View()
	if view == nil || m.config.Untargeted == nil || view.MatchingFrom == 0 || view.TargetsFrom != 0 {
		return // The cluster is too new, or has recorded that upgrade.
	}
	if before := s.survey.before.Start(); before > view.UntargetedBefore {
		m.config.Untargeted(before)
	}
	if s.survey.begun {
		return
	}
	s.survey.begun = true
	catalog := s.catalog
	m.files.Do(func() {
		before, err := m.store.UntargetedBefore(catalog)
		m.report(s, err)
		m.group.Executor().Do(func() { s.survey = targetSurvey{err == nil, before} })
	})
}
