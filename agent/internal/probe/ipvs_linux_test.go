package probe

import (
	"net/netip"
	"strings"
	"testing"
	"time"
)

// These tests need neither IPVS nor flowtables in the kernel. They follow its source.

func TestIPVSAndFlowtablesAreNamed(t *testing.T) {
	const headings = "IP Virtual Server version 1.2.1 (size=4096)\nProt LocalAddress:Port Scheduler Flags\n  -> RemoteAddress:Port Forward Weight ActiveConn InActConn\n"
	for want, s := range map[string]settings{
		"":          {ipvs: listsVirtualServer([]byte(headings))},
		"IPVS":      {ipvs: listsVirtualServer([]byte(headings + "TCP  0A600001:01BB rr \n"))},
		"flowtable": {flowtables: true},
	} {
		if got := blindness(s, &machine{}, true, false); !strings.Contains(got, want) || (got == "") != (want == "") {
			t.Errorf("%+v gives %q, want %q", s, got, want)
		}
	}
}

func TestDatagramThatIPVSSendsAgainCountsOnce(t *testing.T) {
	var found findings
	ds := newDatagrams(&found, func(ends) (entry, bool) { return entry{}, false }, sweep)
	ds.ipvs = true
	now := time.Now()
	toService := packet{at: now, after: now, link: 2, fingerprint: 7, ends: ends{protoUDP, netip.MustParseAddrPort("10.0.0.7:40000"), netip.MustParseAddrPort("10.96.0.1:8125")}}
	toPod := toService
	toPod.link, toPod.dst = 0, netip.MustParseAddrPort("10.0.0.9:8125")
	for _, p := range []*packet{&toService, &toPod} {
		ds.arrive(p)
		ds.pass(p)
	}
	ds.expire(now.Add(time.Minute))
	if len(found.calls) != 1 || found.calls[0].callee != toPod.dst || found.calls[0].failed || found.lost > 0 {
		t.Errorf("got %+v", found)
	}
}
