package fleet

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/sendqueue"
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
	// inFlight is how many batches of each kind a probe sends at once, as the Go client does.
	inFlight = 4
	// flowBytes is about the size of a flow in a batch.
	flowBytes = 12
)

// Probes plays one part of a plan's flows.
type Probes struct {
	world    *World
	plan     *Plan
	clients  []*client.Client // By region, or by zone.
	oracle   *Oracle          // Nil unless it plays the sample.
	benches  sync.Pool        // Of *workbench: far fewer probes are at work than exist.
	greeting sync.WaitGroup
	// began is when Play was called, and fail ends it.
	began time.Time
	fail  func(source string, err error)

	mu    sync.Mutex
	tally Tally
}

// A workbench is the memory for making one batch.
type workbench struct {
	*generator
	encoder wire.Encoder
	encoded []byte
}

// NewProbes returns probes that send through their regions' clients. The world must have the plan's shape.
func NewProbes(w *World, plan *Plan, clients ...*client.Client) *Probes {
	p := &Probes{world: w, plan: plan, clients: clients, tally: Tally{Truth: Truth{}}}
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
// early if ctx ends, and fails if a batch can't be stored. It leaves out the probes of [Probes.PlaySample].
func (p *Probes) Play(ctx context.Context, part Part) error {
	return p.playSome(ctx, Part{p.plan.sampled() + part.Index, part.Of}, p.plan.Sources())
}

// PlaySample is Play for the probes that an oracle hears of. Only a fleet with regions and canaries has them.
func (p *Probes) PlaySample(ctx context.Context, o *Oracle) error {
	p.oracle = o
	return p.playSome(ctx, Whole, p.plan.sampled())
}

func newRun() string { return rand.Text()[:8] }

// playSome plays a part's probes with numbers below end.
func (p *Probes) playSome(ctx context.Context, part Part, end int) error {
	limit := p.plan.End()
	if now := time.Now(); now.After(limit) {
		limit = now
	}
	ctx, cancel := context.WithDeadline(ctx, limit.Add(drainLimit))
	defer cancel()
	p.began = time.Now()
	var once sync.Once
	var failure error
	p.fail = func(source string, err error) {
		once.Do(func() { failure = fmt.Errorf("%s: %w", source, err) })
		cancel()
	}
	var probes []*probe
	for n := part.Index; n < end; n += part.Of {
		s := p.plan.schedule(n)
		scope := wire.ScopeFrom(p.world.scope(p.world.networkOf(n)))
		one := &probe{Probes: p, schedule: s, scope: scope, run: newRun(), client: p.clients[p.world.shape.regionOf(p.world.networkOf(n))]}
		if p.plan.Zones > 0 {
			one.client = p.clients[n%p.plan.Zones]
		}
		one.become(p.plan.sourceName(s, 0))
		probes = append(probes, one)
	}
	var playing sync.WaitGroup
	p.greeting.Add(len(probes))
	for _, one := range probes {
		playing.Go(func() {
			if err := one.play(ctx); err != nil {
				p.fail(one.source, err)
			}
		})
	}
	playing.Wait()
	return failure
}

// A probe is one source, with a connection of its own and a queue of the batches that are due.
type probe struct {
	*Probes
	schedule
	scope  wire.Scope
	client *client.Client
	run    string
	// source is the name that it sends under now, and vanished lists those that it left without a word.
	source   string
	vanished []string
	sender   *client.Sender
	// numbered counts the batches that have used up a sequence number.
	numbered uint64
	sending  sync.WaitGroup

	queued sync.Mutex
	queue  sendqueue.Queue[batch]
	flying []batch
}

// A batch is the kth of its probe's schedule. In a surge it has extras, from 1 on, with
// other flows of the same time. Its flows are made when it is sent.
type batch struct {
	k, extra int
	seq      uint64
}

func (p *probe) play(ctx context.Context) error {
	defer func() { p.sender.Close() }()
	err := p.greet(ctx)
	for k := 0; err == nil && k < p.batches && wait.Until(ctx, p.plan.SendAt(p.due(k))); k++ {
		if p.plan.probeIsOff(p.number, p.due(k)) {
			p.switchOff()
		} else if err = p.turnOver(ctx, k); err == nil && p.plan.GiveUp {
			err = p.offer(ctx, k)
		} else if err == nil {
			p.enqueue(ctx, k)
		}
	}
	p.sending.Wait()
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
	p.source, p.sender, p.numbered = source, p.client.NewSender(source), 0
}

// switchOff ends the probe's run without a word, once its batches are stored.
func (p *probe) switchOff() {
	if p.numbered > 0 {
		p.sending.Wait()
		p.run = newRun()
		p.become(p.source)
	}
}

// turnOver replaces the probe if its life ends before its kth batch.
func (p *probe) turnOver(ctx context.Context, k int) error {
	next := p.plan.sourceName(p.schedule, k)
	if next == p.source || p.plan.Upset.cutsOff(p.due(k).Sub(p.plan.Start)) {
		return nil
	}
	p.dispatch(ctx)
	p.sending.Wait()
	if p.plan.Vanish {
		p.vanished = append(p.vanished, p.source)
	} else if err := p.end(ctx); err != nil {
		return err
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

// enqueue sends the batches that fall due with the kth, as the cluster gives credit.
func (p *probe) enqueue(ctx context.Context, k int) {
	due := p.due(k)
	if due.Before(p.began) {
		p.sending.Wait() // A replay has all its batches due at once.
	}
	into := due.Sub(p.plan.Start)
	entry := sendqueue.Entry[batch]{Bytes: p.size * flowBytes, Earliest: p.due(k - 1).UnixNano(), Latest: due.UnixNano()}
	p.queued.Lock()
	for extra := p.plan.Upset.extras(into); extra >= 0; extra-- {
		p.numbered++
		entry.Batch = batch{k, extra, p.numbered}
		p.queue.Add(entry, time.Now().UnixNano())
	}
	p.queued.Unlock()
	if p.plan.Upset.cutsOff(into) {
		p.sender.Close()
	} else {
		p.dispatch(ctx)
	}
}

func (p *probe) dispatch(ctx context.Context) {
	p.queued.Lock()
	defer p.queued.Unlock()
	for ctx.Err() == nil {
		claim, wanted := p.queue.Hire(inFlight, time.Now().UnixNano())
		if !wanted {
			return
		}
		p.sending.Go(func() {
			p.sendNext(ctx, claim)
			p.dispatch(ctx)
		})
	}
}

func (p *probe) sendNext(ctx context.Context, claim wire.Claim) {
	var b batch
	var made *made
	outcome := p.sender.SendNext(ctx, claim, func() []byte {
		var complete time.Time
		var took bool
		if b, complete, took = p.launch(claim.Kind); !took {
			return nil
		}
		made = p.make(b, complete)
		return made.data
	})
	p.queued.Lock()
	p.queue.Dismiss(claim.Kind, made != nil)
	p.flying = slices.DeleteFunc(p.flying, func(other batch) bool { return other == b })
	p.queued.Unlock()
	if made != nil {
		p.record(b.k, made, outcome, false)
	}
	if outcome.Err != nil {
		p.fail(p.source, outcome.Err)
	}
}

// launch takes the next batch of a kind, and returns the time before which all others are stored.
func (p *probe) launch(kind wire.Kind) (b batch, complete time.Time, ok bool) {
	p.queued.Lock()
	defer p.queued.Unlock()
	if b, ok = p.queue.Take(kind, time.Now().UnixNano()); !ok {
		return b, complete, false
	}
	earliest := min(p.due(b.k).UnixNano(), p.queue.Earliest())
	for _, other := range p.flying {
		earliest = min(earliest, p.due(other.k-1).UnixNano())
	}
	p.flying = append(p.flying, b)
	return b, time.Unix(0, earliest), true
}

// offer sends the kth batch unless the cluster has no room for it in time.
func (p *probe) offer(ctx context.Context, k int) error {
	send := p.sender.Offer
	if _, canary := p.plan.canaryIn(p.number, k); canary {
		send = p.sender.Send
	} else if time.Since(p.due(k)) > giveUpAfter {
		p.record(k, &made{flows: p.size}, client.Outcome{Fate: client.Refused}, true)
		return nil
	}
	made := p.make(batch{k: k, seq: p.numbered + 1}, p.due(k))
	outcome := send(ctx, made.data)
	givenUp := outcome.Fate == client.Refused && outcome.Overloads > 0
	p.record(k, made, outcome, givenUp)
	if givenUp {
		return nil // Its number is used again, since a gap would stall inferred progress.
	}
	p.numbered++
	return outcome.Err
}

// made is a batch with its flows.
type made struct {
	data  []byte
	flows int
	truth Truth
	seen  []sighting
}

func (p *probe) make(b batch, complete time.Time) *made {
	bench := p.benches.Get().(*workbench)
	defer p.benches.Put(bench)
	// An extra has the flows of a probe that does not exist, in the same network.
	s, m := p.schedule, &made{truth: Truth{}}
	s.number += b.extra * p.plan.Sources() * p.world.shape.networks()
	witnesses := bench.witnesses(p.plan, s, b.k)
	flows := bench.batch(p.plan, s, b.k, m.truth)
	if p.oracle != nil {
		m.seen = p.oracle.sight(bench.generator, p.plan, s.number, b.k, flows)
	}
	header := wire.Header{Source: p.source, Run: p.run, Seq: b.seq, Clock: time.Now().UnixNano(), Scope: p.scope}
	if p.plan.Stated {
		header.CompleteBefore = complete.UnixNano()
	}
	bench.encoded = bench.encoder.Append(bench.encoded[:0], header, append(flows, witnesses...))
	m.data, m.flows = slices.Clone(bench.encoded), len(flows)
	return m
}

func (p *probe) record(k int, b *made, outcome client.Outcome, givenUp bool) {
	now, n := time.Now(), int64(b.flows)
	from, until := p.plan.Steady()
	if p.oracle != nil && outcome.Fate.Acknowledged() {
		p.oracle.heardFlows(b.seen, now)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	t := &p.tally
	t.Refusals += int64(outcome.Overloads)
	t.Retries += int64(max(0, outcome.Attempts-1))
	switch {
	case outcome.Fate.Acknowledged():
		t.Truth.Add(b.truth)
		t.Acknowledged += n
		if !now.Before(from) && now.Before(until) {
			t.Steady += n
		}
		if p.plan.Upset != (Upset{}) {
			t.addToSecond(int(now.Sub(p.plan.Start)/time.Second), n)
		}
		if !p.due(k).Before(from) {
			t.Waits.Record(now.Sub(p.due(k)))
		}
	case outcome.Fate == client.Late:
		t.addLate(b.truth, hop.At(outcome.ClosedBefore).Window())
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
