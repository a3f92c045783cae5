package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/leasemap/leasemap/internal/tools/impair"
)

// roundTrips are those between regions, in turn.
var roundTrips = []time.Duration{12 * time.Millisecond, 135 * time.Millisecond, 70 * time.Millisecond}

// A federation is one run across regions.
type federation struct {
	options
	log     *recorder
	ctx     context.Context // It ends the wardens and the readers.
	clients sync.WaitGroup
	regions []*region // All that have started.
	members []*region // Those that have been added to each other.
	spare   []*region // Those that run alone until they are added.
}

// A region is a cluster with its own workload, and its links to the others.
type region struct {
	*trial
	border
	outer  *caller // Its entries belong to no era.
	warden *warden
	links  map[*region][]*impair.Proxy

	era     int
	endWork func() (finished bool)
	// busy is held while a fault strikes its nodes, and while they are replaced.
	busy sync.Mutex
}

// playRegions starts a cluster for each region, and injects faults between and inside them while their workloads run.
func playRegions(o options) (err error) {
	if o.Regions < 2 || !o.scoped() || o.isolate || o.load > 0 || o.size > founders {
		return errors.New("-regions needs two or more and -pass-over, and takes no -isolate, -load or -nodes; -streamed and -heavy give it load")
	}
	chosen, err := chooseRegionFaults(o.faultNames, o.Regions)
	if err = errors.Join(err, os.Mkdir(o.dir, 0o755)); err != nil {
		return err
	}
	record, err := newRecorder(o.recordFile)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, record.close()) }()
	first, spare := o.Regions, countFaults(chosen, addFault)
	o.Regions += spare + countFaults(chosen, addEmptyFault)
	ctx, stop := context.WithCancel(context.Background())
	f := &federation{options: o, log: record, ctx: ctx}
	f.plan = newWorkload(o.plan, &caller{record: record}).plan
	defer f.close(stop)

	for range first + spare {
		f.found()
	}
	f.members, f.spare = slices.Clone(f.regions[:first]), slices.Clone(f.regions[first:])
	if !each(f.regions, (*region).awaitHealth) || !each(f.members, func(r *region) bool { return r.add(f.members...) }) {
		return nil
	}
	if !each(f.regions, f.setToWork) || !f.awaitFinal(now().Add(windowLength)) { // So even the first fault finds a final window.
		return nil
	}
	if f.torment(chosen) && each(f.regions, (*region).endEra) {
		each(f.regions, f.readAll)
	}
	return nil
}

// each does something in some regions at once, and reports whether it could in all.
func each(regions []*region, do func(*region) bool) bool {
	done := make([]bool, len(regions))
	var all sync.WaitGroup
	for i, r := range regions {
		all.Go(func() { done[i] = do(r) })
	}
	all.Wait()
	return !slices.Contains(done, false)
}

func (f *federation) peersOf(r *region) []*region {
	return slices.DeleteFunc(slices.Clone(f.members), func(other *region) bool { return other == r })
}

func (f *federation) close(stop func()) {
	stop()
	for _, r := range f.regions {
		r.close()
		for _, proxies := range r.links {
			for _, p := range proxies {
				p.Close()
			}
		}
	}
	f.clients.Wait()
}

// found starts the nodes of one more region, and founds its cluster.
func (f *federation) found() *region {
	r := &region{border: border(len(f.regions)), era: 1, links: map[*region][]*impair.Proxy{}}
	o := f.options
	o.dir, o.Fresh = filepath.Join(f.dir, r.region()), true
	o.serveFlags += fmt.Sprintf(" --region %s --region-ranges %s", r.region(), r.ranges())
	c, err := newCluster(o, f.log.of(origin{r.region(), r.era}))
	must(err)
	c.only, r.trial = r.region(), &trial{cluster: c, log: c.record}
	must(r.found())
	r.outer, err = newCaller(c.allNodes(), "", "", f.log.of(origin{Region: r.region()}))
	must(err)
	f.regions = append(f.regions, r)
	return r
}

// setToWork starts all of a region's clients.
func (f *federation) setToWork(r *region) bool {
	r.warden = newWarden(r.border, r.outer, f.Slack)
	from := r.warden.begin(f.ctx)
	begun := r.beginEra()
	f.clients.Go(func() { r.warden.keep(f.ctx, from) })
	for _, node := range r.outer.allNodes() {
		f.clients.Go(func() { f.read(r, node) })
		f.clients.Go(func() { f.readOutages(r, node) })
	}
	return begun
}

// beginEra starts a workload, and reports whether the cluster has taken its first writes.
func (r *region) beginEra() bool {
	work, patience := newWorkload(r.plan, r.caller), r.patience
	begun, stop, finished := make(chan struct{}), make(chan struct{}), make(chan bool, 1)
	go func() { finished <- work.play(patience, func() { close(begun); <-stop }) }()
	r.work, r.endWork = work, func() bool { close(stop); return <-finished }
	select {
	case <-begun:
		return true
	case <-finished:
		return false
	}
}

// endEra ends the workload, and records the leases that the region went by.
func (r *region) endEra() bool {
	if !r.endWork() {
		return false
	}
	return r.exportLeases()
}

func (r *region) tell(since time.Time, t tiding) {
	r.outer.record.add(entry{Sent: since, Done: now(), Tiding: &t})
}

// add has r follow other regions, through links that can be cut.
func (r *region) add(others ...*region) bool {
	for _, other := range others {
		if other == r {
			continue
		}
		var at []string
		for _, node := range other.outer.allNodes() {
			p, err := impair.NewProxy("127.0.0.1:0", node, roundTrips[int(r.border+other.border)%len(roundTrips)])
			must(err)
			at, r.links[other] = append(at, p.Addr()), append(r.links[other], p)
		}
		began := now()
		if _, ok := r.command("regions", "add", other.region(), "--at", strings.Join(at, ",")); !ok {
			return false
		}
		r.tell(began, tiding{Kind: peerAdded, Peer: other.region()})
	}
	return true
}

// cut holds up all that r sends to some regions, and their replies, until heal is called.
func (r *region) cut(others ...*region) (heal func()) {
	set := func(cut bool) {
		for _, other := range others {
			for _, p := range r.links[other] {
				p.Cut(cut)
			}
		}
	}
	set(true)
	since := now()
	return func() {
		for _, other := range others {
			r.tell(since, tiding{Kind: peerCut, Peer: other.region()})
		}
		set(false)
	}
}

// sever cuts the links between r and some regions both ways.
func (r *region) sever(others []*region) (heal func()) {
	heals := []func(){r.cut(others...)}
	for _, other := range others {
		heals = append(heals, other.cut(r))
	}
	return func() {
		for _, heal := range heals {
			heal()
		}
	}
}

// retire gives up a region that is out of reach.
func (r *region) retire(other *region) bool {
	t := tiding{Kind: peerRetired, Peer: other.region()}
	if !r.await("the progress of a copy", func() (bool, string) {
		e := r.ask(r.anyNode(), r.glance(now()))
		i := slices.IndexFunc(e.Reply.Awaited, func(a awaited) bool { return a.Source == copySource(t.Peer) && a.PassedOver })
		if i >= 0 {
			t.At = e.Reply.Awaited[i].Since
		}
		return i >= 0, fmt.Sprint(e.Status, e.Reply.Awaited)
	}) {
		return false
	}
	began := now()
	_, ok := r.command("regions", "retire", t.Peer, "--yes")
	r.tell(began, t)
	return ok
}

// glance is a small question about the window of a time.
func (p plan) glance(at time.Time) question {
	return question{Path: "edges", Callee: depot, From: windowOf(at), To: windowOf(at).Add(windowLength)}
}

// awaitFixed waits until the region has fixed the window of a time, whatever it has had to pass over.
func (r *region) awaitFixed(at time.Time) bool {
	return r.await("settling beyond "+stamp(at), func() (bool, string) {
		e := r.ask(r.anyNode(), r.glance(at))
		return e.Reply.fixedBefore().After(at), fmt.Sprint(e.Status, e.Reply.Awaited, e.Reply.Warnings)
	})
}

// awaitFinal waits until every member answers for the whole fleet, and has all that was before a time's window as final.
func (f *federation) awaitFinal(at time.Time) bool {
	return each(f.members, func(r *region) bool {
		return r.await("a whole answer that is final up to "+stamp(at), func() (bool, string) {
			e := r.outer.ask(r.anyNode(), r.glance(now()))
			return !e.Reply.Stale && !e.Reply.FinalBefore.Before(windowOf(at)), fmt.Sprint(e.Status, e.Reply.Regions, e.Reply.Warnings)
		})
	})
}
