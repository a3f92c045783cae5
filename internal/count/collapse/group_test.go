package collapse

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

func TestGroupListsItsMembersHoweverFarApart(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for n := range 80 {
		var want []hop.ServiceID
		for _, id := range random.Perm(4000)[:n] {
			want = append(want, hop.ServiceID(id))
		}
		g := NewGroup(want...)
		if slices.Sort(want); !slices.Equal(g.Members(), want) || g.Few() != (n > 0 && n <= api.MaxRegions) {
			t.Fatalf("the group of %v has %v, and Few is %v", want, g.Members(), g.Few())
		}
	}
}
