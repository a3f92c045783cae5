package lease

import (
	"fmt"
	"slices"
	"testing"
)

func TestRangeHoldersAreTheSameInMemoryAndInTheArchive(t *testing.T) {
	s := newScenario(t)
	s.send(acquired(10, "0.0.0.0/0", "outside-1"), acquired(10, "10.1.0.0/24", "db-1"), acquired(10, "10.2.0.1/32", "internet-1"),
		released(50, "10.1.0.0/24", "db-1"), acquired(50, "10.1.0.7", "db-2"), acquired(70, "10.1.0.0/24", "office-1"))
	for i := range 5000 { // The archive has several blocks before the ranges.
		ip := fmt.Sprintf("10.3.%d.%d", i/256, i%256)
		s.send(acquired(20, ip, fmt.Sprint("job-", i)), released(30, ip, fmt.Sprint("job-", i)))
	}
	for _, horizon := range []int{0, 60, 100} {
		s.archive(horizon)
		s.send(acquired(200+horizon, fmt.Sprintf("10.4.%d.0/24", horizon), "outside-1"))
		ranges := s.RangesOf(map[string]bool{"db": true, "outside": true, "internet": true, "unknown": true}, sec(0))
		if got := ranges["outside"]; len(ranges) != 2 || fmt.Sprint(ranges["db"], got[0], got[len(got)-1]) != fmt.Sprintf("[10.1.0.0/24] 0.0.0.0/0 10.4.%d.0/24", horizon) {
			t.Errorf("with the horizon at %d, the ranges are %v", horizon, ranges)
		}
		for during, want := range map[[2]int]string{{0, 10}: "[]", {0, 60}: "[db outside]", {50, 70}: "[outside]", {40, 200}: "[db office outside]", {150, 200}: "[office outside]"} {
			holders, err := s.RangeHolders(sec(during[0]), sec(during[1]))
			var names []string
			for id := range holders {
				names = append(names, s.Name(id))
			}
			if slices.Sort(names); fmt.Sprint(names) != want || err != nil {
				t.Errorf("with the horizon at %d, %v has %v, want %s: %v", horizon, during, names, want, err)
			}
		}
	}
}
