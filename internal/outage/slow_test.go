package outage_test

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/leasemap/leasemap/internal/outage/outagetest"
)

var timedStories = flag.Int("timed-stories", 2*outagetest.TimedPlots, "how many generated stories with durations to judge")

func TestSlowOutagesAreToldFromDurations(t *testing.T) {
	c := newScore()
	for seed := *firstSeed; seed < *firstSeed+uint64(*timedStories); seed++ {
		s := outagetest.NewTimed(seed)
		c.story = fmt.Sprintf("seed %d (%s)", seed, s.Name)
		c.add(s, judge(s))
	}
	// These stories don't say which calls the judge should count as slow.
	const counts = "counts are those of its time"
	delete(c.wrong, counts)
	delete(c.checked, counts)
	c.misses = slices.DeleteFunc(c.misses, func(miss string) bool { return strings.HasPrefix(miss, counts) })
	slices.Sort(c.misses)
	t.Log("misses:\n" + strings.Join(c.misses, "\n"))
	for _, name := range slices.Sorted(maps.Keys(c.checked)) {
		t.Logf("%-38s wrong in %d of %d", name, c.wrong[name], c.checked[name])
	}
	if failed := c.failed(); len(failed) > 0 {
		t.Errorf("these were wrong too often: %q", failed)
	}
}
