package hubble

import (
	"context"
	"errors"
	"testing"
)

// configure has the follower read some settings once.
func (s *scene) configure(settings map[string]string, err error) {
	ctx, cancel := context.WithCancel(s.Context())
	s.f.Settings = func(context.Context) (map[string]string, error) {
		cancel()
		return settings, err
	}
	s.f.readSettings(ctx)
}

func TestEachWindowThatCiliumsRateLimitThinsHasANotice(t *testing.T) {
	for seed := range uint64(2) {
		s := newScene(t, seed)
		s.play(1)
		s.nodes[0].rate = 60
		s.configure(map[string]string{"bpf-events-default-rate-limit": "60"}, nil)
		if _, noticed := s.check(); noticed > 0 {
			t.Errorf("seed %d: far below the limit, %d windows have a notice", seed, noticed)
		}
		if seed%2 == 0 { // The node keeps its limit until it restarts.
			s.configure(nil, nil)
		}
		for range 4 {
			s.play(20 + s.IntN(20))
			for range 25 + s.IntN(50) {
				s.connections++
				s.call(s.nodes[0], s.connections)
			}
		}
		if lacking, _ := s.check(); lacking == 0 {
			t.Errorf("seed %d: the limit dropped no call", seed)
		}
	}
}

func TestSettingsThatHideCallsGiveANoticeWhileTheyLast(t *testing.T) {
	s := newScene(t, 1)
	s.play(20)
	for i, step := range []struct {
		settings map[string]string
		err      error
		noticed  bool
	}{
		{nil, errors.New("forbidden"), true},
		{map[string]string{"bpf-events-trace-enabled": "true"}, nil, false},
		{map[string]string{"bpf-events-trace-enabled": "false"}, nil, true},
	} {
		s.configure(step.settings, step.err)
		s.play(40)
		if o := s.outcome(); o.noticed[o.end-1] != step.noticed {
			t.Errorf("step %d: the notices before %d are on %v", i, o.end, o.noticed)
		}
	}
}
