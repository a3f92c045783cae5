package probe

import (
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

func TestDatagramThatFindsTheSecondGateShutMayBeRefused(t *testing.T) {
	var found findings
	sent, crossed := time.Now().Add(time.Hour), ends{protoUDP, socket("10.0.0.7:40000"), socket("10.0.0.8")}
	ds := newDatagrams(&found, func(e ends) (entry, bool) { return entry{e, crossed.reversed(), true}, true }, DefaultSweep)
	ds.pass(&packet{at: sent.Add(-time.Second), fingerprint: 1, ends: crossed})
	ds.arrive(&packet{at: sent, after: sent, fingerprint: 2, ends: ends{protoUDP, crossed.src, socket("10.96.0.1")}})
	ds.answer(&packet{at: sent, after: sent, link: 3, unreachable: true, fromCallee: true, ends: crossed})
	ds.expire(sent.Add(2 * refusalWait))
	if len(found.calls) != 1 || !found.calls[0].failed || found.calls[0].callee != crossed.dst || len(ds.translated) > 0 {
		t.Errorf("got %+v, and %d are left", found.calls, len(ds.translated))
	}
}

func TestDatagramThatAGuestRoutesLeadsWhereItLastLeft(t *testing.T) {
	const guest, uplink = 2, 1
	for _, query := range []bool{false, true} {
		var found findings
		ds := newDatagrams(&found, func(e ends) (entry, bool) { return entry{e, e.reversed(), true}, true }, DefaultSweep)
		p := packet{at: time.Now(), after: time.Now(), query: query, ends: ends{protoUDP, socket("203.0.113.1:40000"), socket("10.2.0.2:53")}}
		for _, p.outLink = range []uint32{guest, uplink} {
			ds.arrive(&p)
			ds.pass(&p)
		}
		ds.expire(p.at.Add(2 * handshakeWait))
		if len(found.calls) != 1 || found.calls[0].calleeLink != uplink {
			t.Errorf("got %+v", found.calls)
		}
	}
}

func TestCallToAnAddressThatFailedOverDoesNotWaitForTheQuietMachine(t *testing.T) {
	p, standby := newScene(t, api.Scope{}), newScene(t, api.Scope{})
	p.state(40)
	p.probe.Quiet = true
	p.call(70, "172.17.0.2")
	standby.state(60)
	p.others = append(p.others, standby.probe)
	p.want("waits 70")
	standby.state(80)
	p.others[0] = standby.probe
	p.want("192.168.0.2")
	// It was only paused, and took the call after all.
	p.probe.Quiet = false
	p.state(80)
	p.want("")
	p.want("notice 70")
}

func TestCallWaitsForAQuietMachineThatWasForwardingItsSocket(t *testing.T) {
	p, standby := newScene(t, api.Scope{}), newScene(t, api.Scope{})
	p.arrive(*p.made(65, published), 65, "172.17.0.2")
	p.state(66)
	p.probe.Quiet = true
	p.call(70, "172.17.0.2")
	standby.state(80)
	p.others = append(p.others, standby.probe)
	p.want("waits 70")
}

func TestCallThatAQuietMachineRefusedWaitsForItsProbe(t *testing.T) {
	p := newScene(t, api.Scope{})
	p.state(60)
	p.probe.Quiet = true
	refused := p.made(85, published)
	refused.failed, refused.reach = true, resetThere
	p.leave(refused)
	p.want("waits 85")
	p.probe.Quiet = false
	p.state(95)
	p.want("192.168.0.2")
}
