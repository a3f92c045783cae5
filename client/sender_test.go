package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/ingesttest"
	"github.com/leasemap/leasemap/wire"
)

type (
	fault   = ingesttest.Fault
	attempt = ingesttest.Attempt
)

var (
	transports = []Transport{Stream, HTTP, JSON}
	epoch      = time.Date(2024, 5, 1, 3, 0, 0, 0, time.UTC)
)

func at(millis int) time.Time { return epoch.Add(time.Duration(millis) * time.Millisecond) }

// flow returns the i'th of a series of flows, a millisecond apart.
func flow(i int) api.Flow {
	return api.Flow{Time: at(i), Src: netip.MustParseAddrPort("10.0.0.1:50000"), Dst: netip.MustParseAddrPort("[2001:db8::2]:443")}
}

func batchOf(source string, seq int) []byte {
	h := wire.Header{Source: source, Run: "r", Seq: uint64(seq), Clock: epoch.UnixNano()}
	return new(wire.Encoder).Append(nil, h, []wire.Flow{wire.FlowFrom(flow(seq))})
}

func connect(t *testing.T, cfg Config) *Client {
	t.Helper()
	c, err := New(cfg)
	check(t, err)
	t.Cleanup(c.Close)
	return c
}

func newSender(t *testing.T, cfg Config) *Sender {
	s := connect(t, cfg).NewSender("probe")
	t.Cleanup(s.Close)
	return s
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// eventually waits for a condition. Its limit only stops a broken test from hanging.
func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// inTurn gives each attempt the next of the faults, and later ones none.
func inTurn(faults ...fault) func(attempt) fault {
	return func(attempt) (next fault) {
		if len(faults) > 0 {
			next, faults = faults[0], faults[1:]
		}
		return next
	}
}

func TestFateTellsWhatTheClusterHolds(t *testing.T) {
	t.Parallel()
	for name, tc := range map[string]struct {
		faults []fault
		want   Fate
		code   api.Code
		flows  int
	}{
		"healthy":                    {nil, Saved, "", 1},
		"overload passes":            {[]fault{{Refuse: api.CodeOverloaded}}, Saved, "", 1},
		"the answer is lost":         {[]fault{{Save: true, Cut: true}}, Duplicate, "", 1},
		"503 after saving":           {[]fault{{Save: true, Refuse: api.CodeUnavailable}}, Duplicate, "", 1},
		"the node pauses":            {[]fault{{Save: true, Hang: true}}, Duplicate, "", 1},
		"the window has closed":      {[]fault{{Late: true}}, Late, "", 0},
		"from the future":            {[]fault{{Refuse: api.CodeFutureTime}}, Refused, api.CodeFutureTime, 0},
		"saved unseen, then refused": {[]fault{{Save: true, Cut: true}, {Refuse: api.CodeUnauthenticated}, {Refuse: api.CodeUnauthenticated}}, Unknown, api.CodeUnauthenticated, 1},
		"one node lacks the token":   {[]fault{{Refuse: api.CodeUnauthenticated}}, Saved, "", 1},
		"overloaded, then refused":   {[]fault{{Refuse: api.CodeOverloaded}, {Refuse: api.CodeForbidden}}, Refused, api.CodeForbidden, 0},
	} {
		for _, transport := range transports {
			t.Run(name+"/"+string(transport), func(t *testing.T) {
				t.Parallel()
				cluster := ingesttest.Start(t)
				cluster.Inject(inTurn(tc.faults...))
				got := newSender(t, Config{Nodes: cluster.Nodes, Transport: transport}).Send(t.Context(), batchOf("probe", 1))
				if flows := len(cluster.State().Flows); got.Fate != tc.want || api.CodeOf(got.Err) != tc.code || flows != tc.flows {
					t.Fatalf("got %+v with %d flows stored; want %s, code %q, %d flows", got, flows, tc.want, tc.code, tc.flows)
				}
			})
		}
	}
}

func TestRetryGoesToAnotherNodeWithALaterClock(t *testing.T) {
	cluster := ingesttest.Start(t)
	cluster.Inject(inTurn(fault{Refuse: api.CodeUnavailable}))
	check(t, newSender(t, Config{Nodes: cluster.Nodes}).Send(t.Context(), batchOf("probe", 1)).Err)
	a := cluster.State().Attempts
	if a[0].Node == a[1].Node || a[0].Clock != epoch.UnixNano() || a[1].Clock <= a[0].Clock || !slices.Equal(a[0].Flows, a[1].Flows) {
		t.Fatalf("attempts: %+v", a)
	}
}

func TestOfferGivesUpOnOverloadOnlyWhenNothingCanBeSaved(t *testing.T) {
	cluster := ingesttest.Start(t)
	s := newSender(t, Config{Nodes: cluster.Nodes})
	cluster.Inject(inTurn(fault{Refuse: api.CodeOverloaded}, fault{Save: true, Cut: true}, fault{Refuse: api.CodeOverloaded}))
	first, second := s.Offer(t.Context(), batchOf("probe", 1)), s.Offer(t.Context(), batchOf("probe", 2))
	if first.Fate != Refused || first.Overloads != 1 || second.Fate != Duplicate {
		t.Fatalf("got %+v, then %+v", first, second)
	}
}

func TestGivingUpLeavesDoubtOnlyIfTheBatchLeft(t *testing.T) {
	for _, transport := range transports {
		cluster := ingesttest.Start(t)
		ctx, cancel := context.WithCancel(t.Context())
		cluster.Inject(func(attempt) fault { cancel(); return fault{Hang: true} })
		got := newSender(t, Config{Nodes: cluster.Nodes, Transport: transport}).Send(ctx, batchOf("probe", 1))
		if got.Fate != Unknown || !errors.Is(got.Err, context.Canceled) {
			t.Errorf("%s, cancelled in flight: %+v", transport, got)
		}

		down := ingesttest.Start(t)
		down.Stop(0)
		outcome, once := Outcome{Fate: Refused}, errandFor(batchOf("probe", 1))
		once.again = func(error) bool { return false }
		newSender(t, Config{Nodes: down.Nodes[:1], Transport: transport}).send(t.Context(), once, &outcome)
		if outcome.Fate != Refused || outcome.Err == nil {
			t.Errorf("%s, with no node up: %+v", transport, outcome)
		}
	}
}

func TestSendersFindTheNewLeaderWithoutAStampede(t *testing.T) {
	for _, transport := range []Transport{Stream, HTTP} {
		cluster := ingesttest.Start(t)
		c, start := connect(t, Config{Nodes: cluster.Nodes[:1], Transport: transport}), time.Now()
		senders := make([]*Sender, 40)
		for i := range senders {
			senders[i] = c.NewSender(fmt.Sprint("probe-", i))
			t.Cleanup(senders[i].Close)
		}
		seq := 0
		for _, leader := range []int{1, 2} {
			cluster.Lead(leader)
			eventually(t, "every sender uses the leader", func() bool {
				seq++
				var round sync.WaitGroup
				for i, s := range senders {
					round.Go(func() { s.Send(t.Context(), batchOf(fmt.Sprint("probe-", i), seq)) })
				}
				round.Wait()
				return !slices.ContainsFunc(senders, func(s *Sender) bool { return s.node != cluster.Nodes[leader] })
			})
		}
		if got, most := cluster.State().Routings, 1+int(time.Since(start)/refreshGap); got > most {
			t.Errorf("%s: the routing was fetched %d times, where the gap allows %d", transport, got, most)
		}
	}
}

func TestPatienceGrowsForASlowClusterAndShrinksAfter(t *testing.T) {
	var p patience
	const slow = 4 * time.Second
	attempts := 1
	for ; p.timeout(0) < slow; attempts++ {
		p.observe(p.timeout(0), p.timeout(0), context.DeadlineExceeded)
	}
	if p.observe(slow, p.timeout(0), nil); attempts > 6 || p.timeout(0) < 2*slow {
		t.Fatalf("after %d attempts the timeout is %v", attempts, p.timeout(0))
	}
	for range 20 {
		p.observe(time.Millisecond, p.timeout(0), nil)
	}
	if p.timeout(0) != minPatience {
		t.Fatalf("the timeout stays at %v", p.timeout(0))
	}
}

func TestDeadNodeIsNotTriedAgainWhileOthersWouldDo(t *testing.T) {
	r := newRouter([]string{"a:1", "b:1", "dead:1"}, true, nil)
	defer r.close()
	r.failedAt["dead:1"] = time.Now().Add(-2 * suspicion)
	for range 6 {
		if node := r.next("a:1"); node != "b:1" {
			t.Fatalf("the next node is %s", node)
		}
	}
}

// They used to go straight to the new leader, which had the least time for handshakes.
func TestSendersThatLoseTheirNodeSpreadOut(t *testing.T) {
	nodes := []string{"dead:1", "heir:1", "a:1", "b:1"}
	r := newRouter(nodes, true, nil)
	defer r.close()
	r.adopt("a:1", api.Routing{Slots: make([]uint16, wire.Slots), Leaders: []string{"heir:1"}, Nodes: nodes, ClusterID: "x"}, nil)
	r.failed("dead:1")
	chosen := map[string]int{}
	for range 1000 {
		chosen[r.forSlot(0, "dead:1", "", "dead:1")]++
	}
	if chosen["dead:1"] > 0 || chosen["heir:1"] > 600 {
		t.Fatalf("they went to %v", chosen)
	}
}

func TestSenderFailsOverWithoutConnecting(t *testing.T) {
	cluster := ingesttest.Start(t)
	c := connect(t, Config{Nodes: cluster.Nodes})
	c.standbyDelay = 5 * time.Millisecond
	s := c.NewSender("probe")
	defer s.Close()
	check(t, s.Send(t.Context(), batchOf("probe", 1)).Err)
	eventually(t, "it has a standby", func() bool { return s.link.standbyNode() != "" })
	standby := s.link.standbyNode()
	for node := range cluster.Nodes {
		cluster.Stop(node)
	}
	cluster.Inject(func(a attempt) fault { return fault{Cut: a.Node == 0} })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if got := s.Send(ctx, batchOf("probe", 2)); got.Fate != Saved || s.node != standby {
		t.Fatalf("got %+v from %s, and the standby was %s", got, s.node, standby)
	}
}

func TestStreamThatASenderLeavesBecomesItsStandby(t *testing.T) {
	cluster := ingesttest.Start(t)
	s := newSender(t, Config{Nodes: cluster.Nodes})
	cluster.Inject(inTurn(fault{Refuse: api.CodeUnavailable}))
	for seq := range 2 {
		check(t, s.Send(t.Context(), batchOf("probe", 1+seq)).Err)
	}
	a := cluster.State().Attempts
	if a[2].Node != 0 || s.link.standbyNode() != cluster.Nodes[a[1].Node] {
		t.Fatalf("it went to nodes %d, %d and %d, and its standby is %q", a[0].Node, a[1].Node, a[2].Node, s.link.standbyNode())
	}
}

func TestSenderLeavesANodeThatEndsItsStreamBetweenBatches(t *testing.T) {
	cluster := ingesttest.Start(t)
	s := newSender(t, Config{Nodes: cluster.Nodes})
	check(t, s.Send(t.Context(), batchOf("probe", 1)).Err)
	link := s.link.(*streamLink)
	_, link.usedAt = link.current.fail(io.EOF), time.Now()
	check(t, s.Send(t.Context(), batchOf("probe", 2)).Err)
	if a := cluster.State().Attempts; a[1].Node == a[0].Node {
		t.Fatalf("it went back to node %d", a[0].Node)
	}
}

func TestSenderStaysUntilItIsConnectedToTheNewLeader(t *testing.T) {
	cluster := ingesttest.Start(t)
	s := newSender(t, Config{Nodes: cluster.Nodes})
	check(t, s.Send(t.Context(), batchOf("probe", 1)).Err)
	cluster.Lead(1)
	cluster.Stop(1)
	eventually(t, "it knows the leader", func() bool {
		s.router.refresh()
		return s.router.forSlot(s.slot, "", "", "") == cluster.Nodes[1]
	})
	for seq := range 10 * moveEvery {
		if got := s.Send(t.Context(), batchOf("probe", 2+seq)); got.Attempts != 1 {
			t.Fatalf("a batch waited for a node that takes no connection: %+v", got)
		}
	}
}
