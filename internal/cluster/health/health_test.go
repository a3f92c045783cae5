package health

import (
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/loop"
)

// A scene is one node's table, with two peers that send a frame on each tick.
type scene struct {
	Table
	now  loop.Tick
	a, b *Peer
}

// A fare is how a peer's frames find it. The zero fare is silence.
type fare struct{ roundTrip, write time.Duration }

var (
	quick    = fare{roundTrip: time.Millisecond}
	far      = fare{roundTrip: 700 * time.Millisecond}
	slowDisk = fare{time.Millisecond, time.Second}
)

func newScene() *scene {
	s := &scene{now: 100}
	s.a, s.b = s.Add(), s.Add()
	s.run(loop.Second, quick, quick)
	return s
}

func (s *scene) uptime() time.Duration { return time.Duration(s.now) * loop.TickEvery }

func (s *scene) run(ticks loop.Tick, a, b fare) {
	for range ticks {
		s.now++
		for p, f := range map[*Peer]fare{s.a: a, s.b: b} {
			if f != (fare{}) {
				p.Hear(s.now)
				s.Note(p, Vitals{Sent: 1, Echo: s.uptime() - f.roundTrip, Wait: f.write}, s.now, s.uptime())
			}
		}
		s.Tick(s.now)
	}
}

func TestAPeerIsSlowOnlyBesideFreshNewsOfABetterOne(t *testing.T) {
	for name, c := range map[string]struct {
		ticks    loop.Tick
		a, b     fare
		ownStall bool
		slow     bool
	}{
		"its disk":                   {5, slowDisk, quick, false, true},
		"its network":                {5, far, quick, false, true},
		"the end of a stall":         {1, far, quick, false, false},
		"everybody's network":        {5, far, far, false, false},
		"this node's disk too":       {9, slowDisk, quick, true, false},
		"the other was quick before": {5, far, fare{}, false, false},
	} {
		s := newScene()
		if c.ownStall {
			s.BeginWrite(s.uptime())
		}
		if s.run(c.ticks, c.a, c.b); s.Slow(s.a, s.now) != c.slow || s.Slow(s.b, s.now) {
			t.Errorf("%s: the peer is slow: %v", name, !c.slow)
		}
	}
}

func TestTrustReturnsLaterAfterALongerSpell(t *testing.T) {
	for spell, want := range map[loop.Tick]loop.Tick{LateAfter + 2: 2 * holdFactor, 100 * loop.Second: holdMax} {
		s := newScene()
		s.run(spell, slowDisk, quick)
		s.run(want-2, quick, quick)
		early := s.a.Trusted(s.now)
		if s.run(2, quick, quick); early || !s.a.Trusted(s.now) {
			t.Errorf("after a spell of %d ticks, it is not trusted in %d", spell, want)
		}
	}
}

func TestAnEchoLeavesOutTheTimeThatThePeerHeldIt(t *testing.T) {
	var here, there Table
	atThere, atHere := here.Add(), there.Add()
	there.Note(atHere, here.Tell(atThere, 1, time.Hour), 1, time.Second)
	here.Note(atThere, there.Tell(atHere, 1, 4*time.Second), 1, time.Hour+3*time.Second+20*time.Millisecond)
	if atThere.roundTrip != 20*time.Millisecond {
		t.Errorf("the round trip is %v", atThere.roundTrip)
	}
}
