package outage_test

import (
	"bytes"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/outage"
	"github.com/leasemap/leasemap/internal/outage/outagetest"
)

var fleetServices = flag.Int("fleet-services", 62, "how many services the healthy fleet has")

func TestAStepChangesNoEarlierStateAndAStoredOneGoesOnAlike(t *testing.T) {
	for seed := range uint64(outagetest.Plots) {
		service := outagetest.New(seed).Services[0]
		var state, stored outage.State
		var packer outage.Packer
		for i := range service.Final {
			before := codec.Append(nil, state)
			next, ended := outage.Step(state, &service.Final[i])
			after := codec.Append(nil, next)
			outage.Step(state, &service.Open[i])
			if !bytes.Equal(before, codec.Append(nil, state)) || !bytes.Equal(after, codec.Append(nil, next)) {
				t.Fatalf("seed %d: window %d changed a state", seed, i)
			}
			if stored = (outage.State{}); codec.Decode(before, &stored) != nil {
				t.Fatalf("seed %d: the state before window %d does not decode", seed, i)
			}
			again, endedAgain := outage.Step(stored, &service.Final[i])
			if !bytes.Equal(after, codec.Append(nil, again)) || !reflect.DeepEqual(ended, endedAgain) {
				t.Fatalf("seed %d: window %d went otherwise from a stored state", seed, i)
			}
			var rest outage.Packed
			if err := codec.Decode(codec.Append(nil, packer.Pack(&state)), &rest); err != nil {
				t.Fatalf("seed %d: the packed state before window %d gives %v", seed, i, err)
			}
			again, endedAgain = outage.Step(packer.Unpack(&rest), &service.Final[i])
			if !bytes.Equal(packer.Pack(&next).Data, packer.Pack(&again).Data) ||
				!reflect.DeepEqual(ended, endedAgain) || !reflect.DeepEqual(next.Ongoing(), again.Ongoing()) {
				t.Fatalf("seed %d: window %d went otherwise from a packed state", seed, i)
			}
			state = next
		}
	}
}

// A state in which an outage has just opened keeps its relays as they are, and they were stepped in the packer's arena.
func TestAPackedStateOutlastsThePackersNextUse(t *testing.T) {
	var packer outage.Packer
	relayed := func(client string, calls, bad int64) (rest outage.Packed) {
		for at := range hop.Window(10) {
			relay := row("gateway", calls, bad*int64(at/9))
			relay.Relay, relay.Port, relay.Behind = true, 80, []outage.Entry{{Path: outage.Path{Caller: client, Via: "gateway"}, Calls: calls}}
			w := outage.Window{At: 1 + at, Finality: outage.Final, OpenPorts: []uint16{80}, Flows: outage.Signal{Rows: []outage.Row{relay}}}
			next, _ := outage.Step(packer.Unpack(&rest), &w)
			rest = packer.Pack(&next)
		}
		return rest
	}
	failing := relayed("web", 100, 90)
	was := codec.Append(nil, failing)
	if relayed("batch", 50, 0); failing.Live == nil || len(failing.Live.Relays) != 1 || !bytes.Equal(was, codec.Append(nil, failing)) {
		t.Errorf("the state has changed, or keeps no relay: %+v", failing.Live)
	}
}

// A scene is one service, told window by window.
type scene struct {
	state outage.State
	now   hop.Window
	ended []outage.Outage
}

func row(caller string, calls, bad int64) outage.Row {
	return outage.Row{Path: outage.Path{Caller: caller}, Count: outage.Count{Calls: calls, Bad: bad}}
}

func (s *scene) repeat(n int, w outage.Window) *scene {
	for range n {
		s.now++
		w.At, w.Finality = s.now, outage.Final
		var ended []outage.Outage
		s.state, ended = outage.Step(s.state, &w)
		s.ended = append(s.ended, ended...)
	}
	return s
}

func (s *scene) flows(n int, rows ...outage.Row) *scene {
	return s.repeat(n, outage.Window{Flows: outage.Signal{Rows: rows}})
}

func (s *scene) ranked(service string) (all []outage.Ranked) {
	for _, o := range s.state.Ongoing() {
		all = append(all, outage.Ranked{Record: outage.Record{Outage: o, Service: service}})
	}
	return all
}

// paging returns the services that page, if the failures of some callers are expected.
func paging(all []outage.Ranked, expected ...string) (services []string) {
	outage.Rank(all, func(_ string, v outage.Victim) bool { return slices.Contains(expected, v.Caller) })
	for _, o := range all {
		if o.Pages() {
			services = append(services, o.Service)
		}
	}
	return services
}

// down returns a scene in which a caller's calls fail from window 11 to 20.
func down(caller string) *scene {
	return new(scene).flows(10, row(caller, 100, 0)).flows(10, row(caller, 100, 100))
}

func TestOnlyGoodCallsShowARecovery(t *testing.T) {
	s := down("web").repeat(1000, outage.Window{Watch: outage.Watch{Blind: true}})
	if all := s.ranked("db"); len(paging(all)) != 1 || all[0].UnwatchedSince != 21 {
		t.Fatalf("with no probes, the outages are %+v", all)
	}
	if s.flows(359); len(paging(s.ranked("db"))) != 1 {
		t.Fatal("it stopped paging within an hour with no calls")
	}
	for name, s := range map[string]*scene{
		"an idle hour": s.flows(1), "ended sources": down("web").repeat(1, outage.Window{Watch: outage.Watch{Blind: true, Ended: true}}),
	} {
		if len(s.ended) != 1 || s.ended[0].Ending != outage.NotSeenToRecover || s.ended[0].Since != 11 || s.ended[0].Until != 21 || s.ended[0].Bad != 1000 {
			t.Errorf("after %s, the ended outages are %+v", name, s.ended)
		}
	}
}

func TestAStrayAfterAnOutageReopensNothing(t *testing.T) {
	s := down("web").flows(6, row("web", 10, 0)).flows(1, row("web", 9, 1))
	if len(s.ended) != 1 || s.ended[0].Until != 21 || len(s.state.Ongoing()) > 0 {
		t.Fatalf("%+v ended, and %+v goes on", s.ended, s.state.Ongoing())
	}
}

func TestAnExpectedFailureNeitherPagesNorDilutesAnother(t *testing.T) {
	s := new(scene).flows(20, row("bot", 10_000, 10_000), row("web", 100, 0))
	if len(paging(s.ranked("db"))) != 1 || len(paging(s.ranked("db"), "bot")) != 0 {
		t.Fatal("the bot must page only until it is expected")
	}
	if s.flows(3, row("bot", 10_000, 10_000), row("web", 100, 100)); len(paging(s.ranked("db"), "bot")) != 1 {
		t.Fatalf("the only real caller's outage does not page: %+v", s.ranked("db"))
	}
}

func TestAPortThatOpensEndsItsOutage(t *testing.T) {
	refused := row("web", 100, 100)
	refused.Port = 8443
	s := new(scene).flows(10, refused)
	if all := s.ranked("db"); len(all) != 1 || all[0].Kind != outage.ClosedPort || len(paging(all)) > 0 {
		t.Fatalf("the outages are %+v", all)
	}
	s.repeat(1, outage.Window{OpenPorts: []uint16{8443}, Flows: outage.Signal{Rows: []outage.Row{row("web", 100, 0)}}})
	if len(s.ended) != 1 || s.ended[0].Until != 11 || len(paging(s.flows(2, refused).ranked("db"))) != 1 {
		t.Fatalf("%+v ended, and %+v goes on", s.ended, s.state.Ongoing())
	}
}

func TestAnOutageAtClosedPortsLastsAsLongAsItsVictims(t *testing.T) {
	at := func(port uint16) outage.Row {
		r := row("scraper", 20, 20)
		r.Port = port
		return r
	}
	s := new(scene)
	for port := range uint16(100) { // It has more ports than a victim names.
		s.flows(1, at(1+port))
	}
	var open []uint16
	for port := range uint16(100) {
		open = append(open, 1+port)
	}
	s.repeat(1, outage.Window{OpenPorts: open, Flows: outage.Signal{Rows: []outage.Row{at(200)}}})
	for _, o := range s.ended {
		if v := o.Victims[0]; v.Until > o.Until || v.Bad > o.Bad {
			t.Errorf("%+v", o)
		}
	}
	if len(s.ended) == 0 {
		t.Errorf("%+v goes on", s.state.Ongoing())
	}
}

func TestAGhostIsBehindNoRelay(t *testing.T) {
	relay := func(bad int64, callers ...string) outage.Window {
		r := row("gateway", 100, bad)
		r.Relay = true
		for _, caller := range callers {
			r.Behind = append(r.Behind, outage.Entry{Path: outage.Path{Caller: caller, Via: "gateway"}, Calls: 50})
		}
		return outage.Window{Flows: outage.Signal{Rows: []outage.Row{r}}}
	}
	s, open := new(scene).repeat(5, relay(0, "web")), relay(100, "ghost", "web")
	open.At, open.Finality = s.now+1, outage.Open
	state, _ := outage.Step(s.state, &open)
	var victims []string
	for _, v := range state.Ongoing()[0].Victims {
		victims = append(victims, v.Caller)
	}
	if !slices.Equal(victims, []string{"gateway", "web"}) {
		t.Errorf("the victims are %v", victims)
	}
}

func TestCallsToReleasedAddressesCountOnlyForKnownCallersThatNoLongerGetThrough(t *testing.T) {
	released := func(caller string) outage.Signal {
		r := row(caller, 100, 100)
		r.Released = true
		return outage.Signal{Rows: []outage.Row{r}}
	}
	for i, c := range []struct {
		w    outage.Window
		want int
	}{
		{outage.Window{Flows: released("web"), NoAddress: true}, 1},
		{outage.Window{Flows: released("web")}, 1},
		{outage.Window{Flows: outage.Signal{Rows: append(released("web").Rows, row("web", 1, 0))}}, 0},
		{outage.Window{Flows: released("stranger"), NoAddress: true}, 0},
	} {
		if got := new(scene).flows(10, row("web", 100, 0)).repeat(5, c.w).state.Ongoing(); len(got) != c.want || c.want > 0 && !got[0].Released {
			t.Errorf("case %d has %+v", i, got)
		}
	}
}

func TestAllOfACycleAreRootsUnlessAFailureBeyondItExplainsIt(t *testing.T) {
	cycle := slices.Concat(down("b").ranked("a"), down("a").ranked("b"))
	if got := paging(cycle); !slices.Equal(got, []string{"a", "b"}) {
		t.Errorf("the cycle pages for %v", got)
	}
	if got := paging(append(cycle, down("b").ranked("db")...)); !slices.Equal(got, []string{"db"}) {
		t.Errorf("with its database down, it pages for %v", got)
	}
}

func TestNoOutageExplainsThatOfManyPrograms(t *testing.T) {
	all := slices.Concat(down("web").ranked("internet"), down("internet").ranked("db"))
	if all[0].Many = true; len(paging(all)) != 2 {
		t.Errorf("it pages for %v", paging(all))
	}
}

// healthy returns a window of a service with 33 callers at 2% failures. Their rates fall from the busiest's, and are the same for any source.
func healthy(random *rand.Rand, at hop.Window, busiest float64) outage.Window {
	w := outage.Window{At: at, Finality: outage.Final}
	for i, name := range fleetCallers {
		var c outage.Count
		mean := busiest / math.Pow(float64(i+1), 1.5)
		for t := random.ExpFloat64(); t < mean; t += random.ExpFloat64() {
			if c.Calls++; random.Float64() < 0.02 {
				c.Bad++
			}
		}
		if c.Calls > 0 {
			w.Flows.Rows = append(w.Flows.Rows, row(name, c.Calls, c.Bad))
		}
	}
	return w
}

var fleetCallers = func() (names []string) {
	for i := range 33 {
		names = append(names, fmt.Sprintf("caller-%02d", i))
	}
	return names
}()

// callsOf gives the services from 0.3 to 300 calls a window from their busiest caller.
func callsOf(service int) float64 { return 0.3 * math.Pow(10, float64(service%31)/10) }

func TestAHealthyFleetsHourHasNoOutage(t *testing.T) {
	for service := range *fleetServices {
		random, s := rand.New(rand.NewPCG(uint64(service), 1)), new(scene)
		for at := range hop.Window(360) {
			if s.repeat(1, healthy(random, at, callsOf(service))); len(s.state.Ongoing()) > 0 {
				t.Errorf("service %d has %+v, and pages for %v", service, s.state.Ongoing(), paging(s.ranked("it")))
				break
			}
		}
	}
}

// BenchmarkStep takes 31 healthy services of 33 paths each through one window.
func BenchmarkStep(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	states, next := make([]outage.State, 31), make([]outage.Window, 31)
	for i := range states {
		for at := range hop.Window(360) {
			w := healthy(random, at+1, callsOf(i))
			states[i], _ = outage.Step(states[i], &w)
		}
		next[i] = healthy(random, 361, callsOf(i))
	}
	b.ReportAllocs()
	for b.Loop() {
		for i := range states {
			outage.Step(states[i], &next[i])
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(states)*len(fleetCallers)), "ns/path")
}

// Older releases kept no ports, so their history shows only that calls succeeded at some port.
func TestNoPortIsCalledClosedForWantOfOlderHistory(t *testing.T) {
	web := outage.Path{Caller: "web"}
	good, bad := outage.Count{Calls: 10}, outage.Count{Calls: 10, Bad: 10}
	for name, c := range map[string]struct {
		last      outage.Count
		openPorts []uint16
		kind      outage.Kind
	}{
		"it fails through the upgrade, beside a port that answers": {bad, []uint16{9100}, outage.FailedFlows},
		"it fails before any call has succeeded since":             {good, nil, outage.FailedFlows},
		"it gets through at another port":                          {good, []uint16{9100}, outage.ClosedPort},
	} {
		var state outage.State
		for at := hop.Window(1); at < 500; at++ {
			w := outage.Window{At: at, Finality: outage.Final, Flows: outage.Signal{Rows: []outage.Row{{Path: web, Count: good}}}}
			if row := &w.Flows.Rows[0]; at >= 40 {
				if row.Count, row.Port, w.OpenPorts = bad, 80, c.openPorts; c.kind == outage.ClosedPort {
					w.Flows.Rows = append(w.Flows.Rows, outage.Row{Path: web, Count: good})
				}
			} else if at >= 30 {
				row.Count = c.last
			}
			state, _ = outage.Step(state, &w)
			if got := state.Ongoing(); at > 42 && (len(got) != 1 || got[0].Kind != c.kind) {
				t.Errorf("%s: window %d has %+v", name, at, got)
				break
			}
		}
	}
}

func TestAnOutageSaysSoIfItsCountsHaveAnyCallToAReleasedAddress(t *testing.T) {
	stray := row("web", 1, 1)
	stray.Released = true
	s := new(scene).flows(10, row("cart", 100, 0), row("web", 1000, 0)).flows(5, row("cart", 100, 100), row("web", 1000, 0))
	s.repeat(1, outage.Window{NoAddress: true, Flows: outage.Signal{Rows: []outage.Row{row("cart", 100, 100), row("web", 1000, 0), stray}}})
	if got := s.state.Ongoing(); len(got) != 1 || got[0].Bad != 601 || !got[0].Released {
		t.Errorf("%+v", got)
	}
}

func TestAnOutageHasTheWindowsThatShowedItsStartAndItsEnd(t *testing.T) {
	s := new(scene).flows(20, row("web", 100, 0)).flows(1, row("web", 100, 100)).flows(5, row("web", 100, 0))
	if len(s.ended) != 1 || s.ended[0].Found != 21 || s.ended[0].Closed != 25 {
		t.Fatalf("got %+v, want one that window 21 showed and the windows before 25 closed", s.ended)
	}
}

func TestAServedRelayHasBehindItOnlyTheClientsWithLoggedErrors(t *testing.T) {
	window := func(bad, errors int64) outage.Window {
		relay, w := row("lb", 100, bad), outage.Window{}
		for i, client := range []string{"cart", "web"} {
			logged := row(client, 200, errors*int64(i))
			logged.Via, relay.Relay = "lb", true
			relay.Behind, w.Errors.Rows = append(relay.Behind, outage.Entry{Path: logged.Path, Calls: 25}), append(w.Errors.Rows, logged)
		}
		w.Flows.Rows = []outage.Row{relay}
		return w
	}
	all := new(scene).repeat(10, window(0, 0)).repeat(5, window(50, 1)).repeat(1, window(50, 13)).ranked("db")
	if len(all) != 1 || len(all[0].Victims) != 2 || all[0].Victims[1].Caller != "web" || len(paging(all)) > 0 {
		t.Errorf("%+v", all)
	}
}

// Each pair of histories has the same calls, as journal/outage-limits.md shows.
func TestAPageNamesEveryServiceWhoseFaultWouldGiveTheSameCalls(t *testing.T) {
	cutOff := func() []outage.Ranked {
		sends := func(bad int64) outage.Window {
			return outage.Window{Flows: outage.Signal{Rows: []outage.Row{row("web", 100, bad)}}, Sends: true, Reaches: bad == 0}
		}
		return new(scene).repeat(10, sends(0)).repeat(10, sends(100)).ranked("pay")
	}
	scraped := func(service string) []outage.Ranked {
		return new(scene).flows(10, row("pay", 100, 0), row("scraper", 10, 0)).flows(10, row("pay", 100, 100), row("scraper", 10, 0)).ranked(service)
	}
	closed := row("pay", 100, 100)
	closed.Port = 5432
	logged := row("web", 100, 100)
	logged.Via = "ingress\nbox"
	for name, c := range map[string]struct {
		all  []outage.Ranked
		want map[string][]string
	}{
		"pay is cut off, or dies with db":                {slices.Concat(cutOff(), down("pay").ranked("db")), map[string][]string{"db": {"pay"}}},
		"or with two callees, whose exporters answer":    {slices.Concat(cutOff(), scraped("db"), scraped("cache")), map[string][]string{"pay": {"db", "cache"}}},
		"db has never answered, and pay may not need it": {slices.Concat(down("web").ranked("pay"), new(scene).flows(10).flows(10, closed).ranked("db")), map[string][]string{"pay": {"db"}}},
		"pay reaches others":                             {slices.Concat(down("web").ranked("pay"), down("pay").ranked("db")), map[string][]string{"db": nil}},
		"db makes the errors, or a box before it": {
			new(scene).repeat(5, outage.Window{Errors: outage.Signal{Rows: []outage.Row{logged}}}).ranked("db"), map[string][]string{"db": {"box"}},
		},
	} {
		got := map[string][]string{}
		paging(c.all)
		for _, o := range c.all {
			if o.Pages() {
				got[o.Service] = o.OrRoot
			}
		}
		if !reflect.DeepEqual(got, c.want) {
			t.Errorf("%s: the pages are %v", name, got)
		}
	}
}

// The recomputation of outages does not know which sources were missing, and must find the same ones.
func TestAMissingSourceMovesNoEndOfAnOutageThatItDidNotHide(t *testing.T) {
	at := func(caller string, port uint16, calls, bad int64) outage.Row {
		r := row(caller, calls, bad)
		r.Port = port
		return r
	}
	var ends [2][]hop.Window
	for missing := range ends {
		s := new(scene)
		play := func(n int, ports []uint16, rows ...outage.Row) {
			for range n {
				w := outage.Window{Flows: outage.Signal{Rows: append(rows, at("web", 0, 300, 0))}, OpenPorts: ports}
				w.Missing = []hop.Window{s.now + 1}[:missing]
				s.repeat(1, w)
			}
		}
		play(10, []uint16{80, 81}, at("cron", 0, 40, 0))
		for range 3 {
			play(1, []uint16{80, 81}, at("cron", 0, 25, 0), at("cron", 80, 15, 15))
			play(3, []uint16{81})
		}
		play(1, []uint16{80, 81}, at("cron", 0, 25, 0), at("cron", 81, 8, 8))
		play(10, []uint16{81}, at("cron", 0, 40, 0))
		for _, o := range s.ended {
			ends[missing] = append(ends[missing], o.Until)
		}
	}
	if len(ends[0]) != 1 || !slices.Equal(ends[0], ends[1]) {
		t.Errorf("outages end at %v, and at %v while a source is missing", ends[0], ends[1])
	}
}
