package region

import (
	"context"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// East has fixed a minute of west's range as nobody's. Only then does a claim on that minute come to west.
func TestOnlyARegionsOwnLeaseOfItsRangeCanBeTooLateForAFollower(t *testing.T) {
	for source, service := range map[string]string{"region:north": "region:north", "own": "lan"} {
		east := &side{table: lease.NewTable(nil, ""), lose: func() (bool, bool) { return false, false }}
		west := &side{table: lease.NewTable(nil, "")}
		east.view = control.View{Rules: compat.Second, Clock: second(100), Regions: control.Regions{Name: "east", Peers: []control.Peer{{Name: "west", Ranges: westRanges, Since: second(0)}}}}
		west.view = control.View{Rules: compat.Second, Position: 1, OwnLeasesBefore: second(60), Regions: control.Regions{Name: "west", Ranges: westRanges, Peers: []control.Peer{{Name: "north"}}}}
		f := &follower{node: east, region: "west", ask: func(_ context.Context, _ uint32, request *LeasesRequest, page *LeasesPage) error {
			answer, refusal := Export(&west.view, west.table, "founded", request)
			if refusal != nil {
				t.Fatal(refusal)
			}
			return replies(Pack(answer), page)
		}}
		if err := f.drain(t.Context()); err != nil || east.view.FixedBefore != second(60) {
			t.Fatalf("east has fixed the time before %v, and %v", east.view.FixedBefore, err)
		}
		claim := api.Claim{Address: westRanges[0], Workload: source, Service: service, Sure: api.Period{From: second(0).UTC()}}
		west.apply(&api.LeaseRequest{Source: source, Epoch: 1, Claims: []api.Claim{claim}})
		if err := f.drain(t.Context()); err != nil || (east.tooLate > 0) != (source == "own") {
			t.Errorf("after a claim of %s, %d were too late, and %v", source, east.tooLate, err)
		}
	}
}
