package shard

import (
	"bytes"
	"encoding/binary"
	"reflect"
	"testing"

	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/count/collapse"
)

func FuzzDecodePart(f *testing.F) {
	edge := Edge{Pair: NewPair(cart, checkout), Via: collapse.NewVia(gatewayID), Counts: Counts{Total: hop.Count{Flows: 9, Failed: 1}.In(day), Provisional: 2}, Confirmed: true}
	seed := Part{Edges: []Edge{edge}, Links: LinksOf([]Edge{edge}), Hops: []Hop{{Key: 7}},
		Vouched: []PairPath{{Pair: 1}, {Pair: 5}}, Points: []hop.Count{{Flows: 4}, {}}, Earlier: []Sighting{{Pair: 3, Last: day}}}
	for v := oldestRead; v <= newestRead; v++ {
		f.Add(seed.Append(nil, v))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		part, err := DecodePart(data)
		if err != nil {
			return
		}
		if again := must(DecodePart(part.Append(nil, compat.Newest))); !reflect.DeepEqual(part, again) {
			t.Fatalf("%+v comes back as %+v", part, again)
		}
	})
}

func TestARowFromBeforeAllTimeIsMalformed(t *testing.T) {
	in := func(w hop.Window) Edge { return Edge{Pair: Pair(w), Counts: Counts{Total: hop.Count{Flows: 9}.In(w)}} }
	data := (&Part{Edges: []Edge{in(day), in(day + 1)}}).Append(nil, compat.Newest)
	newest := binary.AppendUvarint(nil, uint64(day+1))
	if part, err := DecodePart(bytes.Replace(data, newest, []byte{0}, 1)); err == nil {
		t.Errorf("got %+v", part)
	}
}

func seededReplica(tb testing.TB) *testReplica {
	r := bootReplica(sim.NewWorld(1).Node("a"), newControl(tb, 1, services), Config{Shards: 1})
	rows := sortedRows(flows{hop.NewKey(plain(cart), proxy, 443): 2, hop.NewKey(proxy, plain(checkout), 0): 1})
	r.apply(hop.Step{Number: 1, Deltas: []hop.Delta{{Window: day, Rows: rows}, {Window: day, Late: true, Rows: rows}}})
	return r
}

// FuzzRestore checks that a snapshot is either taken whole, or changes nothing.
func FuzzRestore(f *testing.F) {
	f.Add(seededReplica(f).snapshot(f))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := seededReplica(t)
		want := r.snapshot(t)
		if r.Restore(bytes.NewReader(data)) == nil {
			want = r.snapshot(t)
			if err := r.Restore(bytes.NewReader(want)); err != nil {
				t.Fatal(err)
			}
		}
		if !bytes.Equal(r.snapshot(t), want) {
			t.Fatal("the state changed")
		}
	})
}

func FuzzQuestion(f *testing.F) {
	f.Add(callersOf(checkout, day, day+6).Append(nil, compat.Newest))
	f.Add(Question{Caller: Any, Callee: Any, To: day + 6, Step: 8640, Kind: Series, Pairs: []Pair{1, 2}}.Append(nil, compat.Newest))
	r := seededReplica(f)
	f.Fuzz(func(t *testing.T, data []byte) {
		q, err := DecodeQuestion(data)
		if err != nil {
			return
		}
		if part, err := r.Read(q); err == nil && part.Totals.Flows != 0 && part.Totals.Flows != 3 {
			t.Fatalf("%+v counts %d of 3 flows", q, part.Totals.Flows)
		}
	})
}
