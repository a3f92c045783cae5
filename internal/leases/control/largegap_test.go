package control

import (
	"net/netip"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

// besideManyLines returns a cluster whose static file has so many lines, and a function that sends its scheduler's unreported times.
func besideManyLines(t *testing.T, n int) (*scenario, func(...api.Period)) {
	s, lines := emptyCluster(t, 1100, "sched"), staticLines(0)
	for i := range n {
		line := lines[1]
		line.Address = netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 5, byte(i >> 8), byte(i)}), 32)
		lines = append(lines, line)
	}
	s.listClaims("static", 900, lines...)
	return s, func(times ...api.Period) {
		req := api.LeaseRequest{Source: "sched", Open: true, Run: "a", CompleteBefore: at(900)}
		for _, p := range times {
			req.Unreported = append(req.Unreported, api.Unreported{Period: p})
		}
		s.send(req)
	}
}

func TestAGapThatGrowsBesideManyLinesTakesThemOnceAWindow(t *testing.T) {
	for lines, afterwards := range map[int]string{10: "spare", 2 * manyDoubts: ""} {
		s, report := besideManyLines(t, lines)
		before := s.table.Records()
		for until := 1003; until <= 1034; until++ {
			report(between([2]int{1002, until}))
		}
		if added := s.table.Records() - before; lines > manyDoubts && added > 6*lines {
			t.Errorf("%d lines took %d records", lines, added)
		}
		for second, want := range map[int]string{1001: "spare", 1002: "", 1033: "", 1034: afterwards, 1040: "spare"} {
			s.wantHolders(second, want)
		}
	}
}

func TestManyGapsOfOneRequestBesideManyLinesAreJoined(t *testing.T) {
	for lines, between := range map[int]string{10: "spare", 2 * manyDoubts: ""} {
		s, report := besideManyLines(t, lines)
		before := s.table.Records()
		var times []api.Period
		for i := range api.MaxUnreported {
			times = append(times, api.Period{From: at(1000 + i).Add(time.Second / 4), Until: at(1000 + i).Add(time.Second / 2)})
		}
		if report(times...); lines > manyDoubts && s.table.Records()-before > 2*lines {
			t.Errorf("%d lines took %d records", lines, s.table.Records()-before)
		}
		for second, want := range map[int]string{1000: "spare", 1030: between, 1064: "spare"} {
			s.wantHolders(second, want)
		}
	}
}
