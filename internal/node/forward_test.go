package node

import (
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/ingest/flowlog"
	"github.com/leasemap/leasemap/wire"
)

func TestALeadersRefusalHoldsBackCreditOfItsKindAndLogForAWhile(t *testing.T) {
	var p pushback
	const at = time.Minute
	p.note(1, wire.Backlog, at)
	p.note(2, wire.Live, at)
	for _, c := range []struct {
		log   int
		later time.Duration
		want  flowlog.Room
	}{
		{0, 0, flowlog.Unlimited},
		{1, 0, flowlog.Room{Live: flowlog.Unlimited.Live}},
		{2, 0, flowlog.Room{}},
		{2, 2 * doubleEvery, flowlog.Room{Live: 2 * firstCredit, Backlog: 2 * firstCredit}},
		{2, 5 * time.Second, flowlog.Unlimited},
	} {
		if got := p.room(c.log, at+c.later); got != c.want {
			t.Errorf("log %d, %v later: got %+v, want %+v", c.log, c.later, got, c.want)
		}
	}
}
