package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/wait"
	"github.com/leasemap/leasemap/internal/tools/fleet"
	"github.com/leasemap/leasemap/internal/tools/impair"
)

// regionPorts lie between one region's first port and the next one's, as with "leasemap up".
const regionPorts = 200

// A backbone has a local fleet's links, by the regions that they lead from and to. There is one for each node of the second.
type backbone map[[2]int][]*impair.Proxy

func (b backbone) close() {
	for _, links := range b {
		for _, link := range links {
			link.Close()
		}
	}
}

// measure returns the bytes that pass in a plan's steady span.
func (b backbone) measure(ctx context.Context, plan *fleet.Plan) float64 {
	by := func(t time.Time) (bytes int64) {
		wait.Until(ctx, t)
		for _, link := range slices.Concat(slices.Collect(maps.Values(b))...) {
			bytes += link.Bytes.Load()
		}
		return bytes
	}
	from, until := plan.Steady()
	before := by(from)
	return float64(by(until) - before)
}

// RegionsTarget returns the target of a fleet, given one for each of [fleet.Regions].
func RegionsTarget(regions []Target) Target {
	t := regions[0]
	t.Regions = regions
	return t
}

// clients returns one for each region, or else one for the cluster.
func (t Target) clients() (all panel, err error) {
	targets := t.Regions
	if targets == nil {
		targets = []Target{t}
	}
	for _, one := range targets {
		one.Transport = t.Transport
		c, err := one.connect()
		if err != nil {
			return nil, err
		}
		all = append(all, c)
	}
	return all, nil
}

// regionsPanel is panel for a fleet. No client turns to another region.
func (t Target) regionsPanel(failover bool) (all panel, err error) {
	for _, one := range t.Regions {
		nodes, err := one.panel(failover)
		if err != nil {
			return nil, err
		}
		all = append(all, nodes...)
	}
	return all, nil
}

func (o *Options) checkRegions() error {
	if o.Plan.Shape.Regional && (o.Local.Fault.Kind != "" || o.Local.Pin != 0 || o.HeavyFrom != 0 || o.Plan.Burst) {
		return errors.New("a fleet with regions takes no fault, pinning, heavy questions or burst of corrections")
	}
	return nil
}

// withRegions is with for a fleet. Each region is a run of its own, which holds its cluster, client and meter.
func (r *run) withRegions(ctx context.Context, do func(context.Context, *run) error) error {
	n := len(r.regions)
	if n == len(fleet.Regions) {
		r.links = backbone{}
		defer r.links.close()
		if err := r.joinRegions(ctx); err != nil {
			return err
		}
		return do(ctx, r)
	}
	region, name := &run{Options: r.Options}, fleet.Regions[n].Name
	if r.Target.Regions != nil {
		region.Target = r.Target.Regions[n]
	}
	region.Local.Settings = map[string]string{"region": name, "region-ranges": fleet.RangeOf(n).String()}
	maps.Copy(region.Local.Settings, r.Local.Settings)
	if r.Local.Port != 0 {
		region.Local.Port += n * regionPorts
	}
	if r.ProfileDir != "" {
		region.ProfileDir += "/" + name
	}
	r.regions = append(r.regions, region)
	return region.with(ctx, func(ctx context.Context, _ *run) error { return r.withRegions(ctx, do) })
}

// joinRegions adds local regions to each other by links with their delays, and checks that the fleet is whole.
func (r *run) joinRegions(ctx context.Context) error {
	var targets []Target
	for from, region := range r.regions {
		for to := 0; region.rig != nil && to < len(r.regions); to++ {
			if err := r.join(ctx, from, to); err != nil {
				return fmt.Errorf("add region %s to %s: %w", fleet.Regions[to].Name, fleet.Regions[from].Name, err)
			}
		}
		if err := checkRegion(ctx, region.client, from); err != nil {
			return err
		}
		targets = append(targets, region.Target)
	}
	transport := r.Target.Transport
	r.Target, r.client = RegionsTarget(targets), r.regions[0].client
	r.Target.Transport = transport
	return nil
}

func (r *run) join(ctx context.Context, from, to int) error {
	if from == to {
		return nil
	}
	change, nodes := api.RegionChange{Action: api.AddRegion, Name: fleet.Regions[to].Name}, r.regions[to].Target.Nodes
	for i, node := range nodes {
		port := 0
		if r.Local.Port != 0 {
			port = r.Local.Port + len(r.regions)*regionPorts + (from*len(r.regions)+to)*len(nodes) + i
		}
		link, err := impair.NewProxy(fmt.Sprint("127.0.0.1:", port), node, fleet.RoundTrip(from, to))
		if err != nil {
			return err
		}
		r.links[[2]int{from, to}], change.At = append(r.links[[2]int{from, to}], link), append(change.At, link.Addr())
	}
	return r.regions[from].client.ChangeRegion(ctx, change)
}

// checkRegion returns why a cluster can't be one of [fleet.Regions].
func checkRegion(ctx context.Context, c *client.Client, region int) error {
	name := fleet.Regions[region].Name
	a, err := c.Regions(ctx)
	if err != nil {
		return fmt.Errorf("reach region %s: %w", name, err)
	}
	if a.Region != name {
		return fmt.Errorf("the cluster that was given for %s is not that region; start it with --region %s --region-ranges %v", name, name, fleet.RangeOf(region))
	}
	for n, other := range fleet.Regions {
		if !slices.ContainsFunc(a.Regions, func(s api.RegionStatus) bool {
			return s.Name == other.Name && slices.Contains(s.Ranges, fleet.RangeOf(n))
		}) {
			return fmt.Errorf(`region %s does not have %s with the range %v; see "leasemap regions"`, name, other.Name, fleet.RangeOf(n))
		}
	}
	return nil
}

// conductRegions is conduct for a fleet. It also plays the probes that the oracle hears of.
func (r *run) conductRegions(ctx context.Context) error {
	clients, err := r.Target.clients()
	if err != nil {
		return err
	}
	defer clients.close()
	oracle, reach := fleet.NewOracle(r.world, r.Plan), new(reachLog)
	r.observed.Transport, r.observed.QueryRate, r.observed.Regions = r.Target.Transport, r.Queries, new(RegionsObserved)
	watch := &fleetWatcher{
		watcher: watcher{plan: r.Plan, lap: r.Lap, waits: &r.observed.Waits}, oracle: oracle, reach: reach, seen: r.observed.Regions, logf: r.logf,
	}
	defer func() { watch.readers.close() }()
	for _, region := range r.regions {
		readers, err := region.Target.panel(true)
		if err != nil {
			return err
		}
		watch.readers, watch.regions = append(watch.readers, readers...), append(watch.regions, readers)
		nodes, err := newScraper(ctx, region.Target, region.client)
		if err != nil {
			return err
		}
		defer nodes.close()
		region.meter = newMeter(region.rig, nodes)
	}

	tasks, ctx := errgroup.WithContext(ctx)
	probes, leases := fleet.NewProbes(r.world, r.Plan, clients...), fleet.NewLeases(r.world, r.Plan, clients...)
	leases.Oracle = oracle
	// The last requests have up to 90 s of events at once, which is no part of the fleet.
	watched := make(chan struct{})
	var correcting sync.WaitGroup
	var timed sync.Map
	defer correcting.Wait()
	leases.OnCanaries = func(second int, at time.Time) {
		// Each cell's scheduler has one of a second's canaries. Counting from the first makes no wait too short.
		if _, again := timed.LoadOrStore(second, true); !again {
			correcting.Go(func() { watch.corrections(ctx, second, at) })
		}
	}
	leases.BeforeEnd = func() { <-watched; correcting.Wait() }
	tasks.Go(func() error { defer close(watched); return watch.newEdges(ctx) })
	tasks.Go(func() error { return probes.PlaySample(ctx, oracle) })
	tasks.Go(func() error { return leases.Play(ctx) })
	tasks.Go(func() error { return watch.questions(ctx, r.Queries, r.world.Popularity()) })
	tasks.Go(func() error { return watch.finality(ctx) })
	tasks.Go(func() error { return watch.logProgress(ctx) })
	tasks.Go(func() error { r.observed.Regions.LinkBytes = r.links.measure(ctx, r.Plan); return nil })
	if r.Plan.Shape.Incident.Kind != "" {
		tasks.Go(func() error { return r.strike(ctx, reach) })
		tasks.Go(func() error { return watch.recovery(ctx) })
	}
	for _, region := range r.regions {
		tasks.Go(func() error { return region.meter.measure(ctx, r.Plan, &region.observed) })
		if r.ProfileDir != "" {
			tasks.Go(func() error { return region.saveProfiles(ctx, region.meter.scraper) })
		}
	}
	err = tasks.Wait()
	r.sampled, r.observed.LeaseEvents, r.observed.TooLateEvents = probes.Tally(), leases.Sent, leases.TooLate
	for _, region := range r.regions {
		r.observed.Nodes = append(r.observed.Nodes, region.observed.Nodes...)
	}
	return err
}
