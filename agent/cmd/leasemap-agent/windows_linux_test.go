package main

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

type outcome struct {
	edge   string
	failed bool
}

// A madeCall has a flow that is dated between two times.
type madeCall struct {
	outcome
	from, to time.Time
}

// mixCalls sets up servers, and returns a function that makes calls of every kind for a while.
func (f *fleet) mixCalls() func(time.Duration) []madeCall {
	f.place(f.b.pods, "dns", "10.244.2.3").ServeUDP("10.244.2.3:53")
	f.place(f.b.pods, "metrics", "10.244.2.4").Sink("10.244.2.4:8125")
	f.cart.Serve("10.244.1.7:80")
	f.b.Serve("192.168.0.2:9100")
	f.b.Nft(publishedPorts)
	f.legacy.Sink("192.168.0.9:514")
	var made []madeCall
	do := func(edge string, failed bool, call func()) {
		const dated = 500 * time.Millisecond // A sample is dated a moment before its packet.
		from := time.Now().Add(-dated)
		call()
		made = append(made, madeCall{outcome{edge, failed}, from, time.Now().Add(dated)})
	}
	var conn pooled
	do("cart -> checkout", false, func() { conn = f.pool(f.cart, checkoutService, "checkout") })
	return func(d time.Duration) []madeCall {
		for end := time.Now().Add(d); time.Now().Before(end); {
			time.Sleep(fleetSweep + time.Second)
			do("cart -> checkout", false, func() { rig.Echo(f.t, conn) })
			do("cart -> checkout", false, func() { f.cart.Call(checkoutService, 1) })
			do("cart -> checkout", false, func() { f.cart.Call("192.168.0.2:30080", 1) })
			do("cart -> checkout", true, func() { f.fail(f.cart, "192.168.0.2:30081", "checkout") })
			do("cart -> node:b", false, func() { f.cart.Call("192.168.0.2:9100", 1) })
			do("cart -> dns", false, func() { f.cart.Query("10.244.2.3:53") })
			do("cart -> metrics", false, func() { f.cart.Datagram("10.244.2.4:8125") })
			do("cart -> legacy", false, func() { f.cart.Datagram("192.168.0.9:514") })
			do("web -> checkout", false, func() { f.web.Call(checkoutService, 1) })
			do("web -> cart", false, func() { f.web.Call("10.244.1.7:80", 1) })
			do("web -> cart", true, func() { f.fail(f.web, "10.244.1.7:81", "cart") })
			do("web -> metrics", true, func() { f.web.Query("10.244.2.4:53") })
			do("legacy -> checkout", false, func() { f.legacy.Call("10.244.2.9:8080", 1) })
		}
		return made
	}
}

// differences compares a window with the calls that were made. One that was made as it began or ended may be in the next.
func (f *fleet) differences(w api.Window, made []madeCall) (found []string) {
	answer, err := f.Edges(f.t.Context(), client.Query{From: w.Start, To: w.End})
	rig.Check(f.t, err)
	surplus, unsure := map[outcome]int64{}, map[outcome]int64{}
	for _, e := range answer.Edges {
		surplus[outcome{e.Caller + " -> " + e.Callee, false}] += e.Flows - e.Failed
		surplus[outcome{e.Caller + " -> " + e.Callee, true}] += e.Failed
	}
	for _, c := range made {
		if !c.from.Before(w.Start) && c.to.Before(w.End) {
			surplus[c.outcome]--
		} else if !c.to.Before(w.Start) && c.from.Before(w.End) {
			unsure[c.outcome]++
		}
	}
	for o, n := range surplus {
		if n < 0 || n > unsure[o] {
			found = append(found, fmt.Sprintf("%+v: %+d", o, n))
		}
	}
	return found
}

func TestNoWindowDiffersFromTheTruthInSilence(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]syscall.Signal{"paused": syscall.SIGSTOP, "killed": syscall.SIGKILL, "restarted": syscall.SIGTERM} {
		t.Run(name, func(t *testing.T) { newFleet(t).callThrough(fault) })
	}
}

func (f *fleet) callThrough(fault syscall.Signal) {
	callFor := f.mixCalls()
	callFor(10 * time.Second)
	sound := f.Final(f.t, f.began)
	f.wantPossible(sound)
	wantNoNotice(f.t, sound)

	var made []madeCall
	for _, h := range []*host{f.a, f.b} {
		rig.Check(f.t, h.probe.Signal(fault))
		if callFor(10 * time.Second); fault == syscall.SIGSTOP {
			rig.Check(f.t, h.probe.Signal(syscall.SIGCONT))
		} else {
			_ = h.probe.Wait()
			f.startProbes(h)
		}
		made = callFor(10 * time.Second)
	}
	differing := 0
	for i, w := range f.Final(f.t, f.began).Windows {
		wrong := f.differences(w, made)
		noticed := slices.ContainsFunc(w.Notices, func(n api.Warning) bool { return n.Code == "flows_lost" || n.Code == "probe_blind" })
		if differing += min(len(wrong), 1); len(wrong) > 0 && (!noticed || i < len(sound.Windows)) {
			f.t.Errorf("the window of %v differs by %v, and has the notices %+v", w.Start, wrong, w.Notices)
		}
	}
	if differing == 0 && fault != syscall.SIGSTOP {
		f.t.Error("no window lacks the calls that no probe watched")
	}
}
