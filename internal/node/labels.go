package node

import (
	"sync/atomic"
	"time"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/ingest/baseline"
)

const (
	// These calls to control's leader carry a baseline.Question for witnesses, and a baseline.Cursor.
	methodExplain, methodLabels = 253, 252
	// An explanation waits explainTimeout for its witnesses.
	explainTimeout = 400 * time.Millisecond
	// A node asks what has changed every labelsEvery, or once for each pollPerLog if that is longer.
	labelsEvery = 500 * time.Millisecond
	// labelsLast is how long labels are used after the judge published them.
	labelsLast = 10 * time.Second
	// A node whose memory is tight gives up labels that take over smallLabels bytes.
	smallLabels = 4 << 20
)

// A lifetime says until which uptimes some labels name ghosts, and are used at all.
type lifetime struct{ Whole, Any time.Duration }

func (l lifetime) add(d time.Duration) lifetime { return lifetime{l.Whole + d, l.Any + d} }

type heldLabels struct {
	baseline.Labels
	until lifetime
}

// A labelsReply's lifetime counts from when it was made.
type labelsReply struct {
	baseline.Update
	Lifetime lifetime
}

// A labelsCopy is a node's copy of the judge's verdicts. It belongs to its executor, but for held.
type labelsCopy struct {
	executor platform.Executor
	// held is what answers go by, or nil, and next may be part of the way to the judge's.
	held atomic.Pointer[heldLabels]
	next baseline.Labels
}

// Hints says which unconfirmed pairs are likely real, and which likely ghosts. Only a question for
// witnesses calls the judge, and gets no label if that does not answer soon.
func (n *Node) Hints(q baseline.Question, done func(baseline.Verdicts)) {
	var v baseline.Verdicts
	if _, led := n.Host().Leader(controlGroup); led && q.Witnesses {
		n.Host().Call(controlGroup, replica.Leader, methodExplain, codec.Append(nil, q), explainTimeout, func(reply []byte, err error) {
			if err != nil || codec.Decode(reply, &v) != nil {
				v = baseline.Verdicts{}
			}
			done(v)
		})
		return
	}
	if held, now := n.labels.held.Load(), n.env.Uptime(); held != nil && now < held.until.Any {
		v = held.Answer(q)
		v.Whole = v.Whole && now < held.until.Whole
	}
	done(v)
}

// copyLabels asks the judge what has changed, unless that is here and keeps the copy itself.
func (n *Node) copyLabels() {
	c, asked := &n.labels, n.env.Uptime()
	later := func() { c.executor.After(max(labelsEvery, time.Duration(n.count(logKind))*pollPerLog), n.copyLabels) }
	if c.next.Bytes() > smallLabels && n.env.Memory().Tight() {
		c.held.Store(nil)
		n.unlabelledUntil.Store(int64(asked + usualSpan))
	}
	leader, led := n.Host().Leader(controlGroup)
	if !led || leader == n.Host().Status().Node || asked < time.Duration(n.unlabelledUntil.Load()) {
		c.next = baseline.Labels{}
		later()
		return
	}
	n.Host().Call(controlGroup, replica.Leader, methodLabels, codec.Append(nil, c.next.Cursor), readTimeout, func(reply []byte, err error) {
		c.executor.Do(func() {
			var r labelsReply
			if err == nil && codec.Decode(reply, &r) == nil {
				if c.next = c.next.With(r.Update); r.More {
					n.copyLabels()
					return
				}
				c.held.Store(&heldLabels{c.next, r.Lifetime.add(asked)})
			}
			later()
		})
	})
}

// updateSince answers another node's copyLabels.
func (h *heldLabels) updateSince(request []byte, now time.Duration) ([]byte, error) {
	var from baseline.Cursor
	if err := codec.Decode(request, &from); err != nil {
		return nil, err
	}
	return codec.Append(nil, labelsReply{h.Since(from), h.until.add(-now)}), nil
}
