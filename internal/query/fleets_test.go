package query

import (
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/internal/query/querytest"
)

func TestAnotherFleetsNodePortIsNoSureTargetOfANodeThatCameInAWholeHour(t *testing.T) {
	const old = 3 * 24 * 3600
	hour := ago(old).UTC().Truncate(time.Hour)
	for _, eastsPort := range []uint16{30080, 30090} {
		n := querytest.New(3, "web", "checkout", "search")
		giveRole(n, "node:e", api.RoleFront)
		always := api.Period{From: hour.Add(-time.Hour)}
		for i, req := range []api.LeaseRequest{
			{Source: "west", Claims: []api.Claim{{Service: "node:*", Port: 30080, Backend: "search", Sure: always}}},
			{Source: "east", Claims: []api.Claim{
				{Service: "node:*", Port: eastsPort, Backend: "checkout", Sure: always},
				{Service: "node:e", Port: api.SharedPort, Backend: "node:e", Sure: api.Period{From: hour.Add(10 * time.Minute)}},
			}},
		} {
			batch, err := n.Table.PrepareRequest(&req)
			if _, refusal := n.Table.Apply(lease.Position(100+i), batch, 0); err != nil || refusal != nil {
				t.Fatal(err, refusal)
			}
		}
		on(30080, n.Add(0, hop.At(hour.Add(30*time.Minute)), 20, "web", "node:e")).Fail(20)
		rows := edgesOf(t, n, Filter{Callee: "node:e", Range: Range{From: hour, To: hour.Add(time.Hour)}}).Failing
		if len(rows) != 1 || slices.Contains(rows[0].Targets, "search") && !rows[0].Uncertain {
			t.Errorf("with east's port %d, the rows are %+v", eastsPort, rows)
		}
	}
}
