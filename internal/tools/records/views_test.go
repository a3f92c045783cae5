package records

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/wire"
)

// A crossing is one call from client to server, as the caller's node and the callee's see it.
type crossing struct {
	dialled, arrivesFrom side
	extra                string
}

var crossings = map[string]crossing{
	"direct":         {dialled: server, arrivesFrom: client},
	"to a Service":   {clusterIP, client, `,"destination_service":{"name":"checkout"}`},
	"masqueraded":    {dialled: server, arrivesFrom: clientsMask},
	"to a node port": {dialled: side{"10.9.0.1:30080", ""}, arrivesFrom: clientsMask},
}

var clientsMask = side{"10.9.0.1:50000", ""}

func (c crossing) events(t *testing.T, at, skew time.Duration) []timedEvent {
	g := liveTraffic{Rand: rand.New(rand.NewPCG(1, 0))}
	g.view(at, 5*time.Millisecond, client, c.dialled, c.extra+`,"node_name":"a"`, "")
	g.view(at+skew, 5*time.Millisecond, c.arrivesFrom, server, `,"node_name":"b"`, "")
	events, _ := eventsOf(t, g.String())
	return delayed(events, "b", -skew)
}

func delayed(events []timedEvent, node string, by time.Duration) []timedEvent {
	for i, e := range events {
		if e.events.packets[0].reporter.Value() == node {
			events[i].arrives += int64(by)
		}
	}
	return events
}

// checkOneCall requires the true flow, or else a witness and a notice. Unsure stands for a notice that the follower gives,
// and behind is how far the slowest clock is.
func checkOneCall(t *testing.T, what string, events []timedEvent, behind time.Duration, unsure bool) (counts bool) {
	r := Reducer{Nodes: map[wire.Addr]string{wire.AddrFrom(netip.MustParseAddrPort(clientsMask.address).Addr()): "a"}}
	var all []wire.Flow
	began, noticed := events[0].Time/reportEvery*reportEvery-4*reportEvery, unsure
	for now := began; now < began+12*reportEvery; now += oneSecond {
		var fresh Events
		for i, e := range events {
			if e.arrives/oneSecond == now/oneSecond-1 && e.Time >= r.Closed {
				fresh.Add(&events[i].RelayMessage)
			}
		}
		if unsure {
			r.Unsure = now + maxSkew
		}
		complete := now - int64(behind)
		early, _ := r.Glance(&fresh, complete)
		flows, missed := r.Reduce(new(Events), complete, complete-12*oneSecond)
		all, noticed = slices.Concat(all, early, flows), noticed || missed.Lost > 0
	}
	flows := slices.DeleteFunc(slices.Clone(all), func(f wire.Flow) bool { return f.Witness })
	counts = len(flows) == 1 && flows[0].API().Src.String() == client.address && flows[0].API().Dst.String() == server.address
	if !counts && (len(flows) > 0 || len(all) == 0 || !noticed) {
		t.Errorf("%s: got %v; notice: %v", what, mapped(all, wire.Flow.API), noticed)
	}
	return counts
}

func TestACallCountsOnceAtMostAndAtItsOwnEndsWhateverTheNodesClocks(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range crossings {
		for _, at := range []time.Duration{60_100 * ms, 65_000 * ms, 69_900 * ms} {
			for _, skew := range []time.Duration{-25_000 * ms, -8000 * ms, -1500 * ms, -300 * ms, 0, 300 * ms, 1500 * ms, 3000 * ms, 25_000 * ms} {
				what := fmt.Sprintf("%s, at %v, with a skew of %v", name, at, skew)
				found := skew.Abs() > 10*time.Second // A smaller skew needs no help from the follower.
				if !checkOneCall(t, what, c.events(t, at, skew), max(-skew, 0), found) && (name != "to a node port" || skew.Abs() < time.Second) {
					t.Errorf("%s: it does not count", what)
				}
				if skew > time.Second { // The follower finds such a clock, and Relay may hold its events back until their time.
					checkOneCall(t, what+", held back", delayed(c.events(t, at, skew), "b", skew), 0, true)
				}
			}
		}
	}
}

func TestASkewTooSmallToProveCountsNoCallAtANode(t *testing.T) {
	outsider, apiServer := side{"198.51.100.1:50000", ""}, side{"10.9.0.3:6443", ""}
	for name, ends := range map[string][4]side{
		"masqueraded to another node": {client, apiServer, clientsMask, apiServer},
		"from an unlisted address":    {client, apiServer, {"10.9.1.1:50000", ""}, apiServer},
		"passed on by a node port":    {outsider, {"10.9.0.1:30080", ""}, outsider, server},
	} {
		for _, skew := range []time.Duration{-1900 * time.Millisecond, 1100 * time.Millisecond, 3 * time.Second} {
			g := liveTraffic{Rand: rand.New(rand.NewPCG(1, 0))}
			g.view(65*time.Second, 5*time.Millisecond, ends[0], ends[1], `,"node_name":"default/a"`, "")
			g.view(65*time.Second+skew, 5*time.Millisecond, ends[2], ends[3], `,"node_name":"default/b"`, "")
			events, _ := eventsOf(t, g.String())
			r := Reducer{Nodes: map[wire.Addr]string{wire.AddrFrom(netip.MustParseAddr("10.9.0.1")): "a"}}
			flows, missed := reduceAtOnce(&r, events)
			for _, f := range flows {
				if call := f.API(); !f.Witness && (call.Src.String() != ends[0].address || call.Dst.String() != ends[3].address) || missed.Lost == 0 {
					t.Errorf("%s, with a skew of %v: got %+v, and %d lost", name, skew, call, missed.Lost)
				}
			}
		}
	}
}

func reduceAtOnce(r *Reducer, events []timedEvent) ([]wire.Flow, Missed) {
	var fresh Events
	for i := range events {
		fresh.Add(&events[i].RelayMessage)
	}
	closed := events[0].Time + 60*oneSecond
	return r.Reduce(&fresh, closed, closed)
}

func TestACallNeverCountsAtANodeOrAServiceForWantOfALateView(t *testing.T) {
	for name, c := range crossings {
		for _, node := range []string{"a", "b"} {
			for _, delay := range []time.Duration{8 * time.Second, 20 * time.Second} {
				events := delayed(c.events(t, 65*time.Second, time.Millisecond), node, delay)
				if what := fmt.Sprintf("%s, with %s %v late", name, node, delay); !checkOneCall(t, what, events, 0, true) && delay < 12*time.Second {
					t.Errorf("%s: it does not count", what)
				}
			}
		}
	}
}

func TestAPacketOfAnOpenConnectionCountsOnceWhateverTheNodesClocks(t *testing.T) {
	const at, skew = 69500 * time.Millisecond, 900 * time.Millisecond
	var g liveTraffic
	events, _ := eventsOf(t, g.event(at, client, server, call+`,"node_name":"a"`, "ACK")+
		g.event(at+skew, client, server, call+`,"node_name":"b","trace_observation_point":"TO_ENDPOINT"`, "ACK"))
	checkOneCall(t, "a keepalive", delayed(events, "b", -skew), 0, false)
}

func TestCallsThatOnlyHappenToShareAPortAllCount(t *testing.T) {
	balancer, apiServer := side{"198.51.100.1:50000", ""}, side{"10.9.0.3:6443", ""}
	for name, ends := range map[string][4]side{
		"health checks of two nodes":  {balancer, {"10.9.0.1:31999", ""}, balancer, {"10.9.0.2:31999", ""}},
		"a health check and a call":   {balancer, {"10.9.0.1:31999", ""}, balancer, server},
		"two nodes call a third":      {clientsMask, apiServer, {"10.9.0.2:50000", ""}, apiServer},
		"a pod and another node call": {client, apiServer, {"10.9.0.2:50000", ""}, apiServer},
	} {
		g := liveTraffic{Rand: rand.New(rand.NewPCG(1, 0))}
		g.view(61*time.Second, 5*time.Millisecond, ends[0], ends[1], `,"node_name":"a"`, "")
		g.view(66*time.Second, 5*time.Millisecond, ends[2], ends[3], `,"node_name":"b"`, "")
		events, want := eventsOf(t, g.String())
		flows, missed := reduceAtOnce(new(Reducer), events)
		if len(flows) != 2 || missed.Lost > 0 || slices.ContainsFunc(flows, func(f wire.Flow) bool { return !slices.Contains(want, f) }) {
			t.Errorf("%s: %d are lost, and the flows are %v", name, missed.Lost, mapped(flows, wire.Flow.API))
		}
	}
}
