package fleet

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"time"

	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/wait"
	"github.com/leasemap/leasemap/wire"
)

const (
	// drainLimit is how long after the plan's end a batch is still retried.
	drainLimit = 3 * time.Minute
	// farewellLimit is how long an interrupted source tries to say that it has ended.
	farewellLimit = 3 * time.Second
	// giveUpAfter is how far a probe that gives up batches may fall behind.
	giveUpAfter = time.Second
)

// Probes plays one part of a plan's flows.
type Probes struct {
	world    *World
	plan     *Plan
	client   *client.Client
	run      string
	benches  sync.Pool // Of *workbench: far fewer probes are at work than exist.
	greeting sync.WaitGroup

	mu    sync.Mutex
	tally Tally
}

// A workbench is the memory for making one batch.
type workbench struct {
	*generator
	encoder wire.Encoder
}

// NewProbes returns probes that send through c. The world must have the plan's shape.
func NewProbes(w *World, plan *Plan, c *client.Client) *Probes {
	p := &Probes{world: w, plan: plan, client: c, run: rand.Text()[:8], tally: Tally{Truth: Truth{}}}
	p.benches.New = func() any { return &workbench{generator: newGenerator(w)} }
	return p
}

// Tally returns what has become of the batches so far.
func (p *Probes) Tally() Tally {
	p.mu.Lock()
	defer p.mu.Unlock()
	var tally Tally
	tally.Add(p.tally)
	return tally
}

// Play sends the part's batches as they fall due, then ends its sources. It stops
// early if ctx ends, and fails if a batch can't be stored.
func (p *Probes) Play(ctx context.Context, part Part) error {
	limit := p.plan.End()
	if now := time.Now(); now.After(limit) {
		limit = now
	}
	ctx, cancel := context.WithDeadline(ctx, limit.Add(drainLimit))
	defer cancel()
	var probes []*probe
	for n := part.Index; n < p.plan.Sources(); n += part.Of {
		s := p.plan.schedule(n)
		scope := wire.ScopeFrom(p.world.scope(p.world.networkOf(n)))
		one := &probe{Probes: p, schedule: s, scope: scope, pending: Truth{}}
		one.become(p.plan.sourceName(s, 0))
		probes = append(probes, one)
	}
	var playing sync.WaitGroup
	var failure error
	var once sync.Once
	p.greeting.Add(len(probes))
	for _, one := range probes {
		playing.Go(func() {
			if err := one.play(ctx); err != nil {
				once.Do(func() { failure = fmt.Errorf("%s: %w", one.source, err) })
				cancel()
			}
		})
	}
	playing.Wait()
	return failure
}

// A probe is one source, with a connection of its own and one batch in flight.
type probe struct {
	*Probes
	schedule
	scope wire.Scope
	// source is the name that it sends under now, and vanished lists those that it left without a word.
	source   string
	vanished []string
	sender   *client.Sender
	// stored counts the batches that have used up a sequence number.
	stored  uint64
	batch   []byte
	pending Truth // Of the batch in flight.
}

func (p *probe) play(ctx context.Context) error {
	defer func() { p.sender.Close() }()
	err := p.greet(ctx)
	for k := 0; err == nil && k < p.batches && wait.Until(ctx, p.plan.sendAt(p.due(k))); k++ {
		if err = p.turnOver(ctx, k); err == nil {
			err = p.sendBatch(ctx, k)
		}
	}
	if ctx.Err() != nil {
		_ = p.end(ctx) // At worst the cluster waits for this probe until it counts as silent.
		return context.Cause(ctx)
	}
	if err != nil {
		return err
	}
	return p.end(ctx)
}

// become starts afresh under another name.
func (p *probe) become(source string) {
	if p.sender != nil {
		p.sender.Close()
	}
	p.source, p.sender, p.stored = source, p.client.NewSender(source), 0
}

// turnOver replaces the probe if its life ends before its kth batch.
func (p *probe) turnOver(ctx context.Context, k int) error {
	next := p.plan.sourceName(p.schedule, k)
	switch {
	case next == p.source:
		return nil
	case p.plan.Vanish:
		p.vanished = append(p.vanished, p.source)
	default:
		if err := p.end(ctx); err != nil {
			return err
		}
	}
	p.become(next)
	return nil
}

// greet makes every source of a replay known before any of them runs ahead. Only
// the cluster's close delay does that for a new source, and old flows are past it.
func (p *probe) greet(ctx context.Context) (err error) {
	if p.plan.Stated && time.Since(p.plan.Start) > time.Second {
		err = p.heartbeat(ctx, wire.Header{CompleteBefore: p.first.UnixNano()})
	}
	p.greeting.Done()
	p.greeting.Wait()
	return err
}

func (p *probe) end(ctx context.Context) error {
	ctx, cancel := farewell(ctx)
	defer cancel()
	err := p.heartbeat(ctx, wire.Header{Last: true})
	for ; err == nil && len(p.vanished) > 0; p.vanished = p.vanished[1:] {
		p.become(p.vanished[0])
		err = p.heartbeat(ctx, wire.Header{Last: true})
	}
	return err
}

func (p *probe) heartbeat(ctx context.Context, h wire.Header) error {
	h.Source, h.Run = p.source, p.run
	return p.sender.Send(ctx, new(wire.Encoder).Append(nil, h, nil)).Err
}

func (p *probe) sendBatch(ctx context.Context, k int) error {
	_, canary := p.plan.canaryIn(p.number, k)
	send := p.sender.Send
	if p.plan.GiveUp && !canary {
		if time.Since(p.due(k)) > giveUpAfter {
			p.record(k, p.size, client.Outcome{Fate: client.Refused}, true)
			return nil
		}
		send = p.sender.Offer
	}

	bench := p.benches.Get().(*workbench)
	clear(p.pending)
	flows := bench.batch(p.plan, p.schedule, k, p.pending)
	header := wire.Header{Source: p.source, Run: p.run, Seq: p.stored + 1, Clock: time.Now().UnixNano(), Scope: p.scope}
	if p.plan.Stated {
		header.CompleteBefore = p.due(k).UnixNano()
	}
	p.batch = bench.encoder.Append(p.batch[:0], header, flows)
	p.benches.Put(bench)

	outcome := send(ctx, p.batch)
	givenUp := p.plan.GiveUp && outcome.Fate == client.Refused && outcome.Overloads > 0
	p.record(k, len(flows), outcome, givenUp)
	if givenUp {
		return nil // Its number is used again, since a gap would stall inferred progress.
	}
	p.stored++
	return outcome.Err
}

func (p *probe) record(k, flows int, outcome client.Outcome, givenUp bool) {
	now, n := time.Now(), int64(flows)
	from, until := p.plan.Steady()
	p.mu.Lock()
	defer p.mu.Unlock()
	t := &p.tally
	t.Refusals += int64(outcome.Overloads)
	t.Retries += int64(max(0, outcome.Attempts-1))
	switch {
	case outcome.Fate.Acknowledged():
		t.Truth.Add(p.pending)
		t.Acknowledged += n
		if !now.Before(from) && now.Before(until) {
			t.Steady += n
		}
		if !p.due(k).Before(from) {
			t.Waits.Record(now.Sub(p.due(k)))
		}
	case outcome.Fate == client.Late:
		t.addLate(p.pending, hop.At(outcome.ClosedBefore).Window())
	case givenUp:
		t.GivenUp += n
	default:
		t.Add(Tally{Failed: n, Failure: fmt.Sprintf("%s: %v", outcome.Fate, outcome.Err)})
	}
}

// farewell returns ctx, or a short-lived stand-in if ctx has ended.
func farewell(ctx context.Context) (context.Context, context.CancelFunc) {
	if ctx.Err() == nil {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(context.WithoutCancel(ctx), farewellLimit)
}
