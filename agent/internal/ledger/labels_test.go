package ledger

import (
	"maps"
	"testing"

	"github.com/leasemap/leasemap/api"
)

func TestAServiceHasTheLabelsOfItsNewestRunningHolder(t *testing.T) {
	cart, job := Owner{Service: "cart"}, Owner{Service: "job"}
	team := func(name string) SharedTags { return Tags{Service: api.Labels{Team: name}, Speaks: true}.Share() }
	holders := []*Holder{
		{Owner: cart, Created: 1, Tags: team("old")},
		{Owner: cart, Created: 2, Tags: team("new")},
		{Owner: cart, Created: 3, Tags: team("rolled back"), Finished: 4},
		{Owner: cart, Created: 5, Tags: team("perhaps another's"), Unsure: true},
		{Owner: cart, Created: 6},
		{Owner: job, Created: 1, Tags: team("batch"), Finished: 2},
	}
	for range holders {
		holders = append(holders[1:], holders[0])
		b := newState()
		b.setLabels(holders, 9)
		if got := b.labels; !maps.Equal(got, map[string]api.Labels{"cart": {Team: "new"}, "job": {Team: "batch"}}) {
			t.Errorf("the labels are %v", got)
		}
	}
}
