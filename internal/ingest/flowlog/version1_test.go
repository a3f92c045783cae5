package flowlog

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/progress"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/wire"
)

func newIncidentV1(t *testing.T) *incident {
	c := &incident{T: t, state: newState(0, 1), clock: 1000, version1: true}
	c.view.Settings = c.Settings
	c.pass(1, false)
	return c
}

func TestABatchThatVersion1StoredAsLateStaysLateAsAWhole(t *testing.T) {
	c := newIncidentV1(t)
	c.send(stating(batch("a", 1), 20), saved)
	c.closeTo(20, 20)
	c.send(batch("b", 1), late, 19, 30)
	c.version1 = false
	if f := c.send(batch("b", 1), lateAgain, 19, 30); f.closed != at(40) || c.Flows != 0 || c.LateFlows != 2 {
		t.Fatalf("the repeat gets %+v, with %d flows and %d late", f, c.Flows, c.LateFlows)
	}
	// Its later flow is in a window whose leases are still on their way.
	for _, fixed := range []int{20, 30, 40} {
		c.view.At = mark{Position: 1, Fixed: at(fixed)}
		c.pass(1, false)
		if counted := len(c.lastStep().Late) > 0; counted != (fixed == 40) || c.firstNeeded() != 2 {
			t.Fatalf("with leases fixed before %d: step %+v, and the log is kept from entry %d", fixed, c.lastStep(), c.firstNeeded())
		}
	}
}

func TestVersion1PassedNoSeqOver(t *testing.T) {
	c := newIncidentV1(t)
	c.send(batch("a", 1), saved, 135)
	c.send(batch("a", 3), saved, 900)
	c.pass(400, false)
	c.closeTo(500, 30)
	c.send(batch("b", 1), saved, 40)
}

// The entries of release 0.1.0 hold the sender's own clock, and keep their rule.
func TestOneDelayedBatchOfTheFirstReleaseIsNotASlowClock(t *testing.T) {
	c := newIncidentV1(t)
	for i, behind := range []int{0, 5, 0, 5, 5} {
		h := batch("a", uint64(i+1))
		h.Clock = int64(at(c.clock - behind))
		if c.send(h, saved, 5); (len(c.Notices) > 0) != (i == 4) {
			t.Fatalf("after batch %d the notices are %v", i+1, c.Notices)
		}
	}
}

// strip takes out what a snapshot of version 1 would lack.
func (s *state) strip() {
	for _, src := range s.Sources {
		src.Progress = 0
		for i := range src.Runs {
			r := &src.Runs[i]
			for j := range r.Stored {
				r.Stored[j].AwaitedAt, r.Stored[j].Doubtful = 0, progress.Span{}
			}
		}
	}
}

// One replica replays what another has in a snapshot. If they differed afterwards, they
// would close other windows, and give one batch two verdicts.
func TestReplicasAgreeWhereverTheirUpgradeBegan(t *testing.T) {
	for seed := range uint64(30) {
		var states [2][]byte
		for replica := range states {
			c, r := newIncidentV1(t), rand.New(rand.NewPCG(seed, 0))
			snapshotAt := r.IntN(150)
			for i := range 200 {
				if c.version1 = i < 150; replica == 1 && i == snapshotAt {
					c.strip()
				}
				c.stir(r)
			}
			states[replica] = codec.Append(nil, c.state)
		}
		if !bytes.Equal(states[0], states[1]) {
			t.Errorf("seed %d: the replicas differ", seed)
		}
	}
}

// stir applies a random entry.
func (c *incident) stir(r *rand.Rand) {
	name, recent := string(rune('a'+r.IntN(3))), c.clock-r.IntN(200)
	h := wire.Header{Source: name, Run: string(rune('x' + r.IntN(2))), Seq: r.Uint64N(20), Last: r.IntN(8) == 0}
	if name == "a" {
		h = stating(h, recent)
	}
	switch kind := r.IntN(10); {
	case kind == 0:
		_ = c.changeSource(&api.SourceChange{Name: name, Action: []api.SourceAction{api.Declare, api.Retire}[r.IntN(2)]})
	case kind < 4:
		c.view.CloseBefore, c.view.Final, c.view.SkipSilent = at(c.clock-30).Floor(), c.Closed, r.IntN(2) == 0
		c.pass(r.IntN(120), r.IntN(10) == 0)
	case h.Seq == 0:
		c.apply(h)
	default:
		c.apply(h, recent, recent+r.IntN(20))
	}
}

func TestAnEntryOfALaterReleaseStopsTheNode(t *testing.T) {
	for name, entry := range map[string][]byte{
		"kind":             {9, 1, 0xa0},
		"command":          codec.Append([]byte{commandEntry}, map[string]int{"Compact": 1}),
		"change of source": EncodeSourceChange(api.SourceChange{Name: "a", Action: "rename"}, nil),
	} {
		world := sim.NewWorld(1)
		env, _ := world.Node("a").Boot()
		m := New(nil, Config{Env: env, FoundingLogs: 1})
		env.NewExecutor("log").Do(func() { m.Apply(1, entry) })
		world.Run(time.Second)
		if err := world.Node("a").Failure(); err == nil || !strings.Contains(err.Error(), "can't read") {
			t.Errorf("after an unknown %s, the node's failure is %v", name, err)
		}
	}
}

func TestASnapshotOfALaterReleaseIsRefused(t *testing.T) {
	s := newState(0, 1)
	s.Version = version + 1
	if err := new(Machine).Restore(bytes.NewReader(codec.Append(nil, s))); err == nil {
		t.Error("it was read")
	}
}
