package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	memoryFault = "memory-cap"
	// leasesAway is how long memoryCapped keeps the leases, and settledWithin how soon after they return the
	// windows of that time must have settled.
	leasesAway, settledWithin = 50 * time.Second, 30 * time.Second
)

// limited returns a node's command under the resource limits that the run's faults need.
func (o options) limited(command []string) []string {
	for name, limit := range map[string]string{"idle-connections": "-n 4096", memoryFault: fmt.Sprint("-d ", 800_000_000/1024)} {
		if o.has(name) {
			command = append([]string{"sh", "-c", "ulimit " + limit + `; exec "$@"`, "sh"}, command...)
		}
	}
	return command
}

func (o options) has(fault string) bool {
	return slices.Contains(strings.Split(o.faultNames, ","), fault)
}

// memoryCapped plays the whole Kestrel fleet at a million flows a second, and keeps all leases away at first.
// The half of the fleet that sends them starts late, and brings its backlog of flows too.
func memoryCapped(t *trial, _ *node) {
	start := now().Add(5 * time.Second)
	ctx, stop := context.WithTimeout(context.Background(), leasesAway+4*settledWithin)
	defer stop()
	var parts sync.WaitGroup
	play := func(part string) {
		parts.Go(func() {
			if out, err := t.client(ctx, "simulate", "--rate", "1000000", "--progress", "stated", "--part", part,
				"--start", start.Format(time.RFC3339), "--duration", (leasesAway + settledWithin).String()).CombinedOutput(); err != nil {
				t.log.broken("waits", "part %s of the fleet ended with %v: %.300s", part, err, out)
			}
		})
	}
	// Otherwise the windows might settle in the moment before the fleet's lease source first speaks.
	if out, err := t.client(ctx, "sources", "declare", "scheduler", "--kind", "leases").CombinedOutput(); err != nil {
		must(fmt.Errorf("declare the fleet's lease source: %w: %s", err, out))
	}
	play("1/2")
	while(&t.work.leasesDown, func() { time.Sleep(time.Until(start.Add(leasesAway))) })
	play("0/2")
	back := now()
	for t.work.settledBefore.get().Before(windowOf(back)) && time.Since(back) < settledWithin {
		time.Sleep(lookEvery)
	}
	if t.log.fault("  settling took %.1f s", time.Since(back).Seconds()); time.Since(back) >= settledWithin {
		t.log.broken("waits", "%v after the leases returned, windows are settled only before %s", settledWithin, stamp(t.work.settledBefore.get()))
	}
	parts.Wait()
}
