package node

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/ingest/baseline"
	"github.com/leasemap/leasemap/internal/ingest/flowlog"
	"github.com/leasemap/leasemap/internal/leases/control"
)

const (
	// Each log is asked for its notes every pollEvery, or once for each pollPerLog if that is longer.
	pollEvery, pollPerLog = 250 * time.Millisecond, 5 * time.Millisecond
	// A log's notes are up to date for notesLast after it had none left.
	notesLast = 4 * time.Second
	// The judge works for at most one part in judgingShare of the time, and may save up that of
	// judgingSaved for a redeploy. That is by the clock, so it takes less where cores are contended.
	judgingShare, judgingSaved = 3, time.Minute

	// The usual hops are the maxUsualHops busiest of the last usualSpan that has settled. They
	// are read again once a watermark has moved on by a third of what they cover, or by relearnAfter.
	maxUsualHops = 2_000_000
	usualSpan    = 5 * time.Minute
	relearnAfter = time.Minute
	// Those readings take at most one part in learningShare of the time.
	learningShare = 10
	// If over one flow in sparseShare was its hop's only one, about as many of the next will be on
	// hops not yet seen (Good and Turing). Strays then say little, and no edge is labelled.
	sparseShare = 20
	// In a replay, windows settle before their flows come, and notes taken by the first few would
	// be full of strays. So while the flows are still doubling, the limit is one in fillingShare.
	fillingShare = 200
)

// withJudge gives control's leader the judge. A new leader's starts with no evidence.
func (n *Node) withJudge(build func(*replica.Group) replica.Machine) func(*replica.Group) replica.Machine {
	return func(g *replica.Group) replica.Machine { return &judgeHost{Machine: build(g), n: n} }
}

type judgeHost struct {
	replica.Machine
	n *Node
	// hinter is nil unless this node leads.
	hinter *hinter
}

func (h *judgeHost) Serve(method uint8, request []byte, reply func([]byte, error)) {
	switch hinter := h.hinter; {
	case method != methodExplain && method != methodLabels:
		h.Machine.Serve(method, request, reply)
	case hinter == nil:
		reply(nil, replica.ErrUnavailable)
	case method == methodLabels: // This must not wait for a judge that is behind.
		hinter.learner.Do(func() { reply(hinter.published.Load().updateSince(request, h.n.env.Uptime())) })
	default:
		hinter.executor.Do(func() { reply(hinter.explain(request)) })
	}
}

func (h *judgeHost) Lead(leading bool) {
	h.dismiss()
	h.Machine.Lead(leading)
	if leading {
		env := h.n.env
		h.hinter = &hinter{n: h.n, executor: env.NewExecutor("judge"), learner: env.NewExecutor("usual"), judge: baseline.NewJudge(env.Random())}
		h.hinter.published.Store(new(heldLabels))
		h.hinter.executor.After(pollEvery, h.hinter.tick)
	}
}

func (h *judgeHost) Close() {
	h.dismiss()
	h.Machine.Close()
}

func (h *judgeHost) dismiss() {
	if h.hinter != nil {
		h.hinter.executor.Close()
		h.hinter.learner.Close()
		h.hinter = nil
	}
}

// A hinter feeds a judge with the shards' settled hops and the flow logs' notes. It belongs to
// its executor, and on learner reads the shards and tells the other nodes what it has published.
type hinter struct {
	n                 *Node
	executor, learner platform.Executor
	judge             *baseline.Judge
	published         atomic.Pointer[heldLabels]
	// usual is nil while there are too few settled flows to go by.
	usual *baseline.Usual
	logs  []notesCursor
	// unpublished is set from a tick until the labels are published: once all logs have answered, or at the next.
	unpublished bool
	// The judge has used its share of the time up to spentUntil.
	spentUntil time.Duration

	// The usual hops were last read at the view learned, and had so much watched time. They
	// are not read again before restUntil. The last reading, used or not, had lastFlows.
	learning  bool
	learned   control.View
	watched   time.Duration
	restUntil time.Duration
	lastFlows int64
}

// A notesCursor is how far one log's notes have been taken.
type notesCursor struct {
	through                  uint64
	asking, lacksUsual, busy bool
	// wholeUntil is when they stop being up to date.
	wholeUntil time.Duration
}

func (h *hinter) tick() {
	h.executor.After(max(pollEvery, time.Duration(len(h.logs))*pollPerLog), h.tick)
	view, leases := h.n.View(), h.n.Leases()
	if view == nil || leases == nil {
		return
	}
	if h.usual != nil && h.n.env.Memory().Tight() {
		h.giveWay()
	}
	h.judge.Seek(leases, view.Position, view.SettledBefore)
	starved := h.starved() || h.spentUntil > h.n.env.Uptime()
	if !h.learning && !starved && h.outdated(view) && h.n.env.Uptime() >= h.restUntil {
		h.learning = true
		h.learner.Do(func() { h.learn(view) })
	}
	h.logs = append(h.logs, make([]notesCursor, max(0, len(view.Active)-len(h.logs)))...)
	for log := range h.logs {
		if h.usual != nil && !h.logs[log].asking && (!starved || h.logs[log].busy) {
			h.poll(log)
		}
	}
	if h.unpublished && !starved {
		h.publish()
	}
	h.unpublished = !starved
}

// spend charges the judge with the time since its work began.
func (h *hinter) spend(began time.Duration) {
	now := h.n.env.Uptime()
	h.spentUntil = max(h.spentUntil, now-judgingSaved) + judgingShare*(now-began)
}

// starved reports whether a log that this node leads is behind. The judge then leaves it the CPU,
// and asks only the busy logs, which have no notes, whether they still are.
func (h *hinter) starved() bool {
	for log, c := range h.logs {
		if leader, _ := h.n.Host().Leader(logGroup(log)); c.busy && leader == h.n.Host().Status().Node {
			return true
		}
	}
	return false
}

// giveWay frees the evidence, which takes hundreds of megabytes, before flows have to be refused.
// The judge starts again after usualSpan, as a new leader's would.
func (h *hinter) giveWay() {
	h.judge, h.usual, h.learned, h.restUntil = baseline.NewJudge(h.n.env.Random()), nil, control.View{}, h.n.env.Uptime()+usualSpan
	for log, c := range h.logs {
		h.logs[log] = notesCursor{asking: c.asking}
	}
	h.n.unlabelledUntil.Store(int64(h.restUntil))
	h.publish()
}

// outdated reports whether the usual hops should be read again. In a replay, windows may settle
// before their flows come, so finality counts too.
func (h *hinter) outdated(view *control.View) bool {
	was := &h.learned
	moved := time.Duration(max(view.SettledBefore-was.SettledBefore, view.FinalBefore-was.FinalBefore))
	return view.SettledBefore > 0 && (moved > min(h.watched/3, relearnAfter) || h.usual == nil && view.Fleet.Flows != was.Fleet.Flows)
}

func (h *hinter) poll(log int) {
	c := &h.logs[log]
	req := flowlog.NotesRequest{After: c.through, Version: h.usual.Version, Restless: h.published.Load().Restless}
	if c.asking = true; c.lacksUsual {
		req.Usual = h.usual
	}
	h.n.Host().Call(logGroup(log), replica.Leader, flowlog.MethodNotes, codec.Append(nil, req), readTimeout, func(reply []byte, err error) {
		h.executor.Do(func() {
			c := &h.logs[log]
			var r flowlog.NotesReply
			if c.asking = false; err != nil || h.usual == nil || r.Decode(reply) != nil {
				return
			}
			began := h.n.env.Uptime()
			h.judge.Miss(r.MissedBefore)
			for i := range r.Pages {
				h.judge.Take(&r.Pages[i])
			}
			h.spend(began)
			if c.through, c.lacksUsual, c.busy = r.Through, r.LacksUsual, r.Busy; !r.Behind {
				c.wholeUntil = h.n.env.Uptime() + notesLast
			}
			if h.unpublished && !slices.ContainsFunc(h.logs, func(c notesCursor) bool { return c.asking }) {
				h.publish()
			}
		})
	})
}

// learn reads the settled hops from one shard after another, and posts them to the judge.
func (h *hinter) learn(view *control.View) {
	settled, began := view.SettledBefore.Window(), h.n.env.Uptime()
	shards := view.Layout.At(settled - 1)
	q := shard.Question{
		Kind: shard.Hops, Caller: shard.Any, Callee: shard.Any, Epoch: view.Epoch, Limit: maxUsualHops / max(1, shards),
		Settled: settled, Fixed: settled, Final: view.FinalBefore.Window(),
	}
	q.From, q.To = shard.RetentionOf(view).Cover(max(0, view.SettledBefore.Add(-usualSpan)), view.SettledBefore)
	var seen hopCensus
	var next func(i int)
	next = func(i int) {
		if i == shards || seen.err != nil {
			h.executor.Do(func() { h.adopt(view, &seen, h.n.env.Uptime()-began) })
			return
		}
		h.n.ReadShard(i, q, func(part shard.Part, err error) {
			h.learner.Do(func() {
				if part.FixedBefore() < settled { // That copy may still have ghosts in those windows.
					err = cmp.Or(err, replica.ErrUnavailable)
				}
				seen.add(part.Hops, err)
				next(i + 1)
			})
		})
	}
	next(0)
}

// A hopCensus sums the shards' settled hops.
type hopCensus struct {
	hops           []hop.Key
	flows, singles int64
	err            error
}

func (c *hopCensus) add(hops []shard.Hop, err error) {
	c.hops, c.err = slices.Grow(c.hops, len(hops)), err
	for i := range hops {
		c.hops, c.flows = append(c.hops, hops[i].Key), c.flows+hops[i].Flows
		if hops[i].Flows == 1 {
			c.singles++
		}
	}
}

func (h *hinter) adopt(view *control.View, seen *hopCensus, took time.Duration) {
	gaveWay := h.n.env.Uptime() < h.restUntil
	h.learning, h.restUntil = false, max(h.restUntil, h.n.env.Uptime()+max(took*(learningShare-1), time.Second))
	leases := h.n.Leases()
	if seen.err != nil || gaveWay || leases == nil {
		return
	}
	filling := seen.flows > 2*h.lastFlows && seen.flows < seen.singles*fillingShare
	if h.lastFlows = seen.flows; filling {
		return
	}
	h.learned, h.watched = *view, 0
	for _, s := range view.Watched(max(0, view.SettledBefore.Add(-usualSpan)), view.SettledBefore) {
		h.watched += time.Duration(s.To - s.From)
	}
	if seen.flows <= seen.singles*sparseShare {
		return
	}
	addresses, _, _ := leases.Size()
	h.usual = baseline.NewUsual(seen.hops, view.SettledBefore, float64(seen.flows)/max(h.watched, hop.WindowLength).Seconds(), addresses)
	h.judge.Learn(h.usual, seen.hops)
}

// wholeUntil returns when the first log's notes stop being up to date.
func (h *hinter) wholeUntil() time.Duration {
	until := h.n.env.Uptime() + notesLast
	for _, c := range h.logs {
		until = min(until, c.wholeUntil)
	}
	return until
}

func (h *hinter) publish() {
	defer h.spend(h.n.env.Uptime())
	h.unpublished = false
	held := &heldLabels{h.judge.Publish(), lifetime{h.wholeUntil(), h.n.env.Uptime() + labelsLast}}
	h.published.Store(held)
	h.n.labels.held.Store(held)
}

func (h *hinter) explain(request []byte) ([]byte, error) {
	var q baseline.Question
	if err := codec.Decode(request, &q); err != nil {
		return nil, err
	}
	v := h.judge.Explain(q)
	v.Whole = v.Whole && h.n.env.Uptime() < h.wholeUntil()
	return codec.Append(nil, v), nil
}
