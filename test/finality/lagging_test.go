package finality

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

func TestWarningsCountEveryLaggingProbeByZone(t *testing.T) {
	slowtest.SkipIfShort(t)
	c := start(t)
	scheduler, probes := c.scheduler(), c.probes(120, false)
	c.waitUntil(10)
	var announced []api.ExpectedProbe
	for i, p := range probes {
		announced = append(announced, api.ExpectedProbe{Source: p.name, Zone: []string{"a", "b", ""}[i%3]})
	}
	scheduler.sendLeases(api.LeaseRequest{Probes: announced}, func(api.LeaseResponse, *api.Error) {})
	c.waitUntil(30)
	for i, p := range probes {
		p.stopped = i%3 == 1 || i < 3
	}
	for _, due := range []struct {
		second int
		start  string
	}{{56, "42 of 120 probes are behind (1 in zone a, 40 in zone b), so"}, {350, "42 of 120 probes are silent (1 in zone a, 40 in zone b), so"}} {
		c.waitUntil(due.second)
		warnings := c.status(0).Warnings
		if !slices.ContainsFunc(warnings, func(w api.Warning) bool { return strings.HasPrefix(w.Message, due.start) }) {
			t.Errorf("after %v the warnings are %v, want %q", time.Duration(due.second)*time.Second, warnings, due.start)
		}
	}
}
