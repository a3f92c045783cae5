package shard

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
)

func TestEveryVersionOfAWindowGivesACallerItsOwnRows(t *testing.T) {
	const services = 100
	s, random, truth := newScenario(t, Config{}), rand.New(rand.NewPCG(1, 2)), hopCounts{}
	indexed := 0
	check := func(p *segment, all []hop.Row) {
		for range random.IntN(2 * indexAfter) {
			caller, got := hop.ServiceID(random.IntN(2*services)), []hop.Row(nil)
			p.visitCaller(caller, new(pickSpace), func(rows collapse.Hops) { got = rows.AppendRows(got) })
			if want := slices.DeleteFunc(slices.Clone(all), func(r hop.Row) bool { return r.Key.Caller().Service() != caller }); !slices.Equal(got, want) {
				t.Fatalf("caller %d has the rows %v, not %v", caller, got, want)
			}
		}
		if p.callers.isBuilt() && len(p.amends) > 0 {
			indexed++
		}
	}
	for step := range 100 {
		change := hopCounts{}
		for range pick(random, 1, 30, 100, 1000) + 5000*isZero(int64(step)) {
			k := hop.NewKey(hop.NewParty(hop.ServiceID(random.IntN(services)), pick(random, hop.Plain, hop.Proxy)), plain(hop.ServiceID(random.IntN(services))), 0)
			change[k] = hop.Count{Flows: random.Int64N(3)}.Minus(truth[k])
		}
		for k, c := range change {
			truth[k] = truth[k].Plus(c)
		}
		s.step(hop.Delta{Window: day, Rows: countedRows(change)})
		pinned, rows := s.a.state.Load().live.pin(), countedRows(truth)
		if check(pinned[0], rows); random.IntN(8) > 0 {
			pinned.release()
			continue
		}
		t.Cleanup(func() {
			check(pinned[0], rows)
			pinned.release()
		})
	}
	if indexed == 0 {
		t.Error("no version had both an index and amends")
	}
}
