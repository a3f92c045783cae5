package flowlog

import (
	"sync"
	"time"
)

const (
	// changeBytes is what a joiner takes for each lease change that it holds.
	changeBytes = 150
	// A seek is in bulk once its changes take one part in bulkShare of the memory.
	bulkShare = 64
	// maxBulkWait is far longer than correcting a log's flows takes. After it a worker goes ahead, whatever the memory.
	maxBulkWait = time.Minute
	bulkPoll    = 20 * time.Millisecond
)

// A BulkTurn is shared by the logs of a node. Ending a source changes every one of its leases at once, and each log's joiners
// hold those changes until its flows are corrected. So a node that has used half of its memory lets one log do that at a time.
type BulkTurn struct {
	mu      sync.Mutex
	holder  *workers
	holders int
}

func (t *BulkTurn) take(team *workers) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.holders > 0 && t.holder != team {
		return false
	}
	t.holder, t.holders = team, t.holders+1
	return true
}

func (t *BulkTurn) give() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.holders--; t.holders == 0 {
		t.holder = nil
	}
}

// awaitBulkTurn is called on the worker's executor as a seek takes in changes, with how many it has so far.
func (w *worker) awaitBulkTurn(changes int) {
	cfg := &w.l.m.cfg
	m := cfg.Env.Memory()
	if w.hasTurn || cfg.Bulk == nil || m.Limit == 0 || m.Used < m.Limit/2 || int64(changes)*changeBytes < m.Limit/bulkShare {
		return
	}
	for ; w.waited < maxBulkWait; w.waited += bulkPoll {
		if w.hasTurn = cfg.Bulk.take(w.team); w.hasTurn {
			return
		}
		time.Sleep(bulkPoll)
	}
}

// endBulkTurn gives the turn back, if the worker has it.
func (w *worker) endBulkTurn() {
	if w.hasTurn {
		w.l.m.cfg.Bulk.give()
	}
	w.hasTurn, w.waited = false, 0
}
