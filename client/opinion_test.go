package client

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

func TestOfStaleAnswersTheOneWithMostDataIsTaken(t *testing.T) {
	starting := api.Coverage{AsOf: time.Unix(0, 0)}
	reaching := func(regions int) api.Coverage {
		c := api.Coverage{AsOf: time.Unix(9, 0), Regions: make([]api.RegionCoverage, 4), WatchedSeconds: float64(regions)}
		for i := range regions {
			c.Regions[i].Reached = true
		}
		return c
	}
	for name, answers := range map[string][]api.Coverage{
		"the second node is starting": {reaching(3), starting},
		"it reaches fewer regions":    {reaching(3), reaching(1)},
		"it reaches more":             {reaching(1), reaching(3)},
		"two nodes are starting":      {starting, starting, reaching(3)},
	} {
		var heard opinions
		for i, answer := range answers {
			answer.Stale, answer.Partial = true, true
			body, err := json.Marshal(answer)
			if check(t, err); heard.add(body) && i+1 < len(answers) {
				t.Errorf("%s: %d answers were thought enough", name, i+1)
			}
		}
		var got api.Coverage
		if check(t, decodeAnswer(heard.best.body, &got)); got.WatchedSeconds != 3 {
			t.Errorf("%s: took the answer that reaches %v regions", name, got.WatchedSeconds)
		}
	}
}
