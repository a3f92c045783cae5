package finality

import (
	"flag"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/node"
	"github.com/leasemap/leasemap/internal/query"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

var firstEstate = flag.Uint64("first-estate", 0, "the seed of the first of those fleets")

var estates = flag.Uint64("estates", 2, "how many fleets with silent lease sources to play")

// harm kills, empties or cuts off one node, and returns what mends that.
func (e *estate) harm() (mend func()) {
	i := e.rng.IntN(len(e.hosts))
	host := e.hosts[i]
	switch e.rng.IntN(3) {
	case 0:
		e.Partition([]string{host.Addr}, slices.Delete(slices.Clone(names), i, i+1))
		return e.Heal
	case 1:
		host.Kill()
		host.SetDisk(sim.NewDisk())
	default:
		host.Crash()
	}
	return func() { e.nodes[i], e.endpoints[i] = e.bootOne(host) }
}

func (e *estate) isHealthy() bool {
	return !slices.ContainsFunc(e.nodes, func(n *node.Node) bool { return n.View() == nil || len(n.Host().Health()) > 0 })
}

func TestSilentLeaseSourcesLeaveNoWrongEdge(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := *firstEstate; seed < *firstEstate+*estates; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			c := start(t)
			e, doubted := newEstate(c, seed, c.Now(), 10*time.Second), 0
			var mend func()
			for step := range 150 {
				e.play([]time.Duration{time.Minute, time.Hour}[seed%2])
				if s := e.sources[e.rng.IntN(len(e.sources))]; (step == 3 || step > 3 && e.rng.IntN(25) == 0) && s != e.sources[3] {
					s.silentUntil = e.now.Add(time.Duration(4+e.rng.IntN(10)) * time.Minute)
				}
				switch chance := e.rng.IntN(100); {
				case mend != nil && chance < 40:
					mend()
					mend = nil
				case mend != nil || !e.isHealthy():
				case chance < 6 && seed%4 > 0:
					mend = e.harm()
				case chance == 6:
					e.retire()
				case chance == 7 && e.newest().Doubts != nil:
					e.moveHouse()
				}
				if e.ask(e.now.Add(-time.Duration(1+e.rng.IntN(20))*time.Minute), e.now); e.newest().Doubts != nil {
					doubted++
				}
			}
			if mend != nil {
				mend()
			}
			if e.audit(60); doubted == 0 {
				t.Error("no source was ever passed over")
			}
		})
	}
}

func TestOtherCallersAreConfirmedWhileASourceIsSilent(t *testing.T) {
	c := start(t)
	e := newEstate(c, 1, c.Now(), 10*time.Second)
	e.play(time.Hour)
	e.sources[2].silentUntil = e.now.Add(time.Hour)
	for range 60 {
		e.play(time.Hour)
	}
	a := e.ask(e.now.Add(-5*time.Minute), e.now.Add(-time.Minute))
	if want := (api.Awaited{Source: "east-2", Since: e.sources[2].stated.UTC(), PassedOver: true}); !slices.Equal(a.Awaited, []api.Awaited{want}) {
		t.Errorf("the awaited are %+v", a.Awaited)
	}
	if confirmed := a.Total - a.Unconfirmed; confirmed < a.Total/3 || a.Unconfirmed == 0 || a.Windows[0].State != api.Open {
		t.Errorf("%d of %d edges are confirmed, and the first window is %s", confirmed, a.Total, a.Windows[0].State)
	}
	for address, settled := range map[string]bool{"10.1.0.1": true, "10.2.0.1": false} {
		if who, refusal := e.engine(e.nodes[0]).Whois(query.Address{IP: netip.MustParseAddr(address)}, e.now.Add(-time.Minute)); refusal != nil || who.Settled != settled {
			t.Errorf("whois %s: %+v, %v", address, who, refusal)
		}
	}
	e.audit(20)
}

func TestADayOfSilenceEndsExactWithFlatMemory(t *testing.T) {
	slowtest.SkipIfShort(t)
	const step, steps = 2 * time.Minute, int(24 * time.Hour / (2 * time.Minute))
	c := start(t)
	e := newEstate(c, 1, c.Now().Add(-36*time.Hour).Truncate(time.Hour), step)
	e.play(step)
	e.plots = slices.DeleteFunc(e.plots, func(p *plot) bool { return p.source == e.sources[0] && !p.source.block.Contains(p.address) }) // It shares none.
	e.sources[0].silentUntil = e.now.Add(27 * time.Hour)
	var most [4]int // Lease events in memory, in each quarter of the day.
	for i := range steps - 1 {
		e.play(step)
		// A replay would outrun the cluster's waits, which are in real time.
		c.RunUntil(6*time.Minute, func() bool { return e.newest().FinalBefore.UTC().After(e.now.Add(-30*time.Minute)) || i < 15 })
		_, events, _ := e.nodes[0].Leases().Size()
		most[4*i/steps] = max(most[4*i/steps], events)
		if i%30 == 0 {
			e.ask(e.now.Add(-2*time.Hour), e.now)
		}
	}
	if t.Logf("events in memory: %v of %d", most, len(e.told)); most[3] > most[0]*11/10 || e.newest().Doubts == nil {
		t.Errorf("the lease events in memory grew from %d to %d, with the doubts %+v", most[0], most[3], e.newest().Doubts.Sources())
	}
	// After a restore it has every address, so nothing more is archived until it returns.
	e.moveHouse()
	for range int(3*time.Hour/step) - 1 {
		e.play(step)
	}
	e.audit(60)
}

type call struct {
	from, to *plot
	failed   bool
}

// playCalls is a step in which no address changes hands.
func (e *estate) playCalls(calls ...call) {
	e.now = e.now.Add(e.step)
	e.wait(max(100*time.Millisecond, e.now.Sub(e.Now())))
	var flows []api.Flow
	for _, c := range calls {
		flows = append(flows, api.Flow{Time: e.instant(), Src: netip.AddrPortFrom(c.from.address, 40000), Dst: netip.AddrPortFrom(c.to.address, 443), Failed: c.failed})
	}
	for _, s := range e.sources {
		if e.isLive(s) {
			e.report(s, e.now)
		}
	}
	e.sendFlows(flows, e.now)
}

func TestALastKnownCallerIsHitByAFailureBehindItsProxy(t *testing.T) {
	c := start(t)
	e := newEstate(c, 1, c.Now().Add(-2*time.Hour), time.Minute)
	proxy, backend, caller := e.plots[0], e.plots[6], e.plots[11]
	for minute := range 100 {
		if minute == 10 {
			caller.source.silentUntil = e.now.Add(2 * time.Hour)
		}
		e.playCalls(slices.Repeat([]call{{caller, proxy, false}, {proxy, backend, minute >= 95}}, 20)...)
	}
	e.wait(20 * time.Second)
	a := e.ask(e.now.Add(-5*time.Minute), e.now)
	if len(a.Edges) != 1 || !a.Edges[0].LastKnown || len(a.Failing) != 1 || !slices.Equal(a.Failing[0].Behind, []string{caller.tenant}) {
		t.Errorf("the edges are %+v, and failing are %+v", a.Edges, a.Failing)
	}
}

func TestErrorsWithNoBackendAreConfirmedUnlessTheyAreParked(t *testing.T) {
	c := start(t)
	e := newEstate(c, 1, c.Now().Add(-time.Hour), time.Minute)
	proxy, backend, usual, fresh, parked := e.plots[0], e.plots[6], e.plots[15], e.plots[16], e.plots[11]
	at := func(p *plot) netip.AddrPort { return netip.AddrPortFrom(p.address, 443) }
	for minute := range 20 {
		if e.playCalls(); minute == 5 {
			parked.source.silentUntil = e.now.Add(time.Hour)
		}
		requests := []api.Request{{Time: e.now, Src: at(usual), Dst: at(proxy), Backend: at(backend), Status: 200}}
		if minute >= 15 {
			requests = []api.Request{{Time: e.now, Src: at(fresh), Dst: at(proxy), Status: 503}, {Time: e.now, Src: at(parked), Dst: at(proxy), Status: 503}}
		}
		e.sendBatch(api.FlowRequest{Requests: slices.Repeat(requests, 20)})
	}
	e.wait(20 * time.Second)
	confirmed := map[string]bool{}
	for _, row := range e.ask(e.now.Add(-4*time.Minute), e.now).Failing {
		confirmed[row.Caller] = row.Confirmed
	}
	if got, listed := confirmed[parked.tenant]; got || !listed || !confirmed[fresh.tenant] {
		t.Errorf("the failing callers, and whether they are confirmed, are %v", confirmed)
	}
}

// The range that had a backend's address at its last answer had ended by then, so the address has had one owner since.
func TestARequestIsParkedIfOnlyItsBackendsLastAnswerIsInDoubt(t *testing.T) {
	c := start(t)
	e := newEstate(c, 1, c.Now().Add(-time.Hour), time.Minute)
	proxy, client, file := e.plots[5], e.plots[15], e.sources[4]
	backend := &plot{address: netip.MustParseAddr("10.8.0.7"), source: e.sources[0]}
	at := func(p *plot) netip.AddrPort { return netip.AddrPortFrom(p.address, 443) }
	for minute := range 30 {
		switch e.playCalls(); minute {
		case 2:
			file.silentUntil = e.now.Add(time.Hour)
			file.events = append(file.events, api.Event{Kind: api.Release, Time: e.now.Add(time.Second), Prefix: everything, Workload: "office"})
		case 8:
			e.plots = append(e.plots, backend)
			e.let(backend, e.now)
		case 24:
			e.sendBatch(api.FlowRequest{Requests: []api.Request{{Time: e.now, Src: at(client), Dst: at(proxy), Backend: at(backend), Status: 502, SilentSeconds: 20 * 60}}})
		}
	}
	end := e.now.Add(-time.Minute)
	e.wait(time.Minute)
	file.silentUntil = time.Time{}
	for range 20 {
		e.playCalls()
		e.wait(5 * time.Second)
	}
	if a := e.ask(e.began, end); !a.IsFinal() || len(a.Edges) != 1 || a.Edges[0].Callee != backend.tenant {
		t.Errorf("the answer is final before %v, and has %+v", a.FinalBefore, a.Edges)
	}
}

func TestWhatWasReadOfADraftIsNotTakenForFinal(t *testing.T) {
	c := start(t)
	e := newEstate(c, 1, c.Now(), 2*time.Second)
	proxy, usual, parked, caller := e.plots[0], e.plots[6], e.plots[11], e.plots[16]
	step := func(calls ...call) *api.EdgesAnswer {
		e.playCalls(calls...)
		return e.ask(e.began, e.began.Add(2*time.Minute))
	}
	step()
	parked.source.silentUntil = e.now.Add(6 * time.Minute)
	a := step()
	for range 30 {
		step(call{caller, proxy, true}, call{proxy, usual, false}, call{proxy, parked, false})
	}
	for !a.IsFinal() && e.now.Before(e.began.Add(10*time.Minute)) {
		a = step()
	}
	var backends []string
	for _, relay := range a.Relays {
		if relay.Confirmed && relay.ParkedFlows == 0 {
			backends = append(backends, relay.Callee)
		}
	}
	if slices.Sort(backends); len(a.Failing) != 1 || a.Failing[0].Callee != "lb" || !slices.Equal(backends, []string{parked.tenant, usual.tenant}) {
		t.Errorf("final %v, the relays are %+v, and failing are %+v", a.IsFinal(), a.Relays, a.Failing)
	}
}

func TestReturnedFlowsAreSealedWithTheMinuteThatEndsTheDrafts(t *testing.T) {
	for lead := time.Duration(0); lead < time.Second; lead += 200 * time.Millisecond {
		c := start(t)
		e := newEstate(c, 1, c.Now().Add(-time.Hour).Truncate(time.Minute), 30*time.Second)
		silent := e.sources[2]
		e.playCalls()
		silent.silentUntil = e.now.Add(time.Hour)
		for range 21 { // Minutes with no flows have no drafts.
			e.playCalls()
		}
		var calls []call
		for _, callee := range e.plots[15:] {
			for _, caller := range e.plots[11:] {
				calls = append(calls, call{caller, callee, false})
			}
		}
		e.playCalls(calls...) // Half of their minute closes.
		e.wait(20*time.Second + lead)
		silent.silentUntil, e.step = time.Time{}, 3*time.Minute
		e.playCalls()
		e.wait(20 * time.Second)
		if a := e.ask(e.began, e.now.Add(-time.Minute)); !a.IsFinal() || len(a.Edges) != len(calls) {
			t.Errorf("after %v: final %v, with %d of %d edges", lead, a.IsFinal(), len(a.Edges), len(calls))
		}
	}
}
