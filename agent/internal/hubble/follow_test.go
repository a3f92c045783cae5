package hubble

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

var seeds = flag.Int("seeds", 8, "how many histories of faults to play")

func TestNothingCountsTwiceAndEveryGapHasANotice(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			s := newScene(t, uint64(seed))
			for _, n := range s.nodes {
				n.room, n.every = []int{15, 255, 4095}[s.IntN(3)], []int{1, 4, 100}[s.IntN(3)]
			}
			s.play(10)
			for range 6 {
				n, lasts := s.nodes[s.IntN(len(s.nodes))], []int{0, 2, 8, 25}[s.IntN(4)]
				fault := s.IntN(8)
				t.Logf("%d s in: fault %d, %s, for %d s", (s.now-epoch)/second, fault, n.name, lasts)
				[]func(){
					func() { s.restartAgent(lasts) },
					func() { s.restartRelay(lasts) },
					func() { s.restartNode(n, lasts) },
					func() { s.cut(n, lasts) },
					func() { n.slowUntil = s.after(lasts) },
					func() { n.forsaken, n.next = true, -1 },
					func() { s.unlistedUntil = s.after(lasts) },
					func() { s.addNode(fmt.Sprint("node-", len(s.nodes))).cutUntil = s.after(lasts) },
				}[fault]()
				s.play(s.IntN(25))
			}
			s.check()
		})
	}
}

func TestEachFaultCostsOnlyWhatItMust(t *testing.T) {
	for name, tc := range map[string]struct {
		fault            func(*scene, *simulatedNode)
		lacking, noticed bool
	}{
		"none":                          {fault: func(*scene, *simulatedNode) {}},
		"a quiet node":                  {fault: func(s *scene, n *simulatedNode) { n.every = 1 << 30; s.play(60) }},
		"a trickle that Relay holds up": {fault: func(s *scene, _ *simulatedNode) { s.nodes[1].every, s.nodes[2].every = 1<<30, 1<<30; s.play(60) }},
		"a new node":                    {fault: func(s *scene, _ *simulatedNode) { s.addNode("new").cutUntil = s.after(2) }},
		"Relay restarts":                {fault: func(s *scene, _ *simulatedNode) { s.restartRelay(3) }},
		"the agent restarts":            {fault: func(s *scene, _ *simulatedNode) { s.restartAgent(17) }},
		// Its inputs are those of a stop in which a node came and went.
		"the agent is away for long": {func(s *scene, _ *simulatedNode) { s.restartAgent(200); s.play(200) }, false, true},
		"a quiet node's events overtake a list": {fault: func(s *scene, n *simulatedNode) {
			for i := range 12 {
				s.addNode(fmt.Sprint("busy-", i))
			}
			n.every, s.listTicks = 30, 3
			s.play(90)
		}},
		"a whole buffer is replayed": {fault: func(s *scene, n *simulatedNode) {
			n.room, s.nodes[1].every = 511, 1<<30
			s.play(60)
			s.restartAgent(1)
		}},
		"Relay is away for a minute":  {func(s *scene, _ *simulatedNode) { s.restartRelay(60) }, false, true},
		"a node's stream breaks":      {func(s *scene, n *simulatedNode) { s.cut(n, 8) }, false, true},
		"Relay is away for long":      {func(s *scene, _ *simulatedNode) { s.restartRelay(150); s.play(150) }, true, true},
		"a node restarts":             {func(s *scene, n *simulatedNode) { s.restartNode(n, 2) }, true, true},
		"a node restarts unseen":      {func(s *scene, n *simulatedNode) { s.restartAgent(20); s.restartNode(n, 2) }, true, true},
		"a buffer overflows unseen":   {func(s *scene, n *simulatedNode) { n.room, n.racing = 255, true; s.restartAgent(30) }, true, true},
		"a buffer overflows in a cut": {func(s *scene, n *simulatedNode) { n.room = 15; s.cut(n, 2) }, true, true},
		"Relay reads too slowly":      {func(s *scene, n *simulatedNode) { n.room, n.slowUntil = 15, s.after(3) }, true, true},
		"Relay forsakes a node":       {func(_ *scene, n *simulatedNode) { n.room, n.forsaken = 15, true }, true, true},
		"a node goes":                 {func(s *scene, _ *simulatedNode) { s.nodes = s.nodes[1:] }, false, true},
		"an unreadable event":         {func(s *scene, n *simulatedNode) { s.deliver(response(n.name, s.now, 1, []byte{0xff})) }, false, true},
		"an event from the future":    {func(s *scene, n *simulatedNode) { s.deliver(response(n.name, s.after(3600), 1, packetOf(1))) }, false, true},
		"a quiet node never replays": {func(s *scene, n *simulatedNode) {
			s.restartAgent(20)
			s.play(19)
			n.room, n.every, n.forsaken = 15, 1<<30, true
			s.play(40)
			if o := s.outcome(); len(o.noticed) == 0 {
				s.Error("its windows have closed with no notice")
			}
		}, true, true},
		"too many connections": {func(s *scene, _ *simulatedNode) {
			s.f.Connections = 50
			s.play(20)
			s.f.Connections = s.cfg.Connections
		}, true, true},
		"a full spool": {func(s *scene, n *simulatedNode) {
			s.f.SpoolBytes, n.room = 1, 255
			s.play(40)
			s.f.SpoolBytes = s.cfg.SpoolBytes
		}, true, true},
		"a damaged memory": {func(s *scene, _ *simulatedNode) {
			rig.Check(s, os.Truncate(s.f.memory.path(s.f.saved.Last), 10))
			s.restartAgent(1)
		}, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScene(t, 1)
			s.play(40)
			tc.fault(s, s.nodes[0])
			if lacking, noticed := s.check(); lacking > 0 != tc.lacking || noticed > 0 != tc.noticed {
				t.Errorf("%d calls are lacking, and %d windows have a notice", lacking, noticed)
			}
			if files, _ := os.ReadDir(s.f.memory.dir); uint64(len(files)) != s.f.saved.Last-s.f.saved.First+1 {
				t.Errorf("the memory has %d files for %+v", len(files), s.f.saved)
			}
		})
	}
}

func TestEachWindowThatAWrongClockChangesHasANotice(t *testing.T) {
	for _, skew := range []int64{-20, -3, 8, 25} {
		t.Run(fmt.Sprint(skew), func(t *testing.T) {
			t.Parallel()
			s := newScene(t, 1)
			s.play(40)
			s.nodes[0].skew = skew * second
			s.play(40)
			s.nodes[0].skew = 0
			s.play(80)
			o := s.outcome()
			for c := range o.counts {
				if !s.calls[c] && !o.noticed[c.window] {
					t.Fatalf("%+v counts in a wrong window, with no notice", c)
				}
			}
			if len(o.noticed) == 0 || o.noticed[o.end] {
				t.Errorf("the windows before %d are closed, and the notices are on %v", o.end, o.noticed)
			}
		})
	}
}

func TestCrashBetweenAStepsBatchesIsALoss(t *testing.T) {
	s := newScene(t, 1)
	s.play(40)
	flows := make([]wire.Flow, api.MaxFlows+1)
	for i := range flows {
		flows[i] = wire.Flow{Time: s.now, Witness: true}
	}
	rig.Check(t, s.f.commit(flows, s.f.progress.closed, verdict{closed: s.f.progress.closed}))
	steps, _ := filepath.Glob(filepath.Join(s.cfg.Dir, "*.step"))
	rig.Check(t, os.Remove(steps[len(steps)-1]))
	s.restartAgent(0)
	if _, noticed := s.check(); noticed == 0 {
		t.Error("no window has a notice")
	}
}
