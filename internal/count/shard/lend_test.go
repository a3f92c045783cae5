package shard

import (
	"testing"

	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
)

func TestANewShardFollowsAProxyOnTheHabitsOfTheFirst(t *testing.T) {
	layout := hop.Layout{{Shards: 1}, {From: day + 15, Shards: 2}}
	q := callersOf(Any, day+20, day+21)
	q.Settled, q.Final = day+12, 0
	if !q.NeedsRecentBackends(layout) || q.NeedsRecentBackends(layout[:1]) {
		t.Fatal("only a question after a growth needs habits")
	}

	first := newScenario(t, Config{})
	first.layout = layout
	first.count(day+9, flows{usualHop: 1})
	first.advance(day+12, day+12)
	lent := first.read(q.RecentBackendsQuestion())
	q.Habits = must(DecodePart(lent.Append(nil, compat.Newest))).Habits

	added := newScenario(t, Config{})
	added.layout = layout
	added.count(day+20, flows{intoProxy: 7, usualHop: 6, ghostHop: 1})
	added.advance(day+12, day)
	added.wantEdges(added.read(must(DecodeQuestion(q.Append(nil, compat.Newest)))).Edges, followed)
}
