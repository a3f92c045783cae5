package probe

import (
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/ingest/probed"
	"github.com/leasemap/leasemap/wire"
)

const published = "192.168.0.2:8080"

// A scene is the follower of a calling machine, the publisher of the one that it calls, and the
// cluster between them. Its times are seconds, and 100 is the present.
type scene struct {
	t *testing.T
	*follower
	other *publisher
	zero  time.Time
	probe probed.Probe
	// others has further machines.
	others []probed.Probe
	likely bool
	err    error
}

func newScene(t *testing.T, theirs api.Scope) *scene {
	p := &scene{t: t, zero: time.Now().Add(-100 * time.Second), likely: true}
	p.follower = newFollower(Config{Sweep: DefaultSweep}, p.zero)
	p.heard = time.Now()
	p.other = newPublisher(Config{Sweep: DefaultSweep, Scope: theirs}, p.zero)
	return p
}

func (p *scene) at(s float64) time.Time { return p.zero.Add(seconds(s)) }

func (p *scene) made(s float64, callee string) *call {
	return &call{
		opener: socket("10.244.1.7"), dialled: socket(published), callee: socket(callee), nanos: p.at(s).UnixNano(), protocol: protoTCP,
		opens: true, mark: uint32(s * 1e6),
	}
}

// masqueraded is the opener as the other machine sees it.
var masqueraded = socket("192.168.0.1:40000")

// arrive has the other machine see a call at a time, and send it to a backend.
func (p *scene) arrive(c call, s float64, backend string) {
	c.opener, c.nanos, c.callee = masqueraded, p.at(s).UnixNano(), socket(backend)
	p.other.note(&c)
}

func (p *scene) leave(c *call) {
	if c.exit = masqueraded; !p.hold(c, p.likely) {
		p.released = append(p.released, followedCall{*c, c.callee})
	}
}

// call makes one, which the other machine sends to a backend. With none, it fails on the way.
func (p *scene) call(s float64, backend string) {
	c := p.made(s, published)
	if c.failed = backend == ""; !c.failed {
		p.arrive(*c, s+0.01, backend)
	}
	p.leave(c)
}

// state has the other probe store its forwards, and then state progress.
func (p *scene) state(progress float64) {
	statement := p.other.statement(0, false)
	p.other.stored(p.at(progress))
	own := wire.NewMachine(p.other.scope.Network, []wire.MachineRange{{Prefix: api.Range(socket(published).Addr()), Own: true}})
	p.probe.Machine, p.probe.Reached = own.WithForwarding(&statement), hop.At(p.other.advance(p.at(progress)))
}

// want asks the cluster, and compares what comes of it.
func (p *scene) want(want string) {
	p.t.Helper()
	var got []string
	_, _ = p.ask(p.t.Context(), fakeCluster{probes: append([]probed.Probe{p.probe}, p.others...), err: p.err}, func(calls interval, reason string) {
		got = append(got, fmt.Sprintf("notice %.0f", time.Unix(0, calls.first).Sub(p.zero).Seconds()))
		if err := api.CheckBlind(reason); err != nil {
			p.t.Error(err)
		}
	})
	flows, progress := p.take(p.at(100))
	for _, f := range flows {
		got = append(got, f.backend.Addr().String())
	}
	if !progress.Equal(p.at(100)) {
		got = append(got, fmt.Sprintf("waits %.0f", progress.Sub(p.zero).Seconds()))
	}
	if p.blindness(progress) != "" {
		got = append(got, "blind")
		p.hidden = hidden{}
	}
	if strings.Join(got, ", ") != want {
		p.t.Errorf("got %q, want %q", got, want)
	}
}

func TestHeldCallGoesToTheBackendOfItsOwnTime(t *testing.T) {
	p := newScene(t, api.Scope{})
	p.state(49)
	p.call(50, "172.17.0.2")
	p.call(52, "172.17.0.3")
	p.call(53, published)
	p.call(56, "")
	if progress := p.other.advance(p.at(51)); progress.After(p.at(50.5)) {
		t.Errorf("the other probe's progress passes a forward that the cluster lacks")
	}
	p.want("waits 50")
	p.state(51)
	p.want("172.17.0.2, waits 52")
	p.state(61)
	p.want("172.17.0.3, 192.168.0.2, 192.168.0.2, blind")
}

func TestCallWaitsForAsLongAsTheClusterIsAway(t *testing.T) {
	p := newScene(t, api.Scope{})
	p.state(1)
	p.call(5, "172.17.0.2")
	p.err = errors.New("away")
	p.want("waits 5")
	p.want("waits 5")
	p.err = nil
	p.want("waits 5") // The other probe has yet to get through.
	p.state(99)
	p.want("172.17.0.2")
}

func TestCallThatASilentProbeNeverExplainsIsNotMisdrawn(t *testing.T) {
	p := newScene(t, api.Scope{})
	p.call(5, "172.17.0.2")
	p.state(10)
	p.want("172.17.0.2")
	p.call(20, "172.17.0.3")
	p.call(90, "")
	p.want("192.168.0.2, waits 90, blind")
	p.probe.Quiet = true
	p.want("192.168.0.2, blind") // A call that failed does not wait for a machine that is down.
}

func TestDirectSocketThatBeginsToBeForwardedGetsANotice(t *testing.T) {
	p := newScene(t, api.Scope{})
	p.call(50, published)
	p.state(55)
	p.want("192.168.0.2")
	p.call(60, published)
	p.call(70, "172.17.0.2")
	p.want("192.168.0.2, 192.168.0.2")
	<-p.woken
	p.state(75)
	if p.hear(probed.NewForwards([]probed.Probe{p.probe}).Digest, probed.MinEvery, 0); len(p.woken) == 0 {
		t.Error("a port is newly published, and the follower does not ask")
	}
	p.want("")
	p.want("notice 66")
	p.call(80, "172.17.0.2")
	p.state(85)
	p.want("172.17.0.2")
}

func TestBackendInAnotherNetworkIsNotTakenForOurs(t *testing.T) {
	p := newScene(t, api.Scope{Network: "b", Local: prefixes("172.17.0.0/16")})
	p.call(50, "172.17.0.2")
	p.state(55)
	p.want("192.168.0.2, blind")
}

func TestForwardsOutliveARestart(t *testing.T) {
	p, file := newScene(t, api.Scope{}), filepath.Join(t.TempDir(), "forwards")
	p.call(50, "172.17.0.2")
	p.leave(p.made(52, published))
	errStop := p.other.stop(p.at(51), file)
	p.other = newPublisher(Config{Sweep: DefaultSweep}, p.at(53))
	if err := errors.Join(errStop, p.other.resume(file)); err != nil {
		t.Fatal(err)
	}
	p.call(54, "172.17.0.3")
	p.state(60)
	p.want("172.17.0.2, 192.168.0.2, 172.17.0.3, blind")
}

func TestStatementStaysWithinItsLimits(t *testing.T) {
	p := newScene(t, api.Scope{})
	p.call(50, "172.17.0.2")
	for i := range 3 * wire.MaxForwards {
		c := p.made(60+float64(i)/1000, "[fd00::1]:65535")
		c.dialled = netip.AddrPortFrom(netip.MustParseAddr("fd00::2"), uint16(20000+i))
		p.other.note(c)
	}
	p.state(99)
	if _, err := wire.ParseProbedQuery((&wire.ProbedQuery{Source: "p", WatchingSince: 1, Machine: p.probe.Machine}).Append(nil)); err != nil {
		t.Error(err)
	}
	p.want("192.168.0.2, blind")
}

func BenchmarkCallThatDoesNotWait(b *testing.B) {
	f := newFollower(Config{}, time.Now())
	f.ports[80] = &port{known: true}
	for i := 0; b.Loop(); i++ {
		f.hold(&call{callee: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(i>>8) % 16, byte(i)}), 80), nanos: 1}, false)
	}
}

func TestAPortMayBeTheMachinesOwnForTCPAndPublishedForUDP(t *testing.T) {
	p := newScene(t, api.Scope{})
	for round := range 3 {
		s := float64(60 + 10*round)
		datagram := p.made(s, published)
		datagram.protocol, datagram.opens = protoUDP, false
		p.arrive(*datagram, s+0.01, "10.244.2.5:80")
		p.leave(datagram)
		p.state(s + 4)
		p.want("10.244.2.5")
		p.call(s+1, published)
		p.state(s + 9)
		p.want("192.168.0.2")
	}
}

func TestCallIsFollowedAfterAScanOfAllPorts(t *testing.T) {
	p := newScene(t, api.Scope{})
	for i := range maxSockets {
		at := netip.AddrPortFrom(socket("192.168.0.9").Addr(), uint16(i))
		p.ports[at.Port()] = &port{known: true, called: p.at(40).UnixNano()}
		p.sockets[socketKeyOf(&call{callee: at, protocol: protoTCP})] = callee{called: p.at(40).UnixNano(), likely: true}
	}
	p.call(50, "172.17.0.2")
	p.state(55)
	p.want("172.17.0.2")

	// Every port is asked about, though they are more than one query holds.
	p.hear(p.digest, probed.MinEvery, 0)
	for range maxSockets / api.MaxForwardsAsked {
		p.want("")
	}
	if p.hasStalePort() || !p.ports[socket(published).Port()].published || len(p.sockets) > 1 {
		t.Errorf("it has %d sockets, and a stale port: %v", len(p.sockets), p.hasStalePort())
	}
}

func TestCallThatDidNotWaitIsCheckedThoughItsMachinesProbeHasStopped(t *testing.T) {
	p := newScene(t, api.Scope{})
	p.likely, p.ports[socket(published).Port()] = false, &port{known: true}
	p.call(50, "172.17.0.2")
	p.state(52)
	p.probe.Stopped = true
	p.want("192.168.0.2")
	p.want("notice 50")
}

func TestFailedCallWaitsForAProbeThatOnlyWaitsForAThird(t *testing.T) {
	p := newScene(t, api.Scope{})
	p.call(85, "172.17.0.2")
	p.state(90)
	p.state(91)
	p.want("172.17.0.2")
	hung := p.made(95, published)
	hung.failed = true
	p.leave(hung)
	probes := []probed.Probe{p.probe}
	probes[0].Quiet = true
	probed.ExcuseWaiting(probes, hop.At(p.at(100)))
	p.probe = probes[0]
	p.want("waits 95")

	probes[0].Quiet = true
	probed.ExcuseWaiting(probes, hop.At(p.at(120)))
	p.probe, p.returned = probes[0], time.Now()
	p.want("waits 95") // The cluster has only just come back.
	p.returned = time.Time{}
	p.want("192.168.0.2, blind")
}

func TestCallWaitsLongerForAMachineWithALongSweep(t *testing.T) {
	p := newScene(t, api.Scope{})
	p.other.sweep = 30 * time.Second
	p.state(29)
	p.call(30, "172.17.0.2")
	p.want("waits 30")
	p.state(35)
	p.want("172.17.0.2")
}

func TestFailedCallKeepsItsMarkBesideABusyPort(t *testing.T) {
	p := newScene(t, api.Scope{})
	refused := p.made(50, published)
	refused.failed, refused.reach = true, resetThere
	p.arrive(*refused, 50.01, "172.17.0.2")
	p.leave(refused)
	for i := range 3 * maxSightings {
		busy := p.made(40+float64(i)/1e3, published)
		busy.dialled = socket("192.168.0.2:30080")
		p.arrive(*busy, 40+float64(i)/1e3, []string{"172.17.0.3", "172.17.0.4"}[i%2])
	}
	p.state(80)
	p.want("172.17.0.2")
}
