package httpapi

import (
	"math"
	"sync"
	"time"
)

const (
	// Shares grow while the node uses under idleBelow of its cores, and shrink while it uses over fullAbove.
	idleBelow, fullAbove  = 0.7, 0.85
	leastSlack, mostSlack = 0.25, 4
	slackEvery            = 250 * time.Millisecond
)

// slack scales the gates' shares, so that readers get the cores that ingest leaves, and give them back.
type slack struct {
	cores int
	cpu   func() time.Duration

	mu     sync.Mutex
	factor float64
	read   time.Time
	used   time.Duration
}

// scale returns 1 if s is nil.
func (s *slack) scale(now time.Time) float64 {
	if s == nil {
		return 1
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if passed := now.Sub(s.read); passed >= slackEvery {
		used := s.cpu()
		switch load := float64(used-s.used) / float64(passed) / float64(s.cores); {
		case load < idleBelow:
			s.factor = min(math.Pow(1.25, float64(passed/slackEvery))*s.factor, mostSlack)
		case load > fullAbove:
			s.factor = max(0.7*s.factor, leastSlack)
		}
		s.read, s.used = now, used
	}
	return s.factor
}
