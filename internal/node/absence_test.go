package node

import (
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/roster"
)

func TestANodeThatWasGivenUpAtNoKnownTimeWentLongAgo(t *testing.T) {
	got := absenceAmong([]roster.Member{
		{State: roster.Down, Silent: true},
		{State: roster.Active, Silent: true},
		{State: roster.Down, Silent: true, SilentSince: 5},
		{State: roster.Active, Trouble: roster.Trouble{Lag: roster.Strained}},
	}, func(string) bool { return false }).Nodes
	want := []hop.Time{1, 0, 5_000_000}
	if len(got) != len(want) {
		t.Fatalf("absent: %+v", got)
	}
	for i := range want {
		if got[i].Since != want[i] {
			t.Errorf("node %d is away since %d, want %d", i, got[i].Since, want[i])
		}
	}
}
