package node

import (
	"errors"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
	"github.com/leasemap/leasemap/internal/count/history"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/control"
)

var errShardBehind = errors.New("a shard has yet to catch up")

// A survey works out when a cluster was watching under a release that kept no record of it.
// An hour with flows was watched: from its first flow's window if the hour before had none,
// and to its end. It takes a question for each such hour, and about 20 for each break.
type survey struct {
	// hasFlows says whether any shard has flows in the windows [from, to).
	hasFlows func(from, to hop.Window, done func(bool, error))
	end      hop.Window
	found    progress.Spans
	done     func(progress.Spans, error)
}

// survey implements control.Config.Survey.
func (n *Node) survey(before hop.Time, done func(progress.Spans, error)) {
	view := n.View()
	if view == nil || n.Shards() == 0 {
		done(nil, errStarting)
		return
	}
	s := &survey{end: before.Window(), done: done}
	s.hasFlows = func(from, to hop.Window, done func(bool, error)) { n.hasFlows(view, 0, from, to, done) }
	s.seek(max(0, shard.RetentionOf(view).Start))
}

// reportUntargeted passes a shard's word on to control. The shard says it again until that has it.
func (n *Node) reportUntargeted(before hop.Time) {
	n.timers.Do(func() { n.submit(controlGroup, control.EncodeUntargeted(before), func([]byte, *api.Error) {}) })
}

// hasFlows asks the shards from the i'th on. Every part has the totals of all its hops, so
// it asks for few rows.
func (n *Node) hasFlows(view *control.View, i int, from, to hop.Window, done func(bool, error)) {
	q := shard.Question{Kind: shard.Hops, Caller: hop.Unattributed, Callee: hop.Unattributed, Settled: view.SettledBefore.Window(), Final: view.FinalBefore.Window()}
	q.Epoch = view.Epoch
	q.From, q.To = shard.RetentionOf(view).Cover(from.Start(), to.Start())
	n.surveys.Do(func() {
		n.ReadShard(i, q, func(part shard.Part, err error) {
			switch {
			case err != nil:
				done(false, err)
			case part.Totals.Flows > 0:
				done(true, nil)
			case part.Final < q.Final:
				done(false, errShardBehind)
			case i+1 < n.Shards():
				n.hasFlows(view, i+1, from, to, done)
			default:
				done(false, nil)
			}
		})
	})
}

// ask calls yes or no, unless the survey fails.
func (s *survey) ask(from, to hop.Window, yes, no func()) {
	if from >= to {
		no()
		return
	}
	s.hasFlows(from, to, func(found bool, err error) {
		switch {
		case err != nil:
			s.done(nil, err)
		case found:
			yes()
		default:
			no()
		}
	})
}

// seek goes on to the first window with flows, from the given one on.
func (s *survey) seek(from hop.Window) {
	s.ask(from, s.end, func() { s.bisect(from, s.end) }, func() { s.done(s.found, nil) })
}

// bisect finds the first window with flows, which is in [from, to).
func (s *survey) bisect(from, to hop.Window) {
	if from+1 == to {
		s.extend(from)
		return
	}
	middle := from + (to-from)/2
	s.ask(from, middle, func() { s.bisect(from, middle) }, func() { s.bisect(middle, to) })
}

// extend takes the rest of an hour as watched, and looks at the next.
func (s *survey) extend(from hop.Window) {
	next := min(history.Ceil(from+1, history.Hour), s.end)
	s.found = s.found.With(progress.Span{From: from.Start(), To: next.Start()})
	s.ask(next, min(next+history.Hour, s.end), func() { s.extend(next) }, func() { s.seek(next) })
}
