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

func TestBalancedCallsAreAskedAboutAndAnswered(t *testing.T) {
	socket, at := netip.MustParseAddrPort("[fd00::9]:443"), time.Unix(1_800_000_000, 2).UTC()
	calls := []api.BalancedCalls{{Balancer: socket, First: at, Last: at.Add(1)}}
	query := (&ProbedQuery{Source: "host", WatchingSince: 1, Machine: NewMachine("", nil), Balanced: calls}).Append(nil)
	if q, err := ParseProbedQuery(query); err != nil || !slices.Equal(q.Balanced, calls) {
		t.Errorf("got %+v and %v", q, err)
	}
	if _, err := ParseProbedQuery(query[:len(query)-1]); err == nil {
		t.Error("a query that is cut short is read")
	}
	sent := &api.ProbedAnswer{Shared: []api.ProbedAddress{{Address: socket.Addr(), Since: at, Balancer: socket}, {Address: socket.Addr(), Since: at}}, Unsettled: calls}
	if got, err := parseAnswer(appendAnswer(nil, sent)); err != nil || !reflect.DeepEqual(got, sent) {
		t.Errorf("got %+v and %v", got, err)
	}
}
