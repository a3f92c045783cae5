package client_test

import (
	"context"
	"fmt"
	"log"
	"net/netip"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/testkit/ingesttest"
)

// connect stands in for client.New(client.Config{Nodes: []string{"127.0.0.1:7400"}}).
func connect() (c *client.Client, done func()) {
	cluster := ingesttest.New()
	c, err := client.New(client.Config{Nodes: cluster.Nodes})
	must(err)
	return c, func() { c.Close(); cluster.Close() }
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func ExampleProbe() {
	ctx := context.Background()
	c, done := connect()
	defer done()

	probe, err := c.NewProbe(client.ProbeConfig{
		Source: "probe-17",
		OnBatch: func(r client.Report) {
			fmt.Printf("batch %d, with %d flow: stored is %t\n", r.Seq, r.Count, r.Fate.Stored())
		},
	})
	must(err)
	must(probe.Add(ctx, api.Flow{
		Time: time.Now(),
		Src:  netip.MustParseAddrPort("10.4.0.7:51312"),
		Dst:  netip.MustParseAddrPort("10.4.0.9:8080"),
	}))
	probe.Advance(time.Now()) // Every earlier flow has been added.
	must(probe.Close(ctx))
	// Output: batch 1, with 1 flow: stored is true
}

func ExampleLeaseSource() {
	ctx := context.Background()
	c, done := connect()
	defer done()

	source := c.NewLeaseSource("scheduler-a")
	events := []api.Event{{
		Kind: api.Acquire, Time: time.Now(), Address: netip.MustParseAddr("10.4.0.7"), Workload: "cart-7f9c", Service: "cart",
	}}
	// This scheduler's events reach it at most 90 s late.
	tooLate, err := source.Send(ctx, events, time.Now().Add(-90*time.Second))
	must(err)
	if source.MustList() { // The cluster has been restored from a backup.
		_, err = source.List(ctx, events, time.Now().Add(-90*time.Second))
		must(err)
	}
	fmt.Println("too late:", len(tooLate))
	// Output: too late: 0
}
