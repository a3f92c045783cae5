package probe

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/ingest/probed"
)

// A conntrack has an entry for each exchange, which its first packet makes and which lasts 30 s from its last.
type conntrack map[ends]time.Time

func (ct conntrack) lookUp(e ends) (entry, bool) {
	for _, original := range []ends{e, e.reversed()} {
		if last, found := ct[original]; found && time.Since(last) < 30*time.Second {
			return entry{original, original.reversed(), true}, true
		}
	}
	return entry{}, false
}

func (ct conntrack) track(e ends) {
	if known, found := ct.lookUp(e); found {
		e = known.original
	}
	ct[e] = time.Now()
}

// playExchange has a client call a server, and then either send at random. Entries expire or are flushed, or there are none, and the probe may
// be paused for all of it. It may start after the first call only if there are none: otherwise a later entry shows just what a call the other way does.
// It returns when the client sent, and whether this is an ordinary exchange with no fault.
func playExchange(r *rand.Rand, found *findings, asks ends) (asked []int64, ordinary bool) {
	var (
		ct                      = conntrack{}
		ds                      = newDatagrams(found, ct.lookUp, DefaultSweep)
		tracked, paused, steady = r.IntN(3) > 0, r.IntN(3) == 0, r.IntN(2) == 0
		queue                   []packet
	)
	read := func() {
		for i := range queue {
			ds.arrive(&queue[i])
			ds.pass(&queue[i])
		}
		time.Sleep(2 * refusalWait)
		queue = nil
		ds.expire(time.Now())
	}
	for step := range 2 + r.IntN(6) {
		e := asks
		if step > 0 && r.IntN(2) == 0 {
			e = asks.reversed()
		}
		if !steady && r.IntN(5) == 0 {
			clear(ct)
		}
		if tracked {
			ct.track(e)
		}
		if step > 0 || tracked || r.IntN(2) == 0 {
			if queue = append(queue, packet{at: time.Now(), after: time.Now(), fingerprint: r.Uint32(), ends: e}); e == asks {
				asked = append(asked, time.Now().UnixNano())
			}
		}
		if !paused {
			read()
		}
		if time.Sleep(DefaultSweep); !steady {
			time.Sleep(time.Duration(r.IntN(50)) * time.Second)
		}
	}
	if paused {
		time.Sleep(time.Duration(20+r.IntN(20)) * time.Second)
	}
	read()
	return asked, tracked && steady && !paused && asks.src.Port() >= 32768
}

func TestGeneratedExchangesAreNeitherTurnedRoundNorHidden(t *testing.T) {
	t.Parallel()
	ports := []uint16{123, 800, 2049, 5060, 40000, 51820}
	for seed := range uint64(4000) {
		synctest.Test(t, func(t *testing.T) {
			var found findings
			r := rand.New(rand.NewPCG(seed, 0))
			end := func(address string) netip.AddrPort {
				return netip.AddrPortFrom(socket(address).Addr(), ports[r.IntN(len(ports))])
			}
			asks := ends{protoUDP, end("10.0.0.7"), end("10.0.0.8")}
			asked, ordinary := playExchange(r, &found, asks)
			var shown []int64
			for _, c := range found.calls {
				if c.opener == asks.src {
					shown = append(shown, c.nanos)
				} else if c.direction == directed {
					t.Fatalf("seed %d: the server %v is the caller of its client %v", seed, asks.dst, asks.src)
				}
				if ordinary && (c.direction != directed || found.lost > 0) {
					t.Fatalf("seed %d: an ordinary exchange is in doubt", seed)
				}
			}
			if slices.Sort(shown); !slices.Equal(shown, asked) {
				t.Fatalf("seed %d: %d of the client's %d datagrams show", seed, len(shown), len(asked))
			}
		})
	}
}

// A route is the way of a call from a machine with no probe: three routers, and the callee's machine.
type route struct {
	way []*seat
	// calleeHasProbe is false if only the routers have one, and declared says which of them were given --counts-for.
	calleeHasProbe bool
	declared       [3]bool
}

func newRoute(r *rand.Rand) *route {
	rt := &route{calleeHasProbe: r.IntN(2) == 0, way: []*seat{
		newSeat("10.2.0.1/32", "", "10.1.0.0/16"), newSeat("10.3.0.1/32", "", ""), newSeat("10.5.0.1/32", "", "10.4.0.0/16"), newSeat("10.4.0.1/32", "10.4.1.0/24", ""),
	}}
	unprobed := prefixes("10.1.0.0/16")
	if !rt.calleeHasProbe {
		rt.way, unprobed = rt.way[:3], prefixes("10.1.0.0/16 10.4.0.0/16")
	}
	var described []probed.Probe
	for i, s := range rt.way {
		if s.fleet.Unprobed = unprobed; i < len(rt.declared) && r.IntN(3) == 0 {
			rt.declared[i], s.fleet.CountsFor = true, prefixes([]string{"10.1.0.0/16", "10.1.1.0/24", "0.0.0.0/0"}[r.IntN(3)])
		}
		s.audit.Source, s.audit.Fleet, s.audit.since = fmt.Sprint("probe", i), s.fleet, ago(time.Duration(100+r.IntN(3)))
		described = append(described, s.audit.probe())
		described[i].Source = s.audit.Source
	}
	for _, s := range rt.way {
		s.audit.after(clusterOf(described...))
	}
	return rt
}

// play makes a call. It may be to a virtual address that any probed machine leads to the callee, and any router may masquerade it or stop it.
// Whole says that it reached every declared router as its caller's, or that its first router was the last to see it so. Noticed says that a router led it to a probed callee, and said that it may count twice.
func (rt *route) play(r *rand.Rand, caller netip.AddrPort) (records []api.Flow, whole, noticed bool) {
	callee := socket("10.4.1.9")
	opener, dialled, leadsAt, stopsAt := caller, callee, r.IntN(8), r.IntN(12)
	if whole = true; leadsAt < len(rt.way) {
		dialled = socket("198.51.100.1")
	}
	for i, s := range rt.way[:min(stopsAt+1, len(rt.way))] {
		c := call{opener: opener, dialled: dialled, callee: dialled, link: uplink, calleeLink: uplink, protocol: protoTCP, opens: true, nanos: time.Now().UnixNano(), firstHop: i == 0}
		if c.failed = stopsAt < len(rt.way); i == leadsAt {
			c.callee, dialled = callee, callee
		}
		if i == stopsAt {
			c.reach = stoppedHere
		} else if i < len(rt.declared) && r.IntN(4) == 0 {
			opener = netip.AddrPortFrom(s.own[0].Addr(), 40001)
		}
		c.exit = opener
		records = append(records, s.records(c)...)
		whole = whole && (opener == caller && i != stopsAt || i == 0 || i >= 2 || !slices.Contains(rt.declared[i+1:], true))
		noticed = noticed || i == leadsAt && i < len(rt.declared) && rt.calleeHasProbe && s.hidden.reason == fmt.Sprintf(secondRouter, caller.Addr())
	}
	return records, whole, noticed
}

func TestGeneratedCallsOfAMachineWithNoProbeCountAtMostOnce(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3000) {
		synctest.Test(t, func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 0))
			rt, caller := newRoute(r), socket("10.1.1.7:40000")
			records, whole, noticed := rt.play(r, caller)
			flows := slices.DeleteFunc(slices.Clone(records), func(f api.Flow) bool { return !f.Counts() })
			isCallers := func(f api.Flow) bool { return f.Src.Addr() == caller.Addr() && !f.Translated }
			switch owed := whole && (rt.calleeHasProbe || slices.Contains(rt.declared[:], true)); {
			case !slices.ContainsFunc(records, isCallers):
				t.Fatalf("seed %d: the call is hidden in\n%s", seed, describeRecords(records))
			case len(flows) > 0 && !isCallers(flows[0]), len(flows) > 1 && (!noticed || flows[0].Dst == flows[1].Dst), len(flows) == 0 && owed:
				t.Fatalf("seed %d: %+v gave\n%s", seed, rt, describeRecords(records))
			}
		})
	}
}

// exchange returns a seat's records of some datagrams, each of which the client sends or else receives.
func (s *seat) exchange(e entry, tracked, hostsClient bool, steps []bool) (records []api.Flow) {
	var es exchanges
	for _, asks := range steps {
		c := call{opener: e.original.src, dialled: e.original.dst, callee: e.reply.src, protocol: protoUDP, link: guestLink, calleeLink: uplink, nanos: 1}
		if !asks {
			c.opener, c.dialled, c.callee = e.reply.src, e.reply.dst, e.original.src
		}
		if asks != hostsClient {
			c.link, c.calleeLink = uplink, guestLink
		}
		if !es.direct(&c, e, tracked) {
			records = append(records, s.records(c)...)
		}
	}
	return records
}

// Either machine may lack conntrack, and start after the first datagram if it does. The client's may masquerade to any port.
func TestGeneratedExchangesBetweenTwoProbesShowTheClientAndNoOtherOnceItCounts(t *testing.T) {
	t.Parallel()
	ports := []uint16{800, 2049, 5060, 40000, 51820}
	for seed := range uint64(3000) {
		r := rand.New(rand.NewPCG(seed, 0))
		end := func(address string) netip.AddrPort {
			return netip.AddrPortFrom(socket(address).Addr(), ports[r.IntN(len(ports))])
		}
		client, server, tracked := end("10.1.0.7"), end("10.2.0.7"), [2]bool{r.IntN(3) > 0, r.IntN(2) == 0}
		exit, steps := client, []bool{true, false, r.IntN(2) == 0, true}
		if tracked[0] && r.IntN(2) == 0 {
			exit = end("10.0.0.1")
		}
		var records []api.Flow
		late := false
		for i, s := range []*seat{newSeat("10.0.0.1/32", "10.1.0.0/24", ""), newSeat("10.0.0.2/32", "10.2.0.0/24", "")} {
			e, from := entry{original: ends{protoUDP, []netip.AddrPort{client, exit}[i], server}, reply: ends{protoUDP, server, exit}}, 0
			if !tracked[i] && r.IntN(3) == 0 {
				from, late = 1, true
			}
			records = append(records, s.exchange(e, tracked[i], i == 0, steps[from:])...)
		}
		counted := slices.ContainsFunc(records, api.Flow.Counts)
		shown := slices.ContainsFunc(records, func(f api.Flow) bool {
			return f.Src.Addr() == client.Addr() || f.Undirected && f.Dst.Addr() == client.Addr()
		})
		turned := slices.ContainsFunc(records, func(f api.Flow) bool { return f.Counts() && f.Src != client })
		doubted := len(possibleCallers(records)) > 0 || slices.ContainsFunc(records, func(f api.Flow) bool { return f.Undirected })
		if !shown || turned || counted && !late && doubted {
			t.Fatalf("seed %d: %v as %v calls %v, tracked %v, and that gave\n%s", seed, client, exit, server, tracked, describeRecords(records))
		}
	}
}
