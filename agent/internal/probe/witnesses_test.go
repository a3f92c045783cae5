package probe

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/ingest/probed"
	"github.com/leasemap/leasemap/wire"
)

const uplink, guestLink = 1, 2

// A seat is a machine with a probe.
type seat struct {
	*machine
	reporter
}

func newSeat(own, guests, neighbours string) *seat {
	s := &seat{
		&machine{own: prefixes(own), guests: prefixes(guests), neighbours: prefixes(neighbours), foreignLinks: map[uint32]bool{uplink: true}},
		reporter{fleet: Fleet{Probed: prefixes("10.0.0.0/8")}, audit: settledAudit(), witnesses: witnesses{sweep: DefaultSweep}},
	}
	s.lookup = func(ends) (entry, bool) { return entry{}, false }
	s.audit.ranges.setMachine(s.machine)
	return s
}

// see takes a TCP call.
func (s *seat) see(link uint32, opener, dialled, callee, exit string, at time.Time) {
	s.appendRecords(nil, &call{
		opener: socket(opener), dialled: socket(dialled), callee: socket(callee), exit: socket(exit), link: link, nanos: at.UnixNano(), protocol: protoTCP,
	}, s.machine)
}

// records returns all that a seat sends for a call, if no port proves to be published.
func (s *seat) records(c call) []api.Flow {
	sent := s.appendRecords(s.witnesses.appendDue(nil, c.time()), &c, s.machine)
	s.audit.follower.giveUp()
	sent, _ = s.appendReleased(sent, c.time())
	return s.witnesses.appendDue(sent, c.time().Add(10*time.Second))
}

// possibleCallers returns the witnesses that no flow or translated witness matches in their window.
func possibleCallers(records []api.Flow) []api.Flow {
	return slices.DeleteFunc(slices.Clone(records), func(w api.Flow) bool {
		return slices.ContainsFunc(records, func(f api.Flow) bool {
			return (f.Kind != api.KindWitness || f.Translated) && f.Src.Addr() == w.Src.Addr() && f.Dst == w.Dst && hop.At(f.Time).Window() == hop.At(w.Time).Window()
		})
	})
}

// playCall has a pod call another through its own machine, two routers and the other's machine. Any of those may have a probe,
// masquerade the call or stop it, and the fleet's ranges may be wrong about either end.
// It returns the probes' records, the opener as the first probe saw it, whether the count can be exact, and whether an end's own probe saw the call.
func playCall(r *rand.Rand) (records []api.Flow, firstSeenAs netip.Addr, exact, seenAtAnEnd bool) {
	way := []*seat{
		newSeat("10.1.0.1/32", "10.1.1.0/24", ""), newSeat("10.2.0.1/32", "", "10.1.0.0/16"),
		newSeat("10.3.0.1/32", "", "10.4.0.0/16"), newSeat("10.4.0.1/32", "10.4.1.0/24", ""),
	}
	var (
		running        [4]bool
		unprobed       []netip.Prefix
		right, unknown = true, false
	)
	for i := range way {
		running[i] = r.IntN(2) == 0
		listed := running[i] != (r.IntN(10) == 0)
		if right = right && listed == running[i]; !listed {
			unprobed = append(unprobed, prefixes(fmt.Sprintf("10.%d.0.0/16", i+1))...)
		}
	}
	opener, callee, stopsAt := socket("10.1.1.7"), socket("10.4.1.9"), r.IntN(12)
	made := time.Unix(1.8e9, r.Int64N(1e10))
	for i, s := range way[:min(stopsAt+1, len(way))] {
		c := call{opener: opener, dialled: callee, callee: callee, link: uplink, calleeLink: uplink, protocol: protoTCP, opens: true, failed: stopsAt < len(way)}
		if c.nanos = made.UnixNano() + r.Int64N(int64(skew)); i == 0 {
			c.link = guestLink
		}
		if i == stopsAt {
			c.reach = stoppedHere
		} else if i < 3 && r.IntN(4) == 0 {
			opener, unknown = netip.AddrPortFrom(s.own[0].Addr(), 40000), unknown || !running[i]
		}
		if c.exit, s.fleet.Unprobed = opener, unprobed; running[i] {
			if records = append(records, s.records(c)...); !firstSeenAs.IsValid() {
				firstSeenAs = c.opener.Addr()
			}
		}
	}
	// A masquerade with no probe makes one call look like two.
	return records, firstSeenAs, right && !unknown, running[0] || running[3] && stopsAt >= 3
}

func TestRoutersCountAHandshakeAtMostOnce(t *testing.T) {
	for seed := range uint64(5000) {
		records, firstSeenAs, exact, seenAtAnEnd := playCall(rand.New(rand.NewPCG(seed, 0)))
		flows := slices.DeleteFunc(slices.Clone(records), func(f api.Flow) bool { return f.Kind == api.KindWitness })
		possible := possibleCallers(records)
		if firstSeenAs.IsValid() && !slices.ContainsFunc(slices.Concat(flows, possible), func(f api.Flow) bool { return f.Src.Addr() == firstSeenAs }) {
			t.Fatalf("seed %d: the call is hidden in %+v", seed, records)
		}
		// A witness of the flow's own ends may fall in the next window.
		possible = slices.DeleteFunc(possible, func(f api.Flow) bool { return len(flows) > 0 && f.Src.Addr() == flows[0].Src.Addr() })
		if exact && (len(flows) > 1 || len(flows) == 1 && len(possible) > 0 || len(flows) == 0 && seenAtAnEnd) {
			t.Fatalf("seed %d: got the flows %+v, and the possible callers %+v", seed, flows, possible)
		}
	}
}

func TestBusyMachineSendsEachWitnessOnceInEachWindow(t *testing.T) {
	const callers, callsEach, length = 3500, 250, 600
	var (
		ws    witnesses
		last  = map[netip.Addr]hop.Window{}
		count int
	)
	r := rand.New(rand.NewPCG(1, 0))
	for i := range callsEach * length {
		now, n := time.Unix(1.8e9, int64(i)*1e9/callsEach), r.IntN(callers)
		c := call{opener: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 1, byte(n >> 8), byte(n)}), uint16(i)), callee: socket("10.2.0.1"), nanos: now.UnixNano()}
		for _, w := range ws.appendSeen(ws.appendDue(nil, now), &c) {
			if last[w.Src.Addr()] == hop.At(w.Time).Window() {
				t.Fatalf("call %d has a second witness in its window", i)
			}
			last[w.Src.Addr()], count = hop.At(w.Time).Window(), count+1
		}
		if last[c.opener.Addr()] != hop.At(now).Window() {
			t.Fatalf("call %d has no witness in its window", i)
		}
	}
	if share := float64(count) / (callsEach * length); share > 0.75 {
		t.Errorf("there are %.2f witnesses for each call", share)
	}
}

// Its callee's address may have had another tenant a moment before.
func TestTranslatedWitnessHasTheTimeOfItsWindowsFirstCall(t *testing.T) {
	ws := witnesses{sweep: DefaultSweep}
	for _, second := range []int64{8, 13} {
		c := call{callee: socket("10.2.0.1"), nanos: (1.8e9 + second) * 1e9}
		sent := ws.appendTranslated(ws.appendDue(nil, c.time()), &c, socket("10.0.0.1").Addr(), c.callee, 0)
		if !slices.ContainsFunc(sent, func(f api.Flow) bool { return f.Time.Equal(c.time()) }) {
			t.Errorf("for second %d, got %+v", second, sent)
		}
	}
}

// The next machine's NAT may give that datagram a direction, and its probe then checks that the sender has one.
func TestSenderOfAnUndirectedDatagramIsKnownToHaveAProbe(t *testing.T) {
	host, next, sent := newSeat("10.0.0.1/32", "10.1.0.0/24", ""), settledAudit(), ago(20)
	to := socket("10.0.0.2:32768")
	host.records(call{opener: socket("10.1.0.5"), dialled: to, callee: to, link: guestLink, protocol: protoUDP, direction: maybeCall, nanos: sent.UnixNano()})
	next.assumeAt(hasProbe, "10.1.0.5", sent)
	wantNotice(t, "its only call", next.after(clusterOf(host.audit.probe())), sent, "")
}

func TestUndirectedDatagramThatFailsIsAFailedPossibleCall(t *testing.T) {
	to := socket("10.0.0.2:51820")
	for way, want := range map[direction]bool{maybeCall: true, maybeReply: false} {
		c := call{opener: socket("10.1.0.5:5000"), dialled: to, callee: to, link: guestLink, protocol: protoUDP, direction: way, failed: true, reach: answeredThere, nanos: 1.8e18}
		records := newSeat("10.0.0.1/32", "10.1.0.0/24", "").records(c)
		if slices.ContainsFunc(records, func(f api.Flow) bool { return f.Failed && !f.Undirected && f.Kind == api.KindWitness }) != want {
			t.Errorf("direction %d: got %+v", way, records)
		}
	}
}

func TestAddressFromAGatewaysPoolIsKnownToHaveAProbe(t *testing.T) {
	for _, opener := range []string{"203.0.113.2", "10.3.0.2"} {
		gateway, next, called := newSeat("10.0.0.1/32", "", ""), settledAudit(), ago(20)
		gateway.see(uplink, opener, "10.2.0.2", "10.2.0.2", "10.7.0.5", called)
		next.assumeAt(hasProbe, "10.7.0.5", called)
		wantNotice(t, opener, next.after(clusterOf(gateway.audit.probe())), called, "")
	}
}

func TestTranslatedWitnessHasItsCallsOutcome(t *testing.T) {
	to := socket("10.0.0.2:53")
	for _, failed := range []bool{false, true} {
		c := call{opener: socket("10.1.0.5:40000"), dialled: to, callee: to, exit: socket("10.0.0.1:40000"), link: guestLink, protocol: protoUDP, failed: failed, nanos: 1.8e18}
		translated := slices.DeleteFunc(newSeat("10.0.0.1/32", "10.1.0.0/24", "").records(c), func(f api.Flow) bool { return !f.Translated })
		if len(translated) == 0 || slices.ContainsFunc(translated, func(f api.Flow) bool { return f.Failed != failed }) {
			t.Errorf("failed: %v, and it sent %+v", failed, translated)
		}
	}
}

func TestFailureAtAPublishedPortsBackendIsNotTranslatedAway(t *testing.T) {
	opener, backend := socket("10.1.0.5:40000"), socket("10.2.0.2:8125")
	sent := call{opener: opener, exit: opener, callee: socket("10.0.0.2:9125"), protocol: protoUDP, nanos: 1.8e18}
	records, _ := newSeat("10.0.0.1/32", "10.1.0.0/24", "").appendFollowed(nil, &followedCall{sent, backend})
	if slices.ContainsFunc(records, func(f api.Flow) bool { return f.Translated && f.Dst == backend }) {
		t.Errorf("got %+v", records)
	}
}

func TestRestartedProbeTranslatesNothingIntoTheWindowThatItMissed(t *testing.T) {
	start := time.Unix(1.8e9, 0)
	for watched, want := range map[time.Duration]bool{time.Second: false, time.Minute: true} {
		ws := witnesses{sweep: DefaultSweep, since: start.Add(-watched), progress: start.Add(-watched)}
		c := call{callee: socket("10.2.0.1"), nanos: start.UnixNano() + 1e8}
		sent := ws.appendTranslated(nil, &c, socket("10.0.0.1").Addr(), c.callee, 0)
		if slices.ContainsFunc(sent, func(f api.Flow) bool { return f.Time.Before(start) }) != want {
			t.Errorf("after %v of watching, got %+v", watched, sent)
		}
	}
}

// Each machine but the last leads its port to the next one's, and may masquerade the call.
func TestCallIsFollowedThroughAChainOfPublishedPorts(t *testing.T) {
	for chain := range 12 {
		length, masquerades, protocol := 1+chain%3, chain/3%2 == 1, []uint8{protoTCP, protoUDP}[chain/6]
		s, at, port := newSeat("10.0.0.1/32", "10.1.0.0/24", ""), ago(20), func(n int) netip.AddrPort { return socket(fmt.Sprint("10.0.0.", 2+n)) }
		made := call{opener: socket("10.1.0.7"), exit: socket("10.0.0.1"), dialled: port(0), callee: port(0), link: guestLink, protocol: protocol, opens: protocol == protoTCP, mark: 7, nanos: at.UnixNano()}
		var machines []probed.Probe
		for n, seen := 0, made; n < length; n++ {
			p := newPublisher(Config{Sweep: DefaultSweep}, ago(100))
			if seen.opener, seen.dialled, seen.callee = made.exit, port(n), port(n+1); masquerades {
				seen.opener = port(n - 1)
			}
			if n == length-1 {
				seen.callee = socket("10.9.0.9")
			}
			p.note(&seen)
			said := p.statement(0, false)
			machines = append(machines, probed.Probe{Machine: wire.NewMachine("", []wire.MachineRange{{Prefix: api.Range(port(n).Addr()), Own: true}}).WithForwarding(&said), Reached: hop.At(time.Now()) | 1})
		}
		sent := s.appendRecords(nil, &made, s.machine)
		for range length + 1 {
			_, _ = s.audit.follower.ask(t.Context(), fakeCluster{probes: machines}, func(interval, string) {})
			var progress time.Time
			if sent, progress = s.appendReleased(sent, time.Now()); progress.After(at) != slices.ContainsFunc(sent, api.Flow.Counts) {
				t.Errorf("progress is at %v, after %+v", progress, sent)
			}
		}
		flows, noticed := slices.DeleteFunc(sent, func(f api.Flow) bool { return !f.Counts() }), s.audit.follower.blindness(at) != ""
		if losesMark := masquerades && protocol == protoUDP && length > 1; len(flows) != 1 || noticed != losesMark || !losesMark && flows[0].Dst != socket("10.9.0.9") {
			t.Errorf("through %d ports, with protocol %d and masquerade %v, the notice is %v and the flows are %+v", length, protocol, masquerades, noticed, flows)
		}
	}
}
