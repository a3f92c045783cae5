// Package demo runs a throwaway cluster with a small fleet, and stages an incident in it.
//
// Once a minute the cart service is redeployed onto addresses that other services
// have just left. The scheduler reports that 20 to 30 s late, and until then the
// previous tenants seem to call checkout. Amid the first such ghosts, one service really
// begins to call it. Then checkout fails for a minute, and again every five.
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
			Newcomers: 1, CheckoutDown: fleet.Spell{At: now.Add(firstFailure), Every: 5 * time.Minute, Length: time.Minute},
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
	if err = play(ctx, cluster, out); ctx.Err() != nil {
		fmt.Fprintln(out, "\nStopping the nodes and deleting their data.")
		err = nil
	}
	return errors.Join(err, cluster.Destroy())
}

func play(ctx context.Context, cluster *local.Cluster, out io.Writer) error {
	starting, cancel := context.WithTimeout(ctx, startLimit)
	defer cancel()
	if err := cluster.Up(starting); err != nil {
		return err
	}
	c, err := client.New(client.Config{Nodes: cluster.Addrs()})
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
