package join

import (
	"testing"

	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
)

// A file that is written over holds the newest indexes, so its turn comes last.
func TestOldestIndexesAreWrittenBackFirst(t *testing.T) {
	s := scratch{fs: sim.NewDisk(), dir: "index"}
	fill := func() *scratchFile {
		if err := s.nextFile(); err != nil {
			t.Fatal(err)
		}
		s.filling.used, s.filling.indexes = 2*pieceBytes, 1
		return s.filling
	}
	first, second := fill(), fill()
	first.written, first.indexes = first.used, 0
	if fill() != first {
		t.Fatal("the emptied file was not written over")
	}
	for i, want := range []*scratchFile{second, second, first, nil} {
		f, n := s.overdue(pieceBytes)
		if f != want || f != nil && n != pieceBytes {
			t.Fatalf("piece %d is %d bytes of %+v, want one of %+v", i, n, f, want)
		}
		if f != nil {
			f.written += n
		}
	}
}
