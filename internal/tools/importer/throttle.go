package importer

import (
	"sync"
	"time"

	"github.com/leasemap/leasemap/client"
)

// quick is how soon a batch must be stored to show that the link has room for one more.
const quick = time.Second

// A throttle bounds the batches in flight, starting at one. On a slow link, many at
// once would all time out, and their abandoned copies would fill it.
type throttle struct {
	mu            sync.Mutex
	extra, flying int
	// waiting is in order, so that no lane's seq stays missing for long.
	waiting []chan struct{}
}

// send calls attempt in its turn.
func (t *throttle) send(attempt func() client.Outcome) client.Outcome {
	turn := make(chan struct{})
	t.change(func() { t.waiting = append(t.waiting, turn) })
	<-turn
	began := time.Now()
	o := attempt()
	t.change(func() {
		if t.flying--; o.Attempts-o.Overloads > 1 {
			t.extra /= 2
		} else if time.Since(began) < quick {
			t.extra = min(t.extra+1, inFlight-1)
		}
	})
	return o
}

// change applies a change, and gives their turn to those that then have room.
func (t *throttle) change(apply func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for apply(); len(t.waiting) > 0 && t.flying <= t.extra; t.flying++ {
		close(t.waiting[0])
		t.waiting = t.waiting[1:]
	}
}
