package mesh

import "testing"

func TestASpareServesOneFrameOfAboutItsSize(t *testing.T) {
	const size = 8 * spareFrom
	s := make(spares, maxSpares)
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
