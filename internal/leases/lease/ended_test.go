package lease

import "testing"

func TestOldestEndedIsTheSameInMemoryAndInTheArchive(t *testing.T) {
	s := newScenario(t)
	s.send(acquired(5, "10.0.0.1", "for-ever"),
		acquired(100, "10.0.0.2", "released"), released(200, "10.0.0.2", "released"),
		acquired(400, "10.0.0.3", "second"), acquired(300, "10.0.0.3", "first"))
	for _, where := range []string{"in memory", "archived"} {
		for _, c := range [][3]int{{0, 50, 50}, {0, 250, 100}, {150, 250, 150}, {0, 900, 100}, {600, 900, 900}} {
			if got, err := s.OldestEnded(sec(c[0]), sec(c[1])); err != nil || got != sec(c[2]) {
				t.Errorf("%s, from %d to %d: got %d, %v; want %d", where, c[0], c[1], got/second, err, c[2])
			}
		}
		s.archive(500)
	}
}
