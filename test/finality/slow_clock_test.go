package finality

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/wire"
)

// A spell is a probe's 4 s with a wrong clock. It sends a batch every 250 ms to any node, and never measures its clock.
type spell struct {
	// clock and flows are what its requests' clocks and its flows' times are off by.
	clock, flows time.Duration
	// wait and delay bound how long a batch takes before and after its clock is read.
	wait, delay time.Duration
	stalls      bool
}

// play returns the windows, by their seconds, that have flows from requests with a wrong clock.
func (s spell) play(c *cluster, r *rand.Rand, p *sender) map[int]bool {
	wrong, from := map[int]bool{}, c.Now().Add(10*time.Second+time.Duration(r.Int64N(int64(10*time.Second))))
	off := func(by time.Duration) time.Time {
		if since := c.Now().Sub(from); since >= 0 && since < 4*time.Second {
			return c.Now().Add(by)
		}
		return c.Now()
	}
	for range 120 {
		h, flow := p.next(), off(s.flows)
		c.After(time.Duration(r.Int64N(int64(s.wait)+1)), func() {
			if h.Clock = off(s.clock).UnixNano(); h.Clock != c.Now().UnixNano() {
				wrong[int(flow.Sub(at(0))/time.Second)/10*10] = true
			}
			request := *p
			request.node, request.delay = r.IntN(len(c.hosts)), time.Duration(r.Int64N(int64(s.delay)))
			request.send(h, []wire.Flow{flowAt(flow)}, func(wire.Reply) {})
		})
		if host := c.hosts[r.IntN(len(c.hosts))]; s.stalls && r.IntN(8) == 0 {
			host.Pause()
			c.After(1200*time.Millisecond, host.Resume)
		}
		c.wait(250 * time.Millisecond)
	}
	c.wait(15 * time.Second)
	return wrong
}

func TestABrieflySlowClockIsToldFromUnevenDelays(t *testing.T) {
	const slow = -3 * time.Second
	for name, s := range map[string]spell{
		"the clock is set back":           {clock: slow, flows: slow, delay: 1500 * time.Millisecond},
		"flows are dated by another":      {clock: slow, wait: time.Second, delay: 3 * time.Second},
		"and the nodes stall":             {clock: slow, wait: time.Second, delay: 3 * time.Second, stalls: true},
		"a right clock is only delayed":   {wait: 5 * time.Second, delay: 6 * time.Second},
		"a right clock meets stalls":      {wait: 5 * time.Second, delay: 6 * time.Second, stalls: true},
		"a right clock has flows to come": {flows: 30 * time.Second, delay: 6 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			c, r := start(t), rand.New(rand.NewPCG(1, 0))
			c.scheduler()
			p := c.sender("probe")
			p.infers = true
			for range 6 {
				for second := range s.play(c, r, p) {
					if !c.marked(second, control.ClockSkew) {
						t.Errorf("the window at %d s has no clock_skew: %s", second, c.notices())
					}
				}
			}
			for second := 0; s.clock == 0 && at(second).Before(c.Now()); second += 10 {
				if c.marked(second, control.ClockSkew) {
					t.Fatalf("the clock is blamed: %s", c.notices())
				}
			}
		})
	}
}
