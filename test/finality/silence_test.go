package finality

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/wire"
)

var turnoverFor = flag.Duration("turnover", 30*time.Minute, "for how long, in virtual time, 2,000 probes come and go")

// worstLag lets time pass, and returns the furthest that finality fell behind.
func (c *cluster) worstLag(d time.Duration) (worst time.Duration) {
	for end := c.Elapsed() + d; c.Elapsed() < end; c.wait(time.Second) {
		worst = max(worst, c.lag())
	}
	return worst
}

func TestRemovingOneProbeOfFiveCostsFiveMinutes(t *testing.T) {
	slowtest.SkipIfShort(t)
	c := start(t)
	c.scheduler()
	probes := c.probes(5, false)
	c.waitUntil(105)
	probes[0].stopped = true
	if worst := c.worstLag(7 * time.Minute); worst < 5*time.Minute || worst > 6*time.Minute || c.lag() > time.Minute {
		t.Errorf("finality fell %v behind, and is %v behind", worst, c.lag())
	}
	if c.marked(99, control.SourcesSilent) || !c.marked(105, control.SourcesSilent) || !c.marked(400, control.SourcesSilent) {
		t.Errorf("the notices are %s", c.notices())
	}
}

func TestThreeProbesThatStopTogetherAreAwaited(t *testing.T) {
	slowtest.SkipIfShort(t)
	c := start(t)
	c.scheduler()
	probes := c.probes(5, false)
	for i, p := range probes[:3] {
		c.waitUntil(105 + 60*i)
		p.stopped = true
	}
	c.waitUntil(720)
	if final := c.view().FinalBefore.UTC(); !final.Equal(at(100)) {
		t.Errorf("windows are final before %v, want %v", final, at(100))
	}
	c.wantNotices("")
}

func TestFinalityKeepsUpWhileTwoThousandProbesLiveADayEach(t *testing.T) {
	slowtest.SkipIfShort(t)
	const probes, life, period = 2000, 24 * time.Hour, 30 * time.Second
	c := start(t)
	c.scheduler()
	born := 0
	var live func(lifetime time.Duration)
	live = func(lifetime time.Duration) {
		born++
		p := c.sender(fmt.Sprint("machine-", born))
		p.node = born % len(names)
		p.every(period, func() {
			p.send(wire.Header{Source: p.name, CompleteBefore: c.Now().UnixNano()}, nil, func(wire.Reply) {})
		})
		c.After(lifetime, func() {
			p.stopped = true
			live(life)
		})
	}
	for range probes {
		c.After(c.Between(0, period), func() { live(c.Between(0, life)) })
	}
	c.wait(2 * period)
	worst := c.worstLag(*turnoverFor)
	t.Logf("%d probes vanished in %v, and finality was at most %v behind", born-probes, *turnoverFor, worst)
	if born-probes <= probes/100 || worst > 6*time.Minute {
		t.Fail()
	}
}

func TestFinalityResumesAfterARestoreForAProbeThatStatesNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	c := start(t)
	c.scheduler()
	c.probes(1, true)
	c.waitUntil(205)
	archive := c.backUp()
	c.waitUntil(245)
	c.restore(archive) // The probe carries on, from a seq that the new cluster has not seen.
	c.waitUntil(600)
	if c.lag() > 2*time.Minute {
		t.Errorf("finality is %v behind", c.lag())
	}
	if c.marked(95, control.FlowsLost) || !c.marked(200, control.Restored) || !c.marked(200, control.FlowsLost) || c.marked(270, control.FlowsLost) {
		t.Errorf("the notices are %s", c.notices())
	}
}

func TestAMissingSeqIsPassedOverWithANotice(t *testing.T) {
	slowtest.SkipIfShort(t)
	c := start(t)
	c.scheduler()
	probes := c.probes(2, true)
	c.waitUntil(205)
	probes[0].seq++
	c.waitUntil(495)
	if final := c.view().FinalBefore.UTC(); !final.Equal(at(100)) {
		t.Errorf("while the seq is awaited, windows are final before %v", final)
	}
	c.wantNotices("")
	c.waitUntil(520)
	if c.lag() > 2*time.Minute {
		t.Errorf("finality is %v behind", c.lag())
	}
	c.wantNotices("flows_lost(probe-0) 100-210")
}
