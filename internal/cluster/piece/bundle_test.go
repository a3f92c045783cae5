package piece

import (
	"bytes"
	"slices"
	"testing"
)

func TestBundleHasTheFirstEntriesThatFitInAPiece(t *testing.T) {
	small, half := []byte{2, 7}, bytes.Repeat([]byte{2}, maxBytes/2)
	for name, c := range map[string]struct {
		entries [][]byte
		fit     int
	}{
		"one":          {[][]byte{small}, 1},
		"several":      {[][]byte{small, half, small}, 3},
		"too many":     {[][]byte{small, half, half, small}, 2},
		"a full first": {[][]byte{slices.Concat(half, half), small}, 1},
	} {
		if got := slices.Collect(Unbundle(Bundle(c.entries))); !slices.EqualFunc(got, c.entries[:c.fit], bytes.Equal) {
			t.Errorf("%s: got %d entries, want the first %d", name, len(got), c.fit)
		}
	}
}

func TestCutBundleEndsWithAnEmptyEntry(t *testing.T) {
	bundle := Bundle([][]byte{{2, 7}, {2, 8, 9}})
	if got := slices.Collect(Unbundle(bundle[:len(bundle)-1])); len(got) != 2 || got[1] != nil {
		t.Errorf("got %v", got)
	}
}
