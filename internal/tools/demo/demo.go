// Package demo runs a throwaway cluster with a small fleet, and stages an incident in it.
//
// Once a minute the cart service is redeployed onto addresses that other services
// have just left. The scheduler reports that 20 to 30 s late, and until then the
// previous tenants seem to call checkout. Amid the first such ghosts, one service really
// begins to call it. Then checkout fails for a minute, and again every five.
//
// A second demo has two regions and a smaller shop, and cuts the link between them.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/tools/fleet"
	"github.com/leasemap/leasemap/internal/tools/local"
)

const (
	// history fills the map's default range, and the one before that it is compared with.
	history = 11 * time.Minute
	// firstIncident gives the user time to open the map.
	firstIncident = 15 * time.Second
	firstFailure  = firstIncident + 45*time.Second
	startLimit    = time.Minute
	// lifetime stands for "until it is stopped".
	lifetime = 365 * 24 * time.Hour
)

// Plan returns the demo's load, for a demo that begins now.
func Plan(now time.Time) *fleet.Plan {
	return &fleet.Plan{
		Shape: fleet.Shape{
			Seed: 1, Services: 120, Containers: 400, Edges: 600, ChurnEvery: 20 * time.Second,
			Skew: 0.9, ServicesPerProxy: 200, ProxyShare: 0.015,
			Redeploy: fleet.Redeploy{
				At: now.Add(firstIncident), Every: time.Minute, Length: 6 * time.Second, Containers: 24,
				Early: []string{fleet.Cart},
			},
			Newcomers: 1, CheckoutDown: fleet.RecurringInterval{At: now.Add(firstFailure), Every: 5 * time.Minute, Length: time.Minute},
		},
		Start: now.Add(-history), Duration: lifetime, Rate: 2000, Batch: fleet.DefaultBatch,
		Stated: true, MinLate: 20 * time.Second, MaxLate: 30 * time.Second,
	}
}

// Run starts the demo and tells out what happens, until ctx ends. Then it stops
// the cluster and deletes it. If port is taken, it finds another.
func Run(ctx context.Context, port int, out io.Writer) (err error) {
	options := local.Options{Attached: true}
	if options.Port, err = local.FreePort(port, local.MinNodes); err != nil {
		return err
	}
	if options.Dir, err = os.MkdirTemp("", "leasemap-demo-"); err != nil {
		return err
	}
	cluster, err := local.Open(options)
	if err != nil {
		return errors.Join(err, os.Remove(options.Dir))
	}
	fmt.Fprintf(out, "Starting %d nodes in %s\n", cluster.Nodes(), options.Dir)
	return errors.Join(unlessStopped(ctx, play(ctx, cluster, out), out), cluster.Destroy())
}

// unlessStopped returns the error that ended a demo, or nil if the user did.
func unlessStopped(ctx context.Context, err error, out io.Writer) error {
	if ctx.Err() == nil {
		return err
	}
	fmt.Fprintln(out, "\nStopping the nodes and deleting their data.")
	return nil
}

// connect starts a cluster, and returns a client of it.
func connect(ctx context.Context, cluster *local.Cluster) (*client.Client, error) {
	starting, cancel := context.WithTimeout(ctx, startLimit)
	defer cancel()
	if err := cluster.Up(starting); err != nil {
		return nil, err
	}
	return client.New(client.Config{Nodes: cluster.Addrs()})
}

func play(ctx context.Context, cluster *local.Cluster, out io.Writer) error {
	c, err := connect(ctx, cluster)
	if err != nil {
		return err
	}
	defer c.Close()
	fmt.Fprintf(out, "Replaying the last %.0f minutes of a small fleet\n", history.Minutes())
	plan := Plan(time.Now())
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		_, err := fleet.Play(ctx, plan, fleet.Whole, c, nil)
		return err
	})
	tasks.Go(func() error {
		n := narrator{client: c, out: out}
		n.narrate(ctx, plan.Start.Add(history-2*time.Minute), cluster.Addr(0))
		return nil
	})
	return tasks.Wait()
}
