package mesh

import "testing"

func TestASpareServesOneFrameOfAboutItsSize(t *testing.T) {
	const size = 8 * spareFrom
	s := new(spares)
	first := s.take(size)
	s.put(first)
	if small := s.take(size / 4); &small[0] == &first[0] {
		t.Error("a small frame, which may be kept, took a large spare")
	}
	if again := s.take(size + 100); &again[0] != &first[0] || len(again) != size+100 {
		t.Errorf("a frame of about the same size got %d bytes of other memory", len(again))
	}
	if third := s.take(size); &third[0] == &first[0] {
		t.Error("two frames have the same memory")
	}
	s.put(first)
	if large := s.take(2 * size); len(large) != 2*size {
		t.Errorf("a frame that outgrew the spare got %d bytes", len(large))
	}
}

func TestAFrameFindsItsSpareAmongSmallerOnes(t *testing.T) {
	s := new(spares)
	small, large := s.take(spareFrom), s.take(8*spareFrom)
	s.put(small)
	s.put(large)
	for _, want := range [][]byte{large, small} {
		if got := s.take(len(want)); &got[0] != &want[0] {
			t.Errorf("a frame of %d bytes did not get its spare", len(want))
		}
	}
}
