package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/wait"
	"github.com/leasemap/leasemap/internal/tools/fleet"
)

const (
	readersAtOnce = 8
	// A reader asks about the last 5 minutes.
	questionSpan = 5 * time.Minute
	// waitSamples is how many evenly spaced arrivals stand for all that a step serves.
	waitSamples = 20
)

// An outcome is what ClickHouse did with a plan. All but the truth covers the plan's steady span.
type outcome struct {
	version string
	truth   fleet.Truth
	flows   int64
	// cpu is the main engine's seconds, and spareCPU those of the second and third copies.
	cpu, spareCPU float64
	// The waits run from a batch's due time until it is counted, and from an event's arrival until its flows have moved.
	newEdge, correction fleet.Histogram
}

// A player feeds a pipeline by the clock.
type player struct {
	options
	plan *fleet.Plan
	pipeline
	outcome
}

// playClickHouse plays a plan, and fails unless every final window equals the truth.
func playClickHouse(ctx context.Context, o options, plan *fleet.Plan) (outcome, error) {
	world, err := fleet.NewWorld(plan.Shape)
	if err != nil {
		return outcome{}, err
	}
	p := &player{options: o, plan: plan, outcome: outcome{truth: fleet.Truth{}}}
	p.pipeline = pipeline{design: o.design, recording: fleet.NewRecording(world, plan)}
	if p.spool, err = os.MkdirTemp(o.spoolDir, "leasemap-spool-"); err != nil {
		return outcome{}, err
	}
	defer os.RemoveAll(p.spool)
	if p.main, err = startEngine(o.library, filepath.Join(o.dir, "main")); err != nil {
		return outcome{}, err
	}
	defer p.main.stop()
	if p.spare, err = startEngine(o.library, filepath.Join(o.dir, "spare")); err != nil {
		return outcome{}, err
	}
	defer p.spare.stop()
	if p.version, err = p.main.query("SELECT version()"); err != nil {
		return outcome{}, err
	}
	p.version = strings.TrimSpace(p.version)
	if err := p.setUp(); err != nil {
		return outcome{}, err
	}
	tasks, running := errgroup.WithContext(ctx)
	rounds, numbers := make(chan round), maps.Clone(p.ledger.numbers)
	tasks.Go(func() error { return p.collect(running, rounds) })
	tasks.Go(func() error { return p.feed(running, rounds) })
	tasks.Go(func() error { return p.ask(running, world.Popularity(), numbers) })
	if err := tasks.Wait(); err != nil {
		return outcome{}, err
	}
	return p.outcome, p.end()
}

// collect stays one round ahead of feed.
func (p *player) collect(ctx context.Context, rounds chan<- round) error {
	defer close(rounds)
	c := collector{recording: p.recording, spool: p.spool}
	for k := range p.plan.Seconds() {
		r, err := c.collect(k)
		if err != nil {
			return err
		}
		select {
		case rounds <- r:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// feed begins each round's work once it is due. If it falls behind, it does the same work later.
func (p *player) feed(ctx context.Context, rounds <-chan round) (err error) {
	defer func() { err = cmp.Or(err, p.idle(), p.readMeters()) }()
	every, warmup := int(p.correctEvery/time.Second), int(p.plan.Warmup/time.Second)
	for r := range rounds {
		k := len(p.inserts)
		_, due := p.recording.Round(k)
		if !wait.Until(ctx, due) {
			return ctx.Err()
		}
		waits := new(outcome)
		if k >= warmup {
			waits = &p.outcome
			for _, window := range r.truth {
				p.flows += window.Hops.Flows
			}
		}
		if k == warmup {
			err = p.readMeters()
		}
		if err == nil && k%every == 0 {
			err = p.correct(p.recording.Arrived(due), due.Add(-fleet.MaxLateness), func() { recordWaits(&waits.correction, due, p.correctEvery) })
		}
		if err != nil {
			return err
		}
		if err := p.store(r); err != nil {
			return err
		}
		recordWaits(&waits.newEdge, due, time.Second)
		p.truth.Add(r.truth)
	}
	return nil
}

// readMeters leaves the CPU seconds since its last call in the outcome. It is called twice.
func (p *player) readMeters() error {
	main, err1 := p.main.cpuSeconds()
	spare, err2 := p.spare.cpuSeconds()
	p.cpu, p.spareCPU = main-p.cpu, spare-p.spareCPU
	return errors.Join(err1, err2)
}

// recordWaits records that what arrived during the span before due has just been served.
func recordWaits(waits *fleet.Histogram, due time.Time, span time.Duration) {
	for i := range waitSamples {
		waits.Record(time.Since(due) + span*time.Duration(i+1)/waitSamples)
	}
}

// ask asks for services' callers at the rate at which a cluster's readers do.
func (p *player) ask(ctx context.Context, popular func() string, numbers map[string]service) error {
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(readersAtOnce)
	for n := range p.queries * p.plan.Seconds() {
		due, callee := p.plan.Start.Add(2*time.Second+time.Duration(n)*time.Second/time.Duration(p.queries)), numbers[popular()]
		if !wait.Until(ctx, due) {
			break
		}
		asking.Go(func() error { return p.main.inOrder(callers(callee, hop.At(due.Add(-questionSpan)).Window())) })
	}
	return asking.Wait()
}

// end applies the last leases, makes every window final, and checks them all. It is not timed.
func (p *player) end() error {
	if err := cmp.Or(p.correct(p.recording.Rest(), p.plan.End().Add(hop.WindowLength), func() {}), p.idle()); err != nil {
		return err
	}
	rows, err := p.main.query(finalHops)
	if err != nil {
		return err
	}
	if err := check(rows, p.ledger.names, p.truth); err != nil {
		return fmt.Errorf("ClickHouse is wrong: %w", err)
	}
	return nil
}
