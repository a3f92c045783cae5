package query

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// Amid late leases nearly every middlebox seems to relay to some other, so a walk back from any of them finds them all, with tens
// of thousands of callers. The asker then keeps all regions' stops, and walks by itself. Invariant: it finds what the regions would.

const (
	// A walk is wide with manyMiddleboxes or with manyStopped callers. The asker walks by itself for keepWalking after one.
	manyStopped = 1000
	keepWalking = 30 * time.Second
	// maxKeptStops holds two ranges, as both move on. Each may have a few sets of handovers.
	maxKeptStops, maxHandedOver = 4, 16
)

// A placedID is a service of the directory, in one region.
type placedID struct {
	id     hop.ServiceID
	region string
}

// keptStops are those at every middlebox of the fleet. Only joined changes.
type keptStops struct {
	boxes []keptBox
	index map[placedID]int
	// namesakes has the places in boxes of each name, by rising id.
	namesakes [][]int
	// whole has the regions that have given all of theirs.
	whole map[string]bool
	asOf  hop.Time
	// joined has the *stops of each choice among a name's counts, since most walks make the same.
	joined sync.Map
}

// A keptBox is one region's middlebox, as all regions have counted it.
type keptBox struct {
	placedID
	counts    []keptCount
	relayers  []int
	handovers []handover
	// unlisted means that a region has named it as a relayer, but has not given its stops.
	unlisted bool
}

// A keptCount is one region's stops at a middlebox, and its detours there.
type keptCount struct {
	placedStops
	passed []hop.ServiceID
	// The hops that were set aside went to the services asideTo. Those that are middleboxes are in asideBoxes too.
	asideTo    []hop.ServiceID
	asideBoxes []int
}

func newKeptStops(spawn func(func())) *recent[*keptStops] {
	kept := newRecent[*keptStops](maxKeptStops, spawn)
	kept.datedBy = time.Second
	return kept
}

// walksItself reports whether the regions are to leave a plan's stops to the asker.
func (p *plan) walksItself() bool {
	return p.judged && p.fleet.version >= compat.Second && !p.regionsWalk && p.mayKeepStops() && p.now < hop.Time(p.fleet.walkUntil.Load())
}

// mayKeepStops reports whether a plan is about all callers of some services, in all regions and in the last minutes.
func (p *plan) mayKeepStops() bool {
	f, q := p.fleet, &p.question
	return q.Kind == shard.Edges && q.AllCallers() && !q.AllCallees() && p.selection == nil && f.only+f.callees.Region == "" &&
		p.asked.To == p.now && q.To-q.From <= maxAllStopsRange
}

// noteWalk has the asker walk by itself for a while, if a reading's walk was wide.
func (r *reading) noteWalk(found []*stops) {
	callers := 0
	for _, s := range found {
		callers += len(s.callers.ids)
	}
	if (len(found) >= manyMiddleboxes || callers >= manyStopped) && r.mayKeepStops() && r.totals.Flows >= keepFromFlows && !r.hasLoggedPart() {
		r.fleet.walkUntil.Store(int64(r.now.Add(keepWalking)))
	}
}

// walkKept gives a reading the stops that the regions have left out. It passes on false if they must find those after all.
func (e *Engine) walkKept(r *reading, done func(bool)) {
	m := r.merged
	if r.hasLoggedPart() { // The kept stops have no clients.
		r.fleet.walkUntil.Store(0)
		done(false)
		return
	}
	if len(m.relayers) == 0 {
		done(true)
		return
	}
	p := r.unfiltered().about(shard.Any)
	p.question.Quiet, p.question.Recent, p.merged = false, 0, nil
	r.fleet.stops.getAhead(e, p, e.keptStopsLoader, func(k *keptStops) {
		if slices.ContainsFunc(m.replies, func(from reply) bool { return from.share != nil && from.share.Missing == "" && !k.whole[from.Name] }) {
			done(false)
			return
		}
		done(k.walk(r))
	})
}

// keptStopsLoader keeps even what lacks a region, so that a cut costs no more than a calm.
func (e *Engine) keptStopsLoader(p plan) loader[*keptStops] {
	return func(done func(*keptStops, bool)) {
		p.budget = p.budget.forAll()
		e.askRegions(&p, &Request{Question: p.request().Question, Asked: p.asked, Now: hop.At(p.now.UTC().Truncate(time.Second)), AllStops: true}, func(replies []reply) {
			p.budget.End()
			k := &keptStops{index: map[placedID]int{}, whole: map[string]bool{}, asOf: hop.Forever}
			for _, from := range replies {
				if from.share != nil && k.take(p.fleet.directory, from.Name, from.share) == nil {
					k.whole[from.Name], k.asOf = from.share.Missing == "", min(k.asOf, from.share.Marks.AsOf)
				}
			}
			byName := map[hop.ServiceID][]int{}
			for i := range k.boxes {
				byName[k.boxes[i].id] = append(byName[k.boxes[i].id], i)
			}
			for _, id := range slices.Sorted(maps.Keys(byName)) {
				k.namesakes = append(k.namesakes, byName[id])
			}
			done(k, true)
		})
	}
}

func (k *keptStops) take(d *directory, region string, share *Share) error {
	t, err := d.translate(region, share)
	if err != nil {
		return err
	}
	var listed hop.PerService[bool]
	for i := range share.Stops {
		*listed.At(share.Stops[i].At % hop.MaxServices) = true
	}
	boxOf := func(s hop.ServiceID) int {
		at := t.placed(s)
		i, has := k.index[at]
		if !has {
			i, k.index[at], k.boxes = len(k.boxes), len(k.boxes), append(k.boxes, keptBox{placedID: at})
		}
		k.boxes[i].unlisted = k.boxes[i].unlisted || !listed.Get(s)
		return i
	}
	for i := range share.Stops {
		s := &share.Stops[i]
		count, at := keptCount{passed: t.all(s.Passed), asideTo: t.all(s.SetAside)}, boxOf(s.At)
		if count.placedStops, err = t.stops(s); err != nil {
			return err
		}
		for _, to := range s.SetAside {
			if listed.Get(to) {
				count.asideBoxes = append(count.asideBoxes, boxOf(to))
			}
		}
		for _, from := range s.Relayers {
			relayer := boxOf(from)
			k.boxes[at].relayers = append(k.boxes[at].relayers, relayer)
		}
		k.boxes[at].counts = append(k.boxes[at].counts, count)
	}
	for _, h := range share.Handovers {
		at := boxOf(h.To)
		k.boxes[at].handovers = append(k.boxes[at].handovers, t.handover(h))
	}
	return nil
}

// walk is walkBack and joinStops. It reports whether it knew every middlebox on the way.
func (k *keptStops) walk(r *reading) bool {
	m, seen, queue := r.merged, make([]bool, len(k.boxes)), make([]int, 0, len(k.boxes))
	reach := func(i int) {
		if !seen[i] {
			seen[i], queue = true, append(queue, i)
		}
	}
	for _, first := range m.relayers {
		i, known := k.index[first]
		if !known {
			return false
		}
		reach(i)
	}
	for n := 0; n < len(queue); n++ { //nolint:intrange // The queue grows.
		box := &k.boxes[queue[n]]
		if m.handovers = append(m.handovers, box.handovers...); box.unlisted {
			return false
		}
		for _, from := range box.relayers {
			reach(from)
		}
	}
	r.names = r.names.Again()
	r.include(k.asOf, nil)
	for _, namesakes := range k.namesakes {
		if s := k.join(r, namesakes, seen); s != nil {
			m.walked = append(m.walked, s)
		}
	}
	return true
}

// join returns the stops at those of some namesakes that a walk has seen, or nil if it has seen none.
func (k *keptStops) join(r *reading, namesakes []int, seen []bool) *stops {
	const unseen, stopped, passed = 0, 1, 2
	choice, reached := make([]byte, 0, 32), false
	for _, i := range namesakes {
		for n := range k.boxes[i].counts {
			c, how := &k.boxes[i].counts[n], byte(unseen)
			if seen[i] {
				how, reached = stopped, true
				if slices.ContainsFunc(c.asideBoxes, func(to int) bool { return seen[to] }) ||
					slices.Contains(r.merged.relayers, k.boxes[i].placedID) && slices.ContainsFunc(c.asideTo, r.question.AsksCallee) {
					how = passed
				}
			}
			choice = append(choice, how)
		}
	}
	if !reached {
		return nil
	}
	key := struct {
		first  int
		choice string
	}{namesakes[0], string(choice)}
	if s, has := k.joined.Load(key); has {
		return s.(*stops)
	}
	var chosen []placedStops
	for _, i := range namesakes {
		for _, c := range k.boxes[i].counts {
			if choice[0] == passed {
				c.callers = slices.Concat(c.callers, c.passed)
			}
			if choice[0] != unseen {
				chosen = append(chosen, c.placedStops)
			}
			choice = choice[1:]
		}
	}
	s, _ := k.joined.LoadOrStore(key, sumStops(r.names, chosen))
	return s.(*stops)
}

// addRelayers takes the place of the stops, for an asker that walks by itself. It passes on those that virtual IPs may lead to.
func (s *sharer) addRelayers(r *reading, done func([]*stops)) {
	s.share.Relayers = s.useAll(r.relayers())
	if len(s.share.Relayers) > 0 && slices.ContainsFunc(r.routers(r.middleboxes()), r.isVirtualIP) {
		s.findStops(r, done)
	} else {
		done(nil)
	}
}

// shareAllStops answers Request.AllStops, with one reading for all who ask in a second. They date it from that second's
// start, so the times for which both ends keep it don't add up.
func (s *sharer) shareAllStops(p plan, done func(*Share)) {
	key := p.question
	key.Callee = hop.ServiceID(p.now.UTC().Unix())
	now, _ := s.now()
	s.allStops.getFor(p.budget, key, now, func(loaded func(*Share, bool)) {
		p.budget = p.budget.forAll()
		s.addAllStops(p, func(r *reading) {
			p.budget.End()
			loaded(s.finish(r), true)
		})
	}, done)
}

func (s *sharer) addAllStops(p plan, done func(*reading)) {
	r, middleboxes := &reading{plan: p, asOf: p.view.Clock}, p.middleboxes()
	if len(middleboxes) == 0 {
		done(r)
		return
	}
	p = p.about(shard.Any)
	p.question.Kind, p.question.Callees = shard.Stops, collapse.NewGroup(middleboxes...)
	s.readEach(r, []plan{p}, func(all []*reading) {
		if all[0].hasLoggedPart() {
			r.miss(errors.New("its stops have clients"))
		}
		found, each := make([]*stops, len(middleboxes)), all[0].stopsAtEach()
		for i, m := range middleboxes {
			found[i] = each[m]()
		}
		s.addStops(r, found)
		for i, at := range found {
			shared := &s.share.Stops[i]
			shared.Relayers, shared.Passed = s.useAll(at.relayers), s.useAll(at.detours.passing(at.at))
			for _, aside := range at.detours.setAside {
				if aside.Callee() != at.at {
					shared.SetAside = append(shared.SetAside, s.use(aside.Callee()))
				}
			}
		}
		s.addHandoversTo(r, slices.DeleteFunc(found, func(at *stops) bool { return s.place(&p, at.at).Region == s.regions.Name }))
		s.dropUnfollowed(r, func() { done(r) })
	})
}

// dropUnfollowed drops the handovers of the region's own proxies that no edge was followed past to a namesake. Each costs its askers a round.
func (s *sharer) dropUnfollowed(r *reading, done func()) {
	byHops := func(h SharedHandover) bool { return !h.Routed && s.place(&r.plan, h.From).Region == s.regions.Name }
	var proxies ends
	for _, h := range s.share.Handovers {
		if byHops(h) {
			proxies.callees = append(proxies.callees, h.From)
		}
	}
	if len(proxies.callees) == 0 {
		done()
		return
	}
	p := r.between(proxies)
	p.question.CountsOnly = true
	s.readMore(r, []plan{p}, func(through *reading) {
		followed := slices.Collect(maps.Keys(carriersOf(through.edges(nil)).pairs))
		s.share.Handovers = slices.DeleteFunc(s.share.Handovers, func(h SharedHandover) bool {
			return byHops(h) && !slices.ContainsFunc(followed, func(relay shard.Pair) bool {
				return relay.Caller() == h.From && relay.Callee() != h.To && s.place(&r.plan, relay.Callee()).Service == s.place(&r.plan, h.To).Service
			})
		})
		done()
	})
}
