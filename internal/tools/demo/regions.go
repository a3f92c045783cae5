package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/wait"
	"github.com/leasemap/leasemap/internal/tools/impair"
	"github.com/leasemap/leasemap/internal/tools/local"
)

const regionsWelcome = `
  East's map:  http://%[1]s/?service=checkout
  West's map:  http://%[2]s/?service=checkout
  Or ask:      leasemap callers checkout --to %[1]s --watch

Checkout runs in east. It has callers in both regions, and calls pricing in west.
Every two minutes the link between the two clusters is cut for 45 s, while the
services go on calling. Each map then shows what its own region counts, and says
what it lacks. Meanwhile a new service takes the address of pricing, which east
can't know. When the link heals, the calls to it get their true name.

Press Ctrl-C to stop and clean up.

`

const (
	roundTrip = 60 * time.Millisecond
	// passOver is far below the default, so that a short cut parks flows.
	passOver = "15s"
	// regionPorts lie between one region's first port and the next one's, as with "leasemap up".
	regionPorts = 200
)

// A region is a cluster that reaches the other only by links that can be cut.
type region struct {
	name     string
	number   byte
	cluster  *local.Cluster
	client   *client.Client
	links    []*impair.Proxy
	deployed chan pod
}

// RunRegions is as Run, with two regions and a cut between them.
func RunRegions(ctx context.Context, port int, out io.Writer) error {
	return runRegions(ctx, local.Options{Port: port}, wait.For, out)
}

// runRegions calls pause before each step of the story, and ends the story if that returns false.
func runRegions(ctx context.Context, options local.Options, pause func(context.Context, time.Duration) bool, out io.Writer) (err error) {
	dir, err := os.MkdirTemp("", "leasemap-demo-")
	if err != nil {
		return err
	}
	both := [2]*region{{name: "east", number: east}, {name: "west", number: west}}
	defer func() {
		err = errors.Join(unlessStopped(ctx, err, out), both[0].destroy(), both[1].destroy(), os.Remove(dir))
	}()
	fmt.Fprintf(out, "Starting two regions of %d nodes in %s\n", local.MinNodes, dir)
	for _, r := range both {
		options.Dir = filepath.Join(dir, r.name)
		if err := r.start(ctx, options); err != nil {
			return err
		}
		if options.Port != 0 {
			options.Port += regionPorts
		}
	}
	if err := errors.Join(both[0].add(ctx, both[1]), both[1].add(ctx, both[0])); err != nil {
		return err
	}
	fmt.Fprintf(out, "Replaying the last %.0f minutes of a small shop\n", history.Minutes())
	start := time.Now().Add(-history).Truncate(time.Second)
	tasks, playing := errgroup.WithContext(ctx)
	for _, r := range both {
		tasks.Go(func() error { return r.feed(playing, start) })
	}
	tasks.Go(func() error {
		if both[0].awaitFinal(playing, start.Add(history-2*time.Minute)) {
			fmt.Fprintf(out, regionsWelcome, both[0].cluster.Addr(0), both[1].cluster.Addr(0))
			tasks.Go(func() error { return both[0].narrate(playing, out) })
			stageCuts(playing, both, pause, out)
		}
		return playing.Err()
	})
	return tasks.Wait()
}

func (r *region) start(ctx context.Context, options local.Options) (err error) {
	options.Attached, r.deployed = true, make(chan pod, 1)
	options.Settings = map[string]string{"region": r.name, "region-ranges": fmt.Sprintf("10.%d.0.0/16", r.number), "pass-over": passOver}
	if options.Port, err = local.FreePort(options.Port, local.MinNodes); err != nil {
		return err
	}
	if r.cluster, err = local.Open(options); err != nil {
		return err
	}
	r.client, err = connect(ctx, r.cluster)
	return err
}

func (r *region) add(ctx context.Context, other *region) error {
	change := api.RegionChange{Action: api.AddRegion, Name: other.name}
	for _, node := range other.cluster.Addrs() {
		link, err := impair.NewProxy("127.0.0.1:0", node, roundTrip)
		if err != nil {
			return err
		}
		r.links, change.At = append(r.links, link), append(change.At, link.Addr())
	}
	return r.client.ChangeRegion(ctx, change)
}

// destroy ends whatever start and add have begun.
func (r *region) destroy() error {
	for _, link := range r.links {
		link.Close()
	}
	if r.client != nil {
		r.client.Close()
	}
	if r.cluster == nil {
		return nil
	}
	return r.cluster.Destroy()
}

// stageCuts cuts the regions apart, redeploys in west and heals the cut, again and again.
func stageCuts(ctx context.Context, both [2]*region, pause func(context.Context, time.Duration) bool, out io.Writer) {
	cut := func(cut bool, what string) {
		for _, link := range slices.Concat(both[0].links, both[1].links) {
			link.Cut(cut)
		}
		announce(out, what)
	}
	for version, calm := 2, firstIncident; pause(ctx, calm); version, calm = version+1, 75*time.Second {
		if cut(true, "the link between the regions is cut"); !pause(ctx, 10*time.Second) {
			return
		}
		next := pricing
		next.service = fmt.Sprint(pricing.service, "-v", version)
		select {
		case both[1].deployed <- next:
		case <-ctx.Done():
			return
		}
		if announce(out, "in west, "+next.service+" takes over the address"); !pause(ctx, 35*time.Second) {
			return
		}
		cut(false, "the link heals")
	}
}

// awaitFinal returns false if ctx ends before the fleet's windows are final up to a time.
func (r *region) awaitFinal(ctx context.Context, before time.Time) bool {
	for wait.For(ctx, replayPoll) {
		if a, err := r.client.Edges(ctx, client.Query{Limit: 1}); err == nil && !a.Partial && !a.FinalBefore.Before(before) {
			return true
		}
	}
	return false
}

// narrate tells what the region says of checkout whenever that changes, until ctx ends.
func (r *region) narrate(ctx context.Context, out io.Writer) error {
	for last, gap := "", replayPoll; wait.For(ctx, gap); gap = storyPoll {
		if a, err := r.client.Edges(ctx, client.Query{}); err == nil && describe(&a) != last {
			last = describe(&a)
			announce(out, r.name+" says"+last)
		}
	}
	return ctx.Err()
}

// describe lists checkout's callers and callees, each with its region.
func describe(a *api.EdgesAnswer) string {
	var callers, callees []string
	for _, e := range a.Edges {
		for _, between := range e.Regions {
			switch {
			case e.Callee == checkout.service:
				callers = append(callers, e.Caller+" in "+between.Caller)
			case e.Caller == checkout.service && e.ParkedFlows > 0 && between.Caller != between.Callee:
				callees = append(callees, e.Callee+" in "+between.Callee+" (parked)")
			case e.Caller == checkout.service:
				callees = append(callees, e.Callee+" in "+between.Callee)
			}
		}
	}
	slices.Sort(callers)
	slices.Sort(callees)
	whole := ""
	if a.Partial {
		whole = ", in a partial answer"
	}
	return fmt.Sprintf("%s: checkout is called by %s, and calls %s", whole, strings.Join(callers, ", "), strings.Join(callees, ", "))
}
