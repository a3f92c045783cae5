package query

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/outage"
)

// The region that counts a middlebox's relays need not count the calls into it. So every region is asked who was behind the relays
// of the merged records. Invariant: it reads the relay's own time and every caller, so no range or filter changes a victim.

// A BrokenRelay is one that went wrong in the windows [Since, Until). Until is zero while it goes on.
type BrokenRelay struct {
	_ struct{} `cbor:",toarray"`
	// Box relays to the service To, and the region CountedBy has its record.
	Box           Place
	To, CountedBy string
	// Onward has the stops that its port leads to beyond To, if they are known, with a newline before each.
	Onward       string
	Port         uint16
	Since, Until hop.Window
}

// SharedBehind has the callers that a region has counted into a broken relay. Coarse means that it has counted whole hours.
type SharedBehind struct {
	Victims []outage.Victim `cbor:",omitempty"`
	Coarse  bool            `cbor:",omitempty"`
}

// farVictims has all regions' replies, by what was asked.
type farVictims map[BrokenRelay]SharedBehind

// brokenRelay returns the relay of a victim that may have callers behind it.
func brokenRelay(o *outage.Ranked, v *outage.Victim) (relay BrokenRelay, is bool) {
	relay = BrokenRelay{Box: Place{v.Region, v.Caller}, To: o.Service, CountedBy: o.CountedBy, Port: v.RelayPort, Since: v.Since, Until: v.Until}
	if onward := o.Onward[v.RelayPort]; len(onward) > 1 {
		relay.Onward = "\n" + strings.Join(onward[1:], "\n")
	}
	return relay, v.Relay && v.Via == "" && !v.Served && (o.Kind == outage.FailedFlows || o.Kind == outage.ClosedPort || o.Kind == outage.Unrelayed)
}

// readFarVictims gives a reading's records their victims of all regions.
func (e *Engine) readFarVictims(r *reading, done func(use func())) {
	found := farVictims{}
	e.askBehind(r, found, func(more *reading) {
		done(func() {
			r.include(more.asOf, more.missing)
			r.addFarVictims(found)
		})
	})
}

// askBehind adds to found what it lacks for a reading's records, in one round or none. It passes on that round's labels.
func (e *Engine) askBehind(r *reading, found farVictims, done func(*reading)) {
	var wanted []BrokenRelay
	for i := 0; r.merged != nil && i < len(r.outages); i++ {
		o := &r.outages[i]
		for n := 0; n < len(o.Victims) && len(r.merged.replies) > 1; n++ {
			relay, is := brokenRelay(o, &o.Victims[n])
			if _, has := found[relay]; is && !has {
				wanted, found[relay] = append(wanted, relay), SharedBehind{}
			}
		}
	}
	if len(wanted) == 0 {
		done(&reading{asOf: hop.Forever})
		return
	}
	p := r.plan
	req := &Request{Question: p.request().Question, Asked: p.asked, Now: p.now, Behind: wanted}
	e.askRegions(&p, req, func(replies []reply) {
		for _, reply := range replies {
			for i := 0; reply.share != nil && i < min(len(wanted), len(reply.share.Behind)); i++ {
				had, more := found[wanted[i]], reply.share.Behind[i]
				found[wanted[i]] = SharedBehind{append(had.Victims, more.Victims...), had.Coarse || more.Coarse}
			}
		}
		done(p.merge(replies))
	})
}

// addFarVictims adds those that the records lack. A region's judge has the ones that its own probes witnessed.
func (r *reading) addFarVictims(found farVictims) {
	if len(found) == 0 {
		return
	}
	r.outages = slices.Clone(r.outages)
	clients := relayClients{}
	for i := range r.outages {
		o := &r.outages[i]
		o.Victims = slices.Clip(o.Victims)
		for _, v := range o.Victims {
			relay, is := brokenRelay(o, &v)
			if !is {
				continue
			}
			known := clients.behind(o, &v)
			for _, far := range found[relay].Victims {
				if !slices.ContainsFunc(known, func(k *outage.Victim) bool {
					return k.Caller == far.Caller && k.Region == far.Region && k.Via == far.Via
				}) {
					r.miss(r.learnNames(namesOf(&far)))
					o.Victims, o.Coarse = append(o.Victims, far), o.Coarse || found[relay].Coarse
					clients.add(o, &far)
				}
			}
		}
	}
	r.names = r.names.Again()
}

// addBehind answers Request.Behind. One read finds the middleboxes that had callers here, and then each time is read once.
func (s *sharer) addBehind(p plan, done func(*reading)) {
	r, boxes, all := &reading{plan: p, asOf: p.view.Clock}, map[int]hop.ServiceID{}, windowInterval{hop.Forever.Window(), 0}
	timeOf := func(relay *BrokenRelay) windowInterval {
		return windowInterval{relay.Since, cmp.Or(relay.Until, p.now.Window()+1)}
	}
	for i := range s.req.Behind {
		relay := &s.req.Behind[i]
		if id, known := p.idOf(s.regions.StoredName(relay.Box.Region, relay.Box.Service)); known && relay.CountedBy != s.regions.Name && 0 <= relay.Since && relay.Since < timeOf(relay).to {
			boxes[i], all = id, windowInterval{min(all.from, relay.Since), min(max(all.to, timeOf(relay).to), lastTime.Window())}
		}
	}
	if s.share.Behind = make([]SharedBehind, len(s.req.Behind)); len(boxes) == 0 || all.from >= all.to {
		done(r)
		return
	}
	wide := p.between(ends{callees: slices.Collect(maps.Values(boxes))})
	wide.question.From, wide.question.To = shard.RetentionOf(p.view).Cover(all.from.Start(), all.to.Start())
	wide.question.Recent = 0
	wide.useNames(wide.names)
	s.readMore(r, []plan{wide}, func(seen *reading) {
		edges, byTime, times := seen.edges(nil), map[windowInterval][]int{}, []windowInterval{}
		for _, i := range slices.Sorted(maps.Keys(boxes)) {
			if relay := &s.req.Behind[i]; len(s.behind(seen, edges, boxes[i], relay)) > 0 {
				byTime[timeOf(relay)], times = append(byTime[timeOf(relay)], i), append(times, timeOf(relay))
			}
		}
		times = distinct(times)
		plans := make([]plan, len(times))
		for n, time := range times {
			var at ends
			for _, i := range byTime[time] {
				at.callees = append(at.callees, boxes[i])
			}
			plans[n] = wide.between(at).during(time)
		}
		s.readEach(r, plans, func(readings []*reading) {
			for n, own := range readings {
				edges := own.edges(nil)
				for _, i := range byTime[times[n]] {
					s.share.Behind[i] = SharedBehind{s.behind(own, edges, boxes[i], &s.req.Behind[i]), own.question.From < times[n].from || own.question.To > times[n].to}
				}
			}
			done(r)
		})
	})
}

// behind returns, as victims, the callers of some edges whose calls got into a middlebox and were to go on by a relay. A ghost is none.
func (s *sharer) behind(r *reading, edges []shard.Edge, box hop.ServiceID, relay *BrokenRelay) (victims []outage.Victim) {
	places := map[outage.Path]int{}
	for n := range edges {
		e := &edges[n]
		if !e.Confirmed && !e.LastKnown || e.Failed == e.Flows || !e.Via.Contains(box) || !overlaps(relay.Since, relay.Until, e.First, e.Last+1) {
			continue
		}
		var stops [2][]string // Up to the middlebox, and beyond it.
		side := 0
		for i := range e.Via.Len() {
			if stops[side] = append(stops[side], s.place(&r.plan, e.Via.At(i)).Service); e.Via.At(i) == box {
				side = 1
			}
		}
		end := s.place(&r.plan, e.Pair.Callee()).Service
		if len(stops[1]) == 0 && r.isVirtualIP(e.Pair.Callee()) && slices.ContainsFunc(r.table.Backends(e.Pair.Callee(), e.First.Start(), e.Last.End()),
			func(backend hop.ServiceID) bool { return s.place(&r.plan, backend).Service == relay.To }) {
			end = relay.To
		}
		onward, toRelay := strings.CutPrefix(strings.Join(append(stops[1], end), "\n")+"\n", relay.To+"\n")
		if onward = strings.TrimSuffix("\n"+onward, "\n"); !toRelay || !strings.HasPrefix(onward+"\n", relay.Onward+"\n") && !strings.HasPrefix(relay.Onward+"\n", onward+"\n") {
			continue
		}
		caller := s.place(&r.plan, e.Pair.Caller())
		path := outage.Path{Caller: caller.Service, Region: caller.Region, Via: strings.Join(stops[0], "\n"), RelayPort: relay.Port}
		if _, has := places[path]; !has {
			places[path], victims = len(victims), append(victims, outage.Victim{Path: path, Since: relay.Since, Until: relay.Until, Behind: true})
		}
		v := &victims[places[path]]
		v.Calls, v.Onward = v.Calls+e.Flows-e.Failed, v.Onward+onward
	}
	return victims
}
