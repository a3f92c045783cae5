package wire

import (
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

func TestAnswerOnAStreamSaysWhichAddressesAreRouted(t *testing.T) {
	ip, even := netip.MustParseAddr("10.0.0.7"), time.Unix(1_800_000_000, 2).UTC()
	odd := even.Add(1)
	sent := []api.ProbedAddress{{Address: ip, Until: odd}, {Address: ip, Until: even, Routed: true}, {Address: ip, Since: even, Until: odd}, {Address: ip}}
	got, err := parseAnswer(appendAnswer(nil, &api.ProbedAnswer{Left: sent}))
	if sent[0].Until = even; err != nil || !slices.Equal(got.Left, sent) {
		t.Errorf("got %+v and %v", got, err)
	}
}

func TestNestedRangesAreAskedForAndAnswered(t *testing.T) {
	if q, err := ParseProbedQuery((&ProbedQuery{Source: "host", WatchingSince: 1, Machine: NewMachine("", nil), WantsNested: true}).Append(nil)); err != nil || !q.WantsNested || q.Restated {
		t.Errorf("got %+v and %v", q, err)
	}
	guest := netip.MustParseAddr("10.0.0.7")
	sent := []api.NestedRange{{Range: netip.MustParsePrefix("10.1.0.0/24"), Machine: guest}, {Range: netip.MustParsePrefix("fd00::/64"), Machine: guest, Unstated: true}}
	if got, err := parseAnswer(appendAnswer(nil, &api.ProbedAnswer{Nested: sent})); err != nil || !slices.Equal(got.Nested, sent) {
		t.Errorf("got %+v and %v", got, err)
	}
}

func TestDeclaredRangesAreStatedAndAnswered(t *testing.T) {
	callers := netip.MustParsePrefix("10.1.0.0/24")
	stated := []MachineRange{{Prefix: callers, Routed: true, Passing: true, DeclaredAt: 7}}
	query := (&ProbedQuery{Source: "router", WatchingSince: 7, Machine: NewMachine("", stated), WantsDeclared: true}).Append(nil)
	if q, err := ParseProbedQuery(query); err != nil || !q.WantsDeclared || !slices.Equal(slices.Collect(q.Machine.Ranges()), stated) {
		t.Errorf("got %+v and %v", q, err)
	}
	sent := &api.ProbedAnswer{
		Declared: []api.DeclaredRange{{Range: callers, Own: true}, {Range: netip.MustParsePrefix("fd00::/64")}},
		Nested:   []api.NestedRange{{Range: callers, Machine: callers.Addr()}},
	}
	if got, err := parseAnswer(appendAnswer(nil, sent)); err != nil || !reflect.DeepEqual(got, sent) {
		t.Errorf("got %+v and %v", got, err)
	}
}

func TestLoadBalancersInAQueryOfRelease051AreSkipped(t *testing.T) {
	query := (&ProbedQuery{Source: "host", WatchingSince: 1, Machine: NewMachine("", nil), WantsNested: true}).Append(nil)
	if q, err := ParseProbedQuery(append(query, 1, 4, 10, 0, 0, 9, 80, 1, 2)); err != nil || !q.WantsNested {
		t.Errorf("got %+v and %v", q, err)
	}
}
