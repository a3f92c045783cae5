package query

import (
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
)

func TestATargetOfTwoPortsThatFailTogetherHasTheSameCountsInEitherOrder(t *testing.T) {
	port := func(good int64, courses ...course) (f failure) {
		f.front, f.courses, f.along = true, courses, &waySum{}
		f.Count, f.LastFailed = hop.Count{Flows: good + 50, Failed: 50}, 100
		return f
	}
	own, shared := port(430, course{target: 1}), port(455, course{target: 1}, course{target: 2})
	for _, rows := range [][]failure{{own, shared}, {shared, own}} {
		good := map[hop.ServiceID]int64{}
		for _, f := range byTarget(rows) {
			good[f.targets()[0]] = f.Flows - f.Failed
		}
		want(t, good, "map[1:430 2:455]")
	}
}
