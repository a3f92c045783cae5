package diskcheck

import (
	"flag"
	"fmt"
	"os"
	"runtime/debug"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

var given = flag.String("bounds", "", "search only these, such as '2 AB 2 C 0': restarts, old disks, fences, who may be out, delayed messages")

// quick and large are searched by default, and in CI. Between them they catch each fault
// that scripts/sabotage plants in this package.
var (
	quick = []bounds{
		{3, "AB", 0, "-", 0},
		{2, "B", 0, "-", 1},
		{1, "A", 2, "ABC", 0},
		{1, "B", 2, "ABC", 0},
	}
	large = []bounds{
		{2, "A", 2, "B", 0},
		{2, "B", 2, "A", 0},
		{2, "B", 2, "C", 0},
		{2, "AA", 2, "B", 0},
		{2, "AB", 2, "C", 0},
		{2, "BA", 2, "C", 0},
		{2, "BB", 2, "A", 0},
		{2, "BC", 2, "A", 0},
		{1, "A", 2, "B", 1},
		{1, "B", 2, "A", 1},
		{1, "B", 2, "C", 1},
		{1, "A", 3, "ABC", 0},
		{1, "B", 3, "ABC", 0},
	}
)

func sizes(t *testing.T) []bounds {
	if b := new(bounds); *given != "" {
		if _, err := fmt.Sscan(*given, &b.restarts, &b.oldDisks, &b.fences, &b.out, &b.delayed); err != nil {
			t.Fatalf("-bounds: %v", err)
		}
		return []bounds{*b}
	}
	if thorough() {
		return slices.Concat(quick, large)
	}
	return quick
}

// thorough is true in CI. A search has one goroutine, so the race detector would only make it slow.
func thorough() bool {
	build, _ := debug.ReadBuildInfo()
	return os.Getenv("CI") != "" && !slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

func TestNoOrderOfEventsLosesAWrite(t *testing.T) {
	for _, b := range sizes(t) {
		s := newSearch(currentRules, b)
		if story := s.loss(); story != "" {
			t.Fatalf("within %+v, the write is lost after:\n%s", b, story)
		}
		t.Logf("%+v: %d states", b, len(s.states))
	}
}

func TestNoOrderOfEventsLeavesANodeStuck(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, b := range []bounds{{2, "A", 0, "-", 0}, {1, "B", 2, "C", 0}} {
		s := newSearch(currentRules, b)
		if story := s.stuck(); story != "" {
			t.Fatalf("within %+v, the nodes never recover after:\n%s", b, story)
		}
		t.Logf("%+v: %d states", b, len(s.states))
	}
}

// The first loss is of a fence that was still being synced. The second is of a fence that an old
// disk put up before it had reached its floor.
func TestTheSearchFindsWhatAnEarlierReleaseLost(t *testing.T) {
	slowtest.SkipIfShort(t)
	for patched, b := range map[bool]bounds{false: {2, "A", 1, "B", 0}, true: {2, "B", 1, "A", 0}} {
		s := newSearch(release3Rules(patched), b)
		story := s.loss()
		if story == "" {
			t.Errorf("no loss in %d states within %+v", len(s.states), b)
		}
		t.Logf("%+v: lost after %d states:\n%s", b, len(s.states), story)
	}
}
