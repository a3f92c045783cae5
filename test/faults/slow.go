package main

import (
	"context"
	"fmt"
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
	all := append(slices.Concat(pairs(), senderFaults()), fault{"restart-while-gone", false, restartWhileGone})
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
		t.impair(&span, kind, flap, n, peer)
		t.log.add(span)
	}
}

// causes has what the status must say after a node's name. The other kinds need not trouble
// a node that has little to do.
var causes = map[string]string{"disk-hung": " is slow in its disk", "delay": " is slow in its network"}

// impair holds an impairment for the length of a fault, and completes its span.
func (t *trial) impair(span *entry, kind impair.Kind, flap time.Duration, n, peer *node) {
	ctx, stop := context.WithTimeout(context.Background(), t.length())
	defer stop()
	troubles := make(chan []string)
	go func() { troubles <- t.watchTroubles(ctx, peer) }()
	must(kind.Hold(ctx, impair.Target{PID: n.process.Pid, Disk: n.device, Host: n.host, Peer: peer.host}, flap))
	span.Done, span.Reply.Troubles = now(), <-troubles
	if kind.On == impair.OnLink {
		span.MustName, span.OrName = linkBetween(n, peer), linkBetween(peer, n)
	} else if cause := causes[kind.Name]; cause != "" {
		span.MustName = n.name + cause
	}
}

func linkBetween(a, b *node) string {
	return "the link between nodes " + a.name + " and " + b.name + " "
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

// watchTroubles gives all that a node said the cluster was working around, and of nodes that were away, until ctx ends.
func (t *trial) watchTroubles(ctx context.Context, asked *node) (troubles []string) {
	for sleep(ctx, time.Second) {
		status := t.status(asked.address)
		for _, problem := range status.Problems {
			if text := fmt.Sprint(problem); strings.HasSuffix(text, "is not answering") {
				status.Troubles = append(status.Troubles, text)
			}
		}
		for _, trouble := range status.Troubles {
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
