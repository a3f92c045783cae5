package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// A regionFault strikes a member, or the links to it. It reports whether the fleet did all that it waited for.
type regionFault struct {
	name   string
	inject func(f *federation, r *region) bool
	// joins is what it adds to the number of members. It is once if it changes them, or their data.
	joins int
	once  bool
	// inside are the faults that strike nodes of every member meanwhile.
	inside []fault
}

const addFault, addEmptyFault = "add", "add-empty"

var regionFaults = []regionFault{
	{name: "calm", inject: func(_ *federation, r *region) bool { r.hold(); return true }},
	{name: "cut", inject: shortCut},
	{name: "long-cut", inject: longCut},
	{name: "one-way", inject: oneWayCut},
	{name: "flapping", inject: flappingCuts},
	{name: "silent", inject: silentWarden},
	{name: "dark", inject: darkRegion},
	{name: addFault, inject: addRegion, joins: 1, once: true},
	{name: "restore", inject: restoreRegion, once: true},
	{name: "retire", inject: retireRegion, joins: -1, once: true},
	{name: addEmptyFault, inject: addEmptyRegion, joins: 1, once: true},
}

// chooseRegionFaults reads names such as cut, cut+kill+pause and cut+any. With none, it gives each with any inside.
func chooseRegionFaults(names string, members int) (chosen []regionFault, err error) {
	short := slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return f.isolate })
	if names == "" {
		for _, f := range regionFaults {
			f.inside = short
			chosen = append(chosen, f)
		}
		return chosen, nil
	}
	for name := range strings.SplitSeq(names, ",") {
		parts := strings.Split(name, "+")
		i := slices.IndexFunc(regionFaults, func(f regionFault) bool { return f.name == parts[0] })
		if i < 0 {
			return nil, fmt.Errorf("%q is no fault of regions", parts[0])
		}
		f := regionFaults[i]
		for _, part := range parts[1:] {
			named := slices.DeleteFunc(slices.Clone(short), func(f fault) bool { return part != "any" && f.name != part })
			if f.inside = append(f.inside, named...); len(named) == 0 {
				return nil, fmt.Errorf("fault %q is no short one, or needs -isolate", part)
			}
		}
		if members < 2 && f.joins <= 0 {
			return nil, fmt.Errorf("only one region is left for %q", name)
		}
		chosen, members = append(chosen, f), members+f.joins
	}
	return chosen, nil
}

func countFaults(chosen []regionFault, name string) int {
	return len(slices.DeleteFunc(slices.Clone(chosen), func(f regionFault) bool { return f.name != name }))
}

// torment goes through the faults in order, and then draws from those that can be repeated until the run's end.
func (f *federation) torment(chosen []regionFault) bool {
	end := time.Now().Add(f.duration)
	for _, fault := range chosen {
		if !f.strike(fault) {
			return false
		}
	}
	chosen = slices.DeleteFunc(chosen, func(f regionFault) bool { return f.once })
	for len(chosen) > 0 && len(f.members) > 1 && time.Now().Before(end) {
		if !f.strike(pick(chosen)) {
			return false
		}
	}
	return true
}

// strike injects a fault, and waits until the fleet has made its time final.
func (f *federation) strike(fault regionFault) bool {
	r, began, struck := pick(f.members), now(), slices.Clone(f.members)
	f.log.fault("%s: %s", fault.name, r.region())
	during, stop := context.WithCancel(f.ctx)
	healthy := make(chan bool)
	go func() { healthy <- each(struck, func(r *region) bool { return r.harass(during, fault.inside) }) }()
	ok := fault.inject(f, r)
	if len(fault.inside) == 0 && !slices.Contains([]string{"dark", "restore", addEmptyFault}, fault.name) {
		r.tell(began, tiding{Kind: nodesSound})
	}
	if len(fault.inside) == 0 && fault.name == "calm" {
		r.tell(began, tiding{Kind: fleetSound})
	}
	stop()
	if !<-healthy || !ok {
		return false
	}
	healed := now()
	defer func() { f.log.fault("  final after %.1f s", time.Since(healed).Seconds()) }()
	return f.awaitFinal(healed)
}

// harass injects faults into the region's nodes, one after another, until ctx ends.
func (r *region) harass(ctx context.Context, from []fault) (healthy bool) {
	for healthy = true; healthy && len(from) > 0 && ctx.Err() == nil; sleep(ctx, rand.N(windowLength)) {
		r.busy.Lock()
		r.strike(pick(from))
		healthy = r.awaitHealth()
		r.busy.Unlock()
	}
	return healthy
}

func shortCut(f *federation, r *region) bool {
	defer r.sever(f.peersOf(r))()
	time.Sleep(freshness)
	r.hold()
	return true
}

// fixWithout waits until some regions have fixed the window of the present, which they can do only by passing a source over.
func fixWithout(regions ...*region) bool {
	since := now().Add(time.Second) // What was on its way may still arrive.
	return each(regions, func(r *region) bool {
		defer r.hold()
		return r.awaitFixed(since)
	})
}

func longCut(f *federation, r *region) bool {
	defer r.sever(f.peersOf(r))()
	return fixWithout(f.members...)
}

func oneWayCut(f *federation, r *region) bool {
	defer r.cut(pick(f.peersOf(r)))()
	return fixWithout(r)
}

// flappingCuts has each link come and go by itself, for spells both shorter and longer than heartbeats wait.
func flappingCuts(f *federation, _ *region) bool {
	end := time.Now().Add(f.PassOver + f.longest)
	spell := func() { time.Sleep(rand.N(pick([]time.Duration{300 * time.Millisecond, 3 * time.Second}))) }
	return each(f.members, func(r *region) bool {
		return each(f.peersOf(r), func(other *region) bool {
			for ; time.Now().Before(end); spell() {
				heal := r.cut(other)
				spell()
				heal()
			}
			return true
		})
	})
}

// silentWarden lasts until all regions have passed the warden over, and some fresh answer has had to name it.
func silentWarden(f *federation, r *region) (ok bool) {
	e := entry{Sent: now(), Silenced: r.source()}
	while(&r.warden.silent, func() {
		ok = fixWithout(f.members...) && r.await("a fresh answer during a silence", func() (bool, string) {
			answer := r.outer.ask(r.anyNode(), r.glance(now()))
			r.outer.record.add(answer)
			e.Done = answer.Done
			return r.warden.mustBeAwaited(&answer, e.Sent), fmt.Sprint(answer.Status, answer.Reply.Warnings)
		})
	})
	r.outer.record.add(e)
	return ok
}

// darkRegion kills all of a region's nodes until the others have passed it over.
func darkRegion(f *federation, r *region) bool {
	r.busy.Lock()
	defer r.busy.Unlock()
	r.close()
	since, ok := now(), fixWithout(f.peersOf(r)...)
	for _, other := range f.peersOf(r) {
		other.tell(since, tiding{Kind: peerCut, Peer: r.region()})
	}
	return ok && r.awaitHealth()
}

// join adds a region to one member, so that the others know it only through that one, and later to the rest.
func (f *federation) join(newcomer, first *region) bool {
	f.log.fault("  %s joins", newcomer.region())
	if !first.add(newcomer) || !newcomer.add(first) {
		return false
	}
	if len(f.members) > 1 {
		time.Sleep(freshness)
		first.hold()
	}
	rest := f.peersOf(first)
	f.members = append(slices.Clone(f.members), newcomer)
	return newcomer.add(rest...) && each(rest, func(r *region) bool { return r.add(newcomer) })
}

// addRegion adds one that has been at work from the start.
func addRegion(f *federation, r *region) bool {
	newcomer := f.spare[0]
	f.spare = f.spare[1:]
	return f.join(newcomer, r)
}

// addEmptyRegion adds one that gets its sources only when the others have passed it over.
func addEmptyRegion(f *federation, r *region) bool {
	newcomer := f.found()
	return newcomer.awaitHealth() && f.join(newcomer, r) && fixWithout(f.peersOf(newcomer)...) && f.setToWork(newcomer)
}

// retireRegion cuts one off for good. Each side retires the other, and both go on.
func retireRegion(f *federation, r *region) bool {
	all, rest := f.members, f.peersOf(r)
	r.sever(rest)
	f.members = rest
	return fixWithout(all...) && each(rest, func(other *region) bool { return other.retire(r) && r.retire(other) })
}
