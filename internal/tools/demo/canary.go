package demo

import (
	"context"
	"fmt"
	"net/netip"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/wait"
)

// Beside the fleet, gallery calls three workloads of cropper. A fourth comes with a new version, fails every call, and is taken away.
const (
	canaryService = "cropper"
	firstCanary   = 130 * time.Second
	canaryEvery   = 5 * time.Minute
	canaryLasts   = 90 * time.Second
)

// canaryAddress returns that of the caller for 0, and else a workload's. The fleet has none of them.
func canaryAddress(n int) netip.Addr { return netip.AddrFrom4([4]byte{192, 0, 2, byte(1 + n)}) }

// canarySecond returns the events and flows of a second, which is so far into the story.
func canarySecond(at time.Time, into time.Duration) (events []api.Event, flows []api.Flow) {
	lease := func(kind api.EventKind, n int, service, version string) {
		e := api.Event{Kind: kind, Time: at, Address: canaryAddress(n), Workload: fmt.Sprint(service, "-", version, "-", n)}
		if kind == api.Acquire {
			e.Service, e.Version, e.Zone = service, version, string(rune('a'+n%3))
		}
		events = append(events, e)
	}
	for n := 0; n < 4 && into == 0; n++ {
		lease(api.Acquire, n, [...]string{"gallery", canaryService}[min(n, 1)], "v1")
	}
	workloads, since := 3, into-firstCanary
	switch version := fmt.Sprint("v", int(since/canaryEvery)+2); {
	case since < 0:
	case since%canaryEvery < canaryLasts:
		if workloads++; since%canaryEvery == 0 {
			lease(api.Acquire, 4, canaryService, version)
		}
	case since%canaryEvery == canaryLasts:
		lease(api.Release, 4, canaryService, version)
	}
	for i := range 12 {
		n := 1 + i%workloads
		flows = append(flows, api.Flow{
			Time: at.Add(time.Duration(i) * time.Second / 12), Failed: n == 4,
			Src: netip.AddrPortFrom(canaryAddress(0), uint16(40000+i)), Dst: netip.AddrPortFrom(canaryAddress(n), 8080),
		})
	}
	return events, flows
}

// playCanary sends the story from a whole second on, until ctx ends.
func playCanary(ctx context.Context, c *client.Client, start time.Time) error {
	return feed(ctx, c, canaryService, start, func(second time.Time) ([]api.Event, []api.Flow) { return canarySecond(second, second.Sub(start)) })
}

// feed is a scheduler and a probe. It sends what each whole second from start on has once that is over, until ctx ends.
func feed(ctx context.Context, c *client.Client, name string, start time.Time, of func(second time.Time) ([]api.Event, []api.Flow)) error {
	scheduler := c.NewLeaseSource(name + "-scheduler")
	probe, err := c.NewProbe(client.ProbeConfig{Source: name + "-probe", WatchingSince: start})
	if err != nil {
		return err
	}
	defer func() { _ = probe.Stop() }() // What it has not sent goes with the cluster.
	for sent := start; wait.Until(ctx, sent.Add(time.Second)); probe.Advance(sent) {
		var events []api.Event
		var flows []api.Flow
		for now := time.Now().Truncate(time.Second); sent.Before(now); sent = sent.Add(time.Second) {
			e, f := of(sent)
			events, flows = append(events, e...), append(flows, f...)
		}
		if _, err := scheduler.Send(ctx, events, sent); err != nil {
			return err
		}
		if err := probe.Add(ctx, flows...); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// badDeploys tells, once for each, of the outages whose failures are all on a new version.
func (n *narrator) badDeploys(ctx context.Context, addr string) (lines []string) {
	answer, _ := n.client.Outages(ctx, client.Query{}) // After an error it looks again.
	for _, o := range answer.Outages {
		if d := o.Deploy; d != nil && d.Confined && d.Since.After(n.lastDeploy) {
			n.lastDeploy = d.Since
			lines = append(lines, fmt.Sprintf("calls to %s are failing, and only on its new version %s: http://%s/?outage=%s", o.Service, d.Version, addr, o.ID))
		}
	}
	return lines
}
