package fleet

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/wait"
)

// SourcesPerProcess is the most sources that one process should play. Each has two
// connections, and systems commonly allow a process 20,000 files or a little less.
const SourcesPerProcess = 5_000

// A part gets two threads, and one more for so many flows a second or so many streams.
const flowsPerThread, streamsPerThread = 3_000_000, 4_000

// LimitThreads gives this process only the threads that a part needs. On a large
// machine, waking idle ones for each batch costs more than making the batch.
func LimitThreads(plan *Plan, part Part, transport client.Transport) {
	if transport == client.Stream {
		need := 2 + (plan.Rate/flowsPerThread+plan.Sources()/streamsPerThread)/part.Of
		if plan.Upset != (Upset{}) {
			need *= 3 // Its backlog goes as fast as the cluster takes it.
		}
		runtime.GOMAXPROCS(min(need, runtime.GOMAXPROCS(0)))
	}
}

// progressEvery is how often Play reports.
const progressEvery = 5 * time.Second

// Play plays one part of a plan in this process. Part 0 also plays the lease events.
// Progress, if set, gets the tally so far every few seconds.
func Play(ctx context.Context, plan *Plan, part Part, c *client.Client, progress func(Tally)) (Tally, error) {
	return PlayRegions(ctx, plan, part, []*client.Client{c}, progress)
}

// PlayRegions is Play with a client for each of the fleet's regions, or one if it has none.
func PlayRegions(ctx context.Context, plan *Plan, part Part, clients []*client.Client, progress func(Tally)) (Tally, error) {
	if err := plan.Check(); err != nil {
		return Tally{}, err
	}
	world, err := NewWorld(plan.Shape)
	if err != nil {
		return Tally{}, err
	}
	probes := NewProbes(world, plan, clients...)
	players, ctx := errgroup.WithContext(ctx)
	players.Go(func() error { return probes.Play(ctx, part) })
	if part.Index == 0 {
		players.Go(func() error { return NewLeases(world, plan, clients...).Play(ctx) })
	}
	if progress != nil {
		players.Go(func() error {
			for t := plan.Start.Add(progressEvery); t.Before(plan.End()) && wait.Until(ctx, t); t = t.Add(progressEvery) {
				progress(probes.Tally())
			}
			return nil
		})
	}
	err = players.Wait()
	return probes.Tally(), err
}
