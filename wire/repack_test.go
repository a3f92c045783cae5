package wire

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestBothFormsOfUnpackingAgree(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for width := range uint(33) {
		for _, n := range []int{1, 7, 8, 9, 31, 64, 250} {
			base, want := random.Uint32(), make([]uint32, n)
			for i := range want {
				want[i] = base + uint32(random.Uint64()>>(64-width))
			}
			data := appendPacked(nil, want, base, width)
			for _, spare := range []int{0, 5, 40} {
				var p packed
				p.parse(slices.Clip(append(data, slices.Repeat([]byte{0xff}, spare)...)), n)
				quick, portable := make([]uint32, n), make([]uint32, n)
				p.unpack(quick)
				if p.unpackFrom(portable, 0); !slices.Equal(quick, want) || !slices.Equal(portable, want) {
					t.Fatalf("%d values of %d bits: got %v and %v, want %v", n, width, quick, portable, want)
				}
			}
		}
	}
}

// flowsWithOutliers has a few far addresses, ports and gaps among near ones.
func flowsWithOutliers(random *rand.Rand, n int, share float64) []Flow {
	draw := func(usual uint32, bits int) uint32 {
		if random.Float64() < share {
			return random.Uint32()
		}
		return usual | uint32(random.Uint64()>>(64-bits))
	}
	flows, at, bits := make([]Flow, n), int64(1e18), random.IntN(25)
	for i := range flows {
		at += int64(draw(0, 20))
		flows[i] = Flow{at, Addr4(draw(10<<24, 24)), Addr{0xfd00 << 16, draw(0, 0), 1, draw(0, bits)}, uint16(draw(0, 9)), 443, random.IntN(9) == 0}
	}
	return flows
}

// repack returns the stored form of a batch, once it has shown that this says the same.
func repack(t *testing.T, sent []byte) []byte {
	t.Helper()
	b, _ := Parse(sent)
	frame := new(Repacker).AppendFrame(nil, sent, &b)
	data := frame[FrameHeaderBytes:]
	stored, err := ParseStored(data)
	if err != nil || FrameSize(frame) != len(data) || len(data) > len(sent)+checksumBytes {
		t.Fatalf("%d bytes became %d: %v", len(sent), len(data), err)
	}
	want := b.AppendFlows(nil)
	if stored.Header() != b.Header() || stored.Checksum() != b.Checksum() || !slices.Equal(stored.AppendFlows(nil), want) {
		t.Fatalf("repacking changed %x", sent)
	}
	var got, all Columns
	if from, until := b.Earliest/2+b.Latest/2, b.Latest; got.Open(&stored) != nil || all.Open(&b) != nil ||
		got.Narrow(from, until) != all.Narrow(from, until) || !slices.Equal(got.AppendFlows(nil), all.AppendFlows(nil)) {
		t.Fatalf("repacking changed a part of %x", sent)
	}
	return data
}

func TestARepackedBatchSaysTheSame(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 300 {
		flows := flowsWithOutliers(random, random.IntN(700), []float64{0, 0.003, 0.05, 0.5}[random.IntN(4)])
		repack(t, new(Encoder).Append(nil, Header{Source: "p", Run: "r", Seq: 1, Last: true}, flows))
	}
}

func TestOutliersDoNotWidenAStoredColumn(t *testing.T) {
	sent := new(Encoder).Append(nil, Header{Source: "p", Run: "r", Seq: 1}, flowsWithOutliers(rand.New(rand.NewPCG(5, 6)), 1000, 0.01))
	stored := repack(t, sent)
	if len(stored) > len(sent)*9/10 {
		t.Errorf("%d bytes became %d", len(sent), len(stored))
	}
	// A sender could otherwise choose its checksum.
	if _, err := Parse(stored); err == nil {
		t.Error("the stored form was taken from a sender")
	}
	stored[0] = version
	if b, err := Parse(stored[:len(stored)-checksumBytes]); err != nil || new(Columns).Check(&b) == nil {
		t.Errorf("patches were taken from a sender: %v", err)
	}
}

func FuzzRepack(f *testing.F) {
	f.Add(new(Encoder).Append(nil, Header{Source: "p", Run: "r", Seq: 1}, flowsWithOutliers(rand.New(rand.NewPCG(7, 8)), 70, 0.03)))
	f.Fuzz(func(t *testing.T, sent []byte) {
		if b, err := Parse(sent); err == nil && new(Columns).Check(&b) == nil {
			repack(t, sent)
		}
	})
}
