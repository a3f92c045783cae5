package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/leasemap/leasemap/internal/base/sendqueue"
	"github.com/leasemap/leasemap/wire"
)

// An outbox holds a probe's batches until the cluster has them. This file is what
// the probe calls; delivery.go sends.
type outbox struct {
	client *Client
	cfg    ProbeConfig
	spool  *spool // Nil if batches wait in memory.
	run    *run
	ctx    context.Context
	cancel context.CancelFunc
	work   sync.WaitGroup

	callbacks sync.Mutex

	mu      sync.Mutex
	changed *sync.Cond
	backlog
	voices  []*voice
	senders map[string]*Sender // By source name.
	stated  int64              // The greatest progress put in any request.
	lost    losses
	trouble error // The latest failure, until a batch is stored.
	// givenUp names the batches that will never be stored. An end waits for every seq, so they are sent empty.
	givenUp []wire.Header
	// ending is set as an end is begun, and ended once that has reported every loss.
	ending, ended bool
	// mustBeat says that batches have left without the waiting loss.
	mustBeat bool
}

func openOutbox(c *Client, cfg ProbeConfig, names []string) (*outbox, error) {
	o := &outbox{client: c, cfg: cfg, run: newRun(cfg.WatchingSince), senders: map[string]*Sender{}}
	o.waiting = map[string]*sendqueue.Queue[*parcel]{}
	o.changed = sync.NewCond(&o.mu)
	for _, name := range names {
		o.voices = append(o.voices, &voice{name: name})
	}
	if cfg.SpoolDir != "" {
		var found []*parcel
		var err error
		if o.spool, found, err = openSpool(cfg.SpoolDir, c.syncFile); err != nil {
			return nil, fmt.Errorf("open the spool: %w", err)
		}
		for _, p := range found {
			p.recall(names)
			o.add(p)
		}
	}
	o.ctx, o.cancel = context.WithCancel(context.Background())
	o.push(nil, loss{}, 0)
	return o, nil
}

// push queues batches, which hold every flow from before complete that no earlier
// batch did. One of them reports the loss, if any. Calls must not overlap.
func (o *outbox) push(batches [][]byte, taken loss, complete int64) {
	parcels := make([]*parcel, len(batches))
	o.mu.Lock()
	safe := o.lost.hold(o.safe())
	o.mu.Unlock()
	for i, batch := range batches {
		wire.Restamp(batch, safe, 0)
		parcels[i] = o.store(batch)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, p := range parcels {
		if taken.any() && (p.lost > 0 || p.blind != "") {
			p.earliest = min(p.first, taken.since)
		}
		o.add(p)
	}
	o.lost.reported(taken)
	o.completeBefore(complete)
	o.dispatchLocked()
}

// store puts a batch in the spool. If there is none, or it fails, the batch waits in memory.
func (o *outbox) store(batch []byte) *parcel {
	parsed, err := wire.Parse(batch)
	if err != nil {
		panic("BUG: a batch that was just encoded does not parse: " + err.Error())
	}
	p := newParcel(parsed, len(batch))
	if o.spool != nil {
		if err = o.spool.put(p, batch); err == nil {
			return p
		}
		o.failed(fmt.Errorf("a batch waits in memory, since the spool failed: %w", err))
	}
	p.data = slices.Clone(batch)
	return p
}

// await returns when ready does, which is called with mu held.
func (o *outbox) await(ctx context.Context, ready func() bool) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.ctx.Err() == nil && ready() {
		return nil
	}
	defer context.AfterFunc(ctx, o.wake)()
	defer context.AfterFunc(o.ctx, o.wake)()
	for o.ctx.Err() == nil {
		switch {
		case ready():
			return nil
		case ctx.Err() != nil:
			return gaveUp(ctx, o.trouble)
		}
		o.changed.Wait()
	}
	return ErrStopped
}

func (o *outbox) wake() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.changed.Broadcast()
}

// awaitRoom waits for room, unless only batches that will never leave take it up.
func (o *outbox) awaitRoom(ctx context.Context) error {
	var full bool
	err := o.await(ctx, func() bool {
		full = o.memoryBytes >= o.cfg.MemoryBytes || o.spoolBytes >= o.cfg.SpoolBytes
		return !full || !o.busy() &&
			!slices.ContainsFunc(o.kept, func(p *parcel) bool { return !p.retryAt.IsZero() })
	})
	if err == nil && full {
		return fmt.Errorf("no room for more flows: %w", ErrKept)
	}
	return err
}

func (o *outbox) awaitSent(ctx context.Context) error {
	return o.awaitAnswers(ctx, func(*parcel) bool { return true })
}

func (o *outbox) awaitSafe(ctx context.Context) error {
	return o.awaitAnswers(ctx, func(p *parcel) bool { return p.file == "" })
}

// awaitAnswers waits until the cluster has answered for each matching parcel that
// the outbox has now, and returns ErrKept if it refused any.
func (o *outbox) awaitAnswers(ctx context.Context, matches func(*parcel) bool) error {
	o.mu.Lock()
	upTo := o.added
	o.mu.Unlock()
	if err := o.await(ctx, func() bool { return !o.unanswered(upTo, matches) }); err != nil {
		return err
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, p := range o.all() {
		if p.refused && matches(p) {
			return ErrKept
		}
	}
	return nil
}

func (o *outbox) statedProgress() int64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.stated
}

func (o *outbox) addLost(flows uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.lost.add(loss{flows: flows, since: o.complete})
}

// takeLost returns the loss that the next batch is to report. It must then be pushed.
//
// Invariant: while no progress is stated, each loss is in the next batch unless the cluster has acknowledged it. The
// cluster infers progress from that batch, which may outlast the process, as no heartbeat does. A repeat does no harm.
func (o *outbox) takeLost() loss {
	o.mu.Lock()
	defer o.mu.Unlock()
	inferred, kept := o.lost.hold(o.complete) == 0, loss{}
	if o.lost.waiting.first != 0 {
		kept, o.lost.waiting = o.lost.waiting, kept
	}
	if inferred {
		o.lost.add(kept.undated())
		kept.flows = kept.dated
		for _, v := range o.voices {
			o.lost.add(v.unheard)
			v.unheard = loss{}
		}
	}
	taken := o.takeLostLocked()
	o.lost.add(kept)
	o.mustBeat = kept.any()
	return taken
}

func (o *outbox) takeLostLocked() loss {
	taken := o.lost.take()
	o.mustBeat = false
	o.lost.add(loss{since: o.complete, blind: o.run.blindness()}) // A spell that goes on needs the next request too.
	return taken
}

// beatSoon has a heartbeat report any loss, even if batches keep the probe from being quiet.
func (o *outbox) beatSoon() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.mustBeat = o.lost.waiting.any()
}

func (o *outbox) setBlind(reason string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.run.setBlind(reason)
	o.lost.add(loss{since: o.complete, blind: reason})
}

func (o *outbox) dropKept() (flows int) {
	o.mu.Lock()
	dropped := o.kept
	o.kept = nil
	for _, p := range dropped {
		o.forget(p)
		o.lost.add(p.loss())
		o.giveUp(p)
		flows += p.flows
	}
	o.release()
	o.dispatchLocked()
	o.changed.Broadcast()
	o.mu.Unlock()
	for _, p := range dropped {
		o.unspool(p)
	}
	return flows
}

// beginClose lets go of the parcels that wait behind unread ones.
func (o *outbox) beginClose() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.closing = true
	o.release()
	o.dispatchLocked()
}

// maxGivenUp bounds the requests of an end. The cluster passes over the rest in time.
const maxGivenUp = 1024

func (o *outbox) giveUp(p *parcel) {
	if len(o.givenUp) < maxGivenUp {
		o.givenUp = append(o.givenUp, wire.Header{Source: p.source, Run: p.run, Seq: p.seq})
	}
}

func (o *outbox) unspool(p *parcel) {
	if p.file == "" {
		return
	}
	if err := o.spool.remove(p); err != nil {
		o.failed(err)
	}
}

// unreported follows cancel. It waits for all work, and takes the loss that no request has reported.
func (o *outbox) unreported() loss {
	o.wake() // Whoever holds mu now may still start work; nobody after will.
	o.work.Wait()
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.ended {
		return loss{}
	}
	return o.lost.take()
}

// close follows unreported. It reports the batches that have had no report.
func (o *outbox) close() error {
	o.mu.Lock()
	left, senders := o.all(), o.senders
	o.backlog, o.senders = backlog{}, nil
	o.mu.Unlock()
	for _, s := range senders {
		s.Close()
	}
	givenUp := 0
	for _, p := range left {
		if p.file == "" {
			givenUp += p.flows
		}
		if !p.refused {
			p.outcome.Err = errors.Join(ErrStopped, p.outcome.Err)
			o.tell(p.report(p.data, p.file != ""))
		}
	}
	var err error
	if givenUp > 0 {
		err = fmt.Errorf("the probe stopped with %d flows that are in no spool and were not acknowledged", givenUp)
	}
	if o.spool != nil {
		err = errors.Join(err, o.spool.close())
	}
	return err
}

func (o *outbox) tell(r Report) {
	if o.cfg.OnBatch != nil {
		o.callbacks.Lock()
		defer o.callbacks.Unlock()
		o.cfg.OnBatch(r)
	}
}

func (o *outbox) failed(err error) {
	o.mu.Lock()
	o.trouble = err
	o.mu.Unlock()
	if o.cfg.OnError != nil {
		o.callbacks.Lock()
		defer o.callbacks.Unlock()
		o.cfg.OnError(err)
	}
}
