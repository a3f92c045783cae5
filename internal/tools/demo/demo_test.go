package demo

import (
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/tools/fleet"
	"github.com/leasemap/leasemap/internal/tools/fleet/fleettest"
)

func TestRedeployOfCartDrawsGhostsUntilItsLeasesArrive(t *testing.T) {
	cluster := fleettest.Start(t)
	c, err := client.New(client.Config{Nodes: []string{cluster.Addr}, Transport: client.HTTP})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	// Replay up to now, 8 s into an incident. Its leases are then still in transit,
	// and come with the lease source's last request.
	now := time.Now()
	plan := Plan(now.Add(-firstIncident - 8*time.Second))
	plan.Start, plan.Duration = now.Add(-16*time.Second), 15*time.Second
	if _, err := fleet.Play(t.Context(), plan, fleet.Whole, c, nil); err != nil {
		t.Fatal(err)
	}
	world, err := fleet.NewWorld(plan.Shape)
	if err != nil {
		t.Fatal(err)
	}
	ghosts := func(faults fleettest.Faults) []api.Edge {
		cluster.SetFaults(faults)
		answer, err := c.Edges(t.Context(), client.Query{Callee: fleet.Checkout})
		if err != nil || len(answer.Edges) == 0 {
			t.Fatalf("checkout has %d callers: %v", len(answer.Edges), err)
		}
		return slices.DeleteFunc(answer.Edges, world.RealEdges(plan))
	}
	if len(ghosts(fleettest.Faults{NoLastLeases: true})) == 0 {
		t.Error("no ghost calls checkout while the leases are late")
	}
	if left := ghosts(fleettest.Faults{}); len(left) > 0 {
		t.Errorf("ghosts outlive the leases: %v", left)
	}
}

func TestNarratorTellsGhostsFromNewCallers(t *testing.T) {
	var n narrator
	cart, ghost, newcomer := api.Edge{Caller: "cart", Confirmed: true}, api.Edge{Caller: "ads"}, api.Edge{Caller: "tax"}
	for _, step := range []struct {
		edges []api.Edge
		want  []string
	}{
		{[]api.Edge{cart}, nil},
		{[]api.Edge{cart, ghost, newcomer}, []string{"new callers of checkout, unconfirmed: ads, tax"}},
		{[]api.Edge{cart, newcomer}, []string{"gone, now that the leases are in: ads"}},
		{[]api.Edge{cart, {Caller: "tax", Confirmed: true}}, []string{"confirmed as real: tax"}},
		{[]api.Edge{cart, {Caller: "cart", Via: []string{"lb"}}}, []string{"new callers of checkout, unconfirmed: cart via lb"}},
		{[]api.Edge{cart}, []string{"gone, now that the leases are in: cart via lb"}},
	} {
		if got := n.changes(step.edges); !slices.Equal(got, step.want) {
			t.Errorf("got %q, want %q", got, step.want)
		}
	}
}
