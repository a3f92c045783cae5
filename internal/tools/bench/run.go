package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/wait"
	"github.com/leasemap/leasemap/internal/tools/fleet"
)

const (
	// The load starts after startLead, and leadPerContainer more for each container,
	// so that the generators are ready and the first leases are in.
	startLead        = 2 * time.Second
	leadPerContainer = 10 * time.Microsecond
	// leadPerRegion lets the regions copy those leases.
	leadPerRegion = time.Second / 2

	// Progress is logged just after every fourth reading of the meter.
	logEvery = 4 * readEvery
)

// A run is a benchmark in progress.
type run struct {
	Options
	rig    *rig // Nil unless the cluster is local.
	world  *fleet.World
	client *client.Client
	meter  *meter
	away   sync.Map // The nodes that a fault has stopped.
	// guarding keeps a fault from beginning while the guard looks at a node.
	guarding sync.Mutex
	// Only the run of a fleet has regions, and links only if those are local.
	regions []*run
	links   backbone

	// sampled is the tally of the probes that are played in this process.
	tally, sampled fleet.Tally
	observed       Observed
}

// Run plays a whole fleet, and checks the cluster's final windows. The report says
// whether they are exact; an error means that the run could not be completed.
func Run(ctx context.Context, o Options) (report *Report, err error) {
	err = withRun(ctx, o, func(ctx context.Context, r *run) error {
		result, err := r.play(ctx)
		if err == nil {
			report, err = Verify(ctx, r.Target, []*Result{result}, r.Log)
		}
		return err
	})
	return report, err
}

// RunPart plays one machine's share of a fleet. [Verify] takes the results of all.
func RunPart(ctx context.Context, o Options) (result *Result, err error) {
	err = withRun(ctx, o, func(ctx context.Context, r *run) (err error) {
		result, err = r.play(ctx)
		return err
	})
	return result, err
}

// withRun calls do while the cluster is up.
func withRun(ctx context.Context, o Options, do func(context.Context, *run) error) error {
	r := &run{Options: o}
	if err := r.check(); err != nil {
		return err
	}
	if r.Plan.Shape.Regional {
		return r.withRegions(ctx, do)
	}
	return r.with(ctx, do)
}

func (r *run) with(ctx context.Context, do func(context.Context, *run) error) (err error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	if len(r.Target.Nodes) == 0 {
		if zones := r.Plan.Zones; zones > 0 {
			r.Local.Zone = func(node int) string { return zoneName(node, zones) }
		}
		if r.rig, err = startRig(ctx, r.Local); err != nil {
			return err
		}
		var guard sync.WaitGroup
		guard.Go(func() { r.guardNodes(ctx, stop) })
		defer func() {
			stop(nil)
			guard.Wait()
			err = errors.Join(err, r.rig.close())
		}()
		r.Target.Nodes = r.rig.Addrs()
		r.logf("%d nodes are up from %s, with their files in %s", len(r.Target.Nodes), r.Target.Nodes[0], r.rig.Dir)
	}
	if r.client, err = r.Target.connect(); err != nil {
		return err
	}
	defer r.client.Close()
	if err = do(ctx, r); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

func (r *run) play(ctx context.Context) (*Result, error) {
	if _, err := r.client.Status(ctx); err != nil {
		return nil, fmt.Errorf("reach the cluster: %w", err)
	}
	if r.Plan.Canaries = !r.Replay; r.Replay {
		r.Plan.Start = time.Now().Add(-replayAge).UTC()
	}
	r.Plan.Schedule(startLead + time.Duration(r.Plan.Shape.Containers)*leadPerContainer + time.Duration(len(r.regions))*leadPerRegion)
	r.logf("the fleet: %s", r.Plan.Describe())
	r.logf("playing part %v of %d flows/s from %d sources, for %v from %s",
		r.Part, r.Plan.Rate, r.Plan.Sources(), r.Plan.Duration, r.Plan.Start.Format(time.TimeOnly))
	result := &Result{Version: resultVersion, Plan: r.Plan, Part: r.Part}
	if r.Replay {
		err := r.replay(ctx)
		result.Tally, result.Observed = r.tally, &r.observed
		return result, err
	}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return r.generate(ctx) })
	if r.Part.Index == 0 {
		result.Observed = &r.observed
		tasks.Go(func() error { return r.conduct(ctx) })
	}
	err := tasks.Wait()
	if result.Tally = r.tally; r.regions != nil {
		result.Tally.Add(r.sampled)
	}
	return result, err
}

// conduct does all but the probes' work: the leases, the readers, the fault and
// the measurements. Each task fills its own fields of r.observed.
func (r *run) conduct(ctx context.Context) (err error) {
	if r.world, err = fleet.NewWorld(r.Plan.Shape); err != nil {
		return err
	}
	if r.regions != nil {
		return r.conductRegions(ctx)
	}
	readers, err := r.Target.panel(true)
	if err != nil {
		return err
	}
	defer readers.close()
	nodes, err := newScraper(ctx, r.Target, r.client)
	if err != nil {
		return err
	}
	defer nodes.close()
	r.meter = newMeter(r.rig, nodes)
	r.observed.Transport, r.observed.QueryRate = r.Target.Transport, r.Queries

	tasks, ctx := errgroup.WithContext(ctx)
	watch := &watcher{plan: r.Plan, fault: r.Local.Fault, lap: r.Lap, readers: readers, waits: &r.observed.Waits}
	if r.Plan.Outage.Silent > 0 {
		watch.waits.Silence = new(Silence)
		tasks.Go(func() error { return watch.confirmations(ctx) })
		tasks.Go(func() error { return r.footprints(ctx, watch) })
	}
	tasks.Go(func() error {
		leases := fleet.NewLeases(r.world, r.Plan, r.client)
		var correcting sync.WaitGroup
		leases.OnCanaries = func(second int, at time.Time) {
			correcting.Go(func() { watch.correction(ctx, second, at) })
		}
		// The last request has up to 90 s of events at once, which is no part of the fleet.
		leases.BeforeEnd = correcting.Wait
		defer correcting.Wait()
		err := leases.Play(ctx)
		r.observed.LeaseEvents, r.observed.TooLateEvents = leases.Sent, leases.TooLate
		return err
	})
	tasks.Go(func() error { return watch.newEdges(ctx) })
	tasks.Go(func() error { return watch.finality(ctx) })
	tasks.Go(func() error { return watch.queries(ctx, r.Queries, r.world.Popularity()) })
	if r.Crowd.Pages+r.Crowd.WholeReaders > 0 {
		tasks.Go(func() (err error) {
			r.observed.Readings, err = r.playCrowd(ctx)
			return err
		})
	}
	if r.HeavyFrom > 0 {
		tasks.Go(func() error { return watch.heavyQuestions(ctx, r.Plan.Start.Add(r.HeavyFrom), r.world.Popularity()) })
	}
	tasks.Go(func() error { return r.meter.measure(ctx, r.Plan, &r.observed) })
	tasks.Go(func() error { return r.logProgress(ctx) })
	if r.Plan.Shape.Newcomers > 0 {
		grader := r.newGrader(readers)
		tasks.Go(func() error { return grader.live(ctx) })
	}
	if r.Plan.Outage.Length > 0 {
		tasks.Go(func() error { return watch.catchUp(ctx) })
	}
	if r.ProfileDir != "" {
		tasks.Go(func() error { return r.saveProfiles(ctx, nodes) })
	}
	if r.Local.Fault.Kind != "" {
		tasks.Go(func() error { return r.injectFault(ctx) })
	}
	return tasks.Wait()
}

// logProgress tells how the cluster is doing, so that a bad run can be stopped early.
func (r *run) logProgress(ctx context.Context) error {
	from, until := r.Plan.Steady()
	var before float64
	for t := from.Add(time.Second / 2); t.Before(until) && wait.Until(ctx, t); t = t.Add(logEvery) {
		asking, cancel := context.WithTimeout(ctx, queryLimit)
		status, err := r.client.Status(asking)
		cancel()
		if err != nil {
			status.Problems = []string{err.Error()}
		}
		cpu, peak := r.meter.totals()
		line := fmt.Sprintf("%v: %d flows", t.Sub(r.Plan.Start).Truncate(time.Second), status.Flows)
		if before > 0 {
			line += fmt.Sprintf(", %.2f cores, peak RSS %s", (cpu-before)/logEvery.Seconds(), formatBytes(peak))
		}
		r.logf("%.300s", strings.Join(append([]string{line}, status.Problems...), "; "))
		before = cpu
	}
	return ctx.Err()
}
