package client

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

func TestOfStaleAnswersTheOneWithMostDataIsTaken(t *testing.T) {
	starting, part := api.Coverage{AsOf: time.Unix(0, 0), Partial: true}, api.Coverage{AsOf: time.Unix(9, 0), Partial: true}
	best := api.Coverage{AsOf: time.Unix(9, 0), WatchedSeconds: 3}
	reaching := func(regions int) api.Coverage {
		c := api.Coverage{AsOf: time.Unix(9, 0), Partial: true, Regions: make([]api.RegionCoverage, 4), WatchedSeconds: float64(regions)}
		for i := range regions {
			c.Regions[i].Reached = true
		}
		return c
	}
	for name, answers := range map[string][]api.Coverage{
		"the second node is starting": {best, starting},
		"it lacks a shard":            {best, part},
		"it has more":                 {part, best},
		"two nodes are starting":      {starting, starting, best},
		"a region's node is starting": {reaching(3), starting},
		"it reaches fewer regions":    {reaching(3), reaching(1)},
		"it reaches more":             {reaching(1), reaching(3)},
		"two of its nodes are":        {starting, starting, reaching(3)},
	} {
		var heard opinions
		for i, answer := range answers {
			answer.Stale = true
			body, err := json.Marshal(answer)
			if check(t, err); heard.add(body) && i+1 < len(answers) {
				t.Errorf("%s: %d answers were thought enough", name, i+1)
			}
		}
		var got api.Coverage
		if check(t, decodeAnswer(heard.best.body, &got)); got.WatchedSeconds != 3 {
			t.Errorf("%s: took %+v", name, got)
		}
	}
}
