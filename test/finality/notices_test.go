package finality

import (
	"fmt"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/wire"
)

func TestNoNoticeIsDroppedAmongManyOrForBeingOld(t *testing.T) {
	const probes = 80
	c := start(t)
	c.scheduler()
	c.probes(1, false)
	c.waitUntil(45)
	for i := range probes {
		p := c.sender(fmt.Sprint("lossy-", i))
		p.infers = true
		h := p.next()
		h.Lost, h.Last = 1, true
		p.send(h, []wire.Flow{flowAt(at(20 - 20*i))}, func(wire.Reply) {})
	}
	c.wait(5 * time.Second)
	for i := range probes {
		if !c.marked(20-20*i, control.FlowsLost) || c.marked(30-20*i, control.FlowsLost) {
			t.Fatalf("around the loss of probe %d, the notices are %s", i, c.notices())
		}
	}
}

func TestTheTimeBetweenAProbesRunsIsMarkedAtOnceAndForGood(t *testing.T) {
	c := start(t)
	c.scheduler()
	first := c.probes(1, false)[0]
	c.waitUntil(65)
	first.stopped = true
	c.waitUntil(85)
	second := c.sender(first.name)
	second.run = "second"
	second.every(2*time.Second, second.sendFlow)
	for _, until := range []int{87, 105, 200} {
		c.waitUntil(until)
		c.wantNotices("flows_lost(probe-0) 60-90")
	}
}

func TestAStragglerLeavesTheRestOfItsBatchInTheTotals(t *testing.T) {
	c := start(t)
	c.scheduler()
	beat := c.sender("idle")
	beat.every(2*time.Second, func() { beat.send(beat.next(), nil, func(wire.Reply) {}) })
	c.waitUntil(95) // Windows are closed before 60 s.
	p := c.sender("probe")
	h := p.next()
	h.Last = true
	for range 2 {
		if r := p.ask(h, flowAt(at(60).Add(-1)), flowAt(at(60)), flowAt(at(90))); r.Status != api.Late {
			t.Fatalf("the batch is %s", r.Status)
		}
		c.wait(time.Minute)
	}
	got := c.hops(0, 100)
	if len(got.Hops) != 1 || got.Hops[0].Flows != 2 || len(got.Late) != 1 || got.Late[0].Flows != 1 {
		t.Errorf("the hops are %+v, and the late ones %+v", got.Hops, got.Late)
	}
}

func TestADelayIsNotAWrongClock(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, delay := range map[string]func(c *cluster, senders []*sender){
		"a node stalls with one-off requests waiting": func(c *cluster, _ []*sender) {
			c.hosts[0].Pause()
			c.sender("passing probe").sendFlow()
			c.sender("passing scheduler").sendLeases(api.LeaseRequest{Last: true}, func(api.LeaseResponse, *api.Error) {})
			c.wait(4 * time.Second)
			c.hosts[0].Resume()
		},
		"one request of each sender is held up": func(c *cluster, senders []*sender) {
			c.delay(senders, 1800*time.Millisecond)
		},
		"a queue swells for a minute": func(c *cluster, senders []*sender) {
			for i := range 30 {
				c.delay(senders, 1200*time.Millisecond+time.Duration(min(i, 30-i))*500*time.Millisecond)
			}
		},
		"a new probe starts behind a queue": func(c *cluster, _ []*sender) {
			p := c.sender("new probe")
			p.delay = 3 * time.Second
			p.every(2*time.Second, p.sendFlow)
			for _, seconds := range []time.Duration{4, 6, 9, 12, 11, 9, 7, 5, 2, 0} {
				c.delay([]*sender{p}, seconds*time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t)
			senders := append(c.probes(2, false), c.scheduler())
			c.waitUntil(25)
			delay(c, senders)
			c.delay(senders, 0)
			c.wait(time.Minute)
			c.wantNotices("")
		})
	}
}

// delay holds up the next request of each sender, and those after it.
func (c *cluster) delay(senders []*sender, d time.Duration) {
	for _, s := range senders {
		s.delay = d
	}
	c.wait(2 * time.Second)
}

func TestAWrongClockIsNoticedWithinSeconds(t *testing.T) {
	for _, off := range []time.Duration{-3 * time.Second, 3 * time.Second} {
		c := start(t)
		probe, scheduler := c.probes(1, false)[0], c.scheduler()
		c.waitUntil(21)
		probe.clockError = off
		c.waitUntil(29)
		c.wantNotices("clock_skew(probe-0) 20-30")
		probe.clockError = 0
		c.waitUntil(41)
		scheduler.clockError = off
		c.waitUntil(49)
		c.wantNotices("clock_skew(probe-0) 20-30, clock_skew(scheduler) 40-50")
	}
}
