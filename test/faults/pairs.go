package main

import (
	"context"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/tools/impair"
)

// pairGap is the time from the end of a hiccup to the fault that follows it.
const pairGap = 10 * time.Second

// A hiccup is a short fault. Unless it is of all nodes, its own need not serve meanwhile.
var hiccups = []struct {
	name   string
	ofAll  bool
	inject func(t *trial, n *node)
}{
	{"disk-stall", false, func(_ *trial, n *node) {
		end, err := n.device.Throttle(n.process.Pid, impair.Bytes, 2)
		must(err)
		time.Sleep(2 * time.Second)
		must(end())
	}},
	{"cut-off", false, func(t *trial, n *node) {
		for _, other := range t.others(n) {
			deafen(n, other)
			deafen(other, n)
		}
		time.Sleep(3 * time.Second)
		t.heal()
	}},
	{"links-stall", true, func(*trial, *node) {
		end, err := impair.StallLinks()
		must(err)
		time.Sleep(1200 * time.Millisecond)
		must(end())
	}},
}

// pairs are a hiccup on one node, and then a lasting fault on another. The first must not turn
// off the defences against the second. They have names such as disk-stall+delay.
func pairs() (all []fault) {
	for _, first := range hiccups {
		for _, second := range []string{"disk-hung", "link", "delay", "cpu-5", "death"} {
			all = append(all, fault{first.name + "+" + second, true, func(t *trial, _ *node) {
				n := t.busyNode()
				others := t.others(n)
				before := pick(others)
				span := entry{Sent: now(), Span: pair}
				t.log.fault("  but first %s", before.name)
				if first.inject(t, before); !first.ofAll {
					span.Excused = []excuse{{before.address, span.Sent, now().Add(freshness)}}
				}
				time.Sleep(pairGap)
				t.follow(&span, second, n, others[1-slices.Index(others, before)])
				span.MustSpare = before.name
				t.log.add(span)
			}})
		}
	}
	return all
}

// follow injects the second fault of a pair.
func (t *trial) follow(span *entry, name string, n, peer *node) {
	began := now()
	if kind, found := impair.Named(name); found {
		t.impair(span, kind, 0, n, peer)
	} else {
		n.kill()
		ctx, stop := context.WithTimeout(context.Background(), t.length())
		defer stop()
		span.Reply.Troubles, span.MustName, span.Done = t.watchTroubles(ctx, peer), n.name+" is not answering", now()
	}
	if name != "link" {
		span.Excused = append(span.Excused, excuse{n.address, began, span.Done})
	}
}
