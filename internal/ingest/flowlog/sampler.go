package flowlog

import (
	"errors"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/ingest/join"
)

const (
	// sampleTime is how long a search for raw flows may take, waiting included.
	sampleTime = 1200 * time.Millisecond
	// hurriedTime is that for a breakdown, while counting needs the processor.
	hurriedTime = 100 * time.Millisecond
	// keepJoinerFor is how long one joiner serves searches. Filling it takes about 0.4 s
	// for Kestrel's addresses, and it holds some 50 MB.
	keepJoinerFor = time.Minute
)

// A sampler searches a replica's raw flows, one search at a time and on an executor of its
// own, so that explaining an edge never delays a step. While searches queue it rests as
// long as it works, so a burst of them takes half a core.
type sampler struct {
	cfg      Config
	executor platform.Executor

	// The rest belongs to the executor.
	reader  entryReader
	queue   []*search
	kept    *keptJoiner // May be nil.
	joiners int         // How many there have been.
}

type search struct {
	query    join.SampleQuery
	blocks   []block // Those still to search, newest first.
	deadline time.Duration
	found    join.Samples
	reply    func([]byte, error)
}

// A keptJoiner knows the owners of addresses as of a mark.
type keptJoiner struct {
	*join.Joiner
	leases join.Leases
	at     mark
}

// serve queues a search. Behind says that counting is.
func (s *sampler) serve(all []block, behind bool, request []byte, reply func([]byte, error)) {
	next := &search{deadline: s.cfg.Env.Uptime() + sampleTime, reply: reply}
	q := &next.query
	if view, _ := s.cfg.Cluster.View(); view == nil {
		reply(nil, replica.ErrUnavailable)
		return
	}
	if err := codec.Decode(request, q); err != nil {
		reply(nil, errors.Join(err, replica.ErrUnavailable))
		return
	}
	if behind && q.By != "" { // A breakdown takes all the time that it is given.
		next.deadline -= sampleTime - hurriedTime
	}
	slices.Sort(q.Hops)
	for _, k := range slices.Backward(all) {
		if k.Earliest < q.To && k.Latest >= q.From {
			next.blocks = append(next.blocks, k)
		}
	}
	s.executor.Do(func() {
		if s.queue = append(s.queue, next); len(s.queue) == 1 {
			s.resume()
		}
	})
}

// resume searches one block for the head of the queue.
func (s *sampler) resume() {
	head, began := s.queue[0], s.cfg.Env.Uptime()
	queued := len(s.queue) > 1
	if len(head.blocks) == 0 || !s.searchBlock(head) {
		head.reply(codec.Append(nil, head.found), nil)
		s.queue = slices.Delete(s.queue, 0, 1)
	}
	switch {
	case len(s.queue) == 0:
	case queued:
		now := s.cfg.Env.Uptime()
		s.executor.After(max(0, min(now-began, s.queue[0].deadline-now)), s.resume)
	default:
		s.executor.Do(s.resume)
	}
}

// searchBlock searches q's next block, and reports whether to go on.
func (s *sampler) searchBlock(q *search) bool {
	joiner := s.joiner()
	if joiner == nil {
		q.found.Truncated = true
		return false
	}
	overdue := func() bool { return s.cfg.Env.Uptime() > q.deadline }
	err := joiner.Search(&q.found, s.reader.block(q.blocks[0]), q.query, overdue)
	q.found.Truncated = q.found.Truncated || err != nil && !errors.Is(err, replica.ErrCompacted)
	q.blocks = q.blocks[1:]
	return err == nil && !q.found.Truncated && q.query.Wants(&q.found) && len(q.blocks) > 0
}

// joiner returns one at the newest leases, or nil without a view or the memory for it.
func (s *sampler) joiner() *join.Joiner {
	view, leases := s.cfg.Cluster.View()
	if view == nil || s.cfg.Env.Memory().Tight() {
		s.kept = nil
		return nil
	}
	// Events that came after the joiner's mark count from its fixed time or later. Once
	// such windows are final the table may archive them, and no longer lists them as changes.
	k := s.kept
	if k == nil || k.leases != leases || view.FinalBefore > k.at.Fixed {
		k = &keptJoiner{Joiner: join.New(leases, nil, ""), leases: leases} // A search makes no index.
		s.kept = k
		s.joiners++
		number := s.joiners // The timer must not hold k, which may be replaced much sooner.
		s.executor.After(keepJoinerFor, func() {
			if s.joiners == number {
				s.kept = nil
			}
		})
	}
	k.at = markOf(view)
	k.Seek(view.Position, view.Position, 0)
	return k.Joiner
}
