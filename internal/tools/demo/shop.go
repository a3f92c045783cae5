package demo

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/wait"
	"github.com/leasemap/leasemap/internal/tools/fleet"
)

// A pod is a service's only workload in a region. Region n has the addresses 10.n.0.0/16.
type pod struct {
	service      string
	region, host byte
}

const east, west = 1, 2

var (
	checkout = pod{fleet.Checkout, east, 1}
	// pricing leaves its address to a new service in each cut.
	pricing = pod{"pricing", west, 1}
	// shop has the calls of the demo with regions, and about how many flows each has in a second.
	shop = []struct {
		from, to pod
		rate     int
	}{
		{pod{"web", east, 2}, pod{fleet.Cart, east, 3}, 40},
		{pod{fleet.Cart, east, 3}, checkout, 30},
		{pod{"billing", east, 4}, checkout, 5},
		{checkout, pod{"payments", east, 5}, 20},
		{checkout, pricing, 10},
		{pod{"web", west, 2}, pod{fleet.Cart, west, 3}, 30},
		{pod{fleet.Cart, west, 3}, checkout, 20},
		{pod{"mobile", west, 4}, checkout, 15},
	}
)

func (p pod) address() netip.Addr { return netip.AddrFrom4([4]byte{10, p.region, 0, p.host}) }

func (p pod) acquire(at time.Time) api.Event {
	return api.Event{Kind: api.Acquire, Time: at, Address: p.address(), Service: p.service, Workload: fmt.Sprint(p.service, "-", p.region)}
}

// feed is a region's scheduler and its probe, which counts the calls that begin there. It sends
// what is due from start on until ctx ends, and leases the pods that arrive in r.deployed.
func (r *region) feed(ctx context.Context, start time.Time) error {
	scheduler := r.client.NewLeaseSource("scheduler")
	probe, err := r.client.NewProbe(client.ProbeConfig{Source: "probe", WatchingSince: start})
	if err != nil {
		return err
	}
	defer func() { _ = probe.Stop() }() // What it has not sent goes with the cluster.
	var events []api.Event
	for _, call := range shop {
		for _, p := range []pod{call.from, call.to} {
			if p.region == r.number {
				events = append(events, p.acquire(start))
			}
		}
	}
	for sent := start; ; events = nil {
		now := time.Now().Truncate(time.Second)
		if len(r.deployed) > 0 {
			events = append(events, (<-r.deployed).acquire(now))
		}
		if _, err := scheduler.Send(ctx, events, now); err != nil {
			return err
		}
		for ; sent.Before(now); sent = sent.Add(time.Second) {
			if err := probe.Add(ctx, r.flows(sent)...); err != nil {
				return err
			}
		}
		if probe.Advance(now); !wait.Until(ctx, now.Add(time.Second)) {
			return ctx.Err()
		}
	}
}

// flows returns those of the second that begins at a time.
func (r *region) flows(second time.Time) (flows []api.Flow) {
	for _, call := range shop {
		if call.from.region != r.number {
			continue
		}
		for range call.rate - 2 + rand.IntN(5) {
			src := netip.AddrPortFrom(call.from.address(), uint16(32768+rand.IntN(28000)))
			flows = append(flows, api.Flow{Time: second.Add(rand.N(time.Second)), Src: src, Dst: netip.AddrPortFrom(call.to.address(), 8080)})
		}
	}
	return flows
}
