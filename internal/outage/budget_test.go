package outage_test

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/outage"
)

// crowd returns a row for each of some numbered callers.
func crowd(from, to int, calls, bad int64) (rows []outage.Row) {
	for i := from; i < to; i++ {
		rows = append(rows, row(fmt.Sprintf("job-%06d", i), calls, bad))
	}
	return rows
}

func (s *scene) packedBytes() int { return len(codec.Append(nil, new(outage.Packer).Pack(&s.state))) }

func TestAnOutageCostsNoMoreAsItAgesAndCountsEveryCall(t *testing.T) {
	const young, old = 20, 130
	for name, c := range map[string]struct {
		callers int
		bad     int64
	}{"all calls of a few fail": {300, 10}, "some calls of many fail": {7500, 3}} {
		t.Run(name, func(t *testing.T) {
			s := new(scene).flows(3, crowd(0, c.callers, 10, 0)...)
			var calls, bad int64
			var bytes int
			for i := range int64(old) {
				s.flows(1, crowd(0, c.callers, 10+i%2, c.bad+i%2)...)
				if calls, bad = calls+10+i%2, bad+c.bad+i%2; i == young {
					bytes = s.packedBytes()
				}
			}
			if now := s.packedBytes(); now > bytes*5/4 {
				t.Errorf("its state has grown from %d bytes to %d", bytes, now)
			}
			if s.flows(5, crowd(0, c.callers, 10, 0)...); len(s.ended) != 1 || len(s.ended[0].Victims) != c.callers {
				t.Fatalf("%d outages have ended", len(s.ended))
			}
			if v := s.ended[0].Victims[0]; v.Count != (outage.Count{Calls: calls, Bad: bad}) || v.Since != 4 || v.Until != 4+old {
				t.Errorf("a victim is %+v", v)
			}
		})
	}
}

func TestAnOutageKeepsItsOldestCallersOnlyAsASum(t *testing.T) {
	const rounds, each, mostNamed = 12, 3000, 10_000 + 3*3000
	for name, recovers := range map[string]bool{"they go": false, "they recover": true} {
		t.Run(name, func(t *testing.T) {
			s, web := new(scene).flows(3, row("web", 100, 0)), row("web", 100_000, 100_000)
			for round := range rounds {
				s.flows(1, append(crowd(round*each, (round+1)*each, 10, 10), web)...)
				if recovers {
					s.flows(3, append(crowd(round*each, (round+1)*each, 10, 0), web)...)
				}
				s.now += 200
			}
			all := s.ranked("db")
			if len(all) != 1 || len(all[0].Victims) > mostNamed || len(paging(all)) != 1 {
				t.Fatalf("there are %d outages, of which %d page. The first has %d victims", len(all), len(paging(all)), len(all[0].Victims))
			}
			var bad int64
			for _, v := range all[0].Victims {
				bad += v.Bad
			}
			isNamed := func(caller string) bool {
				return slices.ContainsFunc(all[0].Victims, func(v outage.Victim) bool { return v.Caller == caller })
			}
			if bad != all[0].Bad || !isNamed(outage.Others) || !isNamed(fmt.Sprintf("job-%06d", rounds*each-1)) {
				t.Errorf("its victims have %d of its %d bad calls, and the first is %+v", bad, all[0].Bad, all[0].Victims[0])
			}
		})
	}
}

func TestManyVictimsThatHaveGivenUpKeepTheirPage(t *testing.T) {
	const callers = 12_000
	s := new(scene).flows(3, crowd(0, callers, 1, 0)...).flows(4, crowd(0, callers, 1, 1)...)
	for range 3 {
		s.now += 200
		s.flows(1, row("stray", 1, 1))
	}
	if all := s.ranked("db"); len(paging(all, "stray")) != 1 {
		t.Errorf("%d outages go on, and none pages", len(all))
	}
}

func TestAnOutageGoesOnAsOneWhileItsCallersAreSummed(t *testing.T) {
	const callers, hit = 200, 40
	apart := func(bad int64) []outage.Row { return append(crowd(0, hit, 5, bad), crowd(hit, callers, 5, 0)...) }
	for name, play := range map[string]func(*scene){
		"for a window": func(s *scene) {
			s.flows(8, apart(5)...).flows(1, row(outage.Others, 5*callers, 5*hit)).flows(3, apart(5)...).flows(5, apart(0)...)
		},
		"to its end": func(s *scene) {
			s.flows(8, apart(5)...).flows(4, row(outage.Others, 5*callers, 5*hit)).flows(5, row(outage.Others, 5*callers, 0))
		},
		"from its start": func(s *scene) {
			s.flows(8, row(outage.Others, 5*callers, 5*hit)).flows(4, apart(5)...).flows(5, apart(0)...)
		},
	} {
		s := new(scene).flows(10, apart(0)...)
		if play(s); len(s.ended) != 1 || s.state.GoesOn() || s.ended[0].Since != 11 || s.ended[0].Until != 23 {
			t.Errorf("%s: %d outages go on, and these have ended: %.300v", name, len(s.state.Ongoing()), fmt.Sprint(s.ended))
		}
	}
}

func TestAnEndAllocatesInProportionToItsVictims(t *testing.T) {
	const callers, mostBytes = 3000, 20_000
	s := new(scene).flows(3, crowd(0, callers, 10, 0)...).flows(2, crowd(0, callers, 10, 10)...).flows(2, crowd(0, callers, 10, 0)...)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	s.flows(1, crowd(0, callers, 10, 0)...)
	runtime.ReadMemStats(&after)
	if each := (after.TotalAlloc - before.TotalAlloc) / callers; len(s.ended) != 1 || each > mostBytes {
		t.Errorf("%d outages have ended, at %d bytes a victim", len(s.ended), each)
	}
}
