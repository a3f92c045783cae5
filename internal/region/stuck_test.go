package region

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// joined returns two regions with no leases, and east's follower. Edit may change each page on its way.
func joined(t *testing.T, edit func(*LeasesRequest, *LeasesPage)) (east, west *side, f *follower) {
	t.Helper()
	east = &side{table: lease.NewTable(nil, ""), lose: func() (_, _ bool) { return }}
	east.view = control.View{Rules: compat.Newest, Clock: second(1e6), Regions: control.Regions{Name: "east", Peers: []control.Peer{{Name: "west", Ranges: westRanges, Since: second(0)}}}}
	west = &side{table: lease.NewTable(nil, ""), view: control.View{Position: 1, Regions: control.Regions{Name: "west", Ranges: westRanges}}}
	return east, west, &follower{node: east, region: "west", ask: func(_ context.Context, _ uint32, request *LeasesRequest, page *LeasesPage) error {
		answer, refusal := Export(&west.view, west.table, "1", request)
		if refusal != nil {
			return refusal
		}
		edit(request, answer)
		return replies(Pack(answer), page)
	}}
}

// A full side has no room for claims, and keeps the reasons that it is given.
type full struct {
	*side
	isFull  bool
	reasons []string
}

func (s *full) SubmitCopy(request api.LeaseRequest, copied *control.Copied, done func(api.LeaseResponse, *api.Error)) {
	if s.isFull && len(request.Claims) > 0 {
		done(api.LeaseResponse{}, api.Errorf(api.CodeOverloaded, "no room"))
	} else {
		s.side.SubmitCopy(request, copied, done)
	}
}

func (s *full) ChangeRegion(change control.RegionChange, done func(*api.Error)) {
	if change.Action == control.ExplainCopy {
		s.view.Regions.Peers[0].Stuck, s.reasons = change.Peer.Stuck, append(s.reasons, change.Peer.Stuck)
	}
	done(nil)
}

// Each refusal is followed by a round that takes over, and succeeds.
func TestAStuckCopySaysWhyOnceUntilAPageIsStored(t *testing.T) {
	for version, want := range map[compat.Version][]string{compat.First: nil, compat.Second: {"this region refuses them: overloaded: no room", ""}} {
		east, _, f := joined(t, func(*LeasesRequest, *LeasesPage) {})
		node, logged := &full{side: east}, new(strings.Builder)
		f.node, east.view.Rules = node, version
		for n := range 40 {
			node.isFull = n < 30
			f.step(t.Context(), slog.New(slog.NewTextHandler(logged, nil)), func() time.Time { return second(n).UTC() })
		}
		if !slices.Equal(node.reasons, want) || strings.Count(logged.String(), "\n") != 2 || !strings.Contains(logged.String(), "no room") {
			t.Errorf("at version %d the reasons are %q, want %q, and the node logs:\n%s", version, node.reasons, want, logged)
		}
	}
}

func TestAnOwnerThatWouldBeRefusedIsNobodyAndHoldsUpNoOther(t *testing.T) {
	east, west, f := joined(t, func(_ *LeasesRequest, page *LeasesPage) {
		if len(page.Addresses) > 0 {
			page.Addresses[0].Tenures[0].Zone = strings.Repeat("z", api.MaxLabelBytes+1)
		}
	})
	for n := range 2 {
		west.apply(&api.LeaseRequest{Source: "scheduler", Events: []api.Event{{Kind: api.Acquire, Time: second(1).UTC(), Address: host(n), Workload: "w", Service: "cart"}}})
	}
	if err := f.drain(t.Context()); err != nil {
		t.Fatal(err)
	}
	for n, want := range []string{"region:west", "region:west/cart"} {
		if got, err := east.table.Holder(address.From(address.Shared, host(n)), second(2)); err != nil || got.Service != want {
			t.Errorf("%s is held by %+v, with error %v; want %s", host(n), got, err, want)
		}
	}
}
