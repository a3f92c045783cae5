package probe

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"
)

// A datagram to a Service is copied before NAT and not after it.
func TestDatagramThatFindsTheSecondGateShut(t *testing.T) {
	const service, backend, next = "10.96.0.1", "10.0.0.8", "10.0.0.9"
	for name, c := range map[string]struct {
		// Another crossed to the backend so long before it, and the probe reads it so long afterwards.
		crossed, behind time.Duration
		// Conntrack leads there as the probe reads it, and then as it concludes.
		leads [2]string
		want  string
	}{
		"its exchange crossed in this sweep": {time.Second, 0, [2]string{backend, backend}, "10.0.0.8:80 false"},
		"the backend changes afterwards":     {time.Second, 0, [2]string{backend, next}, "10.0.0.8:80 false"},
		"it changed while the probe lagged":  {time.Second, time.Minute, [2]string{next, next}, "lost"},
		"only an old entry says that it may": {2 * DefaultSweep, 0, [2]string{backend, backend}, "10.96.0.1:80 true"},
		"the Service has lost its pods":      {time.Second, 0, [2]string{}, "10.96.0.1:80 true"},
		"a later one overtook it":            {-time.Millisecond, 0, [2]string{backend, backend}, "10.0.0.8:80 false"},
		"the firewall opened afterwards":     {-time.Second / 2, 0, [2]string{backend, backend}, "10.96.0.1:80 true"},
	} {
		var found findings
		leads, sent := c.leads[0], time.Now().Add(-c.behind)
		if c.behind == 0 {
			sent = sent.Add(time.Hour) // However slow this test is, it is not behind.
		}
		ds := newDatagrams(&found, func(e ends) (entry, bool) {
			if leads == "" {
				return entry{}, false
			}
			return entry{e, ends{e.protocol, socket(leads), e.src}, true}, true
		}, DefaultSweep)
		other := packet{at: sent.Add(-c.crossed), fingerprint: 1, ends: ends{protoUDP, socket("10.0.0.7:40000"), socket(backend)}}
		if c.crossed > 0 {
			ds.pass(&other)
		}
		ds.arrive(&packet{at: sent, after: sent, fingerprint: 2, ends: ends{protoUDP, other.src, socket(service)}})
		if c.crossed < 0 {
			ds.pass(&other)
		}
		leads = c.leads[1]
		// Only one that is not foreseen may be in a queue, and waits on.
		ds.expire(sent.Add(2 * refusalWait))
		if foreseen := c.crossed == time.Second && c.leads[0] == backend; foreseen != (len(ds.waiting) == 0) || foreseen != (len(found.calls) == 1) {
			t.Errorf("%s: after 2 s, %d wait and %d are concluded", name, len(ds.waiting), len(found.calls))
		}
		ds.expire(sent.Add(passWait + refusalWait/2))
		got := "lost"
		if len(found.calls) == 1 {
			got = fmt.Sprint(found.calls[0].callee, found.calls[0].failed)
		}
		if got != c.want || len(found.calls)+int(found.lost) != 1 {
			t.Errorf("%s: got %s and %d lost, want %s", name, got, found.lost, c.want)
		}
	}
}

// One socket sends to a masqueraded Service, whose gates are out of step, and to an address that the firewall drops.
func TestMasqueradedStreamOutOfStepHidesNoFailureOfItsSocket(t *testing.T) {
	var found findings
	start, client := time.Now().Add(time.Hour), socket("10.0.0.7:40000")
	service := entry{original: ends{protoUDP, client, socket("10.96.0.1")}, reply: ends{protoUDP, socket("10.0.0.9"), socket("10.0.0.1:40000")}}
	ds := newDatagrams(&found, func(e ends) (entry, bool) { return service, e == service.original || e == service.reply }, DefaultSweep)
	for second := range uint32(20) {
		at := start.Add(time.Duration(second) * time.Second)
		ds.expire(at)
		to := func(address string) *packet {
			return &packet{at: at, after: at, fingerprint: second, ends: ends{protoUDP, client, socket(address)}}
		}
		switch second % 5 {
		case 0:
			ds.pass(to("10.0.0.9"))
		case 1:
			ds.arrive(to("10.0.0.5"))
		case 2:
			ds.arrive(to("10.96.0.1"))
		}
	}
	ds.expire(start.Add(time.Minute))
	if got := outcomes(&found, client); got != strings.Repeat("10.0.0.9:80 false, 10.0.0.5:80 true, ", 4)+"0 lost" {
		t.Error("got", got)
	}
}

func TestDirectDatagramThatFindsNoRoomFailsNoCallToItsService(t *testing.T) {
	client, service, backend := socket("10.0.0.7:40000"), socket("10.96.0.1"), socket("10.0.0.8")
	for direct, want := range map[bool]string{true: "10.0.0.8:80 false, 1 lost", false: "10.96.0.1:80 true, 0 lost"} {
		var found findings
		ds := newDatagrams(&found, func(e ends) (entry, bool) {
			return entry{e, ends{protoUDP, backend, e.src}, true}, direct || e != ends{protoUDP, client, backend}
		}, DefaultSweep)
		at := time.Now().Add(time.Hour)
		send := func(from netip.AddrPort) {
			p := packet{at: at, after: at, ends: ends{protoUDP, from, backend}}
			ds.arrive(&p)
			ds.pass(&p)
		}
		for i := range maxUnchanged {
			send(netip.AddrPortFrom(socket("10.0.0.6").Addr(), uint16(ephemeralPorts+i)))
		}
		if direct {
			send(client)
		}
		ds.arrive(&packet{at: at, after: at, fingerprint: 1, ends: ends{protoUDP, client, service}})
		ds.expire(at.Add(time.Minute))
		if got := outcomes(&found, client); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
