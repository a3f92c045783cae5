package main

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"
)

// scanners is how many services call every port of the sink, a gateway. That makes 1.6 million
// hops of 4 bytes each, which is over the 4 MiB of one log entry.
const scanners = 24

func scannerAddress(i int) netip.Addr { return netip.AddrFrom4([4]byte{198, 19, 3, byte(i + 1)}) }

// scan makes a correction too large for one entry, and with --shards 1 such a step too. It
// strikes the leader of the log, or any other node, while one of them is being stored.
func scan(t *trial, _ *node) {
	ctx, giveUp := context.WithTimeout(context.Background(), t.patience)
	defer giveUp()
	w, began := t.work, now()
	name := fmt.Sprintf("%sscan%d", w.Prefix, began.UnixMilli())
	leases := leaseRequest{Source: name + "-leases", CompleteBefore: began, Events: w.fleet.scannersAt(began, "before")}
	w.sendLeases(ctx, leases, "")
	w.insist(ctx, batch{Source: name, Run: "r", Seq: 1, CompleteBefore: began, Flows: []flow{}})

	victim := pick(t.nodes)
	if r, ok := t.routing(victim.address); ok && chance(0.7) {
		victim = t.nodeAt(r.Leaders[r.Slots[slotOf(name)]], victim)
	}
	var busy sync.WaitGroup
	defer busy.Wait()
	strike := func() {
		time.Sleep(rand.N(time.Second))
		blow := t.anyBlow()
		t.log.fault("  %s of %s", blow.name, victim.name)
		blow.inject(t, victim)
	}
	early := chance(0.5)
	if early {
		busy.Go(strike)
	}
	w.sendScan(ctx, name, began.Add(2))
	if time.Sleep(time.Second); !early {
		busy.Go(strike)
	}
	leases.Events, leases.Last = w.fleet.scannersAt(began.Add(1), "after"), true
	w.sendLeases(ctx, leases, "")
}

// sendScan sends all the scanners' batches at once, and ends their source.
func (w *workload) sendScan(ctx context.Context, source string, at time.Time) {
	var senders sync.WaitGroup
	for i := range scanners {
		senders.Go(func() {
			first := flow{Time: at, Src: endpoint(scannerAddress(i), 1), Dst: endpoint(sinkAddress, 1)}
			w.insist(ctx, batch{Source: source, Run: "r", Seq: 2 + i, Flows: []flow{first}, Copies: math.MaxUint16, Scan: true})
		})
	}
	senders.Wait()
	w.insist(ctx, batch{Source: source, Run: "r", Seq: 2 + scanners, Last: true, Flows: []flow{}})
}

func (f *fleet) scannersAt(at time.Time, service string) (events []event) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for i := range scanners {
		events = append(events, f.acquire(at, scannerAddress(i), fmt.Sprint(f.Prefix, service, i), ""))
	}
	return events
}
