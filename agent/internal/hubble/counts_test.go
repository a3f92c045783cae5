package hubble

import (
	"context"
	"errors"
	"testing"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

// configure has the follower read some settings once.
func (s *scene) configure(settings Settings, err error) {
	ctx, cancel := context.WithCancel(s.Context())
	s.f.Settings = func(context.Context) (Settings, error) {
		cancel()
		return settings, err
	}
	s.f.readSettings(ctx, func() int64 { return s.now })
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

func TestANodeKeepsTheSettingsWithWhichItStarted(t *testing.T) {
	for _, hides := range []Settings{{"bpf-events-drop-enabled": {"false"}}, {"hubble-monitor-events": {"drop policy-verdict"}}} {
		s := newScene(t, 1)
		expect := func(when string, noticed bool) {
			s.play(50)
			if o := s.outcome(); o.noticed[o.end-1] != noticed {
				t.Errorf("%v, %s: the notices before %d are on %v", hides, when, o.end, o.noticed)
			}
		}
		s.play(20)
		s.configure(Settings{"hubble-monitor-events": {"trace,drop", ""}}, nil)
		s.play(10)
		s.configure(hides, nil)
		expect("once set", true)
		s.configure(nil, nil)
		expect("once undone, with no restart between", false)

		s.configure(hides, nil)
		s.restartNode(s.nodes[0], 1)
		s.play(5)
		s.configure(hides, nil)
		s.configure(nil, nil)
		expect("once undone, after a restart", true)
		s.restartAgent(1)
		expect("after the follower's restart", true)
		s.restartNode(s.nodes[0], 1)
		expect("after another restart", false)
	}
}

func TestALoneSYNIsNeitherFailedNorGoodWhereTraceEventsAreOff(t *testing.T) {
	for key, fails := range map[string]bool{"bpf-events-trace-enabled": false, "bpf-events-drop-enabled": true} {
		s := newScene(t, 1)
		s.play(1)
		s.configure(Settings{key: {"false"}}, nil)
		s.play(30)
		const caller = 1 << 20
		syn := proto(5, proto(1, callerOf(caller), 2, "10.255.0.1"), 6, proto(1, proto(1, 40000, 2, 80, 3, proto(2, 1))), 8, proto(5, "web"), 9, proto(5, "cart"), 26, "")
		s.nodes[0].ring = append(s.nodes[0].ring, response(s.nodes[0].name, s.now+1, 1, syn))
		s.play(50)
		var got []wire.Flow
		for _, b := range s.batches() {
			for _, f := range b.AppendFlows(nil) {
				if f.Src == wire.Addr4(10<<24+caller) {
					got = append(got, f)
				}
			}
		}
		if len(got) != 1 || got[0].Counts() != fails || got[0].Failed != fails {
			t.Errorf("with %s off, it gives %+v", key, got)
		}
	}
}

func (s *scene) batches() (all []wire.Batch) {
	waiting, err := s.f.spool.Waiting()
	rig.Check(s, err)
	for _, data := range waiting {
		b, err := wire.Parse(data)
		rig.Check(s, err)
		all = append(all, b)
	}
	return all
}

func TestSettingsThatBalanceAtTheSocketGiveTheNoticeWithNoSocketEvent(t *testing.T) {
	s := newScene(t, 1)
	s.play(20)
	for _, step := range []struct {
		settings Settings
		want     string
	}{
		{Settings{"bpf-lb-sock": {"true"}}, api.BlindToRefusals},
		{Settings{"bpf-lb-sock": {"false"}, "kube-proxy-replacement": {"false"}}, ""},
		{Settings{"bpf-lb-sock": {"false"}, "kube-proxy-replacement": {"true"}}, api.BlindToRefusals},
		{Settings{"bpf-lb-sock": {"true"}, "bpf-lb-sock-hostns-only": {"true"}}, ""},
	} {
		s.configure(step.settings, nil)
		s.play(4)
		if batches := s.batches(); string(batches[len(batches)-1].Blind) != step.want {
			t.Errorf("%v gives the notice %q", step.settings, batches[len(batches)-1].Blind)
		}
	}
}
