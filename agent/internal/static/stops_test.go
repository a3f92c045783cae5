package static

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/agent/internal/ledger"
	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
)

// A declaration gives the service of each of a few addresses, or "".
type declaration [6]string

func (d declaration) String() string {
	var text strings.Builder
	for i, service := range d {
		if service != "" {
			fmt.Fprintf(&text, "10.0.0.%d %s\n", i+1, service)
		}
	}
	return text.String() + "10.0.0.0/24 office\n"
}

func (d declaration) edited(rng *rand.Rand) declaration {
	for range rng.IntN(4) {
		d[rng.IntN(len(d))] = []string{"", "db", "cache", "web"}[rng.IntN(4)]
	}
	return d
}

// runOnce runs a source until it has sent the file.
func (s site) runOnce() {
	log := slog.New(slog.DiscardHandler)
	source, err := New(s.path, ResolverAt(s.zone.address), log)
	rig.Check(s, err)
	ctx, cancel := context.WithCancel(s.Context())
	began, done := time.Now(), make(chan error)
	go func() {
		done <- source.Run(ctx, ledger.Config{Client: s.Client, Source: "static", Dir: s.dir, Interval: time.Millisecond, Log: log})
	}()
	rig.Eventually(s, func() error { return rig.Unless(s.Progress().After(began), "no progress is stated") })
	cancel()
	rig.Check(s, <-done)
}

// In each stop the file is saved twice, and the first text is never read.
func TestOnlyLinesThatDifferAfterAStopAreInDoubt(t *testing.T) {
	for seed := range uint64(4) {
		s, rng, before := newSite(t), rand.New(rand.NewPCG(seed, 0)), declaration{"db", "db", "web"}
		s.save(before.String())
		s.runOnce()
		for stop := range 5 {
			s.save(before.edited(rng).String())
			during, after := time.Now(), before.edited(rng)
			s.save(after.String())
			s.runOnce()
			for i := range after {
				address, want := fmt.Sprint("10.0.0.", i+1), api.Unattributed
				if before[i] == after[i] && after[i] != "" {
					want = after[i]
				}
				owner, toRange := s.Owner(address, during).Service, len(s.Claims("", address, during)) == 0
				if owner != want || toRange != (before[i]+after[i] == "") {
					t.Errorf("seed %d, stop %d: %s went from %q to %q, and has %+v", seed, stop, address, before[i], after[i], s.Claims("", address, during))
				}
			}
			s.want("10.0.0.0/24", during, "office")
			before = after
		}
		for _, r := range s.Requests() {
			if !r.Unwatched.IsZero() {
				t.Errorf("seed %d: %v is marked as unwatched", seed, r.Unwatched)
			}
		}
	}
}
