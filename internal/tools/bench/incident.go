package bench

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasemap/leasemap/internal/base/wait"
	"github.com/leasemap/leasemap/internal/tools/fleet"
)

const (
	// outsideSlack is how far from its time someone else may cut or heal the links of running regions.
	outsideSlack = 5 * time.Second
	readyPoll    = 100 * time.Millisecond
)

// strike does to the clusters and their links what the incident does to them. The fleet plays its own part.
func (r *run) strike(ctx context.Context, reach *reachLog) error {
	i := r.Plan.Shape.Incident
	from, until := r.Plan.Start.Add(i.AwayFrom()), r.Plan.Start.Add(i.Until)
	switch {
	case r.regions[0].rig == nil:
		r.expectStrike(reach, from, until)
		return nil
	case i.Kind == fleet.Reboot:
		return r.reboot(ctx, reach)
	case !wait.Until(ctx, from):
		return ctx.Err()
	}
	var heals []func()
	for ends, links := range r.links {
		for n := 0; i.Separates(ends[0], ends[1]) && n < len(links); n++ {
			heals = append(heals, reach.begin(ends[0], ends[1]))
			links[n].Cut(true)
		}
	}
	r.logf("%v: links are cut", i.AwayFrom())
	var nodes errgroup.Group
	if dark := (&outages{run: r.regions[fleet.DrainedRegion], number: fleet.DrainedRegion, reach: reach}); i.Kind == fleet.Drain {
		dark.meter.read(ctx)
		for node := range dark.rig.Nodes() {
			nodes.Go(func() error { return dark.switchOff(ctx, node, until) })
		}
	}
	wait.Until(ctx, until)
	for _, heal := range heals {
		heal()
	}
	for _, links := range r.links {
		for _, link := range links {
			link.Cut(false)
		}
	}
	r.logf("%v: links are healed", i.Until)
	return nodes.Wait()
}

// expectStrike says what someone else is to do to running regions, and takes it as done.
func (r *run) expectStrike(reach *reachLog, from, until time.Time) {
	i := r.Plan.Shape.Incident
	for a := range fleet.Regions {
		for b := range a {
			if i.Separates(a, b) {
				reach.add(&gap{a, b, from, until, outsideSlack})
				r.logf("cut %s off from %s from %s to %s", fleet.Regions[b].Name, fleet.Regions[a].Name, from.UTC().Format(time.RFC3339), until.UTC().Format(time.RFC3339))
			}
		}
	}
	if i.Kind == fleet.Drain {
		reach.add(&gap{fleet.DrainedRegion, fleet.DrainedRegion, from, until, outsideSlack})
		r.logf("keep the nodes of %s off for that time", fleet.Regions[fleet.DrainedRegion].Name)
	}
}

// reboot restarts two nodes in three of each region, at the times that chance gives them.
func (r *run) reboot(ctx context.Context, reach *reachLog) error {
	var nodes errgroup.Group
	for number, region := range r.regions {
		o, shape := &outages{run: region, number: number, reach: reach}, &r.Plan.Shape
		for node := range region.rig.Nodes() {
			at := shape.RebootAt(uint64(number+1)<<32 | uint64(node))
			nodes.Go(func() error {
				if (node+number)%3 == 0 || !wait.Until(ctx, r.Plan.Start.Add(at)) {
					return ctx.Err()
				}
				o.meter.read(ctx)
				r.logf("%v: node %d of %s reboots", at.Round(time.Second), node, fleet.Regions[number].Name)
				return o.switchOff(ctx, node, r.Plan.Start.Add(at+shape.Incident.Downtime()))
			})
		}
	}
	return nodes.Wait()
}

// outages switch a region's nodes off. The region counts as running while at most one of them is off or not yet ready.
type outages struct {
	*run
	number int
	reach  *reachLog

	mu     sync.Mutex
	off    int
	resume func()
}

func (o *outages) count(change int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.off += change; o.off == 2 && change > 0 {
		o.resume = o.reach.begin(o.number, o.number)
	} else if o.off == 1 && change < 0 {
		o.resume()
	}
}

// switchOff kills a node, starts it again at a time, and waits until it is ready.
func (o *outages) switchOff(ctx context.Context, node int, until time.Time) error {
	o.count(1)
	defer o.count(-1)
	err := o.without(node, func() error { wait.Until(ctx, until); return ctx.Err() })
	for deadline := time.Now().Add(recoveryLimit); err == nil && wait.For(ctx, readyPoll); {
		asking, cancel := context.WithTimeout(ctx, scrapeLimit)
		_, unready := o.meter.scraper.get(asking, node, "/readyz")
		if cancel(); unready == nil {
			break
		} else if time.Now().After(deadline) {
			err = unready
		}
	}
	return errors.Join(err, ctx.Err())
}
