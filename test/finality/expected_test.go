package finality

import (
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/node"
	"github.com/leasemap/leasemap/internal/testkit/inittest"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/wire"
)

func (s *sender) announce(probe string, since time.Time) {
	s.Helper()
	taken := false
	s.sendLeases(api.LeaseRequest{Probes: []api.ExpectedProbe{{Source: probe, Since: since}}}, func(_ api.LeaseResponse, err *api.Error) { taken = err == nil })
	if !s.RunUntil(10*time.Second, func() bool { return taken }) {
		s.Fatal("the announcement was not taken")
	}
}

// wantFirstFlow has a new probe send one flow.
func (c *cluster) wantFirstFlow(probe string, t time.Time, want api.Verdict) {
	c.Helper()
	p := c.sender(probe)
	if got := p.ask(p.next(), flowAt(t)).Status; got != want {
		c.Errorf("the first flow of %s is %q, want %q", probe, got, want)
	}
}

func TestAnnouncedProbeThatStartsBeyondALongPartitionIsNotLate(t *testing.T) {
	slowtest.SkipIfShort(t)
	c := start(t)
	scheduler := c.scheduler()
	c.probes(1, false)
	c.waitUntil(60)
	c.Partition(names[:2], names[2:])
	c.waitUntil(100)
	scheduler.announce("beyond", at(100))
	c.waitUntil(800)
	c.Heal()
	c.waitUntil(830)
	c.wantFirstFlow("beyond", at(101), api.Saved)
}

func TestAnnouncedProbeThatNeverReportsHoldsOnlyItsOwnTimeAndLeavesANotice(t *testing.T) {
	c := start(t)
	scheduler := c.scheduler()
	c.probes(1, false)
	c.waitUntil(105)
	scheduler.announce("absent", at(105))
	c.waitUntil(300)
	scheduler.announce("absent", at(105))
	if final := c.view().FinalBefore.UTC(); !final.Equal(at(100)) {
		t.Errorf("windows are final before %v, want %v", final, at(100))
	}
	if c.waitUntil(440); c.lag() > time.Minute || c.marked(95, control.SourcesSilent) || !c.marked(105, control.SourcesSilent) {
		t.Errorf("finality is %v behind, with the notices %q", c.lag(), c.notices())
	}
	if left := c.view().Announcements; len(left) > 0 {
		t.Errorf("control still keeps %v", left)
	}
}

func TestEndedProbeIsAwaitedAgainOnlyForALaterStart(t *testing.T) {
	c := start(t)
	scheduler, p := c.scheduler(), c.sender("restarted")
	c.probes(1, false)
	c.waitUntil(60)
	last := p.next()
	last.Last = true
	p.ask(last, flowAt(c.Now()))
	scheduler.announce(p.name, at(50))
	if c.waitUntil(205); c.lag() > time.Minute {
		t.Errorf("a delayed announcement keeps finality %v behind", c.lag())
	}
	scheduler.announce(p.name, at(205))
	c.waitUntil(400)
	p.run, p.seq = "second", 0
	if got := p.ask(p.next(), flowAt(at(206))).Status; got != api.Saved {
		t.Errorf("the next run's first flow is %q", got)
	}
}

func TestProbesThatAreAnnouncedWhileSlotsMoveAreAwaited(t *testing.T) {
	c := start(t)
	scheduler := c.scheduler()
	c.probes(1, false)
	c.waitUntil(60)
	env, net := c.Node("d").Boot()
	_, err := node.Start(env, net, node.Config{Shards: 1, Replica: replica.Config{Name: "d", Peers: names}})
	c.check(err)
	if !c.RunUntil(5*time.Minute, func() bool { return len(c.view().Moving) > 0 }) {
		t.Fatal("no slot moved")
	}
	var announced []string
	for i, slot := 0, int(c.view().Moving[0].Slots[0]); len(c.view().Moving) > 0; i++ {
		if name := fmt.Sprint("moving-", i); wire.Slot(name) == slot {
			scheduler.announce(name, c.Now())
			announced = append(announced, name)
		}
	}
	c.wait(10 * time.Second)
	for _, name := range announced {
		refusal := api.Errorf(api.CodeUnavailable, "no answer")
		c.endpoints[0].Do(func() {
			c.nodes[0].ChangeSource(api.SourceChange{Name: name, Kind: api.FlowSource, Action: api.Retire}, func(err *api.Error) { refusal = err })
		})
		if !c.RunUntil(10*time.Second, func() bool { return refusal == nil }) {
			t.Fatalf("%s was not declared: %v", name, refusal)
		}
	}
}

func TestNewClusterAwaitsTheProbesThatItIsGiven(t *testing.T) {
	slowtest.SkipIfShort(t)
	for probe, want := range map[string]api.Verdict{"spooled": api.Saved, "": api.Late} {
		var probes []api.ExpectedProbe
		if probe != "" {
			probes = []api.ExpectedProbe{{Source: probe}}
		}
		c := startExpecting(t, control.Expect(nil, probes))
		c.scheduler()
		c.probes(3, false)
		c.waitUntil(200)
		c.wantFirstFlow("spooled", at(-40), want)
	}
}

func TestRestoredClusterAwaitsALeaseSourceThatItsBackupLacks(t *testing.T) {
	slowtest.SkipIfShort(t)
	c := start(t)
	c.scheduler()
	c.probes(1, false)
	c.waitUntil(100)
	archive := c.backUp()
	c.waitUntil(130)
	c.expected = control.Expect([]string{"newer"}, nil)
	c.restore(archive)
	if c.waitUntil(700); c.view().FixedBefore.UTC().After(at(110)) {
		t.Errorf("leases are fixed before %v, without the source", c.view().FixedBefore.UTC())
	}
	newer := c.sender("newer")
	newer.every(2*time.Second, newer.stateLeases)
	if c.waitUntil(730); c.lag() > time.Minute {
		t.Errorf("finality is still %v behind", c.lag())
	}
}

func TestAnUnreadListStopsOnlyAClusterThatHasYetToStart(t *testing.T) {
	c := start(t)
	for _, host := range c.hosts {
		host.Kill()
	}
	c.expected = &control.Expected{Unread: fs.ErrNotExist}
	c.boot(false)
	c.scheduler()
	c.probes(1, false)
	if c.waitUntil(100); c.lag() > time.Minute {
		t.Errorf("after a restart finality is %v behind", c.lag())
	}
	for _, host := range c.hosts {
		host.Kill()
		host.SetDisk(sim.NewDisk())
	}
	for i, host := range c.hosts {
		c.nodes[i], c.endpoints[i] = c.bootOne(host)
	}
	inittest.Start(c.World, c.nodes[0].Host())
	if c.wait(time.Minute); !slices.ContainsFunc(c.hosts, func(h *sim.Node) bool { return errors.Is(h.Failure(), fs.ErrNotExist) }) {
		t.Error("a cluster was founded without its list")
	}
}

func TestAnAnnouncedProbeThatNeverReportsIsRetiredOnceItsMachineIsReleased(t *testing.T) {
	c := start(t)
	scheduler := c.scheduler()
	c.probes(1, false)
	c.waitUntil(15)
	for _, name := range []string{"silence", "mass-silence"} {
		c.endpoints[0].Do(func() {
			c.nodes[0].ChangeSetting(api.SettingChange{Name: name, Value: "20s"}, func(api.SettingChanged, *api.Error) {})
		})
	}
	scope := api.Scope{Network: "east", Local: []netip.Prefix{netip.MustParsePrefix("10.9.0.0/16")}}
	gone, kept := netip.MustParseAddr("10.9.0.1"), netip.MustParseAddr("10.9.0.2")
	for _, req := range []api.LeaseRequest{
		{Probes: []api.ExpectedProbe{{Source: "gone", Since: at(15)}, {Source: "kept", Since: at(15), Address: kept}}, Events: []api.Event{
			{Kind: api.Acquire, Time: at(15), Address: gone, Workload: "n1", Service: "node"}, {Kind: api.Acquire, Time: at(15), Address: kept, Workload: "n2", Service: "node"},
		}},
		{Probes: []api.ExpectedProbe{{Source: "gone", Since: at(15), Address: gone}}, Events: []api.Event{{Kind: api.Release, Time: at(20), Address: gone, Workload: "n1"}}},
	} {
		req.Scope = scope
		scheduler.sendLeases(req, func(api.LeaseResponse, *api.Error) {})
		c.wait(5 * time.Second)
	}
	c.waitUntil(150)
	c.wantRetired("gone")
}
