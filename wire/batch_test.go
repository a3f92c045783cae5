package wire

import (
	"cmp"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
)

// randomFlows mixes the shapes that pick different column forms.
func randomFlows(r *rand.Rand, n int) []Flow {
	span, addresses, v6 := int64(1)<<r.IntN(60), uint32(1)<<r.IntN(32), r.IntN(3)
	address := func() Addr {
		if word := r.Uint32N(addresses) * 2654435761; r.IntN(2) >= v6 {
			return Addr4(word)
		}
		return Addr{0x20010db8, r.Uint32N(addresses), r.Uint32(), r.Uint32()}
	}
	flows := make([]Flow, n)
	for i := range flows {
		flows[i] = Flow{1e18 + r.Int64N(span), address(), address(), uint16(r.Uint32()), uint16(r.Uint32N(addresses) * 443)}
	}
	return flows
}

func TestBatchesKeepEveryFieldOfEveryFlow(t *testing.T) {
	var e Encoder
	var c Columns
	for seed := range uint64(500) {
		r := rand.New(rand.NewPCG(seed, 0))
		flows := randomFlows(r, r.IntN(1<<r.IntN(12)))
		h := Header{"probe", "run", seed + 1, 7, 8, seed%2 == 0, 9}
		b, err := Parse(slices.Clip(e.Append(nil, h, flows)))
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		if refusal := c.Check(&b); refusal != nil {
			t.Fatalf("seed %d: %v", seed, refusal)
		}
		slices.SortStableFunc(flows, func(a, b Flow) int { return cmp.Compare(a.Time, b.Time) })
		if b.Header() != h || !slices.Equal(b.AppendFlows(nil), flows) {
			t.Fatalf("seed %d: the batch came back changed", seed)
		}
	}
}

func TestRestampingLeavesTheContentAlone(t *testing.T) {
	data := new(Encoder).Append(nil, Header{Source: "p", Run: "r", Seq: 1}, []Flow{{Time: 5}})
	before, _ := Parse(slices.Clone(data))
	Restamp(data, 3, 4)
	after, _ := Parse(data)
	if after.CompleteBefore != 3 || after.Clock != 4 || after.Checksum() != before.Checksum() {
		t.Fatalf("got %+v", after)
	}
}

func TestRepliesSurviveTheStream(t *testing.T) {
	for _, want := range []Reply{{Status: api.Late, Forwarded: true}, {Err: api.Errorf(api.CodeOverloaded, "the disk is full")}} {
		if got, err := ParseReply(want.Append(nil)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, %v; want %+v", got, err, want)
		}
	}
}

// The flow log trusts the header's count and times of any batch that passes Check.
func FuzzCheckedBatchesMatchTheirHeaders(f *testing.F) {
	for seed := range uint64(8) {
		flows := randomFlows(rand.New(rand.NewPCG(seed, 0)), int(seed*seed))
		f.Add(new(Encoder).Append(nil, Header{Source: "p", Run: "r", Seq: 1}, flows))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = ParseReply(data)
		b, err := Parse(data)
		if err != nil || new(Columns).Check(&b) != nil {
			return
		}
		flows := b.AppendFlows(nil)
		outside := func(f Flow) bool { return f.Time < b.Earliest || f.Time > b.Latest }
		if len(flows) != b.Flows || slices.ContainsFunc(flows, outside) {
			t.Fatalf("header %+v does not describe %v", b, flows)
		}
	})
}
