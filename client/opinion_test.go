package client

import (
	"encoding/json"
	"net/netip"
	"slices"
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
		heard := opinions{shared: new(staleness)}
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

func TestALateAnswerNeedsNoSecondOpinionJustAfterTwoWereLate(t *testing.T) {
	late, partial := []byte(`{"as_of":"2024-05-01T03:00:00Z","stale":true}`), []byte(`{"as_of":"2024-05-01T03:00:00Z","stale":true,"partial":true}`)
	var shared staleness
	ask := func(bodies ...[]byte) (asked int) {
		all := opinions{shared: &shared}
		return 1 + slices.IndexFunc(bodies, all.add)
	}
	if first, second := ask(partial, late), ask(late, late); first != 2 || second != 2 {
		t.Errorf("at first %d and %d nodes are asked", first, second)
	}
	shared.Store(new(shared.Load().Add(time.Hour)))
	if whole, lacking := ask(late, late), ask(partial, late); whole != 1 || lacking != 2 {
		t.Errorf("then %d are asked for a late answer, and %d for a partial one", whole, lacking)
	}
	if shared.Store(new(time.Now().Add(-stalenessLasts))); ask(late, late) != 2 {
		t.Error("that lasts")
	}
}

func TestLabelsAreReadWithoutTheListsUnlessAServiceIsNamedAsOne(t *testing.T) {
	a := api.EdgesAnswer{Coverage: api.Coverage{Stale: true, Regions: []api.RegionCoverage{{Reached: true}, {Reached: true, Partial: true}}}}
	for _, ranges := range []map[string][]netip.Prefix{nil, {"a": nil, "likely_real": nil}} {
		a.Ranges = ranges
		body, err := json.Marshal(a)
		if check(t, err); ranges == nil {
			body = body[:len(body)-1] // Only what reads the lists would notice.
		}
		if o := newOpinion(body); !isStale(body) || o.extent != 3 {
			t.Errorf("stale %v and the extent %d for %s", isStale(body), o.extent, body)
		}
	}
}
