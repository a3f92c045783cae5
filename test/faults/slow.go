package main

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/internal/tools/impair"
)

const (
	flapEvery = 10 * time.Second
	goneFor   = 20 * time.Second
)

// timedFaults are those with a rule on waits. A run that names one has canaries.
func timedFaults() []fault {
	all := []fault{{"restart-while-gone", false, restartWhileGone}}
	for _, kind := range impair.Kinds {
		isolate := kind.On != impair.OnCPU
		all = append(all, fault{kind.Name, isolate, impaired(kind, 0)}, fault{kind.Name + "-flapping", isolate, impaired(kind, flapEvery)})
	}
	return all
}

func isTimed(name string) bool {
	return slices.ContainsFunc(timedFaults(), func(f fault) bool { return f.name == name })
}

// impaired makes a fault that slows one node, or cuts one of its links.
func impaired(kind impair.Kind, flap time.Duration) func(*trial, *node) {
	return func(t *trial, _ *node) {
		n := t.busyNode()
		peer := pick(t.others(n))
		span := entry{Sent: now(), Node: n.address, Span: slowNode}
		if kind.On == impair.OnLink {
			t.log.fault("  and its peer is %s", peer.name)
			span.Span = brokenLink
		}
		ctx, stop := context.WithTimeout(context.Background(), t.length())
		defer stop()
		troubles := make(chan []string)
		go func() { troubles <- t.watchTroubles(ctx, peer) }()
		must(kind.Hold(ctx, impair.Target{PID: n.process.Pid, Disk: n.device, Host: n.host, Peer: peer.host}, flap))
		span.Done, span.Reply.Troubles = now(), <-troubles
		// The other kinds need not trouble a node that has little to do.
		if kind.On == impair.OnLink || kind.Name == "disk-hung" || kind.Name == "delay" {
			span.MustName = n.name
		}
		t.log.add(span)
	}
}

// busyNode waits until the cluster works around nothing, since only one node may be slow at a time.
// It picks the control leader if -at-control is set, and otherwise another that leads a shard and a log.
func (t *trial) busyNode() *node {
	n, why := t.nodes[0], ""
	t.await("recovery from slowness", func() (bool, string) {
		status := t.status(t.anyNode())
		for _, n = range t.nodes {
			var leads []string
			for _, g := range status.Groups {
				if g.Leader == n.name {
					leads = append(leads, g.Name)
				}
			}
			why = strings.Join(leads, " ")
			fits := strings.Contains(why, "shard") && strings.Contains(why, "log")
			if slices.Contains(leads, "control") == t.atControl && (fits || t.atControl) {
				return len(status.Troubles) == 0, strings.Join(status.Troubles, "; ")
			}
		}
		return false, "no node leads a shard and a log"
	})
	t.log.fault("  it strikes %s, leader of %s", n.name, why)
	return n
}

// watchTroubles gives all that a node said the cluster was working around, until ctx ends.
func (t *trial) watchTroubles(ctx context.Context, asked *node) (troubles []string) {
	for sleep(ctx, time.Second) {
		for _, trouble := range t.status(asked.address).Troubles {
			if !slices.Contains(troubles, trouble) {
				t.log.fault("  %s says: %s", asked.name, trouble)
				troubles = append(troubles, trouble)
			}
		}
	}
	return troubles
}

// restartWhileGone kills a node, and restarts another while the first stays away.
func restartWhileGone(t *trial, _ *node) {
	n := t.busyNode()
	gone := pick(t.others(n))
	t.log.fault("  and %s is gone", gone.name)
	gone.kill()
	time.Sleep(goneFor)
	n.kill()
	t.start(n)
	span := entry{Sent: now(), Node: gone.address, Span: restarted}
	time.Sleep(2 * backWithin)
	span.Done = now()
	t.log.add(span)
}
