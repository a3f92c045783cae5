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

func TestANodeThatWasPausedBlamesNoPeer(t *testing.T) {
	const pause = time.Minute
	s := newScene()
	s.now += loop.Tick(pause / loop.TickEvery)
	s.NoteTimer(pause)
	// The frames that waited echo the time before the pause, and one peer's take longer to drain.
	heldUp := fare{roundTrip: pause}
	for i, fares := range [][2]fare{{heldUp, heldUp}, {heldUp, quick}, {quick, quick}, {quick, quick}} {
		s.run(1, fares[0], fares[1])
		for _, p := range []*Peer{s.a, s.b} {
			told := s.Tell(p, s.now, s.uptime())
			if s.Slow(p, s.now) || !p.Trusted(s.now) || told.FindsSlow {
				t.Errorf("at tick %d it blames a peer", i)
			}
			if told.Wait != 0 {
				t.Errorf("at tick %d it takes the pause for a lack of CPU", i)
			}
		}
	}
}

func TestShortStallsAreForgiven(t *testing.T) {
	s := newScene()
	for range 100 {
		if s.run(LateAfter, slowDisk, quick); !s.a.Trusted(s.now) {
			t.Fatal("stalls of a heartbeat add up")
		}
		s.run(loop.Second, quick, quick)
	}
}

// Three tables trade frames on each tick, and the first gives its verdict.
func TestVerdicts(t *testing.T) {
	// A node's timers run so late, and its writes take so long.
	type load struct{ timer, write time.Duration }
	var (
		well      = load{}
		busy      = load{timer: 20 * time.Millisecond}
		saturated = load{timer: 200 * time.Millisecond}
		starved   = load{timer: 400 * time.Millisecond}
		stalled   = load{write: time.Second}
	)
	for name, c := range map[string]struct {
		nodes [3]load
		want  Cause
	}{
		"well":                            {[3]load{well, well, well}, ""},
		"busy":                            {[3]load{busy, well, well}, ""},
		"starved":                         {[3]load{starved, well, well}, CPU},
		"starved beside busy peers":       {[3]load{starved, busy, busy}, CPU},
		"starved beside a saturated peer": {[3]load{starved, saturated, well}, ""},
		"all saturated":                   {[3]load{saturated, saturated, saturated}, ""},
		"well beside a saturated peer":    {[3]load{well, saturated, well}, ""},
		"too starved to sync":             {[3]load{{90 * time.Millisecond, time.Second}, well, well}, CPU},
		"slow disk":                       {[3]load{stalled, well, well}, Disk},
		"slow disk beside a busy peer":    {[3]load{stalled, busy, well}, Disk},
		"all disks slow":                  {[3]load{stalled, stalled, stalled}, ""},
	} {
		var tables [3]Table
		var rows [3][3]*Peer
		var now loop.Tick
		var uptime time.Duration
		for now = 100; now < 100+2*loop.Second; now++ {
			uptime = time.Duration(now) * loop.TickEvery
			for i, l := range c.nodes {
				tables[i].NoteTimer(l.timer)
				tables[i].ForgetWrites()
				tables[i].BeginWrite(uptime - l.write)
				for j := range rows[i] {
					if rows[i][j] == nil && i != j {
						rows[i][j] = tables[i].Add()
					}
				}
			}
			for i := range tables {
				for j, row := range rows[i] {
					if i != j {
						row.Hear(now)
						tables[i].Note(row, tables[j].Tell(rows[j][i], now, uptime), now, uptime)
					}
				}
				tables[i].Tick(now)
			}
		}
		if got := tables[0].Verdict(now, uptime); got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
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
