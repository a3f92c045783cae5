package judge

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"runtime/debug"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/piece"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/outage"
	"github.com/leasemap/leasemap/internal/outage/observe"
)

// A runner judges on one node. It belongs to the stage's lane, and has one read under way at a time.
// Its pacer says which kind of pass gets the next.
type runner struct {
	*Stage
	pacer
	// machine is nil while the cluster has no group to store outages in.
	machine *Machine
	newest  *store
	// trunk has the final windows alone, and shown is the last pass to have reached the present, if any has.
	trunk  chain
	shown  *chain
	passes [depths]*pass
	// cost is the time that the read under way has taken on this lane.
	reading bool
	cost    time.Duration
	trouble string
	// fixed is the furthest that any shown chain's has been.
	fixed hop.Window
	// proposed is the ID of the last checkpoint that was made from the trunk.
	proposed  uint64
	proposing bool
}

// A pass takes a chain to the present.
type pass struct {
	chain
	// number is 0 unless it is whole.
	number uint64
	// inputs counts those that were not final.
	inputs int
	// onTrunk means that it has come from the trunk's book, and so may advance that.
	onTrunk bool
	// known has the inputs that it need not read again unless they are outdated.
	known []link
	// oldest is the least as-of of its reads. Took is how long they lasted, and cost their time on the lane,
	// but for a backlog of final windows, which is read only once.
	oldest     hop.Time
	took, cost time.Duration
}

// run does what is due.
func (r *runner) run() {
	view := r.cluster.View()
	if view == nil || r.reading {
		return
	}
	now := r.env.Uptime()
	r.observe(now, view, r.wanted.Swap(false))
	r.sparing = r.env.Memory().Tight()
	r.follow()
	r.save(view)
	d, due := r.next(now, r.passes, r.shown)
	if due && r.passes[d] == nil {
		r.passes[d] = r.begin(d, view)
	}
	r.forecast(r.wait(now, r.passes[whole], r.shown))
	if due && r.passes[d] != nil {
		r.read(d, view)
	}
}

// dear reports whether a whole pass is slow, and so has much in memory.
func (r *runner) dear() bool {
	_, takes := r.wait(0, r.passes[whole], r.shown)
	return max(takes, r.lastTook[0]) >= slowPass
}

// present returns the end of the windows to judge.
func (r *runner) present(view *control.View) hop.Window {
	return max(max(view.Clock, r.cluster.Clock()).Window()+1, view.PublishedSettled().Window())
}

// follow takes in the newest checkpoint. Another node's replaces the trunk, and a pass that is behind it goes on from there.
func (r *runner) follow() {
	if r.machine != nil && r.machine.store.Load() != r.newest {
		if r.newest = r.machine.store.Load(); r.shown != nil {
			r.publish(0)
		}
	}
	s := r.newest
	if s.ID == r.trunk.stored.ID {
		return
	}
	if s.ID == r.proposed {
		r.trunk = r.trunk.over(s)
	} else if book, err := observe.DecodeBook(s2.NewReader(bytes.NewReader(s.Book))); err == nil {
		r.trunk = chainFrom(s, book)
	} else {
		r.fail(fmt.Errorf("read the stored state: %w", err))
		return
	}
	for _, p := range r.passes {
		switch {
		case p == nil || !p.onTrunk:
		case len(p.links) == 0 && p.whole():
			wholeAsOf := p.wholeAsOf
			p.chain = r.trunk.upTo(0)
			p.wholeAsOf = wholeAsOf
		default:
			p.onTrunk = false
		}
	}
	r.proposed = 0
}

// begin starts a pass.
func (r *runner) begin(d depth, view *control.View) *pass {
	p, now := &pass{chain: r.trunk.upTo(0), onTrunk: true, oldest: hop.Forever}, r.env.Uptime()
	switch {
	case d == whole:
		r.began(now)
		p.number = r.wholePasses.Add(1)
	case r.shown == nil:
		// Live outages can't wait for a backlog, so this starts shortly before the present.
		if from := r.present(view) - keptLinks; from > p.exact {
			p.skipTo(from, view)
		}
	case d == head:
		p.chain, p.onTrunk = r.shown.upTo(r.shown.before(reading.filling)), false
	default:
		good := r.shown.before(func(r reading) bool { return r.outdated(view) })
		p.known = r.shown.links
		if p.wholeAsOf = r.shown.wholeAsOf; good == 0 && r.shown.whole() && r.trunk.exact+keptLinks >= r.shown.exact {
			break
		}
		p.chain, p.onTrunk = r.shown.upTo(good), false
		if !p.whole() && (p.gapTo > 0 || now >= r.reachedAt[whole]+behindAfter) {
			p.giveUpBeforeLinks(view)
		}
	}
	return p
}

// read takes a pass on by the inputs that it may use again, and then by as much as observe reads at once.
func (r *runner) read(d depth, view *control.View) {
	p, began, to := r.passes[d], r.env.Uptime(), r.present(view)
	if final := view.PublishedFinal().Window(); d == whole && len(p.links) > 0 && final >= max(p.tip().end, p.exact+keptLinks) {
		p.chain, p.onTrunk = r.trunk.upTo(0), true // All that it has read has since become final.
	}
	r.reading, r.cost = true, 0
	until, err := r.reuse(p, view, to)
	if err != nil || r.cost >= longestTurn {
		r.take(d, view, observe.Reading{To: p.tip().end, AsOf: hop.Forever}, err, began, to)
		return
	}
	from, ended := p.tip().end, false
	end := func(got observe.Reading, err error) {
		if err == nil && got.To <= from && from < until {
			err = errors.New("the shards gave no window")
		}
		r.lane.Do(func() {
			if r.runner == r && !ended {
				ended = true
				r.take(d, view, got, err, began, to)
			}
		})
	}
	do := func(work func()) {
		if err := r.guarded(work); err != nil {
			end(observe.Reading{}, err)
		}
	}
	do(func() {
		observe.Read(r.cluster, func(work func()) { r.lane.Do(func() { do(work) }) }, from, until, end)
	})
}

// reuse adds the known inputs that come next, and returns where the next starts after those that must be read.
func (r *runner) reuse(p *pass, view *control.View, to hop.Window) (until hop.Window, err error) {
	for _, l := range p.known {
		switch from := p.tip().end; {
		case l.in.At < from || l.end >= to || l.outdated(view):
		case l.in.At > from || err != nil || r.cost >= longestTurn:
			return l.in.At, err
		default:
			err = r.step(p, l.reading)
		}
	}
	return to, err
}

// take ends a turn that began at an uptime, when the present was at a window.
func (r *runner) take(d depth, view *control.View, got observe.Reading, err error, began time.Duration, to hop.Window) {
	defer r.wake()
	p := r.passes[d]
	exact := p.exact
	for i := 0; err == nil && i < len(got.Inputs); i++ {
		err = r.step(p, reading{got.Inputs[i], min(view.Clock, got.AsOf), view.SettledBefore})
	}
	now := r.env.Uptime()
	if r.reading = false; err != nil {
		r.failed(d, now)
		r.fail(err)
		if d != whole || p.took < slowPass {
			r.passes[d] = nil // What it has read would grow old.
		}
		return
	}
	if p.took, p.oldest = p.took+now-began, min(p.oldest, got.AsOf); len(p.links) > 0 && (d < whole || p.exact-exact <= keptLinks) {
		p.cost += r.cost
	}
	if got.To >= to {
		p.asOf = got.AsOf
		r.finish(d, p, now)
	} else if d == whole {
		r.paused(now, p, r.cost)
	}
}

// step adds an input to a pass.
func (r *runner) step(p *pass, next reading) error {
	if err := r.guarded(func() { p.add(next) }); err != nil {
		return err
	}
	if len(p.links) > 0 {
		p.inputs++
	}
	if p.onTrunk && p.exact > r.trunk.exact {
		r.trunk = p.chain
	}
	return nil
}

// finish shows a pass that has reached the present. The shallower ones began from what it replaces.
func (r *runner) finish(d depth, p *pass, now time.Duration) {
	if d == whole {
		p.wholeAsOf = p.oldest
	}
	if d == whole || r.retryAfter[whole] == 0 {
		r.trouble = ""
	}
	if p.took < slowPass {
		p.asOf = p.oldest
	}
	r.finished(d, now, p)
	clear(r.passes[:d+1])
	r.shown = new(p.chain)
	r.publish(p.number)
}

func (r *runner) publish(pass uint64) {
	*r.shown = r.shown.over(r.newest)
	v := r.shown.view(shard.RetentionOf(r.cluster.View()).Start, r.env.Random())
	v.Stored, v.Trouble, v.Prompt, v.pass = r.newest.End, r.trouble, (r.prompt() || r.shown.small()) && v.GapTo == 0, pass
	tip := r.shown.tip()
	r.fixed = max(r.fixed, tip.fixed)
	v.Reopened = tip.fixed < r.fixed && tip.settled < r.fixed
	r.offer(v, r)
}

func (r *runner) fail(err error) {
	if was := r.trouble; err.Error() != was {
		if r.trouble = err.Error(); r.shown != nil {
			r.publish(0)
		}
	}
}

// save logs a checkpoint of the trunk, if this node leads and one is due.
func (r *runner) save(view *control.View) {
	t, now := r.trunk, r.env.Uptime()
	if r.machine == nil || !r.machine.leading.Load() || r.proposing || t.exact == t.stored.End || t.stored.ID != r.newest.ID {
		return
	}
	if !r.maySave(now, len(t.ended) > 0 || holdsRollUp(view, t.stored.End)) || r.cluster.Pressure() != nil {
		return
	}
	var book bytes.Buffer
	if err := packBook(&book, t.first.book); err != nil {
		r.fail(fmt.Errorf("write the state: %w", err))
		return
	}
	ended := make([]outage.Record, len(t.ended))
	for i := range ended {
		ended[i] = t.ended[i].Record
		ended[i].Final = true
	}
	r.proposed, r.proposing = r.env.Random()|1, true
	entry := codec.Append(nil, t.stored.next(r.proposed, t.exact, book.Bytes(), ended, shard.RetentionOf(view).Start))
	r.saved(now, r.env.Uptime()-now)
	piece.Send(piece.Split(0, entry), r.cluster.Submit, func([]byte, error) {
		r.lane.Do(func() { r.proposing = false }) // If it was lost, a later one has all that it had.
		r.wake()
	})
}

func packBook(dst io.Writer, book *observe.Book) error {
	w := s2.NewWriter(dst, s2.WriterConcurrency(1), s2.WriterBlockSize(64<<10))
	return cmp.Or(book.Encode(w), w.Close())
}

var errBug = errors.New("the judge has a bug")

// guarded adds the time of some work to the cost. A bug in it would stop every replica at the same window, and ingest with them, so it only fails the pass.
func (r *runner) guarded(work func()) (err error) {
	began := r.env.Uptime()
	defer func() {
		r.cost += r.env.Uptime() - began
		if cause := recover(); cause != nil {
			if err = fmt.Errorf("%w: %v", errBug, cause); err.Error() != r.trouble {
				r.env.Log().Error("the outage judge has a bug", "cause", cause, "stack", string(debug.Stack()))
			}
		}
	}()
	work()
	return nil
}
