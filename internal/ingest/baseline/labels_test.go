package baseline

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
)

func anyPair(r *rand.Rand, services uint32) pairKey {
	return pairKey{hop.ServiceID(r.Uint32N(services)), hop.ServiceID(r.Uint32N(services)), hop.ServiceID(r.Uint32N(3))}
}

func recordsOf(values map[pairKey]uint32) []byte {
	var v Verdicts
	for _, k := range slices.SortedFunc(maps.Keys(values), pairKey.compare) {
		v.Add(k.caller, k.entry, k.callee, values[k])
	}
	return v.Labelled
}

func remembered(records []byte) []byte { return merge(nil, records, true) }

// The copies ask at different paces. The slowest falls out of the changes that are kept, and gets
// the records in parts while they go on changing.
func TestCopiesOfTheLabelsAgreeWithTheJudges(t *testing.T) {
	r, want := rand.New(rand.NewPCG(1, 2)), map[pairKey]uint32{}
	judge, copies := Labels{Cursor: Cursor{Judge: 7}}, [3]Labels{2: {Cursor: Cursor{Judge: 6, Version: 3}}}
	var behind [len(copies)]bool
	var compared, parts int
	for round := range 3 * keptChanges {
		changes, n := map[pairKey]uint32{}, r.IntN(200)
		if round == 5 {
			n = 3 * updateBytes / recordBytes
		}
		for range n {
			k := anyPair(r, 300)
			if changes[k] = r.Uint32N(9); r.IntN(4) == 0 {
				changes[k] = forgotten
			}
		}
		maps.Copy(want, changes)
		judge = judge.after(recordsOf(changes), Status{Judging: true})
		for i, every := range [...]int{1, 7, keptChanges + 20} {
			if round%every != 0 && !behind[i] {
				continue
			}
			u := judge.Since(copies[i].Cursor)
			if copies[i], behind[i] = copies[i].With(u), u.More; u.Resume != 0 {
				parts++
			}
			q := Question{Caller: collapse.Any, Callee: hop.ServiceID(round)}
			if i == 2 {
				q.Callee = collapse.Any
			}
			if u.More {
				continue
			}
			if compared++; !bytes.Equal(remembered(copies[i].Answer(q).Labelled), remembered(judge.Answer(q).Labelled)) {
				t.Fatalf("in round %d, copy %d differs", round, i)
			}
		}
	}
	maps.DeleteFunc(want, func(_ pairKey, value uint32) bool { return value == forgotten })
	if all := judge.Answer(Question{Caller: collapse.Any, Callee: collapse.Any}); !bytes.Equal(remembered(all.Labelled), recordsOf(want)) {
		t.Error("the judge's labels are not the last that it gave")
	}
	if compared < 3*keptChanges || parts < 2 {
		t.Errorf("only %d copies were compared, and %d parts sent", compared, parts)
	}
}

func TestSweepLeavesTheOtherPairsToBeFound(t *testing.T) {
	r, table, want := rand.New(rand.NewPCG(1, 2)), pairTable{}, map[pairKey]interval{}
	for round := range interval(50) {
		for range r.IntN(2000) {
			table.fit(1)
			k := anyPair(r, 60)
			p := table.find(k)
			if p.last == 0 {
				table.n++
			}
			*p, want[k] = pair{pairKey: k, last: round + 10}, round+10
		}
		shown, had, first := 0, len(want), round+interval(r.IntN(12))
		table.sweep(func(p *pair) bool { shown++; return p.last >= first })
		maps.DeleteFunc(want, func(_ pairKey, last interval) bool { return last < first })
		if shown != had || table.n != len(want) {
			t.Fatalf("it showed %d of %d, and kept %d of %d", shown, had, table.n, len(want))
		}
		for k, last := range want {
			if table.find(k).last != last {
				t.Fatalf("%v is lost", k)
			}
		}
	}
}
