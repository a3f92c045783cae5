package probe

import (
	"net/netip"
	"testing"
	"time"
)

func TestRepeatIsNeverDatedAfterItsPackets(t *testing.T) {
	out := ends{protoTCP, netip.MustParseAddrPort("10.0.0.1:40000"), netip.MustParseAddrPort("10.0.0.2:80")}
	passed := time.Unix(1_800_000_000, 0)
	var found findings
	rs := newRepeats(&found, func(ends) (entry, bool) { return entry{out, out.reversed(), true}, true }, DefaultSweep)
	for _, e := range []ends{out, out.reversed()} {
		// By the time that the probe reads them, either address may have its next tenant.
		rs.sample(&packet{kind: sample, ends: e, after: passed.Add(-50 * time.Millisecond), at: passed.Add(900 * time.Millisecond)})
	}
	if len(found.calls) != 1 || found.calls[0].time().After(passed) {
		t.Errorf("packets at %v gave %+v", passed, found.calls)
	}
}
