package ledger

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/agent/internal/rig"
)

// One address goes to the fleet's pods, to another source's machines, and between them to a Service that
// has heard of it. Both sources learn late, and the fleet's is restarted, retired and renamed.
func TestRandomTenantsOfTwoSourcesKeepTheirTimes(t *testing.T) {
	t.Parallel()
	scenes := map[string]func(scene){}
	for seed := range uint64(12) {
		scenes[fmt.Sprint("seed ", seed)] = func(s scene) { playHistory(s, rand.New(rand.NewPCG(seed, 0))) }
	}
	playScenes(t, scenes)
}

func playHistory(s scene, random *rand.Rand) {
	upTo := func(d time.Duration) time.Duration { return time.Duration(random.Int64N(int64(d))) }
	var lives []*life
	for end := second(10); end.Before(second(200)); {
		start := end.Add(upTo(8 * time.Second))
		end = start.Add(upTo(20 * time.Second))
		lives = append(lives, &life{name: fmt.Sprint("tenant-", len(lives)), start: start, end: end, lag: upTo(testDelay - time.Second), node: []string{"", "n1"}[random.IntN(2)]})
	}
	virtualIP := holder("front").at(address, Heard)
	for now := second(0); now.Before(second(250)); now = now.Add(upTo(4 * time.Second)) {
		holders := []*Holder{virtualIP}
		for _, l := range lives {
			if h, ok := l.shown(now); ok && l.node != "" {
				holders = append(holders, h)
			} else if ok && !l.seen {
				l.seen = true
				s.byHand(acquire(l.start.Sub(origin).Seconds(), address, l.name), release(l.end.Sub(origin).Seconds(), address, l.name))
			}
		}
		rig.Check(s.t, s.try(now, holders...))
		if random.IntN(10) == 0 {
			upsets[[]string{"a restart", "a retirement", "a new name"}[random.IntN(3)]](s)
		}
	}
	node := s.caughtUp()
	for at := second(0); at.Before(second(240)); at = at.Add(700 * time.Millisecond) {
		got, err := node.WhoisIn(s.t.Context(), s.Scope.Network, netip.MustParseAddr(address), at)
		rig.Check(s.t, err)
		allowed := []string{"front"}
		for _, l := range lives {
			if !at.Before(l.start) && at.Before(l.end) {
				allowed[0] = l.name
			} else if l.node != "" && l.touches(at) { // A pod's times are whole seconds.
				allowed = append(allowed, l.name, nobody)
			}
		}
		if !slices.Contains(allowed, strings.TrimPrefix(got.Service, s.ServicePrefix)) {
			s.t.Fatalf("at %v the owner is %s %s, want one of %q", at.Sub(origin), got.Service, got.Reason, allowed)
		}
	}
}
