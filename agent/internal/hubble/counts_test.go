package hubble

import (
	"context"
	"errors"
	"testing"
)

// configure has the follower read some settings once.
func (s *scene) configure(settings Settings, err error) {
	ctx, cancel := context.WithCancel(s.Context())
	s.f.Settings = func(context.Context) (Settings, error) {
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
		s.configure(Settings{"bpf-events-default-rate-limit": {"0", "9000", "60"}}, nil)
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
		settings Settings
		err      error
		noticed  bool
	}{
		{nil, errors.New("forbidden"), true},
		{Settings{"bpf-events-trace-enabled": {"true"}}, nil, false},
		{Settings{"bpf-events-trace-enabled": {"true", "false"}}, nil, true},
		{Settings{"bpf-events-default-rate-limit": {"?"}}, nil, true},
	} {
		s.configure(step.settings, step.err)
		s.play(40)
		if o := s.outcome(); o.noticed[o.end-1] != step.noticed {
			t.Errorf("step %d: the notices before %d are on %v", i, o.end, o.noticed)
		}
	}
}
