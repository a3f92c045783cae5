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

func BenchmarkUnpack(b *testing.B) {
	p, dst := packed{width: 25, data: make([]byte, 1000)}, make([]uint32, 250)
	for name, unpack := range map[string]func(){"quick": func() { p.unpack(dst) }, "portable": func() { p.unpackFrom(dst, 0) }} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				unpack()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(dst)), "ns/value")
		})
	}
}
