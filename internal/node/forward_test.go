package node

import (
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/ingest/flowlog"
)

func TestALeadersRefusalHoldsBackItsLogsBacklogsForAWhile(t *testing.T) {
	var p pushback
	const at = time.Minute
	p.note(1, at)
	for _, c := range []struct {
		log   int
		later time.Duration
		want  flowlog.Room
	}{
		{0, 0, flowlog.Unlimited},
		{1, 0, flowlog.Room{Live: flowlog.Unlimited.Live}},
		{1, 2 * doubleEvery, flowlog.Room{Live: flowlog.Unlimited.Live, Backlog: 3 * firstCredit}},
		{1, 5 * time.Second, flowlog.Unlimited},
	} {
		if got := p.room(c.log, at+c.later); got != c.want {
			t.Errorf("log %d, %v later: got %+v, want %+v", c.log, c.later, got, c.want)
		}
	}
}
