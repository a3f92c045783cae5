package node

import (
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

func TestAGapEndsWhereNoFlowCanBeYet(t *testing.T) {
	gap := func(first, last int64) api.ImportGap {
		return api.ImportGap{Source: "probe", First: time.Unix(first, 0), Last: time.Unix(last, 0), Lost: 5}
	}
	got := gapsUpTo(time.Unix(60, 0), []api.ImportGap{gap(1, 2), gap(1, 1e9), gap(61, 62)})
	if want := []api.ImportGap{gap(1, 2), gap(1, 60)}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
