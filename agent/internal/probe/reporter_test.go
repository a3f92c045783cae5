package probe

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

func prefixes(list string) (ps []netip.Prefix) {
	for text := range strings.FieldsSeq(list) {
		ps = append(ps, netip.MustParsePrefix(text))
	}
	return ps
}

func socket(address string) netip.AddrPort {
	if s, err := netip.ParseAddrPort(address); err == nil {
		return s
	}
	return netip.AddrPortFrom(netip.MustParseAddr(address), 80)
}

func TestWhoReportsACall(t *testing.T) {
	const guest = guestLink
	m := &machine{own: prefixes("192.168.0.1/32"), guests: prefixes("10.244.1.0/24 172.17.0.0/16"), foreignLinks: map[uint32]bool{uplink: true}}
	for _, c := range []struct {
		name string
		link uint32
		// call has the opener, what it dialled, the callee, the opener's address as it leaves, and any of "udp" and "failed".
		call, want string
	}{
		{"a pod's", guest, "10.244.1.7 10.96.0.1 10.244.2.9 10.244.1.7", "10.244.1.7>10.244.2.9 states 10.244.1.0/24"},
		{"a masqueraded container's", guest, "172.17.0.2 10.96.0.1 10.244.2.9 192.168.0.1", "172.17.0.2>10.244.2.9"},
		{"one from a pod that has gone", 99, "10.244.7.7 10.244.2.9 10.244.2.9 10.244.7.7", "10.244.7.7>10.244.2.9 states 10.244.7.7/32"},
		{"another probe's", uplink, "10.244.2.9 10.244.1.7 10.244.1.7 10.244.2.9", " leaves 10.244.2.9"},
		{"one that no guest answers", uplink, "10.244.2.9 10.244.1.7 10.244.1.7 10.244.2.9 failed", " leaves 10.244.2.9"},
		{"an outsider's", uplink, "172.17.5.5 10.244.1.7 10.244.1.7 172.17.5.5", "172.17.5.5>10.244.1.7 states 10.244.1.0/24"},
		{"one from an unprobed range", uplink, "192.168.0.9 192.168.0.1 192.168.0.1 192.168.0.9", "192.168.0.9>192.168.0.1"},
		{"an outsider's that passes through", uplink, "203.0.113.1 10.244.2.9 10.244.2.9 203.0.113.1", " leaves 10.244.2.9"},
		{"one that is masqueraded on its way", uplink, "203.0.113.1 192.168.0.1 10.244.2.9 192.168.0.1", "203.0.113.1>10.244.2.9"},

		{"a masqueraded one to another machine", guest, "10.244.1.7 192.168.0.2 192.168.0.2 192.168.0.1", " holds it"},
		{"this machine's own to another", 0, "192.168.0.1 192.168.0.2 192.168.0.2 192.168.0.1", " holds it"},
		{"one to a new port", guest, "10.244.1.7 10.244.2.9:81 10.244.2.9:81 10.244.1.7", " states 10.244.1.0/24 holds it"},
		{"one to a machine with no probe", guest, "10.244.1.7 192.168.0.9:30080 192.168.0.9:30080 192.168.0.1", "10.244.1.7>192.168.0.9"},
		{"one to this machine's published port", guest, "10.244.1.7 192.168.0.1:30080 10.244.2.9 192.168.0.1", "10.244.1.7>10.244.2.9"},
		{"one to a neighbour's new port", guest, "10.244.1.7 10.244.1.8:30080 10.244.1.8:30080 10.244.1.7", "10.244.1.7>10.244.1.8"},
		{"another probe's, to a published port", uplink, "10.244.2.9 192.168.0.1:30080 172.17.0.2 10.244.2.9", " leaves 10.244.2.9 publishes 172.17.0.2:80"},
		{"one that the backend refuses", uplink, "10.244.2.9 192.168.0.1:30080 172.17.0.2 10.244.2.9 failed", " leaves 10.244.2.9 publishes 172.17.0.2:80"},
		{"a datagram that is forwarded", uplink, "10.244.2.9 192.168.0.1:30080 172.17.0.2 10.244.2.9 udp", " leaves 10.244.2.9 publishes 172.17.0.2:80"},
		{"one that this machine rejects", uplink, "10.244.2.9 192.168.0.1:30080 192.168.0.1:30080 10.244.2.9 failed", " leaves 10.244.2.9"},
		{"one that passes through", uplink, "10.244.2.9 192.168.0.3:30080 192.168.0.3:30080 10.244.2.9", " leaves 10.244.2.9"},
		{"one to a container's address that leads to another", uplink, "10.244.2.9 10.244.1.7 10.244.1.8 10.244.2.9", " leaves 10.244.2.9 publishes 10.244.1.8:80 says calls to 10.244.1.7:80 can't be followed to a container: " + notOwn},
		{"one to an address that is not this machine's", uplink, "10.244.2.9 198.51.100.1:30080 172.17.0.2 10.244.2.9", " leaves 10.244.2.9 says calls to 198.51.100.1:30080 can't be followed to a container: it is forwarded here, but is not this machine's own address in --probed"},
	} {
		parts := strings.Fields(c.call)
		a := newAudit(Config{}, time.Now())
		a.ranges.setMachine(m)
		a.follower.ports[80] = &port{known: true}
		r := reporter{fleet: Fleet{Probed: prefixes("10.0.0.0/8 192.168.0.0/24"), Unprobed: prefixes("192.168.0.8/29")}, audit: a, lookup: func(e ends) (entry, bool) {
			return entry{e, ends{e.protocol, socket(parts[2]), socket(parts[3])}, true}, true
		}}
		made := call{opener: socket(parts[0]), dialled: socket(parts[1]), callee: socket(parts[2]), link: c.link, nanos: 1, protocol: protoTCP, failed: slices.Contains(parts, "failed")}
		if slices.Contains(parts, "udp") {
			made.protocol = protoUDP
		}
		var got string
		records := r.appendRecords(nil, &made, m)
		for _, f := range records {
			if f.Kind != api.KindWitness {
				got += fmt.Sprint(f.Src.Addr(), ">", f.Dst.Addr())
			}
		}
		if len(records) == 0 || records[0].Translated || records[0].Src.Addr() != made.opener.Addr() || records[0].Dst != made.callee {
			t.Errorf("%s: its records are %+v", c.name, records)
		}
		for p := range a.ranges.used {
			got += " states " + p.String()
		}
		for address := range a.unjudged[hasProbe] {
			got += " leaves " + address.addr().String()
		}
		if len(a.follower.held) > 0 {
			got += " holds it"
		}
		for _, w := range a.publisher.list() {
			got += " publishes " + w.Backend.String()
		}
		if reason := r.hidden.at(time.Now()); reason != "" {
			got += " says " + reason
		}
		if got != c.want {
			t.Errorf("%s: got %q, want %q", c.name, got, c.want)
		}
		if reason := r.hidden.at(time.Now().Add(2 * hiddenFor)); reason != "" {
			t.Errorf("%s: long afterwards it says %q", c.name, reason)
		}
	}
}
