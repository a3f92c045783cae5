package probe

import (
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

// A router has seen one call, and then passes on a query that gets no answer.
func TestRouterDoubtsAFailedQueryUnlessAnswersComeBackThatWay(t *testing.T) {
	const other = uplink + 100
	m := &machine{own: prefixes("10.8.0.1/32"), foreignLinks: map[uint32]bool{uplink: true, other: true}}
	for _, c := range []struct {
		// earlier has a callee, and one of "query", "handshake" and "confirmed".
		earlier        string
		out            uint32
		fails, noticed bool
	}{
		{"10.9.0.2 query", uplink, true, false},
		{"10.9.0.2 handshake", uplink, true, false},
		{"10.9.0.3 query", uplink, true, true},
		{"10.9.0.3 handshake", other, true, false},
		{"10.9.0.3 confirmed", uplink, true, true},
		{"10.9.0.2 confirmed", uplink, false, true},
		{"10.9.0.3 confirmed", other, false, true},
	} {
		r := reporter{audit: settledAudit(), witnesses: witnesses{sweep: DefaultSweep}}
		made := func(callee string) *call {
			client := socket("10.8.0.2:40000")
			return &call{opener: client, exit: client, dialled: socket(callee), callee: socket(callee), link: uplink, calleeLink: c.out, nanos: 1, protocol: protoUDP}
		}
		callee, kind, _ := strings.Cut(c.earlier, " ")
		earlier := made(callee)
		if earlier.reach, earlier.confirmed = answeredThere, kind == "confirmed"; kind != "query" {
			earlier.protocol, earlier.opens = protoTCP, true
		}
		r.appendRecords(nil, earlier, m)
		query := made("10.9.0.2:53")
		query.failed, query.unanswered = true, true
		got, reason := r.appendRecords(nil, query, m), r.hidden.at(time.Now())
		if len(got) != 1 || got[0].Failed != c.fails || got[0].Kind == api.KindWitness == c.fails || reason != "" != c.noticed {
			t.Errorf("%+v gives %+v, and the notice %q", c, got, reason)
		}
	}
}
