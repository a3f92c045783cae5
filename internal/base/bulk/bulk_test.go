package bulk

import (
	"slices"
	"testing"
)

func TestGrowKeepsEveryElementAndCopiesOnlyWhenItMust(t *testing.T) {
	const piece = 1 + pieceBytes/4
	for _, n := range []int{0, 1, piece - 1, piece, piece + 1, 3*piece + 7} {
		s := make([]int32, n)
		for i := range s {
			s[i] = int32(i + 1)
		}
		grown := Grow(s, 10)
		if !slices.Equal(grown, s) || cap(grown) < n+10 {
			t.Fatalf("%d elements grew to %d, with room for %d", n, len(grown), cap(grown))
		}
		if again := Grow(grown, 10); &again[:1][0] != &grown[:1][0] {
			t.Fatalf("%d elements were copied though there was room", n)
		}
	}
}
