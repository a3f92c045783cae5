package roster

import (
	"slices"
	"testing"
)

func TestAThirdOfTheNodesGoneIsAProblemEvenOnceTheirCopiesAreRebuilt(t *testing.T) {
	c := newCluster(t, 9, 3)
	for _, i := range []int{0, 3, 6} {
		if problems := c.Problems(); len(problems) > 0 {
			t.Errorf("before node %d goes: %q", i, problems)
		}
		c.do(Command{Presence: &Presence{Store: c.member(i).Store, Silent: true, Down: true}})
		c.settle()
	}
	if got, want := c.Problems(), []string{"3 of 9 nodes are gone from zone zone-0: bring them back, or remove them"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
	if c.do(Command{Remove: "node-0"}); len(c.Problems()) > 0 {
		t.Errorf("with 2 of 8 gone: %q", c.Problems())
	}
}
