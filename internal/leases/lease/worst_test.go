package lease

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

const oneIP = "10.0.0.1"

// fullRequest returns as many events as a request may have.
func fullRequest(event func(i int) api.Event) []api.Event {
	events := make([]api.Event, api.MaxEvents)
	for i := range events {
		events[i] = event(i)
	}
	return events
}

func named(e api.Event, i int) api.Event {
	e.Name = fmt.Sprintf("pod-%06d", i)
	return e
}

func processorTime(t *testing.T) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		t.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano())
}

// sendUnfolded applies the entry that 0.4.0 made of some events.
func (s *scenario) sendUnfolded(events []api.Event) Outcome {
	b := Batch{Source: s.source, Cuts: s.cuts}
	for i := range events {
		b.Events = append(b.Events, newEvent(&events[i], s.scope))
	}
	s.at++
	outcome, refusal := s.Apply(s.at, b, s.fixed)
	if refusal != nil {
		s.Fatal(refusal)
	}
	return outcome
}

// Each scene is timed against ordinary requests, in processor time, so that a busy machine makes no difference.
func TestNoRequestCostsTheSquareOfItsEvents(t *testing.T) {
	slowtest.SkipIfShort(t)
	const slower = 10
	cost := func(play func(*scenario)) time.Duration {
		s, start := newScenario(t), processorTime(t)
		play(s)
		s.restart()
		s.Retire(s.at+1, "a", sec(1e6), s.fixed)
		s.at++
		s.Expire(sec(2e6))
		s.archive(2e6)
		return processorTime(t) - start
	}
	usual := cost(func(s *scenario) {
		for at := range 4 {
			s.from("a").send(fullRequest(func(i int) api.Event { return promising(at, scattered(i).String(), fmt.Sprint("a-", at, i)) })...)
		}
	})
	atOnce := func(i int) api.Event { return promising(1, oneIP, fmt.Sprint("a-", i)) }
	for name, play := range map[string]func(*scenario){
		"labels": func(s *scenario) {
			for round := range 4 {
				s.send(fullRequest(func(i int) api.Event { return named(promising(1, oneIP, "a-1"), round*api.MaxEvents+i) })...)
			}
		},
		"labels in an entry of 0.4.0": func(s *scenario) {
			events := fullRequest(func(i int) api.Event { return named(promising(1, oneIP, "a-1"), i) })
			s.sendUnfolded(events)
			s.sendUnfolded(events) // Its sender was told to send it again.
		},
		"rivals": func(s *scenario) {
			s.from("a").send(fullRequest(atOnce)...)
			s.from("b").send(fullRequest(func(i int) api.Event { return promising(1+i, oneIP, fmt.Sprint("b-", i)) })...)
		},
		"one workload in many services": func(s *scenario) {
			s.from("a").send(fullRequest(func(i int) api.Event {
				e := promising(1, oneIP, "a-1")
				e.Service = fmt.Sprint("service-", i)
				return e
			})...)
			s.from("b").send(fullRequest(func(i int) api.Event { return promising(2+i, oneIP, "a-1") })...)
		},
		"late copies": func(s *scenario) {
			s.from("a").send(fullRequest(atOnce)...)
			s.fixed = sec(10)
			s.from("b").send(fullRequest(atOnce)...)
		},
		"leases in falling order": func(s *scenario) {
			for round := range 8 {
				s.send(fullRequest(func(i int) api.Event { return acquired(8*(api.MaxEvents-i)+round, oneIP, fmt.Sprint("a-", round, i)) })...)
			}
		},
		"stale leases and routes": func(s *scenario) {
			s.from("a").send(fullRequest(atOnce)...)
			for round := range 3 {
				s.send(fullRequest(func(i int) api.Event { return routed(round*api.MaxEvents+i, "gateway", 80, "checkout") })...)
			}
			s.at++
			s.EndStale(s.at, Resync{}, nil, "a", nil, sec(1e6), sec(1e6))
			s.EndResync(s.at, Resync{}, sec(1e6))
		},
		"routes to one backend": func(s *scenario) {
			for round := range 4 {
				s.send(fullRequest(func(i int) api.Event { return routed(1, fmt.Sprint("gateway-", round), uint16(i+1), "checkout") })...)
			}
		},
		"routes in falling order": func(s *scenario) {
			for round := range 4 {
				s.send(fullRequest(func(i int) api.Event { return routed((4-round)*api.MaxEvents-i, "gateway", 80, "checkout") })...)
			}
		},
		"ready again and again": func(s *scenario) {
			for round := range 4 {
				s.send(fullRequest(func(i int) api.Event { return said(api.Ready, (4-round)*api.MaxEvents-i) })...)
			}
		},
	} {
		took := cost(play)
		if t.Logf("%s: %v, against %v", name, took, usual); took > slower*usual {
			t.Errorf("%s took over %d times as long as ordinary requests", name, slower)
		}
	}
}

func TestCopiesInOneRequestShowTheGreatestOfEachLabel(t *testing.T) {
	s, a, b := newScenario(t), acquired(1, oneIP, "cart-1"), acquired(1, oneIP, "cart-1")
	a.Name, a.Node, b.Name, b.Node = "z", "a", "b", "y"
	s.fixed = sec(5)
	s.wantVerdicts(s.send(a, b), Verdict{Index: 0, From: sec(5)}, Verdict{Index: 1, From: sec(5)})
	s.fixed = sec(9)
	s.wantVerdicts(s.send(b), Verdict{From: sec(5)})
	if h, err := s.Holder(shared(oneIP), sec(6)); err != nil || h.Name != "z" || h.Node != "y" {
		t.Errorf("the holder is %+v, with the error %v", h, err)
	}
}

func TestAnEarlierReleasesEntryStoresEachSetOfLabelsOnce(t *testing.T) {
	s, events := newScenario(t), make([]api.Event, 100)
	for i := range events {
		events[i] = named(acquired(1, oneIP, "cart-1"), i%40)
	}
	s.fixed = sec(5)
	s.sendUnfolded(events[:30])
	s.fixed = sec(9)
	out := s.sendUnfolded(events)
	if _, stored, _ := s.Size(); stored != 40 || len(out.TooLate) != 100 || slices.ContainsFunc(out.TooLate, func(v Verdict) bool { return v.From != sec(5) }) {
		t.Errorf("%d copies are stored, and the verdicts are %v", stored, out.TooLate)
	}
}

func TestWitnessesDecideAsAllTheClaimsDo(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		some := func() int { return random.IntN(1 + random.IntN(3)) }
		records := make([]record, 1+random.IntN(40))
		for i := range records {
			at := hop.Time(some())
			records[i] = record{workload: []byte{byte(some() * int(seed%2))}, fact: fact{
				party: hop.Party(some()), time: at, from: at, source: sourceID(1 + random.IntN(4)), flags: promised * flags(random.IntN(2)),
			}}
		}
		slices.SortFunc(records, record.compare)
		tenures := appendTenures(nil, records)
		w, holding := newWitnesses(tenures, records, nil), []int32{}
		for range 100 * min(1, len(tenures)) {
			i := random.Int32N(int32(len(tenures)))
			at := slices.Index(holding, i)
			if w.set(i, at < 0); at < 0 {
				holding = append(holding, i)
			} else if holding = slices.Delete(holding, at, at+1); len(holding) == 0 {
				continue
			}
			few := w.appendTo(nil)
			if ownerAmong(few, tenures, records) != ownerAmong(holding, tenures, records) || rivalsAmong(few, tenures, records) != rivalsAmong(holding, tenures, records) {
				t.Fatalf("seed %d: the tenures %v decide otherwise than %v", seed, few, holding)
			}
		}
	}
}

func TestOwnersAreRightOnceAHistoryHasBeenMadeAgain(t *testing.T) {
	const n = 8 * maxShifts
	s, events := newScenario(t), make([]api.Event, n)
	for i := range events {
		events[i] = acquired(n-i, oneIP, fmt.Sprint("cart-", n-i))
	}
	s.send(events...)
	for at := 1; at <= n; at++ {
		spans, err := s.Spans(nil, shared(oneIP), s.at, sec(at), sec(at+1))
		records := s.store.appendRecords(nil, shared(oneIP), s.at, sec(at), sec(at+1))
		if err != nil || len(spans) != 1 || spans[0].Vacant || len(records) > usualEvents || string(records[len(records)-1].workload) != fmt.Sprint("cart-", at) {
			t.Fatalf("at %d s, %d records give %v, with the error %v", at, len(records), spans, err)
		}
	}
}

func TestArchivedCopiesAddLittleToAnEntry(t *testing.T) {
	s, long := newScenario(t), "cart-"+strings.Repeat("x", api.MaxNameBytes-5)
	for i := range 20 {
		s.send(named(acquired(1, oneIP, long), i), released(2, oneIP, long))
	}
	s.archive(10)
	b, err := s.from("renamed").prepare(acquired(1, oneIP, long), acquired(1, oneIP, long))
	s.must(err)
	if first, repeat := len(b.Events[0].Copies), len(b.Events[1].Copies); first == 0 || first > 64 || repeat > 0 {
		t.Errorf("the copies take %d and %d bytes", first, repeat)
	}
}

func TestATermCostsNoMoreForTheEndsThatItHasHad(t *testing.T) {
	cost := func(n int, sighted bool) uint64 {
		s, events := newScenario(t), make([]api.Event, n)
		for i := range events {
			events[i] = acquired(10, oneIP, "db-1")
			events[i].End, events[i].Sighted = sec(20+i).UTC(), sighted
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for _, horizon := range []int{15, 1e5, 2e5} { // They are repeated in memory, and in the archive.
			if got := s.send(events...); horizon > 15 && got.Added > 0 {
				t.Errorf("%d repeats are new", got.Added)
			}
			s.archive(horizon)
		}
		runtime.ReadMemStats(&after)
		s.wantHistory(oneIP, "0 never leased", "10 db-1", fmt.Sprint(20+(n-1)*int(bit(sighted)), " between tenants"))
		return after.TotalAlloc - before.TotalAlloc
	}
	for _, sighted := range []bool{false, true} {
		if few, many := cost(125, sighted), cost(1000, sighted); many > 20*few {
			t.Errorf("125 ends take %d bytes, and 1,000 take %d", few, many)
		}
	}
}
