package node

import (
	"sync"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
)

// stallCheck is how often a node checks that it is running.
const stallCheck = 250 * time.Millisecond

// stallRule notices a stall well before it could make a clock seem a second slow.
var stallRule = progress.Outages{Gap: 3 * stallCheck, MaxPause: time.Minute}

// stalls knows when this node was last not running. Requests wait in its sockets through
// such an outage, and in its backlog afterwards, so their clocks seem slow.
type stalls struct {
	mu     sync.Mutex
	keeper progress.Timekeeper
}

// recent reports whether a request that is read at the given uptime may have been held up.
func (s *stalls) recent(uptime time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.keeper.Pass(max(s.keeper.Clock, hop.Time(uptime)+1), false, stallRule)
	return s.keeper.Paused > 0
}

func (n *Node) watchStalls() {
	n.stalls.recent(n.env.Uptime())
	n.timers.After(stallCheck, n.watchStalls)
}

// heldUp reports whether a sender's clock seems slow, and this node may be the cause. Such
// a reading is replaced by a mark.
func (n *Node) heldUp(sender, cluster hop.Time, tolerance time.Duration) bool {
	return sender != 0 && sender < cluster.Add(-tolerance) && n.stalls.recent(n.env.Uptime())
}
