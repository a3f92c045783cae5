package probe

import (
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/ingest/probed"
	"github.com/leasemap/leasemap/wire"
)

const machineB, blue, green = "192.168.0.2", "172.17.0.2", "172.17.0.3"

func inOrder(items ...string) string { return strings.Join(items, ", ") }

// sample is a later packet of the scene's connection.
func (p *scene) sample(s float64, protocol uint8) *call {
	c := p.made(s, published)
	c.opens, c.mark, c.protocol = false, 0, protocol
	return c
}

func TestEachCallOfOneSecondGoesToItsOwnBackend(t *testing.T) {
	p := newScene(t, api.Scope{})
	var want []string
	for i := range 200 {
		want = append(want, fmt.Sprint("172.17.0.", 2+i*i%7))
		p.call(50+float64(i)/200, want[i])
	}
	p.state(52)
	p.want(inOrder(want...))
}

func TestCallsBeforeAPortIsPublishedStayOnTheMachine(t *testing.T) {
	p := newScene(t, api.Scope{})
	p.call(50, published)
	p.call(50.5, blue)
	p.state(60)
	p.want(inOrder(machineB, blue))
}

func TestCallsToAnAddressThatMovesGoByTheMachineThatTookEach(t *testing.T) {
	p := newScene(t, api.Scope{})
	p.call(49, blue)
	p.call(50, blue)
	p.state(59)
	said := p.probe.Machine.Forwarding()
	p.others = []probed.Probe{{Machine: wire.NewMachine("", nil).WithForwarding(&said), Reached: hop.At(p.at(59))}}
	p.other = newPublisher(Config{Sweep: DefaultSweep}, p.zero)
	p.call(50.1, green)
	p.state(60)
	p.want(inOrder(blue, blue, green))
}

func TestResentSYNIsFollowed(t *testing.T) {
	for _, failed := range []bool{false, true} {
		p := newScene(t, api.Scope{})
		c := p.made(50, published)
		c.failed = failed
		p.leave(c)
		p.state(52.05)
		p.want("waits 50")
		p.arrive(*c, 52.1, blue)
		p.state(60)
		p.want(blue)
	}
}

func TestBusyConnectionIsFollowedWhateverTheOtherSweep(t *testing.T) {
	p := newScene(t, api.Scope{})
	p.other.sweep = 30 * time.Second
	p.call(50, blue)
	p.leave(p.sample(55, protoTCP))
	p.leave(p.sample(70, protoTCP))
	p.state(72)
	p.want(inOrder(blue, blue, blue))

	// This probe has not seen the handshake.
	p.opened = connections{}
	p.arrive(*p.sample(80, protoTCP), 80, blue)
	p.leave(p.sample(95, protoTCP))
	p.call(95, green)
	p.state(97)
	p.want(inOrder(blue, green))
}

func TestDatagramBetweenTwoBackendsIsNotGuessed(t *testing.T) {
	p := newScene(t, api.Scope{})
	c := p.sample(52, protoUDP)
	p.arrive(*c, 50, blue)
	p.leave(c)
	p.state(54)
	p.want("waits 52")
	p.arrive(*c, 55, green)
	p.state(60)
	p.want(inOrder(machineB, "blind"))
}

func TestCallThatTheOtherProbeDidNotSeeEndsAtTheMachine(t *testing.T) {
	p := newScene(t, api.Scope{})
	p.call(50, blue)
	p.leave(p.made(50.1, published))
	p.state(60)
	p.want(inOrder(blue, machineB, "blind"))
}

func TestBusyPortIsFollowedWithoutMarksOnlyIfItHasOneBackend(t *testing.T) {
	for backend, want := range map[string]string{blue: inOrder(blue, blue), green: inOrder(machineB, green, "blind")} {
		p := newScene(t, api.Scope{})
		p.call(50, blue)
		for i := range 3 * maxSightings {
			p.arrive(*p.made(50.001+float64(i)/1e4, published), 50.001+float64(i)/1e4, []string{blue, backend}[i%2])
		}
		p.call(55, backend)
		p.state(60)
		if _, err := wire.ParseProbedQuery((&wire.ProbedQuery{Source: "p", WatchingSince: 1, Machine: p.probe.Machine}).Append(nil)); err != nil {
			t.Error(err)
		}
		p.want(want)
		size := len(p.probe.Machine)
		p.other.refused()
		if p.state(61); len(p.probe.Machine) > size*6/10 {
			t.Errorf("the cluster refused %d bytes, and is sent %d", size, len(p.probe.Machine))
		}
	}
}

func TestProbeOfAnEarlierReleaseIsNotTakenAtItsWord(t *testing.T) {
	p := newScene(t, api.Scope{})
	p.other.sweep = 0
	p.call(50, blue)
	p.state(60)
	p.want(inOrder(machineB, "blind"))
}

func TestForgottenPortGivesANotice(t *testing.T) {
	for likely, want := range map[bool]string{true: inOrder(machineB, "blind"), false: inOrder("notice 5", machineB)} {
		p := newScene(t, api.Scope{})
		p.likely, p.heard, p.ports[8080] = likely, p.zero, &port{known: true}
		p.call(5, blue)
		p.other.forget(p.at(30).UnixNano())
		p.state(99)
		p.hear(0, probed.MinEvery, 0)
		p.want(want)
	}
}

func TestLateProbesForwardGivesANotice(t *testing.T) {
	p := newScene(t, api.Scope{})
	p.call(70, blue)
	p.want(machineB)
	p.want("")
	p.state(99)
	p.want("")
	p.want("notice 70")

	// The caller has stopped checking by now.
	p = newScene(t, api.Scope{})
	p.call(5, blue)
	p.other.statement(0, false)
	if late := p.other.stored(p.at(99)); late.first != p.at(5.01).UnixNano() {
		t.Errorf("the calls that were stated late are %v", late)
	}
}

func TestFirstCallToAPodWaitsForOnePromptQuery(t *testing.T) {
	p := newScene(t, api.Scope{})
	p.likely = false
	p.call(100, published)
	if pause := p.pause(); pause > time.Second {
		t.Errorf("it asks after %v", pause)
	}
	p.want(machineB)
}

func TestOneFailedQueryDoesNotHoldCallsForLong(t *testing.T) {
	p := newScene(t, api.Scope{})
	p.call(90, published)
	p.err = errors.New("a node is paused")
	p.want("waits 90")
	if pause := p.pause(); pause > time.Second {
		t.Errorf("it asks again after %v", pause)
	}
	p.err = nil
	p.want(machineB)
}

func TestRoughStartLeavesRoomForMarks(t *testing.T) {
	p := newScene(t, api.Scope{})
	p.other.refused()
	p.call(50, blue)
	p.call(50.1, green)
	p.state(60)
	p.want(inOrder(blue, green))
}

func TestOutageGivesNoNoticeForCallsToManyPods(t *testing.T) {
	p := newScene(t, api.Scope{})
	p.likely, p.heard, p.ports[80] = false, p.zero, &port{known: true}
	for i := range 2 * api.MaxForwardsAsked {
		p.leave(p.made(50, netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)}).String()))
	}
	p.released = nil
	p.hear(0, probed.MinEvery, 0)
	p.want("")
	p.want("")
	if q, _ := p.query(time.Now()); len(q.Sockets) > 0 {
		t.Errorf("%d sockets are still to be checked", len(q.Sockets))
	}
}

// The machine in the middle masquerades a sample as it passes it to a third's port.
func TestSampleGoesOnUnderTheMarkThatMasqueradeGaveIt(t *testing.T) {
	const third = "192.168.0.3:8080"
	for _, protocol := range []uint8{protoUDP, protoTCP} {
		p := newScene(t, api.Scope{})
		c := p.sample(50, protocol)
		middle, last := *c, *c
		middle.exit = socket("192.168.0.2:50123")
		p.arrive(middle, 50, third)
		p.leave(c)
		p.state(70)
		_, _ = p.ask(t.Context(), fakeCluster{probes: []probed.Probe{p.probe}}, nil)
		released, _ := p.take(p.at(100))

		there := newPublisher(Config{Sweep: DefaultSweep}, p.zero)
		last.opener, last.dialled, last.callee = middle.exit, socket(third), socket(blue)
		there.note(&last)
		said := there.statement(0, false)
		own := wire.NewMachine("", []wire.MachineRange{{Prefix: api.Range(socket(third).Addr()), Own: true}})
		p.others = []probed.Probe{{Machine: own.WithForwarding(&said), Reached: hop.At(p.at(70))}}
		for _, onward := range released {
			onward.callee, onward.ports = onward.backend, 1
			p.hold(&onward.call, true)
		}
		p.want(blue)
	}
}
