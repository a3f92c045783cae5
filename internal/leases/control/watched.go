package control

import (
	"github.com/leasemap/leasemap/internal/base/progress"
)

// maxWatched bounds the separate spans in which the cluster had a flow source: one for
// every ten minutes of the default retention. Beyond it the oldest are forgotten, so that
// answers about them warn when they need not, and never the other way.
const maxWatched = 4320

func (s *state) watch(spans progress.Spans) {
	for _, span := range spans {
		s.Watched = s.Watched.With(span)
	}
	s.Watched = s.Watched[max(0, len(s.Watched)-maxWatched):]
}

// A survey says when a cluster had flows under a release that kept no record of watching.
type survey struct {
	Watched progress.Spans
}

// survey asks the shards, if that is needed and not under way. After a failure it is
// called again with the next tick.
func (l *leader) survey() {
	before := l.m.core.Unsurveyed
	if before == 0 || l.surveying {
		return
	}
	l.surveying = true
	l.m.config.Survey(before, func(watched progress.Spans, err error) {
		l.m.group.Executor().Do(func() {
			if err != nil {
				l.surveying = false
			} else {
				l.board.surveyed = &survey{Watched: watched}
			}
		})
	})
}
