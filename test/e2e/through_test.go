package e2e

import (
	"errors"
	"net/netip"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

// Only west has leased the range. Its customers call stock, and its cart only uploads there.
func TestPathsEndAtARangeOfAnyRegionUnlessToldToGoThrough(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	all := startRegions(t, "east", "west")
	join(all, 0)
	east, west, s := all[0], all[1], newRegionScene(all)
	s.events[west] = append(s.events[west], api.Event{Kind: api.Acquire, Time: s.start, Prefix: netip.MustParsePrefix("203.0.113.0/24"), Workload: "all", Service: "customers"})
	s.calls(1, west, "cart", netip.MustParseAddr("203.0.113.7"), 0, 60, false)
	s.flows[west] = append(s.flows[west], api.Flow{Time: s.at(5), Src: netip.MustParseAddrPort("203.0.113.9:40000"), Dst: netip.AddrPortFrom(west.host("stock"), 443)})
	s.send(60, all...)
	east.finalEdges(during(s.start, s.at(60)))
	where := []string{"--to", east.Addr(0), "--from", stamp(s.start), "--to-time", stamp(s.at(60))}
	for command, want := range map[string]string{
		"blast stock":                                          "Stopped at customers",
		"export --blast stock":                                 "Stopped at customers",
		"path cart stock":                                      "Stopped at customers",
		"blast stock --through customers":                      "cart",
		"export --blast stock --through c*s":                   "cart",
		"path cart stock --through node:a --through customers": "customers",
	} {
		out, err := exec.CommandContext(t.Context(), program(), slices.Concat(strings.Fields(command), where)...).CombinedOutput()
		exit, failed := errors.AsType[*exec.ExitError](err)
		follows := strings.Contains(command, "--through")
		if !strings.Contains(string(out), want) || strings.Contains(string(out), "Stopped at") == follows ||
			!strings.Contains(command, "cart") && strings.Contains(string(out), "cart") != follows ||
			failed != (command == "path cart stock") || failed && exit.ExitCode() != 3 {
			t.Errorf("%s gives %v:\n%s", command, err, out)
		}
	}
}
