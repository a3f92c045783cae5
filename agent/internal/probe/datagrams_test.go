package probe

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"
)

// outcomes gives the callee of each call of a socket and whether it failed, and how many calls were lost.
func outcomes(found *findings, opener netip.AddrPort) (text string) {
	for _, c := range found.calls {
		if c.opener == opener {
			text += fmt.Sprint(c.callee, c.failed, ", ")
		}
	}
	return fmt.Sprint(text, found.lost, " lost")
}

func TestDatagramThatIsQueuedHasThreeSecondsToPass(t *testing.T) {
	client, service, backend := socket("10.0.0.7:40000"), socket("10.96.0.1"), socket("10.0.0.8")
	for name, c := range map[string]struct {
		// So many others come while it is held.
		others  int
		held    time.Duration
		refused bool
		want    string
	}{
		"it passes":            {0, 2 * time.Second, false, "10.0.0.8:80 false, 0 lost"},
		"the machine is busy":  {2 * recentDatagrams, 2 * time.Second, false, "10.0.0.8:80 false, 0 lost"},
		"it is then refused":   {0, 2 * time.Second, true, "10.0.0.8:80 true, 0 lost"},
		"it is held too long":  {0, 4 * time.Second, false, "10.96.0.1:80 true, 0 lost"},
		"too many others wait": {maxWaiting / 3, 2 * time.Second, false, "1 lost"},
	} {
		var found findings
		ds := newDatagrams(&found, func(e ends) (entry, bool) { return entry{e, e.reversed(), true}, true }, DefaultSweep)
		ds.queued = true
		sent := time.Now().Add(time.Hour)
		ds.arrive(&packet{at: sent, after: sent, fingerprint: 1, ends: ends{protoUDP, client, service}})
		for i := range c.others {
			other := packet{at: sent, after: sent, ends: ends{protoUDP, netip.AddrPortFrom(socket("10.0.0.6").Addr(), uint16(ephemeralPorts+i)), backend}}
			ds.arrive(&other)
			ds.pass(&other)
		}
		freed, crossed := sent.Add(c.held), ends{protoUDP, client, backend}
		ds.expire(freed)
		ds.pass(&packet{at: freed, after: freed, fingerprint: 1, ends: crossed})
		if ds.expire(freed.Add(refusalWait / 2)); c.refused {
			ds.answer(&packet{at: freed, after: freed, link: 3, unreachable: true, fromCallee: true, ends: crossed})
		}
		ds.expire(freed.Add(time.Minute))
		if got := outcomes(&found, client); got != c.want || len(ds.slow) > 0 {
			t.Errorf("%s: got %s, want %s; %d are left", name, got, c.want, len(ds.slow))
		}
	}
}

func TestDroppedStreamFailsInEachSweepThatIsShort(t *testing.T) {
	var found findings
	ds := newDatagrams(&found, func(ends) (entry, bool) { return entry{}, false }, 2*time.Second)
	p := packet{at: time.Now(), ends: ends{protoUDP, socket("10.0.0.7:40000"), socket("10.0.0.8")}}
	for range 2 {
		p.after = p.at
		ds.expire(p.at)
		ds.arrive(&p)
		p.at = p.at.Add(ds.sweep)
	}
	ds.expire(p.at.Add(time.Minute))
	if got := outcomes(&found, p.src); got != "10.0.0.8:80 true, 10.0.0.8:80 true, 0 lost" {
		t.Error("got", got)
	}
}

// The second sample finds the second gate shut, and a redeploy has deleted its entry as the probe asks.
func TestStreamThatLosesItsEntryIsNotGuessedToFail(t *testing.T) {
	var found findings
	ds := newDatagrams(&found, func(ends) (entry, bool) { return entry{}, false }, DefaultSweep)
	start, client := time.Now().Add(time.Hour), socket("10.0.0.7:40000")
	datagram := func(second uint32, to string) *packet {
		at := start.Add(time.Duration(second) * time.Second)
		ds.expire(at)
		return &packet{at: at, after: at, fingerprint: second, ends: ends{protoUDP, client, socket(to)}}
	}
	ds.arrive(datagram(0, "10.96.0.1"))
	ds.pass(datagram(0, "10.0.0.8"))
	ds.pass(datagram(2, "10.0.0.9"))
	ds.arrive(datagram(5, "10.96.0.1"))
	ds.pass(datagram(9, "10.0.0.5")) // Another of its peers.
	ds.arrive(datagram(10, "10.96.0.1"))
	ds.expire(start.Add(14 * time.Second))
	if got := outcomes(&found, client); got != "10.0.0.8:80 false, 10.96.0.1:80 true, 1 lost" {
		t.Error("got", got)
	}
}

// A stream's gates are out of step from its second second. It gets through until its twelfth.
func TestStreamInAnotherZoneFailsOnlyOnceNothingCrosses(t *testing.T) {
	var found findings
	ds := newDatagrams(&found, func(ends) (entry, bool) { return entry{}, false }, DefaultSweep)
	start, client := time.Now().Add(time.Hour), socket("10.0.0.7:40000")
	for second := range uint32(25) {
		at := start.Add(time.Duration(second) * time.Second)
		ds.expire(at)
		to := func(address string) *packet {
			return &packet{at: at, after: at, fingerprint: second, ends: ends{protoUDP, client, socket(address)}}
		}
		if second%5 == 0 {
			ds.arrive(to("10.96.0.1"))
		}
		if second == 0 {
			ds.pass(to("10.0.0.8"))
		} else if second%5 == 2 && second <= 12 {
			ds.pass(to("10.0.0.9"))
		}
	}
	if got := outcomes(&found, client); got != "10.0.0.8:80 false, 10.96.0.1:80 true, 3 lost" {
		t.Error("got", got)
	}
}

func TestSampleBehindAnotherInAQueueIsNotGuessedToFail(t *testing.T) {
	client, backend := socket("10.0.0.7:40000"), socket("10.0.0.8")
	for _, dialled := range []netip.AddrPort{backend, socket("10.96.0.1")} {
		for _, c := range []struct {
			queued bool
			passes netip.AddrPort
			lost   bool
		}{{true, backend, true}, {true, socket("10.0.0.5"), false}, {false, backend, false}} {
			var found findings
			ds := newDatagrams(&found, func(e ends) (entry, bool) { return entry{e, ends{protoUDP, backend, client}, true}, true }, DefaultSweep)
			ds.queued = c.queued
			sent := time.Now().Add(time.Hour)
			freed := sent.Add(2 * time.Second)
			ds.arrive(&packet{at: sent, after: sent, fingerprint: 2, ends: ends{protoUDP, client, dialled}})
			ds.pass(&packet{at: freed, after: freed, fingerprint: 1, ends: ends{protoUDP, client, c.passes}})
			ds.expire(freed.Add(time.Minute))
			want := fmt.Sprint(dialled, " true, 0 lost")
			if c.lost {
				want = "1 lost"
			}
			if got := outcomes(&found, client); got != want {
				t.Errorf("%v, %+v: got %s", dialled, c, got)
			}
		}
	}
}

func TestQueryToAServiceMayPassOnAnyTry(t *testing.T) {
	client, service, backend := socket("10.0.0.7:40000"), socket("10.96.0.10:53"), socket("10.0.0.8:53")
	for _, passing := range []uint32{1, 3} { // The first was queued, or the first two were dropped.
		var found findings
		ds := newDatagrams(&found, func(ends) (entry, bool) { return entry{}, false }, DefaultSweep)
		at := time.Now().Add(time.Hour)
		for try := range uint32(3) {
			at = at.Add(time.Second)
			ds.expire(at)
			ds.arrive(&packet{at: at, after: at, query: true, id: 7, fingerprint: 1 + try, ends: ends{protoUDP, client, service}})
		}
		ds.pass(&packet{at: at, after: at, query: true, id: 7, fingerprint: passing, ends: ends{protoUDP, client, backend}})
		ds.answer(&packet{at: at, after: at, id: 7, ends: ends{protoUDP, service, client}})
		if got := outcomes(&found, client); got != "10.0.0.8:53 false, 0 lost" || len(ds.slow) > 0 {
			t.Errorf("try %d: got %s, and %d are left", passing, got, len(ds.slow))
		}
	}
}

func TestAnswerThatComesBeforeItsQueryHasPassedIsAnEarlierOnes(t *testing.T) {
	for own, want := range map[bool]string{true: "10.0.0.8:53 false, 0 lost", false: "1 lost"} {
		var found findings
		ds, now := newDatagrams(&found, func(ends) (entry, bool) { return entry{}, false }, DefaultSweep), time.Now()
		query := packet{at: now, after: now, query: true, ends: ends{protoUDP, socket("10.0.0.7:40000"), socket("10.0.0.8:53")}}
		answer := packet{at: now, after: now, ends: query.reversed()}
		ds.arrive(&query)
		ds.answer(&answer)
		if ds.pass(&query); own {
			ds.answer(&answer)
		}
		ds.expire(now.Add(time.Minute))
		if got := outcomes(&found, query.src); got != want {
			t.Errorf("with an answer of its own: %v, got %s", own, got)
		}
	}
}

// Conntrack has none of these exchanges, or loses them midway. A refusal concludes a datagram before those that it follows.
func TestUntrackedExchangeIsNeitherTurnedRoundNorHidden(t *testing.T) {
	ports := []uint16{700, 800, 2049, 5060, 40000, 51820}
	for seed := range uint64(3000) {
		var found findings
		r := rand.New(rand.NewPCG(seed, 0))
		end := func(address string) netip.AddrPort {
			return netip.AddrPortFrom(socket(address).Addr(), ports[r.IntN(len(ports))])
		}
		asks, trackedFor, rounds := ends{protoUDP, end("10.0.0.7"), end("10.0.0.8")}, r.IntN(3), 1+r.IntN(4)
		ds := newDatagrams(&found, func(ends) (entry, bool) { return entry{asks, asks.reversed(), true}, trackedFor > 0 }, DefaultSweep)
		at, ordinary := time.Now().Add(time.Hour), trackedFor >= rounds && portRank(asks.src) > portRank(asks.dst)
		for round := range rounds {
			sent := []ends{asks, asks.reversed()}[:1+r.IntN(2)]
			if round > 0 && r.IntN(2) == 0 {
				slices.Reverse(sent)
			}
			for _, e := range sent {
				p := packet{at: at, after: at, fingerprint: r.Uint32(), ends: e}
				ds.arrive(&p)
				if ds.pass(&p); r.IntN(4) == 0 {
					ds.answer(&packet{at: at, after: at, link: 3, unreachable: true, fromCallee: true, ends: e})
				}
			}
			at = at.Add(2 * DefaultSweep)
			ds.expire(at)
			trackedFor--
		}
		shown := 0
		for _, c := range found.calls {
			if c.opener == asks.src && (c.direction == directed || !ordinary) {
				shown++
			} else if c.direction == directed || ordinary {
				t.Fatalf("seed %d: %v calls %v, and one from %v has the direction %d", seed, asks.src, asks.dst, c.opener, c.direction)
			}
		}
		if shown != rounds {
			t.Fatalf("seed %d: %d of %d datagrams from %v to %v show", seed, shown, rounds, asks.src, asks.dst)
		}
	}
}

func TestUntrackedAnswerFromAResolversOtherPortIsAReply(t *testing.T) {
	var found findings
	ds, at := newDatagrams(&found, func(ends) (entry, bool) { return entry{}, false }, DefaultSweep), time.Now().Add(time.Hour)
	client, service, backend := socket("10.0.0.7:40000"), socket("10.96.0.10:53"), socket("10.0.0.8:5353")
	ds.arrive(&packet{at: at, after: at, query: true, id: 7, ends: ends{protoUDP, client, service}})
	ds.pass(&packet{at: at, after: at, id: 7, ends: ends{protoUDP, client, backend}})
	reply := packet{at: at, after: at, id: 7, ends: ends{protoUDP, backend, client}}
	ds.arrive(&reply)
	ds.pass(&reply)
	ds.answer(&packet{at: at, after: at, id: 7, ends: ends{protoUDP, service, client}})
	if ds.expire(at.Add(time.Minute)); len(found.calls) != 1 || found.calls[0].opener != client {
		t.Errorf("got %+v", found.calls)
	}
}

// A server pushes to its client, which may have called before the probe began or in a sample that the kernel dropped.
// Conntrack has the client's entry, and then none. The probe may read it all late, and find one that a push has made.
func TestServerThatPushesNeverBecomesTheCaller(t *testing.T) {
	ports := []uint16{700, 800, 2049, 5060, 40000, 51820}
	for seed := range uint64(5000) {
		var found findings
		r := rand.New(rand.NewPCG(seed, 0))
		end := func(address string) netip.AddrPort {
			return netip.AddrPortFrom(socket(address).Addr(), ports[r.IntN(len(ports))])
		}
		asks, seen, late, round := ends{protoUDP, end("10.0.0.7"), end("10.0.0.8")}, r.IntN(2) == 0, r.IntN(2) == 0, 0
		lostAt := r.IntN(3)
		remadeAt := lostAt + r.IntN(5)
		if !seen { // Otherwise the probe has just what a call the other way gives it.
			remadeAt = max(remadeAt, 1)
		}
		ds := newDatagrams(&found, func(ends) (entry, bool) {
			if late && round >= remadeAt {
				return entry{asks.reversed(), asks, true}, true
			}
			return entry{asks, asks.reversed(), true}, round < lostAt
		}, DefaultSweep)
		at := time.Now().Add(time.Hour)
		if late {
			at = at.Add(-3 * time.Hour)
		}
		asked := 0
		for ; round < 6; round++ {
			sent := []ends{asks.reversed(), asks}[:1+r.IntN(2)]
			if round == 0 && seen {
				sent = []ends{asks, asks.reversed()}[:1+r.IntN(2)]
			}
			for _, e := range sent {
				p := packet{at: at, after: at, fingerprint: r.Uint32(), ends: e}
				ds.arrive(&p)
				if ds.pass(&p); e == asks {
					asked++
				}
			}
			at = at.Add(time.Duration(5+r.IntN(95)) * time.Second)
			ds.expire(at)
		}
		pushes := slices.DeleteFunc(slices.Clone(found.calls), func(c call) bool { return c.opener == asks.src })
		if hidden := asked + len(pushes) - len(found.calls); hidden != 0 || slices.ContainsFunc(pushes, func(c call) bool { return c.direction == directed }) {
			t.Fatalf("seed %d: %v is the caller of its client %v, or %d calls are hidden", seed, asks.dst, asks.src, hidden)
		}
	}
}

func callsSince(found *findings, start time.Time) (calls []string) {
	for _, c := range found.calls {
		calls = append(calls, fmt.Sprint(c.time().Sub(start), c.opener, c.failed, c.direction, found.lost))
	}
	slices.Sort(calls)
	return calls
}

// A paused probe reads many sweeps' samples with no expiry between them.
func TestStreamsGiveTheSameCallsHoweverLateTheyAreRead(t *testing.T) {
	for seed := range uint64(300) {
		var got [2][]string
		for paused := range got {
			var found findings
			r, entries := rand.New(rand.NewPCG(seed, 0)), map[ends]entry{}
			sweep, at := time.Duration(1+r.IntN(6))*time.Second, time.Now().Add(time.Hour)
			ds := newDatagrams(&found, func(e ends) (entry, bool) { return entries[e], true }, sweep)
			start := at
			for range 6 {
				for i, server := range []string{"10.0.0.8:8125", "10.0.0.8:51820", "10.0.0.8:53"} {
					asks := ends{protoUDP, socket(fmt.Sprint("10.0.0.7:", 40000+i)), socket(server)}
					entries[asks], entries[asks.reversed()] = entry{asks, asks.reversed(), true}, entry{asks, asks.reversed(), true}
					p, fate := packet{at: at, after: at, fingerprint: r.Uint32(), ends: asks, query: i == 2}, r.IntN(4)
					if ds.arrive(&p); fate > 0 {
						ds.pass(&p)
					}
					switch reply := (packet{at: at, after: at, link: 3, fingerprint: r.Uint32(), ends: asks.reversed()}); {
					case fate == 1:
						ds.answer(&packet{at: at, after: at, link: 3, unreachable: true, fromCallee: true, ends: asks})
					case fate == 2 && p.query:
						ds.answer(&reply)
					case fate == 2:
						ds.arrive(&reply)
						ds.pass(&reply)
					}
				}
				if at = at.Add(sweep + 2*overtakeWithin); paused == 0 {
					ds.expire(at)
				}
			}
			ds.expire(at.Add(time.Minute))
			got[paused] = callsSince(&found, start)
		}
		if len(got[0]) < 12 || !slices.Equal(got[0], got[1]) {
			t.Fatalf("seed %d: read in time %q, and late %q", seed, got[0], got[1])
		}
	}
}

func TestDatagramThatMayStillBeInAQueueIsOnlyAFailedPossibleCall(t *testing.T) {
	for queues, want := range map[string]string{"0 77 1 2 0 0 0 5 1\n": "flow false, witness true, ", "0 77 0 2 0 0 0 5 1\n": "flow true, "} {
		var found findings
		s, sent, got := newSeat("10.0.0.1/32", "10.1.0.0/24", ""), time.Now(), ""
		ds := newDatagrams(&found, s.lookup, DefaultSweep)
		ds.arrive(&packet{at: sent, after: sent, link: guestLink, ends: ends{protoUDP, socket("10.1.0.7:40000"), socket("192.0.2.1")}})
		if ds.queued = true; holdsPackets(queues) {
			ds.held = sent.Add(passWait)
		}
		ds.expire(sent.Add(2 * passWait))
		for _, f := range s.records(found.calls[0]) {
			got += fmt.Sprintf("%s %v, ", map[bool]string{true: "flow", false: "witness"}[f.Counts()], f.Failed)
		}
		if got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

// The kernel times a gate in ticks, so it may open just before its second is up.
func TestStreamCountsInEachOfTheShortestSweeps(t *testing.T) {
	var found findings
	ds := newDatagrams(&found, func(e ends) (entry, bool) { return entry{e, e.reversed(), true}, true }, time.Second)
	p := packet{at: time.Now().Add(time.Hour), ends: ends{protoUDP, socket("10.0.0.7:40000"), socket("10.0.0.8")}}
	for ; p.fingerprint < 10; p.fingerprint++ {
		p.after = p.at
		ds.expire(p.at)
		ds.arrive(&p)
		ds.pass(&p)
		p.at = p.at.Add(ds.sweep - 4*time.Millisecond)
	}
	if ds.expire(p.at.Add(time.Minute)); len(found.calls) != 10 || found.lost > 0 {
		t.Errorf("%d of 10 sweeps count, and %d are lost", len(found.calls), found.lost)
	}
}
