package node

import (
	"bytes"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/wire"
)

// seemsAhead reports whether a request would be refused for its latest time, or marked for its sender's fast
// clock. It may be this node's clock that is behind, so that is confirmed first.
func (n *Node) seemsAhead(latest, sender hop.Time) bool {
	view := n.View()
	clock, known := cluster{n}.Clock()
	return view != nil && known && (latest > clock.Add(view.Settings.FutureLimit) || sender > clock.Add(view.Settings.ClockTolerance))
}

// afterConfirming calls then, where it may read the disk, or else refuse.
func (n *Node) afterConfirming(then, refuse func()) {
	n.Host().ConfirmClock(func(confirmed bool) {
		if confirmed {
			n.confirmed.Do(then)
		} else {
			refuse()
		}
	})
}

func (n *Node) ingestAhead(data []byte, onCredit bool, done func(wire.Reply)) {
	data = bytes.Clone(data)
	n.afterConfirming(func() {
		b, _ := wire.Parse(data) // It has been parsed before.
		n.ingestBatch(data, &b, onCredit, done)
	}, func() { done(wire.Reply{Err: errStarting, Forwarded: true}) })
}

func latestOf(req *api.LeaseRequest) hop.Time {
	latest := max(hop.At(req.Now), hop.At(req.CompleteBefore))
	for i := range req.Events {
		latest = max(latest, hop.At(req.Events[i].Time))
	}
	return latest
}
